# Fewer instructions per PageRank superstep

## Problem

[Packed rows](packed-rows.md) and [rounding](message-precision.md) sent 2.3 times fewer bytes, but were only 1.15 times as fast as `83b555b` on [sixteen machines](sixteen-machines.md).
Their median machine was 42% idle, which suggested overlapping the phases. **That guess was wrong.** The slowest machine sets the time, was only 13% idle, and carries its traffic on
its own cores. Overlap cannot shorten a sum of CPU times, and the new compute threads took more of it than the old ones: 442 against 379 core-ms for 133M edges.

The same kernel took 0.63 ns per edge on an idle core and 1.23 beside a busy hardware thread, and sorting its rows for locality changed nothing. So the cost is the instruction count.

## Changes

Core-ms per worker and superstep, from `perf` in supersteps 10 to 40. Four workers with two threads and 133M edges each ran in network namespaces with TLS and no AOT cache, on a loaded Xeon. Equal runs differ by 10%.

| Change | Part | Before | After |
|---|---|---|---|
| A cache of unpacked 16-bit steps in spare memory: 26 instructions per step instead of 49 | Kernel | 162 to 167 | 110 to 118 |
| A batch's NaN check, mask and digest in loops without branches, which C2 vectorizes | Program and sends | 60 | 24 to 28 |
| BoringSSL instead of the JDK's TLS, and no leak sampling; 100 supersteps | Network threads | 37 | 31 |
| The same, with less inlining in Netty and the transport | C2's elapsed seconds in TLS and Netty | 5.8 | 1.7 |

The packed loop also lost the masking of two addresses per step, and extracts indexes by rotation. A copy of that loop took 0.58 instead of 0.71 ns per edge, of which about 0.05 is the omitted store of the results.

A batch now has one hash instead of one per sender. Jobs of earlier releases send per vertex, so their redo is still checked against their records.

## Partitions

A graph of 100M edges had 1,638 partitions of 61,000 edges, each computed in about 0.1 ms. With 400, its supersteps took 20% less CPU time and logged 14% fewer bytes.
The default now keeps 262,144 edges per partition beyond the first 512, which changes only graphs between 10M and 1.8B edges. It also shortens searches, whose eager messages stay within a partition.

## The road regression

`sssp` on roads had become 9% slower than `83b555b`. Its compute threads took 4.3 to 5.1 ms per superstep against 3.9 to 4.0. Code that runs once per partition waited in C1 for
[32,768 calls](aot-profiles.md), or about 800 supersteps, and without that flag it took 4.3 to 4.5. Pins and their lock took another 0.35. The threshold is now 8,192 calls.
Removing the searches' other compiler flags gained nothing.

## Result

Seconds for the supersteps of a new cluster's first job, on stored graphs with each build's default partitions. Four workers with two threads had eight cores of an AMD EPYC, and the runs alternated.
The searches' outputs were equal. All rows but the first ran beside each other.

| Job | `83b555b` | Now | Ratio of medians |
|---|---|---|---|
| PageRank, 40 iterations, crawl of 100M edges | 3.60, 3.28, 3.02 | 1.98, 2.05, 2.72 | 1.60 |
| The same on R-MAT | 5.49, 5.33, 5.47 | 4.42, 4.69, 4.80 | 1.17 |
| `sssp`, roads, 20M edges | 11.1, 9.9, 10.1 | 7.9, 8.0, 8.7 | 1.26 |
| `bfs` | 5.93, 5.38, 5.31 | 4.16, 4.15, 4.47 | 1.29 |
| `sssp`, the crawl | 3.80, 3.59, 3.59 | 2.62, 2.58, 2.82 | 1.37 |
| `bfs` | 2.57, 2.29, 2.43 | 0.93, 0.85, 0.94 | 2.60 |
