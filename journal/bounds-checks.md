# Bounds checks on native memory in tests

## Problem

`NativeMemory` takes a base address and an index, and checks neither. An overflow or a use after close could pass every test.

## Options

| Option | Outcome |
|---|---|
| A `MemorySegment` for each buffer | Not built: it changes every kernel, and production would pay for the checks |
| Guard pages | Not built: a mapping per buffer, no detection in pooled blocks, and a crash instead of a stack trace |
| An agent that instruments the class | Not built: every test JVM would need its jar |
| **A table of the open buffers, behind a constant flag** | Chosen. `-Dlorvik.checksBounds=true` turns it on, as the tests, their clusters' workers and the simulator do. |

An access must stay in the buffer of its base address, so a jump into another buffer fails too. A direct-mapped cache avoids most searches of the table.
The checks accept the 8 bytes of padding, an overflow from one array or slice to the next inside a buffer, and a stale address whose block is in use again.
The first run of the tests with them found no violation.

## Cost when off

Whole jobs on 40M edges, on a two-core virtual machine, alternately with and without the flag's branches in `NativeMemory`, after one warm-up pair. The outputs were equal.

| Seconds | Without | With |
|---|---|---|
| PageRank, 100 iterations | 19.2, 12.5, 18.0 | 18.3, 13.5, 14.6 |
| `cdlp`, 10 iterations | 12.1, 10.6, 10.7 | 12.3, 11.2, 10.6 |

The differences are within that machine's noise.
