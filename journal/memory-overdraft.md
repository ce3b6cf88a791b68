# An adopter that runs out of memory

## Problem

Any memory failure after a recovery evicted the worker with its own partitions. Those then overfilled the next worker. The test case has 4 workers of 32M,
150,000 vertices with 4 edges each in 64 partitions, point-to-point and bytes messages, and a bytes property of the size below. One worker is killed per job.

| Bytes per vertex | Release 0.1.0 | With the overdraft |
|---|---|---|
| 320 | 3 of 3 kills recomputed all 64 partitions, with 9 to 14 further evictions | 22 of 22 recomputed only the 16 lost ones, without a revocation |
| 480 | Not run | 11 of 11 recomputed only the 16 lost ones. 7 revoked shards, and 6 of those paused until a worker joined. |

Every output was identical to the failure-free one. There were two causes:

1. Pooled buffers fill 90% of the memory before they spill. Long-lived buffers could neither spill nor reclaim the pool's unused blocks, so adopted
   partitions could be refused although they fitted. Fixing this alone gives the first row.
2. A superstep updates values in place. After a failed allocation the worker's own shard was half computed, so eviction was the only correct response.

## Options

| Option | Verdict |
|---|---|
| Better estimates | Done for out-edges that load on first use, but messages and bytes values are unpredictable |
| Undo the interrupted partition | Copies every partition's state in every superstep |
| Block the allocation until the adopted shard is freed | The blocked thread holds the compute executor, on which shards are freed |
| A budget per shard | Frames and scratch space are shared, and the own shard's demand can grow later |
| Grant the allocation from the spill file, report it, and revoke afterwards | Chosen. It covers every allocation site, and runs only after a refusal. |

A recovered partition is healthy again under promise 5, so it is revoked only at the barrier of a committed checkpoint, like a move. Revocations are not in
the Raft log: the worker frees nothing until a new epoch tells it to, so a new leader finds consistent shards and gets the report again.

The first report for a set of shards ends the worker's epoch, since up to 16 replayed supersteps could otherwise use up the overdraft while the job is paused.

## A wrong guess

Random simulator seeds were expected to cover these rules. Only 2 revocations of recovering shards occurred in 5,000 seeds, and disabling the overdraft failed
none of 1,000. `SecondFaultTest` therefore empties the pool and refuses every allocation of the adopter.
