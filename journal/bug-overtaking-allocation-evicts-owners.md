# An overtaking job that exhausts memory evicts the workers of a paused job

- **Found by:** A model developer, in an audit of evictions.
- **Symptom:** The overtaking job exhausts a worker's overdraft. The paused job loses its partitions on that worker.
- **Cause:** A failed superstep leaves the job's shards unusable, and only a new incarnation discards shards, for all jobs.
  By the code, so does an unclassified exception in an epoch, and a location that only that worker cannot access also evicts it.
- **Fix:** Open. It needs a replicated command that marks one job's shards on a live worker as lost, and a reset of that job on the worker.
  Pausing the overtaking job instead of the eviction was rejected without a trial: its shards would keep the memory that the first job needs to resume.
- **Test:** `workers/overtaking_allocation_evicts_owners`, an expected failure.
