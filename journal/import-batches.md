# Import in batches

## Problem

Text to the first superstep took 750 ns of thread time per edge, although parsing needs 20 and a pass of a radix sort 1.4. Each record went through a chain of
sinks. The calls were megamorphic, and every chain was compiled several times with its off-heap accesses inlined. A worker that imports 25M edges spends about
as much CPU time in the JIT compiler as in the stages.

## Changes

One worker with four threads, 50M edges, all stages from text to the PageRank layout, in seconds. The machine was loaded, and equal cold runs differed by up to 60%.

| Variant | Web: cold, warm | R-MAT: cold, warm |
|---|---|---|
| Before | 6.0, 4.0 | 7.8, 5.4 |
| Batches | 5.7, 2.9 | 7.0, 3.2 |

The second row has these changes, which were not timed apart:

- Stages pass 512 records at a time as three `long[]` columns.
- A sorter packs each record into one word when it arrives, instead of packing and unpacking around the sort. It repacks when a range outgrows its field.
- The radix sort works on heap arrays of 65,536 words. A larger range is first split by its top digit, with one bulk copy per bucket and chunk.
- Runs hold bit-packed columns instead of variable-length records, so a reader finds a key range by binary search and decodes it without branches.
- Small ids are shuffled as bitmap words instead of one record each.
- The layout sorted references by target and slot, and rows by slot and row. Only the first field needs an order.

The stored bytes did not change. Records with weights, or with more than 63 bits, still use the wider sort.

## The compiler

Batches made warm imports 1.4 to 1.7 times faster, but cold ones hardly at all. JFR's compilation events showed why: C2 compiled the parser of one protobuf
message five times at 0.6 to 1.0 s each, and a storage read with all of `sun.nio` inlined at 0.6 to 0.8 s, while the hot loops waited behind them.

| Attempt | Result |
|---|---|
| **`dontinline` for protobuf, `sun.nio`, storage and the calls per batch** | That parser takes 50 to 160 ms. With `RowWriter`'s loops in separate methods, C2's samples fell from 8.9 to 5.8 s. |
| `-XX:InlineSmallCode=1000`, `-XX:LoopUnrollLimit=0` | Each was about 20% faster in one run. Not adopted, since they also apply to the supersteps' kernels. |
| `-XX:-UseSuperWord`, `-XX:UseAVX=2` | No change |
| `-XX:-BackgroundCompilation` | Twice as slow |
| C1 does not inline `NativeMemory`; also earlier on-stack replacement | 25M edges to the first superstep: 4.4 to 4.9 and 4.0 to 5.1 s, against 4.1 to 4.5 |
| `Unsafe` instead of segments | 4.3 to 5.1 s, against 4.7 to 5.1 |

A chain of `Math.min` on longs took 0.97 ns per element, and a branch 0.27. Unrolling the radix kernels by hand gained nothing.

## Loading a stored graph

A warm worker's load is mostly the kernel clearing fresh pages, about 1.7 ms per MB on this virtual machine, and then the construction of the inbox. The guess that threads
duplicate faults on the huge pages of one malloc arena was not confirmed: loads took 354 to 524 ms with one arena, 318 to 646 with 16, and 499 to 584 without huge pages.
Reading a cold disk on 13 threads instead of 4 gained nothing either: a median of 366 against 360 ms in 15 loads each, and 188 against 170 ms for the output. Commit `58f22be` below still had them.

## Before and after

An idle machine, a new cluster of four workers with four threads, three alternating runs, in seconds. The commits also differ in how a shard is loaded.
The outputs were equal, and after four iterations their weighted sums matched Giraph's to 12 digits.

| | Web, 100M edges | R-MAT, 134M | Hub, 100M |
|---|---|---|---|
| Import, `44aaaf1` | 3.50, 2.87, 2.94 | 4.07, 3.99, 3.96 | 3.04, 2.74, 2.93 |
| Import, `58f22be` | 2.54, 2.39, 2.40 | 3.13, 2.91, 3.03 | 2.44, 2.35, 2.21 |
| Layout and first load, `44aaaf1` | 2.54, 2.13, 2.13 | 4.01, 3.58, 3.38 | 2.28, 2.21, 2.08 |
| Layout and first load, `58f22be` | 1.89, 1.77, 1.74 | 3.12, 3.17, 3.09 | 1.82, 1.83, 1.67 |
| A later load from a cold disk, `44aaaf1` | 0.32, 0.28, 0.26 | 0.52, 0.50, 0.44 | 0.29, 0.28, 0.26 |
| A later load from a cold disk, `58f22be` | 0.31, 0.30, 0.30 | 0.57, 0.56, 0.55 | 0.31, 0.30, 0.30 |

Text to the first superstep fell by 17 to 19%, against a goal of 30%. What remains is mostly cold code: a process's first load takes several times as long as its fourth.
Method profiles in the AOT cache are untried. Later loads became 8 to 14% slower, also from the page cache; the cause was not isolated, and the new inbox is the likely one.

## Other paths at ten times the size

A timeout cut the idle machine's runs of `scripts/benchmark-paths` short. These are a guide for the missing cells: one run each, on one worker with four threads of a loaded machine, without the AOT cache.

| Path | 10M edges | 100M edges |
|---|---|---|
| `import` of one gzip file | 1.5 s, 145 MiB | 15.2 s, 192 MiB |
| `import` of many gzip files | 1.2 s, 235 MiB | 7.6 s, 476 MiB |
| Ten supersteps with a message per edge | 2.9 s, 587 MiB | 21.3 s, 4,738 MiB |
| `job status --json` | 0.45 s | 1.0 s |

None grows faster than its input. One gzip file is the worst gap, because it is one task on any cluster.
