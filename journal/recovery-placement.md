# Where the lost partitions go

## Problem

One adopter redoes 12 supersteps of a whole worker while all others wait. Every worker as an adopter gives the shortest redo, but adds a shard per
worker, and with it transfers to every later superstep. And whoever adopts is slower until the next move.

## The model

The planner minimises reload, plus redone supersteps times the slowest worker's redo, plus later supersteps times the slowest worker's superstep.

It has no traffic matrix, unlike the starting design. Export vectors are made per partition, and a worker imports nearly as much from its
neighbours in id order as from anywhere, so the bytes of a contiguous run are close to proportional to its imports, which are part of its cost.
Bandwidth enters through the measured speeds, which are scaled by the share of a superstep that the slowest worker is busy. What scattering does add
is a fixed cost per transfer. Its 0.02 ms is an estimate, not a measurement.

Speeds are measured, but a worker's own counts only if it deviates clearly, in supersteps of 100 ms or more. The first version averaged 8 supersteps.
On virtual machines, noise then caused a move at nearly every checkpoint, and a failure-free job took 61.4 s. With the best superstep of the last 20,
and a gain threshold that doubles after each optional move, it took 34.2 s.

That was still too eager at 133M edges per machine: a job of 62 supersteps moved twice, for 9.0 and 6.1 s, with no gain. Steal time made speeds
fluctuate by 30%, and the workers were busy for only half of a superstep. Now a worker counts as slow only by as much as it is in 17 of 20 supersteps,
and the threshold is 10%. The gain must come from the busy half, and repay the last move's measured stall. Hosts with over two threads per core are not measured.

Wrong guess: that a move which reads no topology costs a checkpoint and three supersteps. One that split most shards still took 9 to 12 s on 30
machines and 18 s on 100, at about 0.8 s per superstep, because every inbox and subscription is built again. The first move is now charged ten
supersteps. That last change has not been run on those machines.

## Partition costs

The first version used only the graph's estimate, which counts layout entries. Wrong guess: that it would do for any program, as partitions are
balanced. `CoupledOscillators` costs per vertex. On 128 single-core machines its three stalls were 5.2, 19.1 and 19.6 s, where 13 supersteps of an
average partition take 1.4 s. The later two also followed moves that the wrong costs had caused.

Workers now report each partition's compute time. A time cannot tell a heavy partition from a slow machine, so it only shifts cost among the
partitions of one worker, and differences between workers count as speed.

## The search

For each of several adopter counts, the least busy workers get shares by one of four blends of equal redo time and equal final load.

Cutting the runs in proportion to the shares fails where a share is about one partition: a heavy partition is passed over by worker after worker,
and those after it get two each. So the planner bisects on the largest ratio of cost to share, and gives each next partition to the smallest share
that holds it. The first placement and moves still cut in proportion, because the bisection leaves all the slack on one worker.

| Search, 300 workers and 32,768 partitions | First call | Warm |
|---|---|---|
| Every count down to 8, in steps of 1.2 | 75 ms | 5 ms |
| Stop after three counts without a gain | 25 ms | 4.4 ms |
| With the bisection, after the job's first placement; three runs | 32, 37, 43 ms | 0.8 ms |
| The same in a new JVM, as after a leader change | 73, 78, 87 ms | 1.1 ms |
| The same without streams and lambdas; five runs, against 75, 90 and 92 ms just before | 38 to 39 ms | |
| The same with the fifth way to share (below), on an idle machine | 40, 45, 46, 47, 59 ms | |

The first two rows are CPU times, and the others wall times, all on a machine with other load. The first call is the one that a job's first crash pays. On 200 random cases of 2 to 4 workers and 7
partitions, the plan's total is within 12% of an exhaustive search's (`RecoveryPlannerTest`). Moves and swaps of single partitions were not tried.

On a tiny graph the model wants one adopter, since transfers dominate. It gets at least eight anyway: before the first measurement, a compute-heavy
program looks like a tiny graph, and that error costs a factor of the worker count.

Wrong guess: that 100 later supersteps are the right weight for the slowdown. On 100 machines the planner then took 12 adopters and accepted a
stall of 6.9 s, which it had predicted, where another crash with 30 adopters stalled 1.4 s. On 128 machines it put 110 heavy partitions on as few as
63. The slowdown that it avoided was a few percent of one worker's time, on machines whose speeds fluctuate by 30%. The weight is now 20 supersteps.
With it, three plans on 128 machines gave each of about 120 partitions its own adopter. On one machine with 32 workers,
three alternating runs of four crashes gave median stalls of 303, 263 and 260 ms at c9c7d32, against 246, 238 and 244 at e833356. The worst were 503 and
475 ms. So it may cost a little there, where an adopter borrows idle cores; other commits lie between the two.

Wrong guess: that a worker reloads as fast as it computes. Machines that were three times as fast got up to 36 partitions where the mean was 16, and their reload set the stall. The model now limits
a worker's reload speed to the median, and the search also tries shares by those speeds. The largest share fell to 20.

## Moves

This is the first design. [The second](moves.md) preloads on busy workers too, and changes the planner and the speed estimate.

On 30 two-core machines with 133M edges each, a move first cost 11 to 24 s, against 2 to 3.5 s for the crash that it repaired. The new owner read
its topology at the barrier, in a cold JVM, and a split shard reloaded the part that stayed.

| Option | Result |
|---|---|
| Every new owner loads in a background thread | Not built. It needs a second executor and memory for two inboxes, and a busy worker gains little, as it takes only a few partitions. |
| **An idle worker loads its share on its unused compute thread** | The barrier waits only for the checkpoint and the state |
| **A split shard hands its partitions to its successors** | Only the inbox is rebuilt |
| Move by a short redo, without holding a barrier | Rejected: it recomputes healthy partitions |

Wrong guess: that a preload always ends before the next checkpoint. With short supersteps a job can end first, so the second checkpoint waits for it.

With three workers, two of them on one core, the move after superstep 30 shortened the superstep from about 810 to 620 ms, where 607 is ideal. The
superstep that contained the move took 848 ms. That was one run, on a machine with other load.

An idle worker is a poor adopter: it took 1 s to reload what a warm one reloads in 0.2 s. The planner charges it a cold start.

## The alternatives

A global rollback keeps each shard's topology and inbox, restores only the state, and cancels the interrupted superstep. It still writes a log that
only a redelivery reads. That does not lengthen its stall much, but it does count against it in a comparison.

## Idle workers among the adopters

At 6db640a, the job with 56 losses on 1,000 processes evicted a 57th worker for lack of memory. It had 28 partitions, where 5 were typical. Our first guess was the move
just before; the events showed that 23 recoveries had each given it one.

The search tried at most one worker per lost partition, the least busy first. Two paused workers had rejoined, and took two of five positions although their cold
start excludes them. So two adopters would redo two partitions each, and the even scatter won with one each. That scatter ignores load and, with fewer partitions than workers,
always ends on the last workers. The model did not object, because it sees only the slowest worker.

The count now excludes idle workers. In the same job at 262f9cd, no worker adopted more than one partition, and only the 56 were evicted. The superstep with 50 kills took 16.4 s
against 17.7 s, in one run each, so a gain in time is not shown. The comparison of strategies on 32 machines, which restarts its workers at once, predates this.
