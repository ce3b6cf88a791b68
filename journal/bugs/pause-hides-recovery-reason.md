# A pause hid why a recovery restarted

**Found by** the simulator's seed 110603 at `05f31f4f`: a shard was revoked with the reason "4 workers are alive, but the job needs at least 5".

**Cause.** A job that is paused below `--min-workers` still recovers its lost partitions for a drain. One adopter lacked memory and gave up its shard, but the pause suppressed every state change, and so the reason.
A restart from storage or from an older checkpoint was equally unexplained, also while a blocked call showed the job as paused.

**Fix.** Such a job stays `PAUSED` with the pause's error code, and its reason starts with that of the recovery.

**Test.** `DrainTest.pausedJobShowsWhyAWorkerGivesUpItsRecovery`.
