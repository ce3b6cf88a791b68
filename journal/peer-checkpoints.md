# Checkpoints on peers

## Problem

A PageRank checkpoint is 40 MB per machine, and costs 1.3 to 2.2 s through HDFS on 30 machines. A longer interval trades that cost for a longer redo.
Sending 40 MB once takes 0.2 s at 210 MB/s, which is the roofline of a checkpoint that leaves the machine.

## Design

| Decision | Alternative | Reason |
|---|---|---|
| Two parity blocks per stripe | Three whole copies | The same three losses are survived with 1.4 times the state on 8 workers and under 1.1 times on 30, instead of 3 times |
| Parity rotates over the holders | Two holders of only parity | All 7 survivors of 8 workers adopt, instead of 5, and slices may differ in size |
| Holders write to reused files, without fsync | Memory | Copies must not take the memory that an adoption needs. The simulator's full and damaged disks then apply to them too. |
| An adopter changes only if it must | Hashing, or a function of the placement | Hashing is uneven with about four partitions per adopter. A function of the placement would move most standby topology after each loss. |
| A lost adopter's run stays whole | Spread it evenly | Each run becomes a shard, so repeated losses would leave single partitions. The price is a double slice on one holder until a replacement joins. |
| Beyond the parity, only shards that were restored from peers roll back | Roll everything back | All other shards still have their logs since the storage checkpoint |

Any worker can fetch any slice, so a recovery plan may deviate from the adopter map. The automatic trigger is that of storage checkpoints, with its own measured cost.

## Measurements

8 two-core virtual machines with HDFS, PageRank on a prefixed crawl of 50M vertices and 1B edges, 318 MB per checkpoint. The comparison ran at `7830e66`, where
detection of a cut-off machine still took 4 s. All outputs of equal iteration count had one hash. There were fewer than three runs of each kind, the median superstep
varied between jobs from 340 to 515 ms, and `cdlp` and 30 machines were not measured.

A warm peer checkpoint lengthens its superstep by about 0.5 s, and a storage checkpoint by 0.5 to 1.9 s, typically 0.9. A process's first peer checkpoint costs 1 to 1.3 s.
The 56 MB with parity need 0.27 s of that at the network's limit.

| 200 iterations, s from the first to the last superstep | With peers | Storage only |
|---|---|---|
| No fault, one run each; 71.9 without logs | 82.2, including a straggler's move | 76.9 |
| A machine cut off every 60 s and replaced after 20 s; two losses per job, alternating runs | 108.2, 114.2 | 115.5, 116.7 |
| Goodput of those | 66%, 63% | 62%, 62% |
| Supersteps redone in the four losses | 4, 5, 9, 13 | 30, 11, 2, 42 |
| Redo, s | 0.4, 0.3, 0.8, 0.9 | 3.7, 0.9, 0.2, 4.4 |
| Reload, s | 1.6, 1.4, 1.7, 0.8 | 1.4, 1.5, 1.5, 1.9 |
| The interrupted superstep with detection, s | 5.9, 5.5, 6.4, 5.6 | 9.4, 6.5, 6.3, 10.1 |
| The next superstep, s | 2.6, 2.2, 2.2, 2.6 | 1.5, below 0.9, 1.6, 1.6 |

A lost machine is an eighth of this cluster, so these goodputs are not comparable with those of 30 machines.

**One loss per job is inconclusive.** With a killed process in 100 iterations, the job took 59.3 s with peers and 57.3 s without, and the interrupted superstep 2.7 s
and 6.6 s. But the first job had just moved partitions, so it redid 6 supersteps from that move's storage checkpoint, against 42 from the input. In a second job
with peers, the kill fell into the load.

Peer checkpoints remove the long redos: the worst stall fell from 10.1 to 6.4 s. Under the loss schedule, jobs were 2 to 6% shorter, which is within the noise.
They do not lower the failure-free cost, because the trigger spends the same share of the time on more checkpoints; the one failure-free pair was worse with them.
They are the default because time lost per crash comes first.

**The targets of 4% overhead, a stall of 0.75 s and 90% goodput were not met here.** At 0.5 s each, checkpoints that take 2.5% of the time are 20 s apart. A job's first loss
can then redo 40 to 70 supersteps. The storage checkpoint and the renewal after a recovery cost another 2 s together.

