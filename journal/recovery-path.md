# The path of a recovery

## Problem

On one machine a stall is far below the 1 s floor. On 30 two-core virtual machines with 133M edges each, ten crashes stalled PageRank for 2.1 to
3.5 s at 1.3 s per superstep (59b321d). Faster supersteps then made the target of two supersteps harder.

## Breakdown and roofline

Traces of the adopters at 16546e2, for a crash 12 supersteps after a checkpoint. The roofline assumes the network's 210 MB/s, idle cores and 29 equal
adopters; the machines had 15 to 30% steal time.

| Part | Measured, ms | Roofline, ms | Cause of the gap |
|---|---|---|---|
| Detection, plan and commit | Not traced; 30 to 90 on one machine | 10 | |
| Wait for the running delivery or compute | 0 to 900 | 0 | The load shared the compute lane |
| Reload of 16 MB, typical adopter | 420 to 700 | 80 | Six reads per partition |
| The same, slowest adopter | 930 to 1,550 | 80 | Two or three reads of 500 to 1,200 ms, at a median of 28 |
| Inbox and subscriptions | 50 | 10 | |
| Replay of 12 supersteps | 900 to 1,100 | 200 | Cache misses in the selection; it starts after the slowest reload |
| Redo | 300, mostly overlapped with the replay | 100 | |

## Options

None was timed alone on those machines, where two crashes differ by more than most single gains. `docs/benchmarks.md` has the total.

| Option | Outcome |
|---|---|
| Survivors deliver later supersteps while their adopted shards wait for input | Kept |
| Drop queued frames, and stop building parts, when the epoch ends | Kept. A bundle must not follow skipped parts, or a receiver would compute on partial input. |
| Read adopted partitions on another lane at once | Kept. It removes the second row. |
| Select one partition's slots for all frames together | Kept; see `message-log.md` |
| Keep the interrupted superstep's transfers across the epoch | Not built at first: a sender cannot know what a dead relay had forwarded. See below. |
| Hold the next full exchange back until the redo ends | Not built. It delays the redo's small frames, but must be sent either way. |
| Keep a standby copy of the topology on the likely adopters | [Built later](standby-copies.md) |
| Subscribe after reading only the imports, and replay during the rest of the reload | Built next |

## The second path

The median stall was then 2.8 s, and the worst 5.3 s. The new traces combine async-profiler's CPU samples and method times with each machine's CPU, network and disk counters every 100 ms.

| Finding | Evidence |
|---|---|
| The slow reads come from a few DataNodes | A worker's rows are five files of 96 MB. An open HDFS file reads only its first replica, so some DataNode sent at its limit of 35 MB per 200 ms while most cores were idle. |
| The checkpoint is a second hot spot | It has two surviving replicas, and got 350 requests after the topology, during the replay. Some took 600 ms. |
| The replay is bound by the network, not by the selection | A machine sends about 40 MB, which takes 500 to 700 ms, since traffic uses the cores. Reading the log costs 75 ms of CPU time, and copying 65. |
| A redone superstep waits for its slowest adopter | 45 ms each, of which a typical adopter computes for 12 |
| The JIT compiler takes 300 to 900 ms of CPU time per stall | The dead peer's error paths deoptimize Netty's loops, and the load's code becomes hot |

The table has each change by itself, on 30 machines, with two or three crashes unless it says otherwise. Other changes landed between the rows, and the hosts' load varied, so only large differences count.

| Change | Result |
|---|---|
| Subscribe after the imports, and load the rest in the background and across epochs (`cffd4c8`) | One crash: 2,805 to 2,031 ms. One nested: 3,888 to 2,990. Early delivery came in the same step. |
| Retain received slot values across the epoch | With standby copies and crashes during the exchange, one job each: 1,788, 1,899, 1,871 and 1,949 ms without; 2,769 (a slow reload in new JVMs), 1,485, 1,776 and 1,871 with. The medians are 2.25 and 2.09 supersteps, so the gain is within the noise. It is kept because it only removes traffic. |
| Suspend the running superstep | `CoupledOscillators` on 128 machines: 3.0 s for a crash at the end of a superstep, which leaves nothing to suspend, 2.1 s in the middle and 1.2 s near the start |
| Reads of 512 KiB or more open their file again, and so draw a replica each; the states are read first, with one request | Reload: 2,025 and 2,678 ms (profiled) to 1,075, 1,533 and 1,776 |
| The states' prefetch alone, with standby copies | Reload: 1,216 and 814 ms (profiled) to 288 and 309 |
| [No fast adopter reloads more than a median one can](recovery-placement.md) | Reload: 1,075, 1,533 and 1,776 ms to 1,061, 937 and 1,167 |
| No optional move right after a crash (`moves.md`) | The superstep after the recovery: 1.9 to 3.2 s, then 1.1 to 1.3 |
| No inlining of Netty's channels, Hadoop and streams, on every second machine | C2 took 65 to 85 ms less per stall, and the network thread 14% more in normal supersteps. **Not adopted.** |
| All of it (`2fdaf76`), 10 crashes | Median 2.0 s, worst 2.6 s |

Supersteps became shorter meanwhile, so the median is still 2.7 of them. A stall is now about 0.8 s until all subscriptions are in, 0.6 s of replay beside the end of the reload, and 0.6 s of redo.

On one machine with 32 workers the new path gains nothing, and may cost a little. PageRank's five stalls were 594, 289, 273, 272 and 211 ms, where ten at `e833356` had a median of 189 and a worst of 433,
and series of four had medians of about 244. The two commits were not run alternately.

The roofline of 0.4 s above was wrong. It left out that the reload, the subscriptions and the replay move about 60 MB per machine, as much as a whole exchange, on cores that the traffic itself
uses. That is 0.5 s, and the redo's compute and the log's reading add 0.25 s. Overlap cannot hide work on busy cores.

