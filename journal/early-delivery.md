# Sending while a superstep computes

## Problem

On two-core machines the cores were a third idle, and the network was idle during the compute (`separate-machines.md`). A superstep was the sum of
exchange, compute and barrier, where the roofline is their maximum.

## Options

| Option | Result |
|---|---|
| Compute a partition once its own imports have arrived | Not built. Nearly every partition reads from every worker, and a failure elsewhere would leave a shard half computed. |
| Decode frames on arrival | Not built. Differences are added in place, so an abandoned superstep could not be undone without a second copy of the inbox. |
| *Late*: send after the barrier | The earlier behaviour |
| *Before the barrier*: send after the compute, without waiting for the record | Measured, not kept |
| *Early*: send each partition's export vector as soon as it has computed | Kept, as `--delivery early` |

The last two only send sooner, so a shard still computes on its whole input and needs no peer to finish. They need the next record's encoding in advance.
An always-dense channel is dense if any vertex sends, so a shard knows it from its own first value. This also avoids a wasted exchange after PageRank's last
superstep, in which no vertex sends. A redo never sends early, because its next targets differ.

Each thread computes a contiguous range of partitions, so that they can share frames, and then takes partitions from the other ranges.

## Numbers

PageRank without logs unless stated, mean ms per superstep. The variants alternated in the same processes, and all outputs had equal hashes.

| Setting | Late | Before the barrier | Early |
|---|---|---|---|
| 4 workers with 2 threads on 6 cores of a loaded machine, hub graph | 98 | 89 | 93 |
| The same with logs and checkpoints | 112, 114 | 103, 101 | 106, 99 |
| 8 two-core machines, 400M edges | 299, 281, 256 | | **328, 308, 323** |
| The same, in new processes | 331, 277, 290 | 308, 329, 322 | **320, 380, 348** |
| The same, with the compute threads at nice 15 | 302, 283 | 278 | 334, 316 |
| The same machines, 133M edges each | 709, 665 | 727, 732 | **810, 778** |
| 7 of them at 400 Mbit/s, 400M edges | 662, 626 | | **495, 495** |

**The guess was wrong where it came from**: on the two-core machines, overlap costs 10 to 25%. Their traffic passes through tunnels on the same two cores, so it
is compute too, and the slowest of 30 such machines was only 4% idle. The idle third belongs to the faster machines, which wait for it. That explains no gain, but not
the loss. Lower priority for the compute did not remove it. An untested cause is that their TCP (BBR) paces a connection at its recent rate, which a trickle of frames lowers.

With a link as the limit, overlap gains 23%. On one host it gains 5 to 10%, and sending before the barrier gains the same, so there the gain is the hidden barrier.
The default is therefore early on one host and late otherwise. Machines with real network cards were not measured.

Early delivery moves each export into the superstep before. A mean over supersteps 1 to N thus leaves out the first export, which superstep 0 now has.

## Vector API gathers

The gather kernel is about a sixth of a superstep's CPU time. This is its loop alone, over synthetic slices with 133M entries, in ns per entry on one core
with AVX-512. The API's bounds checks were off, and the sums had the same bits.

| Machine | Values | Eight scalar lanes | `DoubleVector.fromArray` with an index map |
|---|---|---|---|
| Loaded | 16,384, by 16-bit entries | 0.60 to 0.66 | 0.70 to 0.80 |
| Loaded | 262,144, by 32-bit entries | 0.95 to 1.23 | 2.10 to 2.47; in a run of 50M entries, 0.94 to 0.97 |
| Two-core | 16,384, by 16-bit entries | 0.50 to 0.52 | 0.73 to 0.81 |
| Two-core | 262,144, by 32-bit entries | 1.15 to 1.17 | 1.37 to 1.38 |

It was not built into the engine. Besides gaining nothing, in JDK 25 it:

- gathers only from heap arrays, with indexes in an `int[]`, so 16-bit entries must be widened and stored first;
- needs `--add-modules jdk.incubator.vector` in every JVM, users' tests included, and each then prints a warning;
- disables the archived module graph, so the AOT cache can hold no linked classes (`start-up-time.md`).

## Compiler time

In a process's second job, the JIT compilers still used 158 to 185 ms of CPU per superstep, beside about 300 of compute. `dontinline` for Netty, streams, executors and
the `worker`, `transport` and `log` packages cut that to 92 to 107, but raised the network threads from 49-54 to 60-66. Supersteps took 105 and 106 ms instead of 108 to 112, and the first
job gained nothing. Not kept.
