# Shuffling by source before resolving ids

## Problem

On 30 two-core machines, 4B edges with prefixed ids took 98 s from zstd text to the stored adjacency. The goals were 45 s, and 70 s for hashes and URLs.
A crawl's pages come in random order, so a chunk of the input has an estimated 0.6 distinct ids per edge. Each is hashed, sorted, sent, merged and answered.
A range of sources has most of its targets in that range, and an estimated 0.1.

## Options

| Option | Why not, or why |
|---|---|
| Broadcast all ids | 10 GB per worker at 2B hashed ids (estimated) |
| Send fingerprints of URLs | A target that is no source still needs its string, from a second read or a local copy as large as the shuffle |
| Always shuffle by source first | Without locality it sends whole ids and removes no duplicate. Sorted input needs no such stage. |
| **Shuffle by source first if a sample shows locality** | Built. Integer ids keep four stages, because their chunks are already divided by partition. URLs need five, because their partition bounds depend on the numbered edges. |

## Measurements

Seconds of `lorvik import` in id order, as a new cluster's first job. 4 two-core virtual machines with HDFS, and a crawl of 532M edges in 16 zstd files.
The machines' speed drifted: one build took 60 s early and 77 s later. Runs with a star had a profiler. Only the last prefixed and hashed runs of the first and last rows were consecutive.

| Variant | Prefixed ids | Hashed ids | URLs |
|---|---|---|---|
| `6ef1007` | 60, 77 | 73, 98 | 174 |
| The source shuffle, and a cache instead of the table of integer ids | 56* | 102* | 144* |
| Also compressed strings, faster line parsers, smaller sort buffers, index pages and HDFS locality | | 85* | 130* |
| Also packed targets, and a prefetch loop for the cache | 49*, 53, 55, 59, 61 | 90 | |
| `d45de36` | 64 | 87* | 122* |

Every goal is missed. Four machines understate the gain, because a chunk then covers more of the graph and no merge level runs.
On 30 machines, the third row took 80 s instead of 98 for prefixed ids, in one run.

| Stage | Prefixed ids, `6ef1007` | `d45de36` | URLs, `6ef1007` | `d45de36` |
|---|---|---|---|---|
| read | 34.4 | 20.6 | 99.0 | 46.5 |
| build chunks | | 17.3 | | 43.5 |
| collect or sort ids | 7.8 | 2.5 | 42.5 | 10.5 |
| number edges | 8.3 | | 8.7 | 4.8 |
| write adjacency | 23.2 | 21.0 | 21.1 | 12.8 |
| A worker's peak RSS, GB | 1.1 | 0.8 | 2.8 | 0.9 |

Two PageRank iterations had the same L1 change on the prefixed graphs of both commits, and the same to 14 digits on the new URL graph. The other timed imports were not checked.

| Change | Its own gain and cost |
|---|---|
| zstd level 1 for shuffled rows and string files, only with remote storage | Rows shrink 3.5 to 3.7 times, from about 34 bytes per edge. "build string chunks" fell from 59 to 42 s, and a worker's zstd time rose from 12 to 40 s. Level -4 is 1.4 times as fast, and shrinks them 2.7 times. |
| Packed targets | 88 instead of 173 MB for 60M edges with prefixed ids. "write adjacency" fell from 18.7 to 12.6 s in the next run, and took up to 21 s later. Hashed ids in id order gain nothing, and stay unpacked. |
| A prefetch loop before the cache's updates | 11 instead of 43 ns per random id in a microbenchmark on a loaded machine. Misses did not overlap in the loop that also stores, although it has no branch. |
| Line parsers that skip a repeated source, HDFS locality, smaller sort buffers | Not timed apart |
| A run's index has up to 12 pages, and a merge level needs runs 8 times smaller | Not timed. Between 1,200 tasks, a reader of 80 KB fetches about 30 KB more instead of 100 (computed). |

One four-core virtual machine that also ran a NameNode, with one worker and local files, in id order. 60M edges in 16 zstd files, two alternating runs, in seconds:

| Input | 0.1.0 | `3308490` |
|---|---|---|
| Prefixed ids | 12.3, 12.9 | 9.6, 9.0 |
| Hashed ids | 17.0, 14.8 | 10.8, 13.0 |
| URLs | 30.0, 34.3 | 16.0, 18.5 |
| R-MAT with hashed ids | 20.6, 19.9 | 12.2, 12.2 |
| R-MAT with dense ids | 9.2, 7.0 | 9.5, 6.7 |
| Weighted roads | 10.1, 9.7 | 10.8, 9.4 |
| One plain file of 5M edges | 2.1, 2.1 | 2.4, 3.4 |

Afterwards, inputs below 96 MiB lost their sample, small partitions their packing, and local runs their predictions. That was not timed in id order. Reading the small file stayed slower: 1.1 to 1.6 s against 1.0 to 1.1.

## What failed

- **Uncompressed rows.** A shuffled byte was expected to cost 9 ns of a core. With the page cache on both sides it cost about 17.
- **Large sort buffers with remote storage.** These machines return free pages to their host, and clearing fresh ones took up to 14 s per worker.
- **Four waves of tasks instead of two:** 51.7 s against 53.2, in one run each.
- **A branch on the length of an id.** The parser showed up in the interpreter for hashed ids, probably because rare short ones deoptimized it. Long ids now take no such branch.

## What remains

For prefixed ids, a machine's 100 core-seconds are about a quarter idle behind the slowest machine, which is in most HDFS pipelines, and a tenth each compiling and decompressing.
For URLs, zstd takes 40 of 245 core-seconds, the kernel 70, and the string table 15. No run had 300 workers.
