# Flow control and acknowledgements between workers

## Problem

On 300 machines, all peers sent to a slow worker at once, some connections timed out, and each timeout repeated the round on every link (`separate-machines.md`).
Separately, a proxy that acknowledged bytes without forwarding them left a job `RUNNING` indefinitely, because only `TCP_USER_TIMEOUT` watched a link.

## Options

| Option | Outcome |
|---|---|
| Each sender serves a few peers at a time, in a rotated order | Not built. Senders accumulate at the slowest receiver, which is the case to prevent. |
| The coordinator orders a redelivery per link | Not built. Relays keep nothing, so it would have to know the routes. |
| Receivers grant transfers and acknowledge byte offsets; senders retransmit | Chosen. The state machines see the same contract as before, so it is tested on sockets and not in the simulator. |

A link may have 64 KiB unacknowledged without a grant, so small frames need no extra round trip. Larger transfers need one, concurrently on all links: a computed 2 ms
of the 330 ms that 70 MB take at 210 MB/s. That estimate was wrong; see [the cost of grants](#the-cost-of-grants).

## Congestion

299 endpoints each sent 233 KB to one more, in a network namespace with an MTU of 1,500 and an HTB limit on the receiver's address. The queue held 200 packets at 40 Mbit/s and 100 at 10 Mbit/s.
Each number of failed links is one run.

| Variant | Failed links at 40 Mbit/s | Dropped packets there | Failed links at 10 Mbit/s |
|---|---|---|---|
| 0.1.0 | 27, 15, 16 | 22,400 to 23,200 | 166 |
| A fixed window of 8 MiB, and retransmission | 0, 0, 0 | 22,900 to 24,600 | 75 |
| **A window of 1 to 8 MiB that follows the grants' latency** | 0, 0, 0 | 1,370 | 0, 0, 0 |

The guess that a fixed window would do was wrong: 8 MiB are 40 ms on a healthy machine, but 7 s on the slow one that needs the limit. Retransmission was not measured without a window.

## Stalls

A link has progress if its received offset grows, also within a frame, or if everything has arrived and the receiver only withholds a grant, which it repeats every second.
So a slow receiver and backpressure are no stall. Ten ticks without progress close the connection. Ticks are counted instead of time, so that a paused sender blames nobody.
A dead sender's grant stops counting after three ticks.

| A proxy before one of four workers discards | Result |
|---|---|
| Frames, on 0.1.0 | The job had not ended after 80 s |
| Frames, or acknowledgements | That worker was evicted after 31 s |
| Frames, for 3 s | The links resumed, without a new epoch |
| Either direction of its control connection | It was evicted for silence, which needed no change |

All completed jobs had the output of a run without faults.

## Links within one host

They retain no payloads and do not retransmit. With 1,000 local workers, an immediate acknowledgement of each small frame would double the number of messages,
and a delayed one would pin payloads in workers that have about 60 MiB. The cost at that size was not measured.

## The cost of grants

Supersteps on 30 two-core machines became 17% slower than in 0.1.0 (`goodput.md`). The estimate above counted latency, but the cost was CPU time. A sender produces its frames one at a time, so
nearly each frame had its own request, grant and acknowledgement, and a small packet costs these machines about as much as a large one.

The variants alternated every 3 s within one unlogged PageRank job on 4B edges, with a damping of 0.995 so that the traffic stayed constant. CPU time is that of all machines, per byte sent.

| Variant | CPU time | Median superstep, ms: first series | Second series |
|---|---|---|---|
| A grant and an acknowledgement for each frame | 100% | 857 | 909 |
| Fewer acknowledgements | | 860 | |
| Fewer acknowledgements, and batches of 1 MiB | | 905 | |
| **Fewer acknowledgements, and no grants** | 90% | 796 | 983 |
| The same with batches of 1 MiB | 86% | 780 | 898 |
| The same with CUBIC instead of BBR | 89% | 787 | 1,000 |

The second series had the CPU figures, and its times are noise: the slowest machine sets them, and the machines' speeds differed by a factor of four. Batches were not kept, since they delay the start of the exchange.

A link's window is now 64 KiB plus a sum of its acknowledged bytes that decays with a time constant of 3 s. A first exchange still needs grants, and a receiver never faces more than it has recently shown that it can take.
Receivers acknowledge every 512 KiB, or at the next tick.
