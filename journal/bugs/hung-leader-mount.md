# A mount that hangs only for the leader stops the job

A model tester found it (`coordinators/hung_leader_mount_pauses_job`): the job stayed `PAUSED` beside two healthy coordinators. With the cluster's storage, it stayed `WRITING_OUTPUT`.

**Cause.** An overdue call of the leader could only pause its job.

**Fix.** `StallFailover` asks the workers to repeat the call, and yields the leadership 15 s after a success. They repeat a write to the output in its staging directory, which is fenced.
A worker's success says nothing about the other coordinators, and each leader change repeats the running stage. So a process yields only once for the jobs that exist at that time.

**Tests.** The script, `coordinators/hung_storage_of_coordinators`, `StallFailoverTest` (simulator, with slow calls).

**Cost and limits.** Up to one needless leader change per coordinator. If a coordinator that has yielded is elected again and its mount hangs, those jobs waited until it was stopped, which is [fixed](leader-keeps-failing-storage.md).
