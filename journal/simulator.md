# The seeded simulator

## Problem

The engine had run end to end once, and none of its fault paths had run. Real processes reach a few schedules a minute and cannot replay one.
docs/simulator.md describes the result. This entry records the choices, the bugs and the mutation counts.

## Choices

- **Faults follow protocol steps, not the clock.** A job lasts under a simulated second and a timeout lasts four, so faults at uniform times would
  mostly fall in idle periods. Each message or commit draws a fault, and rare steps (configure, checkpoint, release, output) have four times the weight.
- **The log is a model, not Raft.** It commits in order, lets a successor keep any prefix of the uncommitted proposals, and leaves a deposed
  leader running for up to 6 s. Ratis has its own tests.
- **A wrapper program observes every `computeVertex` call.** Promises 1 and 2 are thus checked at the call that breaks them, without the engine's reports.
- **Fencing is checked by ownership.** A stale frame of a deterministic program usually has the right bytes, so comparing values would rarely notice it.
  The check is that its payload is closed when `onFrame` returns.
- **Processes, not threads, run seeds in parallel,** because the native memory counter is per JVM. A killed worker is given an end-of-job message and
  runs its pending work without storage or network, which also tests cleanup from every state.
- **Short ranges run with the C1 compiler only.** On a shared machine, so only as a guide: 400 seeds in 8 default JVMs took 113 s of CPU time, 3,000 seeds in
  6 C1-only JVMs took 93 s, and 100,000 seeds in 8 default JVMs took under 3 minutes of wall time.

## Bugs

A seed is given for the commit before its fix. Later changes can give it another schedule.

| Seeds | Bug | Fix |
|---|---|---|
| 109, 142, 268 (3 of 400) | A paused or cut-off worker wrote checkpoint and graph files after the job's cleanup. Nothing deleted them. | `StorageSweeper` deletes the last 8 ended jobs' temporary files again after each membership change or job end. |
| 840 | Three transient storage errors in different operations of the output check failed the job. | Each operation is retried on its own, 5 times. |
| 7037 | With storage down before the cluster's first write, a job stayed `QUEUED` without a reason. | It is `PAUSED` with the error. |
| 28490 | A leader paused for 0.9 s while two other members were unreachable. A healthy worker that tried it then was evicted before it had tried the others. | A pause of over an eighth of the timeout restarts every worker's timeout. |
| 21534, 33146 | Workers that fell silent counted as crashes of their import task, and five failed the job. | Only process exits count, as for partitions. |
| Found with real processes | An allocation failure after a recovery or a move failed the job. | The worker is evicted, its share shrinks to 3/4, and the job recovers or pauses. The fault `FAIL_ALLOCATION` covers it. |

The first run of 100,000 seeds failed 20: seed 28490, and 19 with five lost attempts of one import task. Of 7 of those traced after the fix, 2 no longer fail
that way. The other 5 had five process exits during one task. That is the rule that a task which keeps killing its workers fails the job. Its message now
matches the one for partitions, which the outcome check accepts if at least five exits were injected. So those seeds pass by classification, not because the job completes.

The simulator had one bug of its own: `FAIL_ALLOCATION` added a worker while the count was held below the minimum (seeds 3095, 6815 and 7263).

The second run of 100,000 seeds failed 15, all as jobs that stayed `PAUSED` for lack of memory. The planner had just begun to reserve 15% of each worker's
memory, so the scarce-memory scenario no longer gave two workers room for the job. `WorkerNode` now adds the reserve to the scenario's size, which leaves the planner the
same bytes as before. For a while the scenario added it too; promise-check.md has the review.

No seed gave a wrong value, a hang or a native memory leak. The runs without faults match `NaiveModel` on all 12 graphs, for every program but the
order-dependent one, whose message order, rounding and random values the API does not specify.

## Result

After the last fix, on the engine of the commit "Sync temporary files on HDFS", seeds 0 to 99,999 all pass, with 432,808 injected faults.

