# The promise check of release 0.2

A reviewer who wrote none of the engine covered peer and differential checkpoints, the detection of dead machines, standby copies, moves and the import's
local shuffle. The verdicts are model-labelled. [The earlier checks](promise-check.md) list the claims.

## Findings by reading

None is a wrong value, and none was reproduced. Moves were checked only by the runs.

| Sequence | Effect | State |
|---|---|---|
| A worker is lost during the output and restored from peers. No barrier follows, so no storage checkpoint does | A fourth loss in that phase rolls the earlier adopters back | Fixed in c88ce57 |
| The same window with two or three owners, or in a storage outage | Fewer tolerated losses, or a longer window | See faults.md |
| A holder of shuffle files is evicted between the proposal of the graph and its commit | Tasks or a stage start again after the import's end | Fixed with `isStageFinished` |
| A worker is drained during an import, has no partitions, and is stopped | The import restarts | Stated in deployment.md |
| An evicted worker resumes a task that deletes a temporary directory, which the restarted import uses again | Another restart | Reported; no fix was confirmed |
| Peer blocks and complete standby copies are outside the log budget, and stay when the log's disk is full | A higher need for disk space | Reported; no fix was confirmed |

The recorder always set a checkpoint interval, which turns the automatic and the peer checkpoints off. Half of its jobs now have the default options.
`ApiProgram` computes too many vertices for differential checkpoints, so `RandomWalkProgram` was added: it changes few vertices in each of 150 supersteps,
and hashes every message. The checker now also requires that a recovery from peers uses the last peer checkpoint.

## Method

Six two-core virtual machines each ran a worker and a DataNode. A four-core one ran the NameNode, one coordinator and the recorder. Graphs had
1,000,000 vertices (100,000 for the two programs from a jar) in 48 partitions, and supersteps were stretched to at least 2 or 3 s per job. In the second and third run, the simulator ran
on the same machines for the first minutes, at a low priority.

Every 12 s, a seeded schedule hit one worker, three in a row within 1.5 s, three at once, a worker and the coordinator, or one worker and then another at the next move.
A fault was SIGKILL, SIGSTOP for about 5 s, or the loss of all packets that the machine sends to the others for 1 to 3 s, with or without SIGKILL. Each waited for a drawn
phase or event of the job: loading, supersteps, the commit of a checkpoint, a move or the output. Killed processes restarted with their old directory.
A script matched each `worker_lost` to a logged fault of that machine, and every output was read again at the end.

## Results

| | Rehearsal, without the local shuffle | bc6b3d9 with the detector | dab395e |
|---|---|---|---|
| Minutes of faults | 8 | 10 | 5 |
| Jobs (with default options) | 48 (25) | 65 (32) | 28 (15) |
| Faults | 87 | 107 | 48 |
| Workers lost while loading, running, recovering and writing output | 3, 31, 31, 11 | 11, 33, 40, 7 | 8, 13, 13, 4 |
| Moves (workers lost before the next superstep) | 20 (2) | 31 (4) | 9 (1) |
| Recoveries from peers, storage and the input | 42, 16, 12 | 60, 15, 6 | 17, 8, 8 |
| From a recovery from peers to the next storage checkpoint: median and maximum | 1.3 s, 4.8 s | 1.6 s, 7.5 s | 0.5 s, 4.4 s |
| From a cut without SIGKILL to `worker_lost`: median and maximum | 0.6 s, 1.2 s | 0.6 s, 2.3 s | 0.6 s, 1.1 s |
| The same with SIGKILL; the longest were not traced | 1.0 s, 1.1 s | 1.1 s, 2.3 s | 2.2 s, 5.1 s |
| Violations; evictions without a fault; exits without a fault | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| Simulator seeds | | 20,000 from 20000000 pass | 50,000 from 21000000 pass |

The maximum receive window was 64 MiB at dab395e. It has since returned to the 8 MiB of the first two runs.

Not checked on separate machines: four or more simultaneous losses, a power loss, a failover between coordinators, drains, S3, TLS, full disks, an upgrade of a running 0.1.0 job,
and resource leaks. The histories do not show which restored checkpoints were differential. `PromiseChecker` would report the documented rollback beyond the parity as a violation.

## Changed tests

| Change | Verdict |
|---|---|
| `PromiseChecker` accepts a revocation | Weaker, as documented: only for a partition that is still recovering, and only with the reason "not enough memory" |
| `ComputeHistory` requires that reason; the pause check requires an active job; `NestedLocationsTest` has new cases | Stricter |
| `ComputeHistory` accepts the rollback of shards that were restored from peers | Weaker, as documented: only before the next storage checkpoint, and after losses beyond the parity. **The loss count is not checked** in a seed with any damaged log or any `GLOBAL_ROLLBACK` job |
| Two refusals in `TextFormatsTest` became accepted inputs | As strict: each asserts its edges, and an ambiguous input replaces it |
| `StandbyCopiesTest` is rewritten | Stricter: both damage cases remain, and the placement property moved to `AdopterMapTest` |
| Two cases of `GraphPreparationTest` have more input, or more threads and less memory | As strict: the same comparisons, and one more required merge stage |
