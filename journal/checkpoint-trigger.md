# When to take a checkpoint

## Problem

A checkpoint every 10 supersteps made a search with a small frontier 10.7 times slower on 30 machines, and added 14% to PageRank.

## Options

Let `C` be a checkpoint's cost, `T` the time since the last one, and `R` the predicted redo time. The figures in this table are projections for PageRank on 30 machines, with `C` = 1.7 s and `R` = 0.15 `T`.

| Rule | Interval | Cost | Verdict |
|---|---|---|---|
| `R` reaches 1 s | 7 s | 25% | Ignores the cost |
| Young's rule for a loss every 60 s | 37 s | 4.6% | Assumes a loss rate, and leaves a long redo where checkpoints are cheap |
| `C` is a fixed share of `T` | 68 s | 2.5% | Too rare while machines fail |
| **The fixed share, or Young's rule with the job's own loss rate, whichever is due first** | 68 s, and 18 s with a loss every 15 s | 2.5% without faults | Chosen |

The share is 2.5% of dense supersteps and 6% of sparse ones, which leaves the rest of the targets (4% and 10%) to the log. No checkpoint is due while `R` is below `C` or 200 ms.
A storage checkpoint is due after 5 minutes in any case. The same trigger, with its own `C`, times the checkpoints on peers.

`R` sums, per superstep, a fixed cost of 1 ms plus 0.1 ms per worker, the duration divided by the adopters (at most 16), and the replay of the log. **The fixed cost is an estimate; no long redo of a search was timed.**

`C` is the excess of the supersteps during an upload over the median of the five before it, limited to between 1/8 and all of the upload's duration. The lower median of three such values counts, so that
one stalled upload does not suppress checkpoints. Half the upload's duration would be simpler, but would count the latency of a remote store as cost.

An automatic checkpoint holds no barrier, except for a move or a spent log budget. An explicit interval still waits for the previous upload, because its checkpoints would otherwise miss its multiples.

## Results

Six two-core virtual machines with HDFS; a crawl with 20M vertices and 400M edges, and a road graph with 12M and 36M for `sssp`. Seconds from the first to the last superstep of warm jobs.
The outputs of each algorithm had one hash. The last two columns alternated on one cluster. Only PageRank has three pairs.

| Job | Before: no log | Before: interval 10 | After: no log | After: defaults |
|---|---|---|---|---|
| PageRank, 100 iterations | 24.4 | 29.5 (+21%) | 22.4, 20.9, 20.6 | 27.2, 25.1, 22.9 (+21, +20, +11%) |
| Its supersteps 1 to 40 | 11.4 | 12.9 | 10.6, 9.3, 9.3 | 12.3, 11.2, 9.8 |
| `cdlp`, 40 iterations | | | 16.4 | 19.0 (+16%) |
| `bfs`, 2,010 supersteps | 20.1 | 53.9 (+168%) | 18.6 | 24.1 (+30%) |
| `sssp`, 8,935 supersteps | | | 70.9 | 77.8 (+10%) |
| `wcc`, 9 supersteps | | | 0.59 | 0.64 (+9%) |

**PageRank, `cdlp` and `bfs` miss their targets.** The new defaults also include checkpoints on peers and standby copies in the background, so the table does not isolate this change.
The machines are noisy: a later `bfs` without a log took 27.5 s.

The checkpoints themselves are near their shares. The 12 supersteps after each one exceeded the median by 6.2% of `bfs` and 6.6% of `sssp` in all. PageRank's three cost 0.3 to 0.5 s each, or about 4.5%.
The remainder is spread over all supersteps, and was not divided among the log, the standby copies and noise.

With `--peer-checkpoint-interval 0`, in two pairs with jobs without a log, `bfs` took 31.4 and 26.2 s against 27.5 and 19.3 (+14 and +36%). It wrote 59 and 42 MB in 34 and 14 checkpoints,
against 5,398 MB in 200 before. PageRank took 26.9 and 24.1 s against 23.7 and 21.8 (+13 and +10%), with one checkpoint each.

## What does not work

- While supersteps get faster, as in `cdlp`'s first ones, the median before an upload is too high and `C` too low. `cdlp` took checkpoints at supersteps 2, 5, 12, 20 and 38.
- The share decides the stall. On eight machines with 500M edges, three kills stalled PageRank for 3.3 to 4.4 s, most of it the redo of 46 to 59 supersteps. Only a cheaper checkpoint or replay can meet both targets.

## Short supersteps

With 16 local workers and supersteps of 25 ms, the minimum of 200 ms left redos of 14 to 40 supersteps. A kill stalled the job for 526 ms, against 212 ms in release 0.1.0. The minimum is now two supersteps if that is less.
The cost share still applies. The stall was not timed again for this entry.