**Retention.** The obstacle was that only the receiver knows what arrived. So it lists its parts, as ranges of its inbox, in the subscription round that every epoch has anyway. No frame of an old
epoch is accepted, so fencing is unchanged. Letting the old exchange run on would also save the frames in flight, but needs both a weaker fence and acknowledgements.

**Suspension.** With supersteps of 12 s, a survivor used to finish its superstep before it replayed, so the whole redo followed it. Now the redo runs between that superstep's partitions, and machines that
are faster than the slowest have time to spare for it. A second set of compute threads would have needed its own program instances and scratch space. Suspension also replaced the cancellation of obsolete
supersteps. Random simulator seeds rarely reach it: removing the rule that a suspended shard delivers from its log failed 2 of 7,000. A fault that slows every worker's compute did not raise that, so
`SuspendedSuperstepTest` scripts the case, and fails without any of the three rules.

| Not built | Why |
|---|---|
| Survivors compact the log to the dead shard's slots during the reload | It would move only the 75 ms of reading |
| A subscription round per adopter | A replay reads each segment once for all adopters, and the redo needs them all |
| Layout files striped over the partitions, so that all DataNodes serve a reload | It removes the hot spot at no cost to a job, but a layout task would read its shuffle in pieces of about 20 KB. This is the next candidate. |
| One replayed frame for all supersteps | It saves frames, but the bytes are the cost |

## Prediction

The first model had only the terms that depend on the placement, and predicted a third of the real time. It now adds 80 ms for the epoch, half a
superstep for the interrupted work, and the log's size at 600 MB/s. Those constants were fitted to the traces above, and do not change a plan.

With the second path, 20 single crashes on 30 machines took 0.89 to 1.56 times their prediction, with a median of 1.13. It is worst after several losses. The constants were not fitted again.

## Repeated exits

Killing 30 workers within a second failed a job: its task went from each dying worker to the next, and five exits in a row mean that the task kills
them. Requiring a sign of life from each worker would not help, since about four of 30 are alive when their turn comes. The last attempts now wait
until no worker has exited for 3 s.

## Alternating runs on one machine

To test whether the second path lengthens the stall of 32 local workers, `44aaaf1`, which lacks `cffd4c8`, and `93d4bcb` ran alternately on machine A, three times each with four crashes per run.
Other changes also lie between the two commits.

    bin/lorvik-benchmark --vertices 10000000 --edges 200000000 --seed 921 --workers 32 --threads 1 --runs 2 --iterations 36 --crashes 4 \
      --reference-edge-limit 0 --directory graphs

| Per run, ms | `44aaaf1` | `93d4bcb` |
|---|---|---|
| Median stall | 246, 257, 259 | 267, 274, 276 |
| Worst stall, always the cluster's first recovery | 451, 499, 484 | 528, 532, 546 |
| `normal_ms`, which the stall subtracts | 100, 90, 103 | 72, 76, 69 |
| Median stall plus `normal_ms` | 347, 347, 362 | 340, 351, 345 |
| Worst stall plus `normal_ms` | 551, 589, 587 | 600, 608, 615 |
| Median reload | 50, 52, 46 | 64, 62, 54 |
| Reload of the first recovery | 85, 87, 90 | 116, 119, 125 |
| Median redo | 240, 239, 240 | 223, 228, 229 |
| Mean superstep of the failure-free job | 113, 98, 100 | 82, 80, 79 |

The median stall is 7% longer and the worst 10%, both outside the old range. The median rose because the subtracted superstep is shorter: the time between the two completed supersteps
is unchanged. The first recovery did regress, and its reload takes about 30 ms longer. The cause was not profiled.

## With local copies

With [standby copies](standby-copies.md), a reload is bound by the CPU. The figures are for PageRank on 500M edges and 8 two-core virtual machines, 8 supersteps after a storage checkpoint.

| Part | ms on one adopter |
|---|---|
| Reading the imports | 5 to 40; from storage, 100 to 230 |
| Building the inboxes | 20 to 140 alone, and up to 340 beside the 16 threads that read the rows |
| Reading the rows and decoding the states | 80 to 210 |
| Replaying one superstep | 10 to 70 |
| Redoing one superstep | 10 to 30; the first takes 45 to 120 |

| Change | Reload and redo, ms | Outcome |
|---|---|---|
| Build the inboxes first, and read the rows during the subscription round and the replay | 1,263 (new JVMs), 1,092 and 823, against 1,334 and 1,290 in alternating jobs | Kept |
| Stream 3 supersteps instead of 16, so that the redo's frames do not queue behind the replay | 1,838 and 1,798, against 2,154, 1,487 and 1,753 in alternating crashes with incomplete copies | **Not adopted**: no gain is shown, and the survivors wait for the coordinator |
| Frames of earlier rounds overtake queued ones | | Not built. A receiver grants senders in request order, so an urgent frame would still wait. |

Wrong guess: that the inbox code is cold in a first recovery. JFR showed it in the interpreter for up to 1 s, also with `-XX:-UseCodeCacheFlushing`. Without JFR, the compilation log shows
that it stays compiled from the first load, so the method tracing probably caused that. The table above comes from printed timestamps.

**The checkpoint interval now sets the stall.** With default options, just after `3ca0d5a`, three kills in one job stalled it for 3.8, 3.3 and 4.4 s. Their reloads took 446, 803 and 562 ms. The
rest was mostly the redo of 52, 46 and 59 supersteps, at 55 to 65 ms each on 7, 6 and 5 adopters.

Three kills at once, two supersteps after a checkpoint, stalled another job for 2.8 s, of which the reload took 2.2 s. With 8 workers, about two of seven lost partitions then lose their adopter too.
