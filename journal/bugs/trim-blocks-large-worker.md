# Returning a large job's memory blocked its worker

**Found by** a model tester of [the reuse of freed memory](../freed-memory.md), before its release.

**Symptom.** After a job with 16 GiB, a worker without transparent huge pages logged that its event thread was blocked for 2.3 to 2.8 s, in three of three runs. With `--heartbeat-timeout-ms 450`, it was evicted and the next job paused.
By projection, the default timeout would need 70 to 100 GiB.

**Cause.** One `malloc_trim` returned all pages of the job, and held the lock of the only arena meanwhile. Before, each large block was unmapped outside that lock.

**Fix.** At most about 4 GiB stay for reuse. Beyond that, a block's pages are discarded before it is freed, and the next allocation trims. The same job then had no eviction in two runs, and the next one loaded in 0.9 s instead of 2.3 to 2.6 s. It took 0.2 s without the reuse.

**Cost.** A worker with more than 4 GiB of unused memory now trims after every 4 GiB that it frees, and faults those pages in again. That was not timed.

**Test.** `FreedPagesTest.boundsRetainedBytesBelowLargeLimit` covers the bound. The process case needs 17 GB, and is not in the repository.
