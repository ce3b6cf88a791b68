# The import's CPU time and bytes

## Problem

A hashed crawl took 133 s to superstep 0 on 64 two-core machines at `70285fe0`, with 134M edges each. The goal was half of its CPU time, with the same stored bytes. **It is missed**: the result is about a seventh less, and a fifth fewer bytes in the largest shuffle.
Profiles of six of those machines had 109 core-seconds per worker, and no Java method with more than 1.3.

| Part | Core-seconds |
|---|---|
| The tasks' Java code and zstd | 53 |
| Writing 4.8 GB of local files | 12.6 |
| JIT compilation | 12 |
| The threads that send and receive runs | 11 |
| Page faults of new buffers | 8.8 |

A machine sent 3.9 GB, of which 1.16 were routed rows. These machines return free pages to their host, so each new page costs 1 to 2.6 ns per byte.

## Result

Core-seconds of one new worker on two cores, with an AOT cache and `file:` storage, for `run pagerank --iterations 1` on such a crawl of 134M edges. All outputs were equal.
The machine's other 26 cores were busy, and share its cache. The changes have not been timed on separate machines here.

| Runs | `70285fe0` | Now |
|---|---|---|
| Three pairs at the same time | 63.9, 65.0, 58.9 | 55.9, 53.9, 51.7 |
| Of that, in the kernel | 7.2, 7.7, 6.4 | 4.0, 3.6, 4.3 |
| Their wall time in seconds | 36.5, 35.6, 34.1 | 31.0, 29.8, 30.3 |
| Alternating | 62.2, 60.3, 60.4 | 51.2, 57.7, 57.2 |
| Alternating, before the row sorter could yield | 52.7, 57.3, 59.0 | 48.2, 44.8, 51.0 |

## Each change

The figures are per edge, for all stages in one process with two threads and the codecs of remote storage. They are single runs on a busy machine, where equal runs differ by 8%; bytes are exact.
The routed rows were measured with 54 tasks and 237 partitions, which leaves about 4,700 edges for each pair, against 2,200 on 64 machines.

| Change | Before | After |
|---|---|---|
| A local file is written in aligned pieces of 256 KiB. Blocks of just over 16 KiB had overflowed a 32 KiB buffer one by one. `dd` takes 0.7 ns per byte with 17,000 bytes, and 0.25 with 256 KiB. System calls: | 60 ns | 28 ns |
| A target of 16 or more digits is parsed from three words, without masks | 24 ns | 17 ns |
| The row sorter also takes rows of wide ids, and columns of 64 bits are copied in bulk. Sorting, coding and decoding: | About 13 ns | About 7 ns |
| Routed rows are ordered by cluster within a partition, so a frame has a host's menu once. Their lengths are the frame's row ends. | 7.97 bytes | 6.75 bytes |
| Every frame of routed rows is searched for repeated ids. One failure had skipped seven frames. | 6.75 bytes | 6.19 bytes |
| A slot of the chunks' cache has 8 bytes instead of 16, and a number's use is sorted with its id instead of gathered. "build chunks": | 34 ns | 25 ns |
| A source's vote compares eight labels without a loop, and labels and paths are gathered in loops of their own | 10 ns | 7 ns |
| A growing buffer copies at most a sixteenth of its limit. With the chunks' change, the bytes of new pages: | 37.6 | 30.3 |
| More of the loops are not inlined. C2's seconds in a worker with an AOT cache, in three runs: | 6.6 to 7.1 | 5.5 to 6.1 |

Other inputs, side by side in one run each, had equal sections. Prefixed ids took 237 ns instead of 265, and hashed ids in no order 919 instead of 1,024, with compilation.
A row sorter's runs are small if long rows are followed by short ones, so it then yields to the sorter of records.

## What failed

| Attempt | Result |
|---|---|
| Divide a task's links into buckets that fit the cache, and return their slots in the original order. We expected to save two cache misses per link. | "collect sources" took 22.5 ns against 23.4, and "link clusters" 14.5 against 14.7. Not committed. |
| Order routed rows by 41 or 58 bits of their sort key, instead of by the root's 24 | 7.2 and 7.8 bytes instead of 6.75 |
| Accept repeated ids in a frame whatever they save | 6.14 bytes instead of 6.19 |
| 2^17 slots in the chunks' cache | No faster, and 0.17 more bytes |
| `sun.misc.Unsafe` | 5%, as [before](jit-compilation.md) |
| `-XX:-UseSuperWord`; `-XX:LoopUnrollLimit=0` | No change; C2 0.9 s less, and the total within the noise |
| `glibc.malloc.mmap_max=0` with a large `trim_threshold`, so that the next task gets the previous one's pages | 12.7 bytes of new pages instead of 30.3. Not adopted, because the retained pages are outside the memory limit. |

## What stands in the way

- zstd takes 35 ns per edge, and its own command 34.
- The rows are written twice, with 8.6 and 6.2 bytes per edge, and a hashed id that occurs once cannot be shorter.
- C2 compiles about 1,200 methods, none of which has 3% of its time.
- The remaining 200 ns are about a hundred loops of 0.5 to 5 ns.

Reusing large buffers within the memory limit would save an estimated 4 core-seconds on those machines. Sending a vote's partition without its priority, which the receiver can compute, would save 0.2 bytes per edge.
