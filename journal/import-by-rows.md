# Importing by rows

## Problem

On 16 two-core machines, `83b555b` needs 83 s from zstd text to the end of superstep 0 for 2.16B links with prefixed ids, and 209 s with hashed ids. The goals were half of the first and 40% of the second,
also for URLs and host names, with at most 12 bytes of temporary disk per edge. **The goals for time are missed**; the one for disk is met only for ids with a host prefix or small ids.

## Result

Seconds from the job's loading state to its running state, on a new cluster of two workers with four threads each and `file:` storage. The inputs are `generate crawl --compressed --files 32` with 20 links per page.
The three jobs ran at once, each on eight cores of an otherwise idle 32-core EPYC virtual machine. These are the medians and ranges of three alternating runs; `83b555b` became faster with each.
`e5543495` also has the packed gather layout and other JVM options. Only the output of `sssp` was compared, and is equal: PageRank's last bits differ between these commits.

| Input | `83b555b` | `e5543495` | Ratio |
|---|---|---|---|
| 400M links, prefixed ids, `pagerank` | 28.2 (26.3 to 31.4) | 19.1 (19.0 to 20.4) | 1.5 |
| 120M links, URLs, `pagerank` | 24.9 (23.6 to 27.0) | 16.7 (15.7 to 17.2) | 1.5 |
| 200M weighted links, prefixed ids, `sssp` | 19.2 (17.6 to 27.0) | 13.0 (12.5 to 13.6) | 1.5 |

## The roofline

CPU ns per edge on a busy Xeon virtual machine, for `generate crawl --vertices 12000000 --edges 240000000 --ids prefixed --compressed` and one worker with four threads. Each is one run, up to a PageRank layout, with JIT compilation.

| | Reading | Later stages | Total |
|---|---|---|---|
| `83b555b`; its last two stages are estimated from other runs | 193 | 178 | 371 |
| Now | 131 | 152 | 283 |
| A prototype without stored out-edges, weights, bounded memory or reproducible bounds | 101 | 130 | 232 |
| zstd and parsing alone | 55 to 65 | | |

An earlier measurement had put the prototype at half of the engine's time. Here it is 1.6 times as fast, and most of its lead is in reading. That decided between the designs.

## Options

| Option | Outcome |
|---|---|
| Number each partition alone, send references with raw ids, and build the layout without vertex indexes | Not built. Its later stages take 130 ns against 152, it serves only a `run` that never reads edge lists, and without locality nearly every edge of one partition has a distinct id. |
| **One path for integer ids: rows sorted by source, then chunks or a bitmap** | Built. It replaces three sinks, the sample that chose between them, and the second read after a large id or a decision to cluster. The stored bytes are unchanged. |
| Choose the bounds of string ids while reading | Not built. "number edges" costs about 55 ns per edge, but keeps one sampler, and gives clustering rows of integers. |
| Keep written sections in memory for later stages | Not built. Reading the adjacency twice from HDFS cost 35 ns. Fusing the exports saves one read, and needs no cache that outlives a task. |

## Each change

The figures are CPU ns per edge from profiles or loops, one run each. The machine's load changes them by a fifth.

| Change | Before | After |
|---|---|---|
| Count the lines of a zstd file only for an error: prefixed ids, URLs | 25, 100 | 0 |
| Parse lines in batches, with no calls per edge | 74 | 37 |
| Convert a long id from its end, with constant scales | 38 to 45 | 32 |
| Parse and encode URLs by rows, and scan only what follows the source's prefix | 265 | 145 |
| Decompress on the parsing thread unless a core is free: prefixed, hashed, URLs | 70, 93, 128 | 61, 74, 118 |
| Store a row's key once and its targets as differences: temporary bytes in `file:` storage | 17.9 | 7.2 |
| Predict a target's successor: shuffled bytes with remote storage's encoding, 50M prefixed links | 3.4 | 3.2 |
| Sort shuffled rows of URLs, and cache their encoded targets | 260 | 203 |
| Sort a partition's edges by row instead of by radix: "write adjacency" | 51 | 43 |
| Fuse the exports: the last three stages | 99 | 93 |
| Short decimal weights without the library | 43 | Not timed |

## What failed

- **Reusing the value of a source's first 16 digits** for its targets: 30 ns instead of 32, for 30 more lines. It was not committed.
- **The row codec was expected to halve "build chunks".** It changed nothing there: the time is spread over a dozen passes of 1 to 4 ns.
- **R-MAT, lines in no order and `--undirected` gain nothing measurable.** They have no rows to exploit, and their reading was already short. R-MAT with hashed ids takes 19 temporary bytes per edge instead of 14.

## What remains

The JIT compiler takes 9 to 15 s in each worker, which is a third of a job with 50M edges, and no method has more than 3% of that. Passing rows instead of three columns from the parser to the adjacency would save an estimated
20 ns, and keeping the local edges for "build rows" 6 ns, or 13 with HDFS. Host names spend half of their time in hash tables and string sorts, which rows do not change.
A PageRank `run` could omit the stored out-edges, but they load on demand, and no program declares that it never reads them.
