# Bitmaps for searches

`bfs` was slower than the C++ engines, and `sssp` only 1.3 to 1.5 times faster. [Monotone channels](monotone-channels.md) describes the starting design.

Figures are CPU ms per job, summed over four workers with two threads, from profiles on a shared machine whose speed varied by a factor of 1.5.
Web has 10M vertices and 200M edges, and R-MAT has 4.6M and 134M. `docs/benchmarks.md` has the side-by-side times.

## What the time was

The first guess was work per partition: there are 2,317, and each filled three pooled lists per superstep. A reader that takes messages straight from the table,
a bitmap of senders and skipping idle partitions changed no time: `sssp` on the web graph took 2.7 to 2.9 s before and 2.8 to 3.1 s after. They stay because the
contract's check and the later changes build on them.

Samples per instruction showed cache misses instead. On this machine a C loop reads random words at 8 ns each when nothing else is in the loop, and the table's
filter took 40 ns per edge. Almost half of the pull's samples were on the first load of a row.

## Changes

| Change | Part of the profile | Before | After |
|---|---|---|---|
| A loop that only loads the table's entries, ahead of the filter | Table, `sssp` on R-MAT | 6,490 | 4,400 |
| Load a word of the changed bits only for an improving entry | Table, `sssp` on web | 6,200 | 4,200 |
| Senders of one value mark their targets in a bitmap per thread, without the table | Push, `bfs` on web | 695 | 260 |
| Each row's first two edges in a dense array, and a prefetch of the other rows | Pull, `bfs` on R-MAT | 251 | 170 |

| Change | Wall time of | Before | After |
|---|---|---|---|
| Send target bitmaps as they are, not as packed lists of words | Receiving the largest push, web | 20 to 27 ms | 0.2 ms |
| Pull once more after the last large frontier, skipping settled vertices | That superstep, R-MAT | 28 ms | 10 ms |
| Allocate the bitmaps with the table | The first superstep with bitmaps, web | 35 to 44 ms | 17 ms |

The dense array and the last row move work from supersteps to the load. The array costs about 50 ms of CPU time on R-MAT, so it gains little for a whole job there.
The bitmaps' page faults are the same in either place; a fresh huge page took 5 to 7 ms on this virtual machine.

A pull now needs all senders of the graph to agree on one value. The search among partitions with different values was rarely used, and is gone.

## Failed attempts

| Attempt | Result |
|---|---|
| Pull in rounds that test two edges of 64 rows without a branch | 323 against 251: the rows' misses remained |
| Target words as pairs of messages through the sparse inbox | About 28 MB of fresh buffers per worker, whose page faults used up the gain |
| Prefetch five cache lines of weights instead of three | 2,040 against 1,950 for prefetch and push |
| `ColumnCodec` with a mask pass and a bit loop | 515 against 420 |
| `glibc.malloc.top_pad`, since only a tenth of a worker's memory was on huge pages | `sssp` 1.4 to 1.8 s against 1.5 to 1.7 s |

We also guessed that loads waited for the filter's data-dependent store addresses. A C loop with and without such a store took 19 and 16 ns, so that is not the cause.

## The contract

The table may drop a message only if the receiver kept an earlier one. A program that ignored a message or worsened its property got results that depended on
the placement. The engine could have written the property itself, but a program would then lose the previous value, which `sssp` reads. So `setValue` rejects a worse value, and
the reader compares each message with the property when it clears them. Both checks give the same error on any placement, and take 2 to 3% of these jobs' CPU time.

## What remains

`sssp` on the web graph takes 11 s of CPU time, or 50 ns per sent edge: 4 s in the table, 2.4 s reading rows, 1 s delivering, 1.1 s in the program and 1 s for logs and checkpoints.
The roofline of 70 ms assumes memory bandwidth, but these accesses are bound by latency. A table of 16-bit bounds that fits in the cache is untried.
With four threads per worker, a third of the table's samples are on its two compare-and-swap instructions; giving each thread its own range of targets is untried too.
