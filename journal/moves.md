# The time that a crash costs after its stall

[A shorter barrier](move-barrier.md) and [shares by speed](load-balancing.md) continue this design.

## Problem

On 30 two-core machines, supersteps after six crashes took 1.59 times as long, where capacity explains 1.25. The move to the replacements stalled the
job for 9 to 12 s, longer than a crash. With a crash in every checkpoint interval, rejoined workers got no partitions.

Unless stated, the figures here are from 12 such machines with HDFS and PageRank on a web graph of 1.6B edges (seed 41), with a checkpoint every 15
supersteps. Two workers crash after supersteps 17 and 20, and restart after 60. Their DataNodes stay up. The slowest machine was busy 1.3 to 1.5
times as long as the mean. Other changes lie between the builds, and most figures are from one job. Every job had the hash of its build's failure-free job.

## Where a move's time goes

The first guess was that the stall is mostly the rebuilding of inboxes. That holds where a plan splits most shards, as on 30 machines. Here the old
planner moved whole shards, and still stalled for as long. Traces of the slower replacement, in s:

| Part | Inboxes built in the background | With the warm-up | Roofline |
|---|---|---|---|
| Checkpoint | 1.9 | 2.0, the remainder | 0.6 |
| Reading 40 MB of state | 2.2 | 1.4 | 0.2 |
| Subscriptions | 0.3 | 0.3 | 0.2 |
| First delivery | 2.4 | 0.8 | 0.3 |
| First compute | 1.9 | 0.6 | 0.4 |
| The superstep with the move | 8.8 | 5.3 | 1.7 |

That superstep took 8.6 and 6.4 s at `44aaaf1`, and 5.4, 6.3 and 5.5 s at `f363224`. A superstep with an ordinary checkpoint takes 1.1 to 3 s.
With 32 workers on one machine, the median stall was 542 ms before the warm-up and 320 ms with it (two jobs each, on different hosts).

| Option | Outcome |
|---|---|
| **Give a replacement the lost range** | Kept. The old planner handed out adopted shards by each owner's excess, and left one worker with 657 partitions and a replacement with 481, where 546 is even. |
| **Preload on busy workers too** | Kept. The slow worker's part of the barrier is 68 ms, where its rebuild takes 5.5 s. The work is not free: two to four supersteps each take 0.3 to 1 s longer. |
| **Warm up a worker without shards** | Kept. It maps the shard's imports to its own export slots, and runs 3 to 20 exchanges and gathers. That compiles the kernels and touches the buffers. |
| Run the program in the warm-up | Rejected: only lost partitions may compute again. So the vertex loop and the network code stay cold, as do programs with an edge function or a channel that is not always dense. |
| Move without waiting for the checkpoint | Not built. Until the commit, a recovery needs the moved partitions' logs, so their old owner would have to replay for shards that no longer exist. The checkpoint delays the job by over half of that wait anyway. |
| Send the state from the old owner to the new one during the checkpoint | Not built, and the next step: it would hide 1.4 s. |

## Supersteps after crashes

The guess was that costs grow with the square of the shard count. The measurements show a smaller, linear cost. On 30 local workers, six crashes raised
the traffic from 75 to 87 MB, so a shard of 1/29 of a share imports 1.8 times as much per partition. On the 12 machines, two crashes added 7%. One
worker's CPU time rose by 1.18 for 1.2 times the partitions, in a later window with 13% fewer bytes, and no per-shard code appeared in its profile's top 20.

The median of supersteps 31 to 45 was 1.22 and 1.24 times the failure-free one before these changes, and 1.18, 1.20 and 1.23 after, where capacity explains 1.2.
In 46 to 60 it was 1.26 and 1.39 before. After, it was 1.26 to 1.45, against a failure-free job that had relieved its straggler by then. The 1.59 on 30
machines also included the re-replication of six DataNodes.

| Option | Outcome |
|---|---|
| **Regroup the adopted shards into about one per worker** | One of the planner's candidates, which charges 8% per halving of a shard. That is estimated from the traffic above. It reads a fifth of the graph again, so it seldom repays itself alone. |
| One inbox and subscription for all of a worker's shards | Not built. It would save up to 14% of the traffic after six crashes, for a rebuild of every inbox and a move after each crash and each join: a projected payback of 70 supersteps. Graphs without locality would gain more. |

## Supersteps after replacements

