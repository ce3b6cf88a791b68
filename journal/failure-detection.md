# False evictions on busy machines

## Problem

On 2-core virtual machines with a DataNode each, a healthy worker twice missed 4 s of heartbeats during an import or a layout. The first guess was the busy disk. Those two
runs had no safepoint log, so their cause is inferred. A later run on 30 machines at `44aaaf1` evicted nobody, but took up to 1.56 s to reach a safepoint.

## Safepoints

With the serial collector, C2 compiles a counted loop without a safepoint poll, and a bulk copy never has one. On remote storage a sort buffer reached about 1 GB, whose first
touch cost those machines 1.5 to 2.8 ms per MB. The HDFS client causes frequent collections, and each stops every other thread until the loop ends.

The longest pause of an allocating thread, while another fills and sorts a 1,000 MiB `RecordBuffer`, on 2 cores of a loaded 32-core machine, alternately:

| Variant | ms |
|---|---|
| Before | 253, 204, 212 |
| `-XX:+UseCountedLoopSafepoints -XX:LoopStripMiningIter=10000` | 194, 174, 167 |
| **Those flags, and `NativeMemory` copies in steps of 4 MiB** | 9, 15, 13 |

The steps were not timed without the flags. For the flags' cost, jobs with and without them ran side by side, on one thread each, with 30M edges and equal outputs. Four PageRank
pairs took 0.97 times as long with the flags in total (0.88 to 1.07), and twelve `cdlp` pairs 1.05 times (0.94 to 1.23). The machine was loaded, so that is near the noise.

A `fill` or `copyFrom` on a segment still has no poll.

## The heartbeat's threads

| What could delay a heartbeat | Remedy |
|---|---|
| A frame's I/O thread extends the spill file, or waits for the buffer pool's lock | The control connection has its own I/O thread |
| The worker's state machine logs, loads a class, frees the pool or waits for its lock | That I/O thread repeats the last heartbeat, for at most three timeouts |
| Name resolution or a warning on an I/O thread. One slow lookup for a probe would silence a quarter of the workers on the coordinator. | Both run on another thread |
| The coordinator's event thread is blocked | None needed: it already discounts its own pauses |

Asynchronous logging and preloading classes would each remove one cause, and the repetition covers all. Its price is that a hung state machine is evicted after 17 s instead of 4.
Probing a silent worker's port was rejected, because the kernel accepts connections for a stopped process too.

The first version also repeated a heartbeat directly after SIGCONT, and a fencing test failed once because the worker never ran its pending command. The probable cause is
that a second write to the closed connection failed before the read. A late tick now repeats nothing, and the failure has not recurred in five runs.

## Slow links

Two timeouts of 3 s between a pair of workers evicted one of them, although a first packet or a congested machine can take that long. Heartbeats detect dead machines anyway, so
the first timeout is now 10 s. A connection after a failure first kept 3 s, so that each further eviction in a split network was as fast as before. That evicted healthy workers on
300 machines (`separate-machines.md`), so it has 10 s too.

In a network namespace that dropped one worker's frame traffic, outages of 5, 7 and 9 s evicted nobody, and a longer one evicted that worker after 13.8 s.
That was with the 3 s; a link now also reconnects first, which makes 31 s (`link-flow-control.md`).

## Memory

`--worker-memory` limits the off-heap bytes in use, not the process. With `file:` storage, workers that used 540 and 550 MiB after a recovery peaked at 634 and 658 MiB resident. With
HDFS, a worker with 1.27 GB off-heap had 3.3 GB resident, because promoted packets filled its 2 GiB heap, which a larger young generation now prevents. So 5600M, that heap and a
DataNode could exceed 8 GiB, and probably did on the two machines that vanished. The default of 80% was worse. It now leaves 3 GiB, or half of a smaller machine.

## A registration on an abandoned connection

Seed 8015302 evicted a healthy worker after four leader changes in 115 ms. A new leader grants each worker one additional timeout, and a registration ended that, although
the worker had already left that connection for a deposed leader. Now only a heartbeat ends it. Keeping it through heartbeats too would delay the detection of a silent worker after every failover.

## False evictions on two overloaded cores

At c481625, `ManyWorkersTest` lost a worker with `no heartbeat for 4000 ms` in 9 of 12 simultaneous runs on 2 cores. Eight workers on 2 cores beside busy loops reproduce it, and controls confirmed two causes.

| Cause | Remedy | Rejected |
|---|---|---|
| `nice` gives a worker a ninth of another process's share | It applies only from 16 workers per core, where the timeout is at least 16 s | Removing it. Without autogroups, it is what protects the coordinators of 1,000 workers. |
| An idle worker's full collection paused for 4 to 6 s | The worker first spins for 16 ms of CPU time, and skips the collection if ten times that duration exceeds a quarter of the timeout | Removing the collection, which returns an idle worker's heap. The load average, which ignores affinity and quotas. |

Ten PageRank iterations on 50,000 edges, one run each. The remedies were not measured apart.

| Build | Busy loops | Evictions | Job |
|---|---|---|---|
| 0.1.0 | 64 | 11 | Incomplete after 200 s |
| Both remedies | 64 | 0 | Complete |
| Both remedies | 96 | 0 | Complete, with the same output |

Some load exceeds any fixed timeout, and then every incarnation loses its work. So the leader doubles the timeout of a process that rejoins after an eviction for silence, up to 16 times,
for ten minutes. A restarted process has another pid and keeps the short timeout. The factors are not replicated, so a new leader learns them again.

One false eviction remained after these remedies. `overloaded-workers.md` has its cause.
