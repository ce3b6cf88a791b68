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

Speeds are measured, but a worker's own counts only after 8 supersteps of 100 ms or more and a deviation of 15%. On a shared machine, anything more
eager would move partitions because of noise.

## The search

For each of several adopter counts, the least busy workers get contiguous runs by one of four blends of equal redo time and equal final load.

| Search, 300 workers and 32,768 partitions | First call | Warm |
|---|---|---|
| Every count down to 8, in steps of 1.2 | 75 ms | 5 ms |
| Stop after three counts without a gain | 25 ms | 4.4 ms |

These are CPU times on a loaded machine. The first call is the one that a job's first crash pays. On 200 random cases of 2 to 4 workers and 7
partitions, the plan's total is within 12% of an exhaustive search's (`PlannerTest`). Moves and swaps of single partitions were not tried.

On a tiny graph the model wants one adopter, since transfers dominate. It gets at least eight anyway: before the first measurement, a compute-heavy
program looks like a tiny graph, and that error costs a factor of the worker count.

## Moves

Splitting a shard reloads the part that stays, so the move planner first tries to move whole shards. After a crash those are the adopted ones, and a
replacement takes them without any other worker reloading.

## The alternatives

A global rollback keeps each shard's topology and inbox, and restores only the state. It still lets the interrupted superstep finish first, and it
still writes a log that it never reads. Both count against it in a comparison.
