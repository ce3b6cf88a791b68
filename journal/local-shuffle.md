# Shuffle files on the workers' disks

## Problem

HDFS stored each temporary run three times and synced it, although it can be recomputed. A crawl with 4B edges between URLs filled the disks of 30 machines.

## Options

| Option | Why not, or why |
|---|---|
| One HDFS replica | It is still synced, lost blocks keep a NameNode in safe mode, and S3 gains nothing |
| Local files, and a rerun of exactly the lost tasks of every stage | A lost task's input was partly on the same machine, so each earlier stage repeats one wave. With two waves per stage that is half of a restart (estimated), and every stage's input must be kept. |
| Local files, and a restart at the last stage that read no runs | Built. With one loss per hour, about 2% of one-minute imports restart. |

The coordinator replicates with each stage its restart stage and the workers that hold its files. A lost worker's tasks of the current stage only run again.
After two restarts, runs go to storage, so frequent losses cannot prevent progress. Abandoned attempts are cancelled, and occupy their threads until they end, which keeps memory within the limit.

Reads are remote procedure calls on the worker's existing port; the handshake's proof tells the two protocols apart. Frames were not used, because they belong to epochs and pass through the event thread.

## Measurements

Seconds from submission to the finished PageRank layout. 8 two-core virtual machines with HDFS, and a generated crawl of 530M edges in 33 zstd files. Loading takes another 7 to 9 s, and more for hashed ids.
Each number is one run. They were not strictly alternated, the machines' speed varied by 45% between the first and the last run (both in the first row), and later builds have other changes too, such as TLS.

| Variant | Prefixed ids | Hashed ids | URLs |
|---|---|---|---|
| The stages of 0.1.0 | 89, 129 | 118 | 163 |
| `import-chunks.md` | 69 | 84 | 124 |
| Also local files, task affinity and shrinking tasks; one batch of requests per peer at a time; with a profiler | 58 | | 109 |
| Also 24 concurrent requests per peer, runs opened in random order, larger chunks, string read-ahead, less inlining | 50 | | "sort string ids" 20 instead of 32 |
| The same with equal tasks, as built | 47, 58 | 71 | 110 |
| That with four tasks at a time on two cores | 62 | | |

Every run of an input had the same L1 change. A sample of the output files had the same MD5 before and after for prefixed ids, also with faults.

| Stage, prefixed ids | 0.1.0, faster run | Now, both runs |
|---|---|---|
| read input | 34.9 | 16.0, 23.7 |
| collect vertices | 11.0 | 3.5, 4.2 |
| index targets, or number edges | 19.9 | 6.3, 5.8 |
| write adjacency | 10.3 | 7.8, 9.4 |
| build exports and rows | 10.7 | 10.3, 10.9 |

One run had two machines cut off. The first, during "read input", cost about 3 s. The second, during "number edges", restarted the import and cost 34 s. The total was 84 s.

## What failed

- **Shrinking tasks,** in waves of 40, 30, 20 and 10%, gained nothing measurable and were removed. Each further task pays for its reads and its final sync.
- **More tasks than cores** did not hide those syncs.
- **One batch of requests per peer** serialized hundreds of small reads. Together with the other changes of its row, allowing 24 took "collect vertices" from 8.2 to 3.6 s.
- In the profiled run, JIT compilation took 22 of a worker's 80 CPU seconds, and the longest compilations were Netty's. The HDFS client is no longer inlined. The table's last row did the same for Netty, which was not timed apart and was reverted (`goodput.md`).

## What remains

These graphs have half of the target's edges per machine, so the projection for 30 machines and 4B edges is 110 to 135 s for prefixed ids, 170 s or more for hashes and 235 s for URLs. All miss their targets of 90 and 135 s.

- The three stages that write the graph and its layout to HDFS take 18 to 20 s, and the load reads them back. Building the layout in memory on its future owner was not tried.
- URLs spend 60 s in parsing, hashing and sorting, and 22 s in merging.
- One more compressed file than a multiple of the threads adds a whole wave.
- A slow task gets no second attempt, and input tasks ignore where HDFS has their blocks.
- The simulator's graphs are so small that it restarts imports only for unreadable files, and never cancels an attempt. The loss of a holder is covered by unit tests of the bookkeeping and by the one run above.
