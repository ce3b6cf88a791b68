# The simulator took an evicted worker's shard for a revoked one

Found by seed 558, once new task placements had changed its schedule.

- **Symptom.** `CONFINED_RECOVERY: shard 13 was revoked from a worker with enough memory`.
- **Cause.** The leader was cut off after it had admitted four workers and given them shards, and before they heard of either. It evicted them 12 s later. They had never been members, so they registered again with the same incarnations, while the leader proposed the recovery.
  The checker judged a loss by the members at the epoch's commit, and so missed the eviction. The engine repeated no call.
- **Fix.** The checker remembers the shards that a committed eviction has lost since the last epoch. Only that epoch may reassign them.
- **Test.** Seed 558 at `da72e6b3`, which fails with the earlier checker. Later changes have moved that schedule, so no current seed is known to show it. An independent model reviewer accepted the change.
