# Running on separate machines

## Setting and roofline

The machines and the method are in `docs/scaling.md`. They are noisy: 15 to 30% of their time is stolen, their traffic passes through tunnels on their own cores, and
the first touch of fresh memory costs 1.5 ms per MB with huge pages and 2.8 ms without. Two crashes in one job differ by more than most single changes gain. Nearly
every figure here is one job, and changes were seldom timed alone.

A worker with 133M edges first sent 104 MB per superstep. At 210 MB/s that is 0.5 s on 1.4 of its 2 cores, and its compute takes 0.2 s. An adopter reloads about 16 MB,
which is 80 ms. A checkpoint is 40 MB per worker, so with three replicas each machine sends 80 MB and writes 120 MB: about 0.6 s.

## 30 machines, 4B edges

| | `59b321d` | `16546e2` | `bb96b2f`, small blocks | `4989785` |
|---|---|---|---|---|
| Generate, s | 352 | 44.5 | 35 | |
| Layout and load, s | 119 | 72 | 71 | |
| Median of the first 60 supersteps, ms | 1,222 to 1,444, whole jobs | 964 | 1,052 | about 1,100 |
| Sent in superstep 30, MB per worker | | 104 | 54 | 54 |
| Output, s | 19 | 31.8, 28.4 | 21.3, 21.3 | 21.7, 22.6 |
| Stall, ms | 2,124 to 3,506 | 2,376 to 3,965 | 2,902 to 3,510 | 2,330 to 5,274 |
| Of which reload, ms | 800 to 1,100 | 974 to 1,576 | 978 to 1,501 | 948 to 2,364 |
| A move, s | 11 to 24 | 6 to 9 | 7 to 9 | 9 to 12 |

The first column ran on other machines, and the second column's outputs were deleted before their hashes were compared. Preparation improved (`preparation-at-scale.md`); **the stall did not**, although every step below removed work from it.

## Where a superstep and a stall go

JFR's method tracing (`jdk.MethodTrace`) gave a timeline per worker without a code change. At `16546e2`, a superstep of 950 ms was 20 to 60 ms of encoding, 200 to 500 of
selecting each subscriber's values, 100 to 300 of waiting, 35 to 70 of receiving and 150 to 280 of compute. The selection missed the cache for every subscriber, and became
partition-major. Sending and computing do not overlap, and the cores are a third idle. Halving the bytes did not shorten the superstep.

| Part of a stall | ms | Finding |
|---|---|---|
| Waiting for the interrupted superstep | 200 to 900 | The load was queued behind it. It now starts at once (`recovery-path.md`). |
| Reload on a typical adopter | 420 to 700 | 60 to 90 reads with a median of 28 ms |
| Reload on the slowest adopter | 930 to 1,550 | Two or three reads of 500 to 1,200 ms. Everyone waits for it. |
| Replay of 12 supersteps | 900 to 1,100 | It starts after the slowest reload |
| The redo's own compute | 300 | Hidden in the replay |

## Storage

| Change | Result |
|---|---|
| Keep immutable files open, checkpoints too | An adopter's opens fell from 15 to 22 to between 4 and 7. The reload did not get shorter. |
| No `hsync` before `close`, since each block is synced at its end anyway | A commit of 600 KB took 89 to 139 ms, and then 60 to 127. Output fell from 28 to 24.5 s. |
| 16 concurrent requests, 256 KiB packets and 8 KiB checksum chunks | Output fell to 21.3 s. Not timed apart. |
| 8 MiB blocks. A lost worker's sections were in about 12 replicas, so a few DataNodes served every adopter. | No measurable gain in the reload or in a checkpoint. **Reverted** after the runs: more blocks make it likelier that some block loses all its replicas. |
| Hedged reads after 150 ms | Reloads of 1,173 to 1,690 ms, against 948 to 2,364 without. Three crashes at once reloaded in 6.7 s. **Not adopted.** |

The first wrong guess was that NameNode requests made the reload slow; they were under a tenth of it. The second was packet loss: a machine had 17,677 retransmissions, but 17,126 were
reported as duplicates, and only 27 timeouts occurred. The cause of the slow reads is still unknown. A DataNode that competes for two cores with a worker, or reads a cold disk, is the likeliest.

