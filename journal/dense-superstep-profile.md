# A dense superstep's CPU time at the main job's shape

## Problem

The goal was half of the compute threads' time per PageRank superstep. **It was missed**: a healthy worker gains about a tenth, beside [half of the bytes](predicted-differences.md).

With 8.6B edges, a partition has 27,000 vertices and 48,000 ghosts, so most are wide and had no cache of unpacked steps. One worker with 134M edges in 256 partitions reproduces that, if a patched planner splits it into 16 shards.
Core-ms per superstep at `70285fe0`:

| Part | 64 machines, early | Converged | One Zen 5 host, early |
|---|---|---|---|
| Gather kernel | 139 | 121 | 83 |
| Adding the differences to the ghosts | 30 | 28 | 11 |
| Copying a partition's ghosts | 27 | 25 | Not separable |
| Selecting and packing | 78 | 32 | 46 |
| Checking and decoding | 20 | 14 | 19 |
| All | 431 | 302 | 273 |

## A kernel that is never inlined

In 3 of 24 inspected local runs with the AOT cache, one copy of the kernel called `NativeMemory` for each access, for the whole job. That added 120 core-ms per superstep in the narrow kernel, and 290 in the new wide one.
The first guess, C2's limit of 18,000 nodes, was wrong: the kernel has 13,000. `-XX:+LogCompilation` showed "low call site frequency". While C2's queue is long, C1 compiles a helper such as `getIndex` at tier 2, without a profile, and C2 takes its calls for cold ones.

`CompileCommand=inline` makes C1 inline the helpers, which profiles them with the loop. With `-XX:Tier3DelayOn=1`, which provokes the fault, 3 of 12 processes had it before, and none of 12 after.
The six profiled machines of 64 did not show it, so its rate there is unknown. `-XX:MinInlineFrequencyRatio=0` might protect every loop, but would compile more cold code, and was not tried.

## Changes

| Change | Core-ms on the Zen 5 host, before | After |
|---|---|---|
| Cache wide steps as 24-bit indexes, on always-dense channels | 66 to 69 | 40 to 45 |
| Pack widths up to 28 bits without loops, supersteps 10 to 40 | 26 | 23 |
| Decode runs of zero blocks with one fill, converged | 5.6 | Below 2 |

The packed wide kernel has 80 instructions per step. Alone, on the job's rows, it took 6.3 ns per step, and with unpacked indexes of 32, 24, 20 and 18 bits 4.7, 4.0, 4.1 and 3.8. The cache takes 210 MB, whose first touch costs about 0.5 s on the virtual machines.

Three runs side by side, with AOT caches, equal output, and the prediction's cost included:

| Core-ms per superstep | 1 to 40 | 41 to 110 | 111 to 198 |
|---|---|---|---|
| `70285fe0` | 255, 374, 410 | 229, 338, 376 | 195, 328, 319 |
| Now | 287, 255, 284 | 218, 203, 242 | 178, 174, 187 |

The old build's last two runs were not profiled, but their excess matches the narrow kernel's fault.

## Options that were not kept

The first four are from a microbenchmark with 14M ghosts in 240 partitions and 450 blocks, where adding takes 13 to 17 ms and copying 10 to 14.

| Option | Evidence |
|---|---|
| Order the ghosts by partition, so that the copy is sequential | Copying 6 to 7, but adding 18 to 23 |
| Groups of 2 to 16 partitions per tile | No change |
| Touch each run before the copy | No change in all but one series |
| Add only the differences that are not 0 | 25 with 1% of them, and 10 with 0.1%, which the crawl reaches at superstep 150 |
| Skip the blocks or partitions without a change | Counted: 13% of the values change in superstep 120, and 0.01% in 160. A block has 30,720, so only about the last 25 supersteps would gain. Not built. |
| Search a subscription in equal steps instead of doubling ones | No change with 64 shards |
| Decode on arrival | Not built. It could hide about 40 ms of a superstep on machines that wait, but an abandoned superstep would have to undo both the ghosts and their history. |

What remains is the kernel, which now waits for the L2 cache on each entry, and 26 bytes of memory traffic per ghost.
