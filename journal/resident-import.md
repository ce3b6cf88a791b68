# Keeping a partition on its worker during the import

## Problem

[Importing by rows](import-by-rows.md) gave 1.5 times the speed on one host, and 1.0 to 1.1 times on [sixteen machines](sixteen-machines.md). There a byte over the network or to HDFS costs about 6 ns of the workers' own cores.
Each edge of a PageRank job was stored twice, as an edge list and in the layout, with three replicas, and both were read back.

## Method

Two workers with two threads and 135M edges each, which is the load of those machines, with TLS, three DataNodes and no AOT cache, in one network namespace of a busy 32-core virtual machine.
The input is `generate crawl --vertices 13500000 --edges 270000000 --ids prefixed --compressed --files 8`. CPU time includes the JIT compiler and the DataNodes, up to the end of the load. The machine's load changes it by a tenth.
With two workers, half of a shuffle is local.

## Each change

One run each, with equal outputs.

| Step | CPU ns per edge | Network bytes per edge | Stored bytes per edge |
|---|---|---|---|
| `83b555b` | 647 | 15.0 | 2.8 |
| Importing by rows, with a profiler | 592 | 14.2 | 3.0 |
| No edge lists, retained local edges, local copies, packed degrees, and rows encoded on arrival | 449 | 6.3 | 1.5 |
| Rows instead of records up to the layout, no sort of local edges, and a faster parser | 414 | 6.2 | 1.5 |

| Part, from the profiles | Before | After |
|---|---|---|
| DataNodes | 90 | 21 |
| "write adjacency": no sort, no edge lists, and rows | 77 | 43 |
| "build chunks": rows, and no difference coding for a local reader | 56 | 39 |
| "build rows", with the threads that fetched its edges | 44 | 22 |
| Parsing, in a loop of its own: a near target takes its source's leading digits and length | 42 | 23 to 31 |

The parser's earlier attempt at this gained 2 ns. It still searched for each target's end, so the next line waited for that search.

For `cdlp`, the stages "find hubs" and "build exports" are gone too: 100M edges on one worker took 55 core-seconds instead of 69, and stored 2.4 bytes per edge instead of 3.6. The first figure already has the local copies.

## Options

| Option | Outcome |
|---|---|
| Push rows to their future owner while reading continues | Not built. The bounds must not depend on the line order, so they are known only after the last line. The network's cost is CPU time, which overlapping does not hide. A receiver's loss would repeat every input task. |
| Send references with raw ids, and build the rows in "collect vertices" | Not built. It would save an estimated 20 ns and two barriers, but only for integer ids in id order, as a second pipeline. |
| Keep the layout in the buffer manager for superstep 0 | Not built. Copies in the page cache cost about 2 ns per edge, need no memory that outlives a task, and also serve the later stages. |
| Start superstep 0 before the layout is durable | Not built: a loss would then need the input again, which may have changed. |
| Infer that a program reads no edge list | Impossible, since edge lists load at their first use. Hence `Schema.omitEdgeLists`. |
| Exclude library code from C2, or raise its thresholds | The compiler's time fell from 22 core-seconds to 14 and 17, but the totals stayed within the noise. Not kept. |
| Four waves of tasks instead of two, so that fast machines run more of them | Built in `d047d500`, and removed. Each task ends with a sync of its files, which waits behind the write-back of temporary files; see below. Its gain on unequal machines was only computed, as 8%. |
| zstd levels -1 and -5 for rows of URLs | 5.2 and 5.6 core-seconds instead of 5.6, for 22% and 33% more bytes |
| Local variables instead of fields in the radix sort | 59 ns per record before and after |

## Wall time with four waves

Four clusters ran at once on one 32-core AMD EPYC virtual machine **with one disk**. Each had four workers on two pinned cores, which they shared with a DataNode, and TLS, but no AOT cache.
The figures are seconds from submission to the end of the load, in alternating runs with equal answers. The first run of `83b555b` exceeded the limit of 150 s for all five jobs.

