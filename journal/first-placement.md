# The first placement, and what a balancer can gain

## Problem

On 64 two-core machines, PageRank's workers are idle for 45% of the supersteps, and wait for the slowest one. A move costs about 5 s, and the first placement nothing.
We guessed that the balancer was blind to the exchange, because a worker reports only the duration of its own steps.

The evidence is four jobs of 200 supersteps on one set of such machines, with 5 to 8% stolen, and each machine's CPU counters every 40 ms. Their builds differ elsewhere.
The fourth had the steal discount and the machine time that follow. **No change was timed against its parent, so every gain here is an estimate from those samples.**

## Where the idle time comes from

A superstep takes the largest non-idle time of any machine, plus 50 to 80 ms. The correlation was 0.96 to 0.98 in every job. These are means of the first job, in ms:

| Supersteps | Duration | Mean machine | Slowest machine | The same without stolen time | With the best fixed shares in hindsight |
|---|---|---|---|---|---|
| 4 to 59 | 811 | 501 | 745 | 621 | 631 |
| 72 to 109 | 567 | 343 | 505 | 435 | 427 |
| 110 to 198 | 440 | 214 | 385 | 310 | 292 |

So no placement gains more than 14 to 21%, even with a new one for each row. The rest is noise, and bursts of steal time that last 10 to 30 s on changing machines.
A machine's running time deviates by 8%, and that persists: its correlation with supersteps 4 to 15 was 0.5 to 0.7 until the move. For the stolen share it was -0.1 to 0.5.

## Changes

| Change | Evidence | Estimated gain alone |
|---|---|---|
| **Steal discount.** A speed is multiplied by the square of the machine's unstolen share, relative to the median machine's. The steal time is a root mean square over about 40 s of heartbeats. | A machine that lost a third of its time during the import got 0.94 shares. By reading, its varying task times counted as noise. The move gave more partitions to two such machines, which were then the slowest in 48 of 88 supersteps. | None in three jobs, whose steal time did not persist: the slowest machine's 759, 691 and 826 ms become 759, 691 and 831. The fourth measured 697 ms, which undoing the discount would raise to 828. |
| **Task durations count in full.** Their exponent was 0.8, and is 1. | A machine's running time still fell with its mean share in the other three jobs, with slopes of -0.25 to -0.31 in logarithms. A task also waits for other machines. | 0 to 2% of the slowest machine's time |
| **The workers' order follows the last stage's tasks.** Each next run goes to the worker that wrote most of it. If none wrote 35%, it goes to a worker that has been skipped, or is needed last. | Tasks divide the partitions evenly, and a placement by cost and speed, so their bounds drifted apart by up to 2.3 shares. 22% of the partitions were local, and the load sent 293 MB per machine. | 68% local with that job's shares, or about 1 s of the load |

Below 32 workers, the exponent falls in proportion to their number. With the full one, the fourth of four local workers reported half of its time as stolen and got 37 partitions instead of 101,
which raised the others' shares by 13%. No cluster of that size was measured with real steal time.

A recovery that keeps other shards ignores the discount, which could otherwise make it abandon the adopters that have the copies.
A discounted first share counts as complete. Its owner would otherwise become a joiner when the steal time ends, and a join needs [no evidence](move-evidence.md).

The first version of the order filled a gap with the worker that had the fewest partitions left. That was often the next one, whose own run then became a gap: 33% were local on 300 workers, instead of 67%.

## The machine's whole time

Commit `1e08d3e6` reported each superstep's non-idle time from `/proc/stat`, up to 2.5 times the process's own, and balanced dense supersteps by it. **It was reverted.**
The real planner ran against each job's samples, with 4.5 s and eight supersteps for a move. The resampled jobs combine the first job's machines and steal periods at random, 24 times each.

| Seconds of supersteps, projected | Job 1 | Job 2 | Job 3 | Resampled | With more and longer steal periods |
|---|---|---|---|---|---|
| No move | 140.8 | 125.6 | 140.0 | 141.5 | 162.9 |
| The steps' time | 131.3 | 122.8 | 140.0 | 142.1 | 161.7 |
| The machine's time | 126.3 | 123.8 | 144.2 | 141.8 | 161.3 |
| **The steps' time, and the discount** | 130.6 | 123.0 | 142.5 | 138.6 | 154.5 |
| The machine's time, and the discount | 136.0 | 122.0 | 144.6 | 138.8 | 155.0 |

A single job's figure varies by several seconds with the superstep of its move. The resampling mirrors each steal trace at its ends, which overstates its persistence and so the discount's gain.

**Wrong guess:** the balancer was not blind. The steps compete with the network for two cores, so in the one superstep for which we have the reports, they were 75% of the machines' times, with a correlation of 0.90.
The first replay took the compute threads' CPU time for them, and promised 10%. The signal is not the limit: a move gains about 5 s, which is its cost.

## Not built

These ran on the resampled jobs with the machine's time, and each changed the result by at most 1% unless noted.

| Option | Outcome |
|---|---|
| Reduce a speed by one or two of its standard deviations | Up to 2% slower |
| Shrink the speeds of fast machines further; 150 samples instead of 50; other noise thresholds | No gain |
| Only split the stragglers' shards | 75 to 88 shards instead of 97 to 110, for the same time |
| Require twice the evidence, or raise it faster after each move | Fewer moves, but a starved machine of job 1 is relieved later, which costs 5 to 10 s |
| Require half or a quarter of the evidence | More moves, and up to 5% slower on the real jobs |
| A higher cost for exported values and ghosts | Not replayed. The machines that sent the most bytes had the usual running time. |

A move that followed a burst would have to take effect within about three supersteps and cost under a second.