## Costs

| Resource | Per worker |
|---|---|
| Memory | Pooled buffers for the packed states, their slices and the parity: up to about 2.4 times the checkpoint's size on 8 workers, before the pool's rounding. Computed, not measured. |
| Disk | Two generations of blocks, which is 112 MB here, outside the log budget. Logs also grow longer, because storage checkpoints are rarer. |
| Work lost if every worker stops | Up to five minutes |

## What failed

**Pacing the blocks.** The guess was that the transfer dominates, and would hide in the cores' idle time. One job alternated between sending at once and sending
32 batches over six times a superstep's busy time. The excess was about 550, 490, 480 and 480 ms at once, and 610, 730 and 900 ms paced. Not adopted.
The first paced superstep was still 0.4 s longer, so the snapshot, the parity and the whole values in the log are probably half of the cost. They were not timed apart.

**A loss during the output.** No barrier follows the last superstep, so the storage checkpoint after a recovery from peers never started, and the window of a
rollback lasted until the job's end. A review found that; the random seeds allow a rollback after four losses, and did not. The checkpoint now starts beside the output.

## Not built

| Option | Estimate |
|---|---|
| No whole values in the log: subtract the later differences from the latest values during a recovery | It saves perhaps 0.1 s per checkpoint, but decodes every later segment in the stall, about 0.25 s for 20 |
| Keep those whole values as a copy in memory | The same saving without the longer stall, for 16 bytes per export slot. This is the next candidate. |
| Send only changes since the previous peer checkpoint | Little for PageRank before it converges; much for `cdlp` |
| Skip the renewal while the storage checkpoint is being written | About 0.5 s per loss, but the next loss would read storage |
| Move partitions at a peer checkpoint | The restore already works for any new shard. The barrier would wait for peers instead of storage. |

## The second comparison

This ran at `78a5f6c`, with [incremental checkpoints](incremental-peer-checkpoints.md), a [paced upload](checkpoint-after-recovery.md), [speculative loads](speculative-loads.md) and the new [adopter map](adopter-map.md).
10 two-core virtual machines with HDFS, and PageRank on a prefixed crawl with 62M vertices and 1.25B edges. An adopter here takes three times its share on 30 machines. There was one job per cell unless it has two figures.

| Seconds | With peers | Storage only |
|---|---|---|
| 120 iterations without a fault; 55.3 and 55.1 without logs, alternating | 65.4, 63.1 | Not measured |
| 200 iterations, a machine cut off every 60 s and replaced after 20 s | 119.5 | 113.1 |
| Supersteps redone in its two losses | 19, 13 | 20, 48 |
| Reload | 0.7, 0.6 | 1.2, 1.1 |
| Excess of the interrupted superstep and the next three | 3.7, 3.0 | 3.0, 4.3 |
| Excess at its two moves | 1.9, 1.2 | 2.2, 2.9 |
| A regular checkpoint | 0.3 to 0.8 | 1.5, 1.6 |
| One loss in 120 iterations: supersteps redone, and the excess as above | 16; 2.8 | 48; 7.2 |

Jobs of equal length had one output hash, except the last storage-only job, which was stopped after its recovery and has none.

Peers shorten the worst stall, and **do not shorten the job**. Both kinds spend the same share of the time, and a recovery or move from peers pays for a storage checkpoint as well.

**The overhead is 15 to 18%, against a target of 4%.** Of its 8 to 10 s, a straggler's move, which the unlogged job cannot make, took 1.9 s, and three peer checkpoints 1.5 s. The rest is spread over all supersteps. One profiled
worker spent 2.6 s of CPU time on the log and on holding copies, and 1.3 s on background reads and uploads. A machine's system time rose by about 9 s, most of it for the traffic of checkpoints and standby copies.
At 14 ns per byte, 4% of a superstep pays for the log and for 1.5 MB. A checkpoint every 30 supersteps alone takes that much.

With 420M edges and one pair each, `cdlp` took 32.4 s against 24.6, with two straggler moves, and a `bfs` of 87 supersteps 1.7 s against 1.8.

16 workers on one four-core virtual machine, with 120M edges and one job each, had an overhead of 28%. Two kills stalled that job for 12 and 22 supersteps. With four workers per core, that is not the setting of
the targets of 5% and 4 supersteps, which were not measured on 16 cores.
