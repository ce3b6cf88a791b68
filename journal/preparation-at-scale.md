# Generating, importing and laying out 40 billion edges

## Problem

On 30 two-core machines with HDFS and 4B edges, `generate --stored-graph` took 352 s, and the PageRank layout and its load 119 s. A machine has 133M edges,
about 4 bytes each. With three replicas and 200 MB/s for disk and network, the roofline of writing the graph is about 8 s. The layout's is about 15 s: it reads
the graph twice, and writes as much again.

Counting storage requests showed the cause. Each task read an index and a block range from each run, one after the other, and on HDFS each read opened the file at the
NameNode. Sort buffers had been sized for a local disk, so 120 tasks wrote about 2,000 runs. At 300 machines that would be 6 million opens per stage (computed).

## Changes

Counts for one process that plans for 600 threads: web graph, 300M edges, 32,768 partitions, 16 MB per task, storage declared remote. The small memory adds spills to both columns.

| | `137baad` | Now |
|---|---|---|
| Reads to generate the graph | 6,340,000 | 46,000 |
| Of which in one serial planning step | 305,000 | 14,000, concurrent |
| Bytes read to generate | 29.4 GB | 0.9 GB |
| Reads to build the layout | 1,302,000 | 204,000, of which 131,000 are the partitions' own sections |
| Bytes read to build the layout | 9.9 GB | 5.3 GB |
| Peak storage, sampled between stages | 5.1 GB | 2.4 GB, of which 1.9 GB is the result |

| Change | Its own gain |
|---|---|
| **Generate twice instead of shuffling.** The vertices of `web`, `hub` and `grid` are 0 to N-1. One pass samples and shuffles only the edges whose source belongs to another chunk; a second generates the rest again. | Two full shuffles become one of 7 MB at 200M edges. A pass costs 30 ns per edge. The stored bytes equal those of importing the text, which a test checks. |
| **A merge stage** between hundreds of tasks | "build rows" above: 1,170,000 reads of runs became 72,000, for 6 more CPU seconds and 10 fewer in the readers |
| Runs are opened concurrently, fill the task's memory on remote storage, and HDFS keeps an immutable file open for 10 s | Not timed apart. A load opens each file once, instead of five times per partition. |
| The planning step reads the smallest vertex hashes first | 58 MB and 5,994 reads became 12 MB and 1,998, with 333 tasks |
| Output directories are published concurrently | Not timed apart; it was one directory per worker in sequence |
| Layout tasks prefetch four partitions, and are balanced on the edges of their direction, so a hub's partition gets a task to itself | Not timed |

With the first three and the concurrent publication, the same 30 machines took 44.5 s to generate (5.0 sampling, 36.1 writing), 57 s for the layout (18.9 and 37.8), and 15 s to load.
That is one run, on machines with 15 to 30% CPU steal, and still 4 to 5 times the roofline.

## Text import

CPU seconds of all tasks for a web graph with 200M edges, on three cores of a heavily loaded machine. One run each, so they are only a guide: the first row varied by 8%.

| Variant | Read | Collect | Index | Adjacency | Exports | Rows | Total |
|---|---|---|---|---|---|---|---|
| Before, two runs | 24.4, 20.1 | 4.6, 4.5 | 11.8, 11.1 | 9.6, 11.4 | 8.2, 9.8 | 14.0, 10.4 | 73.1, 67.9 |
| Records packed into one word for sorting | 19.7 | 4.6 | 11.1 | 12.6 | 8.6 | 11.5 | 68.6 |
| Also one shuffle for small ids, runs sorted by key only, and rows placed by counting | 18.3 | 1.6 | 0 | 14.0 | 9.4 | 10.2 | 53.8 |

Sorting was half of the profile, so packing was expected to save a quarter. It saved nothing measurable on text, but took "generate adjacency", which sorts a million records at a time, from 21.0 to
13.2 and 15.0 s. Placing row entries without a sort gained only at the target's partition size: from 12.2 to 9.1 s. The bitmap of small ids then was 17% of the profile, so its bits were separated
from its counts, and ids without gaps skip the lookup.

