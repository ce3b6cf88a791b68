# The adopter map, and the speed of a redo

## Problem

On 10 two-core virtual machines with 42M edges each, a superstep takes 250 ms, so the roofline of a redone one is 28 ms. It took 31 to 68 ms. Traces of each step showed three causes:

| Cause | Evidence |
|---|---|
| Uneven adopters | The map changed an adopter only if it had to. After two losses and moves, the slowest adopter had three new shards and no idle time, while most others were idle for half of the redo. |
| The JIT compiler | C2 took 350 to 490 ms of CPU time in the 1.3 s after a loss, for protobuf, streams, URIs and Netty. With `Tier4InvocationThreshold=100000` and `Tier4CompileThreshold=200000` it took 55 and 105 ms. |
| Latency | Once the replay has ended, a redone superstep takes 20 to 35 ms, of which a typical adopter computes for 5 |

## The map

| Option | Verdict |
|---|---|
| Move only a lost adopter's run | Replaced. It keeps all other standby copies, but the imbalance accumulates. |
| Move the runs' boundaries as little as a size limit allows | Not built. Without slack it moves as much as the next option. |
| **Cut each owner's partitions anew along a ring, in which a replacement takes the lost worker's position** | Chosen. While a position is vacant, a part of each run has no standby copy. Afterwards the earlier map applies again. |

A run is proportional to its adopter's own partition count, which reflects its speed once stragglers have been balanced.

**No gain in time was shown.** Six kills took 29 to 106 ms per redone superstep with the old map, with a median of 49, and 32 to 57 ms with the new one, with a median of 52. The new job's redos were shorter, at 6 to 24
supersteps against 8 to 41, so their start weighs more. The new map is kept because its runs stay even, and it is simpler. In its traces, most machines have no idle time during the replay.

## How far the replay runs ahead

| Supersteps ahead of the redo | ms per redone superstep, for redos of more than 20 |
|---|---|
| 3 | 59, 53, 47, 54 |
| 16, alternating with the row above in one job | 38, 31, 42 |
| 16, in another job | 68, 35, 49 |
| Four per adopter, which is 36 here | 66, 49, 29, 50, 46 |

**Wrong guess:** that the redo's frames wait behind the replay, so that a short window would help. The larger window showed no gain here. It is kept for 30 adopters, where the replay is a smaller part of a redone superstep; that was not measured.

A replay reads and checksums whole log entries. That took 95 ms of the 1,200 ms of CPU time in one profiled stall, so keeping the log in memory was not built.
