# Notices for all workers repeat a superstep beside overtaken jobs

**Found by** a model tester, whose campaign measured an exit 25 s after a notice.

**Symptom.** Two jobs with `max_workers=2` were overtaken during a storage outage, so their partitions stayed on the workers. A third job ran on all five workers, which then got SIGTERM.
In three of three runs, some workers stayed for the whole drain timeout, although every job had its checkpoint. In one, the program's call log showed that four partitions computed superstep 5 twice.

**Cause.** The running job yields after its checkpoint, and `DrainManager` releases the worker that no overtaken job needs. The job then has a lost shard, so its other owners must save.
But it is inactive, and `JobDriver.needsWorkersForDrain` allows one attempt for each owner. The repeated superstep was not analysed. It fits [the started superstep](notices-lose-started-superstep.md), which was not yet fixed then.

**Fix.** Workers that all leave wait for a save only if the storage checkpoint lacks a started superstep.

**Test.** `sharing/notices_with_overtaken_jobs`.
