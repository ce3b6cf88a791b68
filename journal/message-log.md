# The message log's encoding

## Problem

A survivor must replay, for each of about 12 supersteps, the few percent of its export vector that the lost partitions read. Whatever it spends on
the rest is multiplied by 12 and added to the stall.

## Options

| Option | Replay reads | Why not, or result |
|---|---|---|
| Log the frames as sent | Only the lost shard's frames | Twice the volume at 32 workers, by the counts in the starting design, and a second failure needs the log cut by shards that did not exist when it was written |
| Export vector, compressed by zstd or LZ4 | Everything, decompressed | Not built: full decoding is the cost to avoid |
| Differences from the previous superstep | Needed slots, but in superstep order and with state per subscriber | Not built: smaller by a few bits, but replay must survive epoch changes |
| **Differences from the segment at the checkpoint, in blocks of 64 with one width** | Needed slots, in any order | Chosen first; replaced, see below |

One codec (`ColumnCodec`) serves the log, checkpoints, and frames in which many slots are absent. A block has a mask of the values that differ from
their base, so unchanged and absent values cost 2.5 bits each. Widths are whole bytes, which keeps a decode to one unaligned load.

## Numbers

PageRank on a generated web graph with 10M vertices and 200M edges; a 12-byte record per edge would be 2,289 MiB per superstep:

| Superstep | Logged | Ratio |
|---|---|---|
| 30, nine after its base | 42 MiB | 54 |
| 60, nine after its base | 26 MiB | 88 |

With 1B edges, 150 supersteps logged 17.8 GB in all, 101 times less than 12 bytes per edge. Convergence flatters that figure.

## Replay

Profiles of one survivor during a redo, on a loaded machine, so only the shares mean something:

1. The first version read the base segment from disk for every redone superstep. The base is still in memory, unless an uncommitted checkpoint has
   started a later one, so replay now reads half as much.
2. It decoded into the export vector and then selected from it, two cache misses per value. It now decodes into the frames.
3. Wrong guess: that decoding was most of a redo. On the first crash of a process, the JIT compiler used as much CPU as the compute thread
   (`jit-compilation.md`).

Neither change was timed alone on a quiet machine. `first-complete-version.md` has the totals.

## Second version: differences from the previous superstep, in frames too

Two problems remained. A survivor's first replay ran a loop that the JIT compiler had never seen, and frames were raw doubles on a network that
moves 210 MB/s. All figures below are from a loaded machine and are a guide; byte counts are exact. "Harness" is one JVM that runs every worker's
shard in turn, on the web graph with 200M edges or R-MAT with 134M.

The first version rejected differences from the previous superstep because they seemed to need state per subscriber. That was wrong. The receiver's
staged imports are that state, whatever the epoch: a shard that has completed superstep s holds the values of s - 1, and adding to them costs no more
memory traffic than overwriting them. Only a restored shard has nothing, and it starts at a checkpoint, so that superstep holds whole values. A
segment that an interrupted delivery logged before the snapshot is logged again. Removing that rule failed none of 1,600 simulator seeds, so
`CheckpointAfterDeliveryTest` covers it. No base values are kept, and a recovery rolls nothing back.

`DifferenceCodec` stores a 4-bit byte count per value, so a frame is a byte copy from the log's chunk, by the same code in a replay.

| Step | Before | After |
|---|---|---|
| First and second replay of a process, 4 workers, web | 152 and 21 ms | 14 and 10 ms |
| Later replays | 4.7 ms | 4.2 ms |
| Network bytes per superstep, supersteps 1 to 40, 4 workers | 67 MB (web), 74 MB (R-MAT) | 48.5 and 28.7 MB |
| The same with 30 workers, web, supersteps 1 to 35 | 148 MB | 111 MB |
| Log bytes, supersteps 1 to 40 | 49.7 and 24.2 MB | 47.7 and 21.1 MB |

Packing cost about 5 ns per value to copy and 2 to decode, against 2 for a plain gather, which made a loopback superstep about 15% more expensive.
So workers on one host send plain values, except at checkpoints, which keep the replay's code compiled. There a first replay took 14 to 61 ms.

| Attempt to speed up the copy | Result |
|---|---|
| A quarter fewer instructions per value | Within noise |
| Biased instead of zigzag codes, 16 values per unrolled step | Decoding about 40% faster; kept |
| Touching a chunk's cache lines first, in two ways | The same or slower |
| Store addresses that depend on no load, in two or three passes | 4.2 and 5.0 ns against 3.7 in a microbenchmark. The guess that speculative store bypass was the limit was wrong too. |
| **Partition by partition for all subscribers**, instead of frame by frame | A replay to 29 small shards took 10 ms instead of 21, and a normal superstep the same; kept |

The last change followed a trace of 30 two-core machines, where a replayed superstep spent 10 ms reading and 35 to 100 ms copying: each adopter's
frame walked the whole segment, at three cache misses per value.

