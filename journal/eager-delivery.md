# Following paths within a partition

## Problem

`sssp` on a `road` graph of 100M edges took 16,839 supersteps and 146 s, and ran each vertex 36 times. On a crawl, chains of pages made a search 2,009 supersteps deep.
[The window](shortest-paths-window.md) cannot go below the paths' hop count.

## Options

| Option | Outcome |
|---|---|
| Relax a whole shard to its fixed point | Not built. Messages would depend on the placement, so the adopters of a lost shard could not redo it. |
| The engine relaxes without calling the program | Not built. A program may send another value than it received, as `bfs` does. |
| **`sendToNeighborsEagerly`: receivers in the sender's partition run again, best message first** | Chosen. Partitions are the unit of determinism. |

An eager message can overtake a better one, and the correction repeats work. A sequential model gave these supersteps, and sends per edge, for a window that bounds the repeated edges per superstep:

| Rule after superstep 64 | `road`, 10M edges | The same with highways | roadNet-CA | roadNet-CA, weights 1 to 1,000 | Grid, 16M edges |
|---|---|---|---|---|---|
| 0.1.0 | 5,031; 15 | 602; 1.8 | 561; 1.0 | 1,424; 7.8 | 4,206; 8.0 |
| Not eager, 2^15 | 5,228; 16 | 616; 2.2 | 561; 1.0 | 1,417; 8.4 | 4,206; 8.8 |
| Eager, 2^13 | 1,024; 1.9 | 310; 1.3 | 223; 1.2 | 450; 1.7 | 957; 1.5 |
| **Eager, 2^15** | 751; 3.1 | 219; 1.5 | 216; 1.8 | 370; 2.8 | 947; 2.7 |
| Eager, 2^17 | 556; 6.3 | 145; 1.8 | 202; 3.7 | 309; 6.0 | 927; 6.6 |
| Eager, unbounded | 519; 28 | 139; 3.6 | 201; 30 | 288; 63 | 756; 23 |

The bound is 2^15, or 1/1024 of the edges if that is more, since larger graphs have more cores and slower barriers. The built-in programs start after superstep 64, so shallow searches keep their bitmaps.

## Measurements

Seconds in supersteps, and their count, for a new cluster's first job on 4 workers of one eight-core virtual machine. The graphs have 100M edges in id order. Each figure is one run, and Lorvik's outputs were equal.
The peers ran untuned, with 4 processes of 2 threads, and their outputs were not compared.

| `sssp` | Before | After | Gemini | libgrape-lite |
|---|---|---|---|---|
| `road` | 146; 16,839 | 29.0 and 26.7; 2,228 | Stopped after 90 s, loading included | Stopped after 200 s, loading included |
| Crawl, prefixed ids | 12.9; 2,028 | 2.3; 87 | 4.1 | 3.3 |
| Crawl, hashed ids | 12.1; 2,028 | 9.6; 2,014 | 5.1 | 3.8 |

On `road`, `f499f66` was at superstep 2,020 of several thousand 90 s after submission, its import included.
With hashed ids, each hop of a chain leaves its partition, so only [the superstep's fixed cost](attached-bundles.md) helps.

Whole jobs with 2 workers on a two-core virtual machine, in seconds, alternating:

| Job | `662f887` | After | `f499f66` | After, beside it |
|---|---|---|---|---|
| roadNet-CA, `sssp` | 14.4, 14.6, 16.2 | 13.1, 12.0, 12.0 | 11.4, 14.6, 15.8 | 9.0, 10.7, 10.0 |
| roadNet-CA, `bfs` | 15.2, 17.6, 15.3 | 11.2, 10.9, 12.2 | | |
| roadNet-CA, `wcc` | 16.3, 12.2, 14.0 | 9.4, 8.1, 7.6 | | |
| cnr-2000, `sssp` | 3.8, 4.3, 5.0 | 4.9, 3.7, 4.5 | | |
| cnr-2000, `bfs` | 4.4, 5.7, 5.5 | 5.1, 4.8, 4.7 | | |
| cnr-2000, `wcc`, where the difference precedes superstep 1 | 1.9, 1.9, 1.9 | 2.3, 2.2, 2.2 | | |

## No in-edges for a pull

A directed `bfs` built the in-edges only to pull in its largest supersteps. On 6 two-core machines and 400M edges, the job that built them reached superstep 1 after 27 s, as a cluster's first job, and later ones after 8 to 9 s.
Its first 64 supersteps took 1.3 to 1.6 s with the pull. Without in-edges, a later build took 5.8 and 1.3 s. So only channels whose own edge lists are symmetric pull now.

A shard without a table of the whole graph now also sends a bitmap of its targets, once that takes at most one byte per edge. Its gain was not measured alone. Above about 160 shards no frontier is that large, so
remote messages are sorted. That will be slow for a graph without locality, and was not measured either.

## Jobs of 0.1.0

A global selects the eager code, and the records of 0.1.0 lack it, so their redo sends what it sent before. `sssp` and `bfs` gained aggregators, which a digest covers. The leader therefore skips the digest
of a built-in program's record with another aggregator count. `sssp`, `bfs` and `wcc` jobs that 0.1.0 left on roadNet-CA after superstep 150 resumed with the same output.

## Failed attempts, and what remains

We guessed that cache misses on the active vertices' state made a call cost 370 ns, and loaded that state in a loop ahead of the program. The supersteps took 32.7 s against 33.0, since the loop cost what it saved. It was removed.
A build that also compiled the eager loop separately took 26.9 s.

About 80,000 of a superstep's 135,000 calls are for delayed vertices, which only compare their distance with the limit. Suspending them in the engine until a global reaches a threshold would save an estimated 30% of the CPU time.