The superstep after a checkpoint takes 2 to 5 s instead of 1. It sends whole values instead of differences while the DataNodes replicate, and 18% of its samples were the kernel's
allocation of fresh pages. The log is cheap beside that: on 8 machines with disks capped at 200 MiB/s, logs and a checkpoint every 10 supersteps added 7% to the median and 27% to the mean.

**Small blocks have a price.** Any three machines are now likely to hold all replicas of some block. Killing six DataNodes of 30 within 100 s made a graph block unreadable, because Hadoop's
defaults had copied almost nothing by then. The job paused for 130 s until they came back, and finished with the right hash. `config/hdfs-site.xml` now schedules 12 times as many copies per second.

## Strategies and the compute-heavy program

| 32 machines, 10 crashes, s lost | `59b321d` | `bba9419` | `4989785` |
|---|---|---|---|
| `planned` | 30.6 | 23.2 | 23.3 |
| `even-scatter` | 34.0 | 38.3 | 35.5 |
| `one-replacement` | 80.0 | 65.3 | 65.9 |
| `global-rollback` | 81.7 | 68.5 | 68.4 |

`planned` gains on `even-scatter` mostly by avoiding workers that have just joined, whose JVMs are cold. With a crash every 15 supersteps, those workers seldom get a share: each epoch restarts their preload.

On 128 machines, `CoupledOscillators` first stalled for 5.2, 19.1 and 19.6 s, because partitions were balanced on edges while it costs per vertex. Measured costs made that 3.3 to 4.6 s. One partition per
adopter would need 13 × 0.11 s, but the planner used only 63 to 110 of 127 workers for 110 partitions, and each redone superstep waits for its slowest adopter.

## 100 machines

Preparation and load took about as long as on 30, and early supersteps 1.16 times as long. Converged supersteps send little, and took 1.57 times as long, so a cost per frame or the slowest machine sets their time.

In the long job the planner once chose 12 of 99 adopters, for a stall of 6.9 s, and once 9; with 37 the stall was 1.4 s. The guess was that it needs a higher minimum. A shorter job with three crashes did not confirm that:
`planned` chose 67, 30 and 25 adopters and stalled for 1.9, 1.8 and 1.7 s, while `even-scatter` used all and stalled for 2.7, 2.5 and 1.2 s. So the narrow plans are occasional, and a minimum of about 25 is untested.

Two machines vanished without an injected fault, one of the 30 and one of the 100. They held 445 and 510 partitions, where the means were about 360 and 191. Their logs went with them, so it is unknown whether the host
reclaimed them or they ran out of memory. Both jobs completed. The second loss came during the output of the shorter job's failure-free run, and the hashes of those three jobs were then not compared.

## Faults that only these runs found

- Speeds fluctuate by 30%, which caused two moves of 6 to 9 s in a failure-free job of 62 supersteps. Only persistent slowness counts now, but long jobs still move once at their second checkpoint or so.
- A move rebuilds the subscriptions of whole shards in fresh memory, so even 222 of 10,362 partitions cost 7.6 s. Not fixed.
- Workers that outlived their cluster ignored the first job of a new cluster at the same address. Fixed.
- Killing all workers during a planning task failed the job, because five dead workers in a row counted against the task. Fixed.
- Under the disk load of an import and of a layout, a healthy worker twice missed 4 s of heartbeats. Both jobs recovered.

## What would break next

These are projections from counts, for 3,000 machines and 400B edges.

| Limit | Why |
|---|---|
| Frames | A worker's 50 MB per superstep become 3,000 frames of 17 KB, at the threshold of grid routing, which sends each byte twice |
| The NameNode | One process takes about 12 requests for each of 100,000 output files, and 15,000 blocks per checkpoint |
| Recovery | The default gives a worker 35 partitions, so at most 35 adopters share a redo, and 3,000 survivors replay to each of them |
| Stragglers | Every barrier waits for the slowest of 3,000 machines, and nothing runs speculatively |
| Moves | Every worker rebuilds subscriptions for a move, and replacements would arrive all the time |