| Job | `83b555b` | Four waves |
|---|---|---|
| PageRank, 540M prefixed edges | 50.2, 46.4 | 55.9, 49.7, 41.5 |
| `cdlp`, the same input | 55.6, 54.8 | 61.5, 51.7, 45.7 |
| PageRank, 200M edges between URLs | 51.7, 48.5 | 59.9, 52.7, 46.7 |
| PageRank, 100M edges between host names | 33.3, 30.8 | 46.3, 38.2, 33.6 |
| `sssp`, 200M weighted edges | 28.6, 27.7 | 20.8, 19.6, 20.8 |

**We expected 1.5 times the speed, and got none.** Reading took 12 to 14 s instead of 16 to 17, but the stages that sync files varied widely: "build rows" took 6.9 to 17.4 s instead of 5.5 to 6.2, for 1.5 s of CPU time per thread.
The probable cause is that 16 workers' temporary files were being written back to the one disk, and that each thread waited for four syncs per stage instead of two.
Two waves were not timed afterwards, so **no gain in wall time has been shown**.

## Counts for 128B edges

One process imported 50M edges into 58,600 partitions with 1,024 tasks per stage, as 256 cores would. A stage's state had up to 1.6 MB, its results up to 4 MB, and the two manifests 5.3 MB.
Each stage wrote 1,000 to 3,100 files, apart from the first one's spills, and made 65,000 to 120,000 reads, because merges of two levels replace a read per pair of tasks.
Every task used to read the state and the manifests from the same three DataNodes; now each worker reads them once per stage.

With partitions of 2.2M edges, the workers' disks held 10.3 bytes per edge: 2.7 of runs, 3.7 of chunks, 2.2 of local edges and references, and 1.7 of copies. Storage held 1.7, and the input 4.3, before replication.
So 1B edges per worker fit 24 GB, but not beside three replicas of the input. A source with 100M edges was imported in 4,600 MiB, with the output of `83b555b`.

## The targets

CPU figures are single runs with the JIT compiler and the DataNodes. The rooflines are sums of profiled parts that every design needs, so they are estimates.

| Target | Figure | Roofline | Designs tried |
|---|---|---|---|
| Prefixed ids, PageRank: 2 times the speed | **Missed.** 1.56 times less CPU time; no gain in wall time on one shared disk | 414 ns per edge now, and 324 needed. zstd takes 50, parsing 25, and the JIT compiler 85 at 135M edges per worker. | All of this page, and [importing by rows](import-by-rows.md) |
| Prefixed ids, `cdlp`: 2 times | **Missed.** Wall time as above | The same, with twice the row entries | Exports with the adjacency, hubs from the same pass, and no edge lists |
| URLs: 2.5 times | **Missed.** 80 core-seconds instead of 95 for 50M edges | zstd and parsing take 180 ns, and compressing the shuffled rows 150 | Rows of URLs, a cache of targets, and other zstd levels |
| Host names: 2.5 times | **Missed.** No gain in wall time | Not computed. Tables, sorts and merges of strings take half of the CPU time. | Only the later stages changed |
| `sssp` from text: 2 times | **Missed.** The whole job took 26.5 s instead of 33.6. `bfs` and `wcc` were not compared. | Weights take 8 bytes per edge in each stage | Encoded rows, and local copies |
| 12 temporary bytes per edge | Met for prefixed ids (9.2 to 10.3; `cdlp` 12.0), Parquet (8.9) and R-MAT (7.8). **Missed** for lines in no order (12.2), URLs and host names (17) and weights (29). | Two stages' runs | Deleting runs early would meet more, but a loss would then restart the import |
| More than 2^32 vertices | Tested with an index offset, also without edge lists | | |

Lines in no order, Parquet, `--undirected`, R-MAT and 5,000 small files were profiled, but not compared with `83b555b`. The first and the third spend about 70 ns per record in a radix sort,
and the planner spends 1 ms per file of string ids on its first row.