| Count | Event |
|---|---|
| 101,004 | Jobs completed |
| 6,320 | Jobs cancelled |
| 6,644 | Jobs failed by a throwing or nondeterministic program |
| 543 | Jobs failed after five worker exits in a row |
| 506 | Jobs failed because their first placement lacked memory |
| 80,089 / 19,443 / 1,385 | Recoveries / moves / discarded checkpoints |
| 59,465 | Leader changes |
| 59,307 | Stale frames rejected |

At 5e4bc5b, with the memory reserve added only once, the new seeds 100,000 to 259,999 all pass.

Seeds 0 to 999 took 18 s on 2 cores of a shared machine, which is only a guide.

## Removing one rule at a time

`scripts/mutate-protocol` patches a scratch copy of one or two classes. These counts are for seeds 0 to 999 at the commit "Test the simulator, and check
evictions and scarce memory", before the scenarios with frequent faults and allocation failures existed.

| Rule removed | Failing seeds | How they fail |
|---|---|---|
| Survivors report progress after an epoch or leader change | 215 | 213 unexpected job failures, 2 repeated calls |
| Segment `c` is kept | 53 | Unexpected job failures |
| Segment `c` decodes on its own | 549 | Unexpected job failures |
| Log space is reserved for redo | 0 | See below |
| The restored outbox is logged | 8 | Unexpected job failures |
| A move waits for its checkpoint to commit | 104 | Repeated calls on healthy partitions |
| A manifest from an older epoch is rejected | 0 | See below |
| Frames are fenced | 88 | 46 stale frames kept, 35 leaks, 7 exceptions |
| Reports are fenced by epoch | 3 | 2 hangs, 1 unexpected job failure |
| A segment that the disk refuses stays in memory | 5 | Unexpected job failures |

**The log reserve is not needed for termination here.** A redo never waits for the budget, and a segment that the disk refuses stays in memory. Removing that
second rule fails 5 seeds. The reserve bounds disk and memory use, which the simulator does not check.

**An older epoch's manifest cannot commit, by construction.** Only the current barrier proposes a manifest, `proposeEpoch` drops the barrier before it proposes,
and one leadership's commands apply in order and never after a successor's. The check in `ReplicatedJob` is a second line of defence.

### Directed tests for the rules that random seeds miss

Near 0ce60ea, `scripts/mutate-protocol 1000 5` failed no seed for 6 of its 25 mutations. Three of those had unit tests. The other three, and one that
failed a single seed, got these:

| Mutation | Test that fails |
|---|---|
| `log-space-is-reserved` | Both tests of `LogBudgetTest`: no early checkpoint, and no pause at half the budget |
| `old-manifest-is-rejected` | `ClusterStateTest`, which applies the commands in the order that no leader produces |
| `suspended-shard-holds-the-barrier` | `ShardProgressTest`, and 1 of the 9 programs of `SuspendedSuperstepTest.keepsEveryInvariant` |
| `suspended-shard-replays-its-log` | 5 of the 10 seeds of `SuspendedSuperstepTest.suspendedShardReplaysItsLog`, and 4 of those 9 programs |

The last scenario took three attempts. A slow survivor with a kill at a random time failed 1 seed of 10, and so did a kill right after the first worker's
computation. A suspended shard continues whenever its worker is idle, which includes the load of an adopted shard. So the test needs both that kill time and
a compute lane that is far slower than the load.

## Known limits that the checks allow

- The engine cannot tell five external kills without progress from a partition that kills its workers, so it fails such a job visibly.
- `sendAlongEdge` and `getEdgeWeight` may read edge lists during a superstep. A real worker blocks during a storage outage, and the job pauses (`PauseTest`). Simulated work cannot block, so there the worker is evicted.
- With checkpoint interval 0 there is no log, so any new epoch, also a leader change, restarts from the input.
- A job fails for lack of memory if it does not fit on the workers present when it starts, even if more are about to join. `--min-workers` avoids that.
- Inputs are text files. Stored graphs as input, and import and generate jobs, are not simulated.
