# A limited job stayed on a full owner

- **Found by** a model tester. A job with `--max-workers 1` failed for its owner's spill budget, or stayed paused for its full disk, beside an idle worker with the space.
- **Cause.** The memory policy compared only the job's own workers, and the allocator kept every owner, even one whose shards were abandoned.
- **Fix.** A worker with a shortage is *replaceable* if one outside the job has 25% more memory and disk. The shortage is then not permanent, and the owner gives up all its shards at its checkpoint.
  It no longer counts as an owner, so the allocator exchanges it. A free replacement also starts the timeouts of a full disk.
- **Rejected.** A move, as for a drain, would give the job one worker more than its limit.
- **Tests.** `SharingTest.limitedJobLeavesFullOwnerForLargerWorker` (simulator), `sharing/limited_job_stays_on_full_owner`.
- **Cost and limits.** The job pauses for 5 s and reloads the shards. An owner whose disk stays full cannot take that checkpoint, so its partitions are redone after 45 s, as without a limit.