Small ids are all or nothing. Choosing per edge or per task would need two kinds of runs in every later stage. Instead a task stops at its first large id, and the stage runs again.
Sparse ids lose a few milliseconds, and one outlier at the end of the input costs a second parse.

On the 30 machines, text with 4B edges then imported in 129 s (84 reading, with one false eviction under disk load; 6 collecting; 37 writing).

## Before and after

Three alternating runs of the stages alone, in one cold process on three cores, with storage in memory and a load average of about 75. No idle machine was available, so these are a guide too.

| | `137baad` | `18ee629` |
|---|---|---|
| Text to the PageRank layout, web, 200M edges, CPU s | 67.8, 74.4, 77.6 | 52.6, 53.4, 53.9 |
| `generate --stored-graph`, the same size, CPU s | 52.4, 53.5, 53.7 | 21.4, 23.5, 22.9 |
| Import of one gzip file, 50M edges, wall s; it now inflates on a second thread | 13.6, 13.9, 15.5 | 10.9, 10.1, 8.6 |

Generating and laying out 60M and 600M edges took 15.4 and 118.5 CPU seconds, with peak RSS of 302 and 750 MiB. One compressed file is still one task.

## Counts past 32 bits

`LargeGraphTest` runs the real stages for the first and last 100 vertices of grids with 2³¹, 2³² and 9 × 2³⁰ vertices, and invents the results of the tasks between them. It found no overflow.
A shard indexes its vertices, slots and imports by int, so `ShardLimits` fails the job before loading one that is too large. Splitting such a run into several shards would be better, but only a worker with tens of gigabytes of topology reaches the limit.

## Options not built

| Option | Why not |
|---|---|
| Shuffle from worker to worker | It needs local shuffle files and their recovery. The merge stage removes the same n² for one more copy of the data, on any storage. |
| Two replicas for temporary files | The layout's runs are about a tenth of its traffic, and two simultaneous losses would leave blocks that HDFS reports as unavailable, not as missing |
| Delta-code the stored targets | An estimated 1.9 instead of 3.9 bytes per edge on the web graph, which would halve generation's writes and the layout's reads. It adds decoding to the load of programs that walk edges. This is the next step. |
| Fewer output files | A file per partition is what keeps names and bytes independent of placement. Writing 283 MB durably took 0.3 to 0.7 s as 16 files and 1.6 to 4.1 s as 2,317, on a shared disk. More threads did not help; syncing after all writes took 1.1 to 2.0 s. |

A process's first load was 1.3 to 3.9 s against 0.9 s for its second (2,317 partitions on 3 threads). One profile showed C2 busy for 1.5 s with `loadSection`, but limiting inlining changed nothing beyond the noise.

## What breaks next

These are projections. `output-files.md` and `string-ids.md` have the later fixes of two rows.

| Bottleneck | At 300 machines | At 3,000 machines and 400B edges |
|---|---|---|
| Output: about 10 NameNode requests per partition | 330,000 requests | A million. Files must cover groups of partitions. |
| Every task reads the stage's state and the manifests, from their three replicas | 2 GB per stage, about 2 s | 40 GB. They need a cache per worker and more replicas. |
| One planning step reads every task's samples | 4,800 reads, 4 million records | 33,000 reads, 13 million records. Sampling needs its own merge level. |
| At most 8,192 tasks per stage | Not reached | Fewer than two per thread |
| String ids: every range reads every chunk, without a merge level | Over a million reads | Not usable |
| Ids above about 500 million are not small | Two shuffles for text | The same |
| A hub's in-edges are one partition's, written by one task | 60M edges, twice a normal task | 600M edges, near the memory of a worker |
| No second attempt for a slow task | A stage waits for the slowest machine | The same, more often |
