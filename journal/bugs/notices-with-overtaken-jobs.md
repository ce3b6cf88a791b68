# Notices for all workers repeat a superstep beside overtaken jobs

**Open.** Found by the tester coretest, whose campaign measured an exit 25 s after a notice.

**Symptom.** Two jobs with `max_workers=2` were overtaken during a storage outage, so their partitions stayed on the workers. A third job ran on all five workers, which then got SIGTERM.
In three of three runs, some workers stayed for the whole drain timeout, although every job had its checkpoint. In one, the program's call log showed that four partitions computed superstep 5 twice.

**Suspected cause.** The running job yields after its checkpoint, and `DrainManager` releases the worker that no overtaken job needs. The job then has a lost shard, so its other owners must save.
But it is inactive, and `JobDriver.needsWorkersForDrain` allows one attempt for each owner. The cause of the repeated superstep is unknown, and may be that of the simulator's seeds 403345 and 406553.

**Fix.** None was tried.

**Test.** `sharing/notices_with_overtaken_jobs`, which is expected to fail.
