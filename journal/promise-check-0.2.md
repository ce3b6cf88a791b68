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

## The second check: changes since 6ef1007

Another model that wrote none of the engine checked the five promises, and these statements of the docs:

- Every job ends, and a reset link retransmits or starts a new epoch.
- A peer checkpoint survives three losses, of which a move or a drain is one. SIGTERM recomputes nothing.
- Speculative loads, attached batches, eager messages, label caches and repeated or duplicated tasks change no byte.
- `cdlp` and `sssp` write the same files in both vertex orders. The counts of filters and tables are exact after faults.
- A running job, a graph and a jar of 0.1.0 give that release's output.

### Findings

None is a wrong value.

| Sequence | Effect | State |
|---|---|---|
| A link between hosts is reset while it has unacknowledged frames of the previous epoch. The sender dropped them, and new frames took their offsets | The receiver acknowledged the new frames as duplicates. That job and the next one never ended. Lazy acknowledgements had widened the window to 1 s | Found by the first job with link resets. Fixed, with a case in `LinkFaultTest` |
| A handover at superstep 0, and then an epoch without a checkpoint | The absent checkpoint read as superstep 0, and the job failed | Fixed, with `StateHandoverTest`. It was found on a branch that suspends jobs. This check missed it by reading, and three scripted schedules did not reach it without that branch |
| `scripts/check-promises` passed `source` to `louvain` | No campaign could start | Fixed |
| A warm-up on a clustered graph sends to an id | A warning says that the preload failed because that vertex does not exist. The move and the output are correct | Open |

Two suspicions were wrong. A warm-up's label history cannot reach a reused partition, because `setShard` clears it. A retried index request is not translated twice, because all reads precede it.

### Method

Three coordinators and six workers ran in a private network namespace of one shared 32-core machine, mostly with one loopback address per worker, on `file:` or HDFS.
Graphs had 60,000 or 600,000 vertices in 24 partitions, in both orders. Four programs hashed every message into their output: one with dense, sparse and
bytes channels, one with eager messages, one with a label channel, and one with partition arrays. All four also sent to ids.

Faults waited for a stage, a peer checkpoint, a move, a recovery or the output. They were SIGKILL of one to three workers, the leader or every process, SIGTERM, SIGSTOP,
a frozen host, and TCP resets. Some came after a short job's end. `scripts/check-promises check` judged the histories, and a script found no fallback to storage within the parity.

Only 9 moves in 1,500 random seeds started from peers. Scripted seeds therefore put two faults at moves, drains, speculative loads and repeated tasks, for every program; 1,500 of them had about 510 such moves.

| | 5f41e92 to a380a16 | 4a19469 |
|---|---|---|
| Jobs | 327 | 87 |
| Workers lost | 558 | 104 |
| Moves from peers (losses before their storage checkpoint) | 136 (42) | 35 (12) |
| Recoveries from peers; from storage or the input | 225; 98 | 41; 28 |
| Repeated tasks; second attempts | 328; 23 | 63; 9 |
| Violations | 1, the link reset | 0 |
| Jobs of 0.1.0 that resumed with the same files | 6 of 6 | 7 of 7 |
| Random seeds | 1,500 from 30000000 pass | 12,000 from 31000000 pass |
| Scripted seeds | 6,200 pass | 5,000 pass |

The summaries of the resumed jobs gained only new keys, such as `vertex_order`. Both columns include `louvain`, source files, vertex values and filters; the last three's counts equal those of a separate script.

Not checked: separate machines, a real power loss, S3, TLS and leaks. The simulator has neither the links' retransmission nor the joins of tables.

### Changed tests

| Change | Verdict |
|---|---|
| `FencingTest` runs `sssp` with `DELIVERY_LATE` | As strict. Stale attached batches are dropped with their report, which only the simulator covers |
| `FencingTest` timed out | Each eviction doubles a process's heartbeat timeout. The third took 16 s, so the link timeout of 10 s started a new epoch, which the stale worker then read. It reproduced on the third repetition. Evicted workers now restart between cases |
| `DamagedDiskTest` and `ReplicatedLogTest` wait for events instead of sleeping | Stricter: a slow machine no longer skips the observation |
| `ModeGhostsTest` replaces `ImportHistoryTest` | Stricter: the same rule of two supersteps, with exact changes of random values |
| `SimulatedShuffleDisk` fails after 6 s | No invariant changed. Fewer schedules report a failed read before the eviction |
| `EventThreadTest` | As strict: a class timeout replaces the polls', and two cases left with their method |
| `ClusteringTest`, `SectionPackerTest`, `ChangeCodecTest` | Fewer tries of one property each: 10 of 30, 100 of 200 and 200 of 300. The minimum edge count is now explicit |
| `StandbyRecoveryTest` shortens `louvain`'s supersteps | As strict: the loss has the same time and assertions |
| `PromiseChecker` accepts a rollback beyond the parity | Too weak: a lost worker without partitions counted. Tightened. A damaged log still excuses any such rollback |
| The simulator counted a drain as two losses, and accepted any eviction of a leaving worker | Too weak. Both are tightened, and `MoveTest` has a drain with two losses |
| `AdopterMapTest` | Weaker: after a loss, over a third of the partitions keep their adopter, instead of all unaffected ones. That concerns only speed |
