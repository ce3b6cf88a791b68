# Bundles that travel with reports and commands

## Problem

A nearly idle superstep took 25 ms on 30 two-core virtual machines with a round trip of 2 ms. It had three sequential hops: command, bundles and report. Each worker
sent and received 29 frames and 29 acknowledgements, because 1,900 active pages have a message for every pair of workers. The roofline is one round trip.

## Options

| Option | Outcome |
|---|---|
| The routing grid from 8 workers on | Not built. It has a third of the frames, and a fourth hop. |
| Send the frames before the report | Two hops, but as many frames. Used for bundles above 8 KiB. |
| **Attach the bundles to the report, and forward them with the command** | Chosen: two hops, and two messages per worker at any cluster size. |
| Send no command to a worker without work | Not built. With 1,900 active vertices every worker has work. |

The leader reads no entry. It lists the attaching shards as silent, which receivers and relays already understood. A new epoch drops the bundles, and the senders
deliver again as after any early delivery. A streamed redo attaches nothing, because its next command is already on its way.

A shard must then encode before the record exists. A monotone channel may always push, but the encoding of an export vector determines the order of sums. So programs with
such a channel keep three hops.

## Measurements

`bfs` on a crawl with 2,009 supersteps; the median ms of the second half. All outputs were equal.

| Change | Hardware | Before | After |
|---|---|---|---|
| Attached bundles, against `--delivery late`; two alternating pairs | 6 two-core virtual machines | 9.7, 8.1 | 6.1, 4.8 |
| The same; one pair of first jobs | 4 workers on one eight-core virtual machine | 3.0 | 2.8 |
| Skip idle partitions, wake no thread for a short loop, and batch log writes and Raft commits for 50 ms; not side by side | The same | 3.9 to 5.7 | 2.2 to 2.9 |
| Run commands and reports on the I/O threads, which removes two of eight thread switches. **Removed.** | The same | 2.6, 2.2 | 2.5, 2.7 |

The third row's parts were not timed alone. In its profiles, the log threads went from 2.3 to 0.8 CPU seconds, Raft's from 4.4 to 1.1, and the compute threads from 25 to 18.
On the 6 machines, default options took 13.4 s against 12.5 s without a log. On another graph they took 14.6 against 10.8 s, with a profiler in the first job. Each is one pair,
in which the unlogged job ran later and so was warmer.

## Wrong guesses

In a 14 s first job, the JIT compilers used 47 of about 115 CPU seconds, and we guessed that they set the superstep's time. But a cluster's third job still took 3.6 ms against 3.9.

| Attempt, before the third row above | Median ms, against 3.9 to 4.0 |
|---|---|
| Compiler threads at nice 10, and a coordinator without C2 | 3.9 |
| No C2 for libraries, the protocol and the coordinator | 3.5, and 5.3 in the second job |
| `jdk.internal.misc.Unsafe` instead of memory segments | 4.5 and 4.3, against 5.4 and 5.7 beside them. Not adopted: it is no supported API. |

## What remains

With 32 workers per core, a superstep still costs each worker about 5 ms of CPU time. One message per superstep, for 400 supersteps on one two-core virtual machine, mean ms of one run:

| Workers | Before | After |
|---|---|---|
| 2 | 21 | 12 |
| 64, on two different machines | 266 | 182 |

Only a protocol in which idle workers get no command can make that independent of the worker count.