A replay still reads and checksums each whole chunk that has a subscribed slot. At the 1 to 10% that a lost worker reads, most cache lines or at least
most pages are needed anyway, and finer checksums would cost every superstep. That was estimated, not built.

## What logs and checkpoints cost

CPU time per superstep of 4 workers with 2 threads, web, supersteps 20 to 100, three alternating runs: 850 to 869 ms with a checkpoint every 10, and
737 to 759 ms with both off, which also skips the packing. That is 15%, against a target of 5%. Packing, snapshots and the packed frames at checkpoints are
about 75 ms of it, and writing the log 18.

## Third version: cheaper logging, and still above 5%

| Change | Its own gain, on a loaded machine unless stated |
|---|---|
| A checkpoint's superstep logs whole values, but sends differences unless a target is new | 112 instead of 119 MiB per superstep on 8 machines, over 60 supersteps. The time gained was within the noise. |
| Workers on one host send plain values at checkpoints too. The first superstep still compiles the replay's code. | Not timed alone |
| Write aligned blocks of 256 KiB instead of each chunk of about 16 KB | The log threads' CPU time fell from 14-16 to 8-11 ms per superstep on the hub graph |
| Pack 16 values per step, and store their byte counts once | 1.7 ns per value instead of 2.3 |
| Copy a chunk to a buffer of its packed size while it waits for the disk | Less memory; not measured alone |
| Pace a checkpoint's upload over 2.2 s, on 8 machines | **None**: a mean superstep of 374 and 374 ms against 372 and 371. It only spreads the cost, and commits 1.5 s later. Not kept. |

PageRank's checkpoint already holds only the outbox, 6.4 bytes per vertex. Differences from the previous checkpoint would be smaller, but a restore would then read a chain of them. Not built.

**One machine**, idle, 4 workers with 4 threads, `c82d1ee`. Ranges of the mean superstep in six warm jobs of 100 iterations, in ms:

| Graph | Logs and checkpoints | Neither | Added to the job, median |
|---|---|---|---|
| Web | 46 to 55 | 41 to 47 | 14% |
| R-MAT | 55 to 62 | 55 to 58 | 7% |
| Hub | 31 to 37 | 27 to 29 | 18% |

These shares are **higher** than the 3.8%, 3.3% and 12% measured before. Supersteps and output became faster, and early delivery fills the idle time in which the log used to be written.
The two versions were not run side by side, so that explanation is untested. On the hub graph, 5% is 25 ms of CPU per superstep. Packing about 6M values takes 10, the log's write 10, and the snapshot and
its file 5, before any competition for memory bandwidth.

**Eight two-core machines** with 200 MiB/s disks and HDFS, 400M edges, `d29b546`, three alternating jobs of 100 iterations with equal hashes:

| Checkpoint interval | Job, s | Mean superstep, ms | Median |
|---|---|---|---|
| None, and no log | 24.8, 23.6, 24.8 | 165, 163, 175 | 157, 157, 169 |
| 50 | 25.9, 25.5, 26.8 | 180, 185, 194 | 169, 180, 180 |
| 10 | 31.2, 29.8, 31.4 | 230, 224, 239 | 185, 185, 185 |

At an interval of 10, the last five supersteps before a checkpoint are as fast as without a log, and a checkpoint costs 0.63 s. Its two remote replicas are 244 MiB, as much as three supersteps send, which take 0.5 s.
So **the network's roofline is about 20% of such a job**, and 5% needs fewer replicas or a longer interval.

With 133M edges per machine, one job of 40 iterations took 49 s against 36. The superstep after a checkpoint took 2.7 s instead of 0.5. The replicas' bytes explain 1 s of that. The guess that sending whole values
was a large part was wrong. The rest is probably the DataNodes' fresh pages and syncs.

## Predicting the differences

Traffic is half of a superstep's CPU time on two-core machines, and PageRank's differences shrink geometrically, so earlier differences predict the next one. These are counted bits per exported value,
with the byte count, as a mean over 200 iterations. The coefficients were fitted to each iteration, which favours them.

| Sent | Generated crawl | web-Google | cnr-2000 |
|---|---|---|---|
| **The difference** | 25.8 | 28.9 | 27.4 |
| The same in units of 4 bits | 24.1 | 26.9 | 25.5 |
| The residual after one earlier difference | 20.3 | 22.9 | 22.9 |
| After three | 16.4 | 20.9 | 20.9 |
| After each value's own ratio of two earlier differences | 19.6 | 22.8 | 23.3 |

Not built. The generated graph flatters it. On the real ones it saves 0.7 bytes, or a projected 5 ns of about 55 per value, and the history costs a pass over new memory on both sides.

## A small shard's inbox

Building an inbox cleared and scanned a bitmap of the whole slot space twice. `SlotWindow` marks the used words in a second bitmap, so the cost
follows the imports. What remains is one check per partition and 2 million slots, about 800 per partition at the target size. Not timed at that size.