On the 12 machines, the medians of supersteps 106 to 120 and 121 to 135 were 0.90 to 1.07 times the failure-free job's in three jobs, and the mean of
those 30 supersteps 1.05, 1.07 and 0.98.

On one machine the ratio measures the JIT compiler. With 6M edges per worker, C2 used 11 to 32 ms of CPU per superstep and worker, against 15 to 23 ms of
compute, throughout a process's first and second job of 85 supersteps. A new worker therefore stays slower for hundreds of supersteps, and a baseline
from `--runs 2` flatters every ratio: before their first crash, jobs took 0.66 to 0.85 times as long as that baseline. The benchmark now reports this as `control_ratio`.

| Attempt | Result |
|---|---|
| Compiler threads at nice 19 | `restored_ratio` 1.14; without it 1.19, and 0.98 against a disturbed baseline. Not adopted. |
| A young generation of 128 MiB | 1.20. Not adopted. |
| Lower compilation thresholds | C2 used 37 to 50 ms per superstep, and compute no less. Not adopted. |
| No C2 for Netty, protobuf, streams and the protocol | C2's time in both jobs fell by 45%, and the warm network thread used 6.6 ms instead of 4.7. Not adopted. |
| No inlining of Netty, streams, `java.util.concurrent` and the protocol | It fell by 40%, and that thread used 5.9 ms. Not timed on whole jobs, so not adopted. |

## Stragglers

A move that relieved the slow machine lengthened its superstep to 3.2 to 3.8 s, and to 5.4 s after two crashes. The gain was about 10% per superstep, not the 30% that its busy time suggests.

| Wrong guess | What happened | Change |
|---|---|---|
| A plan should be checked again when its preloads end | Jobs preloaded up to three times for one move, probably because a preload distorts the speeds | A started plan is carried out |
| A worker without fresh evidence of slowness is typical | One job moved at superstep 30, moved back at 45, and moved again at 90 | A worker that has once deviated persistently keeps its measured median |
| Equal median times give the predicted superstep | The slowest of 12 noisy workers sets it | The predicted superstep includes the measured noise |
| A placement lasts 50 supersteps | On 30 machines, preloads began right after each recovery and tripled the next superstep | It is expected to last as long as the job has run since its last crash |
| A fast worker should get a share in proportion | One of 300 machines got 2.9 shares and filled its memory, for 0.7% of the capacity | At most 1.2 shares |

## A crash in every interval

The plan used to live in the epoch, so each crash could restart a joining worker's load with other partitions. Its largest future shard is now reserved
across epochs, and moves alone if other preloads still run.

On one machine with 10 workers, a crash and a join in each of six intervals, the old code had no such problem, since a load took less than an interval. It
moved six times, first at superstep 45. The first version with reservations was worse: a join during the checkpoint cancelled the prepared move, and it
moved at 60, 75 and 120. Now a reservation that has outlasted a crash waits for no other, and five workers got their shares at 60, 75, 90 and 120.
That is still about an interval later than before; the warm-up lengthens a preload by a second or more.

## Result

32 workers on one machine, with `--runs 4` and three jobs of six crashes. Each commit ran once, one after the other, and the host was busier during the old one.

| Median, worst | `44aaaf1` | `82ecd88` |
|---|---|---|
| `degraded_ratio` | 1.18, 1.21 | 1.19, 1.29 |
| `restored_ratio` | 1.14, 1.22 | 1.12, 1.19 |
| `control_ratio` | | 1.08 |
| `move_stall_ms` | 421, 547 | 305, 351 |
| `lost_s` | 3.6, 4.6 | 2.9, 4.0 |

On 30 machines (`fc6aa64`, one job, DataNodes alive), both targets are still missed. The mean superstep after six crashes was 1.37 times the failure-free
job's, and the median 1.43. Only the failure-free job had relieved its stragglers by then, which explains a part. Six workers restarted at superstep 132.
The preloads delayed the next supersteps by about 5 s in all, and partitions moved at 165 and again at 180, in supersteps of 7.9 and 6.4 s. The ratio was then 1.13.

Both moves gave new shards to over 20 workers, so the planner combined the join with relief for stragglers. Moving only the lost ranges first might have
been earlier and cheaper; that is untested. The failure-free job moved twice too. Its second move, at 165, took 6.3 s and gained nothing visible.

On 300 machines, `cdlp` left little memory for preloads, and its two moves stalled for 16.4 and 12.2 s. The planner does not know whether a preload will fit.
