# Failure domains

## Problem

Four of 16 machines that went silent together counted as a network fault, and were evicted only after 4 s. Each lost state had then also lost three of its holders, which exceeded the two parity blocks.
So the recovery started from storage, which can be five minutes old.

## Keeping the peer checkpoint usable

| Option | Verdict |
|---|---|
| **No adopter in the owner's domain** | Chosen. A recovery reads only the lost owners' copies, so the loss of a domain needs no parity and no transfer |
| At most two blocks of a stripe per domain | Not built. It also covers one further worker, but four domains then allow only 4 data blocks per 2 parity blocks |
| **The ring interleaves the domains** | Chosen. Otherwise the 32 workers that follow a large domain would adopt all of it |
| **Parity for a quarter of the workers, at most 8 blocks** | Chosen, for losses that follow no declared domain. A checkpoint has 1.25 times the state instead of 1.15 with 16 workers, and about 1.25 instead of 1.06 with 33 or more |
| Enough parity for a random quarter of 300 workers | Not built. Each of 75 copies would have to lose no more than its parity, which takes about as much parity as data. Such a cluster must declare its domains |
| Restore the usable copies, and only the others from storage | Not built, because it saves nothing. The partitions from storage need the messages of those from peers, whose logs are lost, so all must redo from storage |

Extending RAID 6 by further rows of powers of 2 is not decodable for every loss beyond three rows. `ParityCodec` uses those rows as parity checks instead, which is a Reed-Solomon code, and encodes by solving for the parity.
These are the least of 300 runs, in CPU ns per byte of data or of the rebuilt block, with every parity block needed. Sending and storing a byte takes about 14.

| Data + parity | RAID 6: encode, rebuild | Reed-Solomon: encode, rebuild |
|---|---|---|
| 1 + 2 | 0.20, 0.85 | 0.93, 0.44 |
| 13 + 2 | 0.09, 2.4 | 0.15, 1.7 |
| 12 + 3 | | 0.21, 2.2 |
| 24 + 7 | | 0.78, 18 |

## Detection

The silent hosts of the largest silent domain count as one host. Counting every domain as one was rejected: with four racks, hardly any network fault would then be recognised.
A domain's hosts are evicted a tick or two apart, so the planner waits while an owner is suspected. Without that, the simulator's loss of five hosts took several epochs.

A worker that is evicted for its heartbeats now marks its host as unreachable if every probe of that silence has failed. That covers many silent hosts, imports and explicit timeouts, where no DataNode was avoided.

## When checkpoints start

A paced storage upload counted as a checkpoint from its start, so no peer checkpoint started while it ran, and a loss in those seconds redid one more interval. The peer checkpoints now keep their own schedule, except after a recovery.
This was found by reading, and is the probable cause of a redo of 38 supersteps on 16 machines; that run was not repeated.

A domain's loss also takes more holders from the survivors' copies than their parity can replace. Until the upload after the recovery commits, a further loss, as in a wave of spot machines, would then redo from the old storage checkpoint.
So a peer checkpoint follows at once if a copy has no spare parity.

On one host, the first estimate of a peer checkpoint's cost was 18 ms for 1.25M vertices per worker. It took 44 to 112 ms the first time in a job, so a PageRank of 1.8 s took two, for 4 to 8% of its time. The estimate is now 54 ms.

**Wrong guess:** that a profile would show one cause for most of a peer checkpoint's cost. With four workers, 1.25M vertices each and TLS, a warm one took 118 core-ms per worker against 90 for a superstep:
15% packing, 11% cutting and parity, 5% the holders' writes, 10% compilation, and most of the rest TLS and the kernel's transfers.

So a checkpoint costs about one superstep, and at 2.5% of the time they are 35 supersteps apart. A redone superstep takes a fifth of a normal one after one loss of 16, and half after four.
An overhead of 4% and a stall of 2 s therefore exclude each other once a superstep takes more than about 0.2 s. The share was kept, since it is also Young's interval for a loss every minute.

## Results

16 workers with two pinned cores and a network namespace each, on one machine with 32 AMD EPYC cores; TLS, `file:` storage, and 80 iterations of PageRank on a prefixed crawl with 20M vertices and 400M edges.
A superstep takes 102 ms. The builds alternated three times, and every completed set of outputs had one hash. The stall is the excess of the interrupted superstep and the next four.

| Milliseconds | `83b555b` | With domains and the parity |
|---|---|---|
| A silent domain of four: stall | 7,091, 7,148, 7,268 | 2,391, 2,428, 2,219 |
| Its detection | 4,007, 3,938, 3,894 | 602, 616, 644 |
| Its redo, and the supersteps redone | 2,962 to 3,266 for 54 | 1,521 to 1,680 for 28 or 29 |
| One silent machine before the first checkpoint: stall | 1,094, 1,184, 1,122 | 1,171, 1,208, 1,157 |
| One worker of each domain killed: stall, and the supersteps redone | Not measured | 1,052 for 5, 959 for 7, 2,144 for 31 |
| A warm job's supersteps, with default options | 8,680, 8,430, 7,880 | 8,740, 9,310, 8,810 |
| The same without logs | 8,320, 8,480, 8,260 | 8,340, 8,600, 9,190 |

The second build also has the buffer manager. The runs of `83b555b` reached their time limit before their last job, so their outputs were not compared. Separate machines were not measured.

A second comparison on that machine had no declared domains, and the new estimate of a local checkpoint's cost. All its outputs had equal hashes. The short job is 40 iterations on 100M edges, with four local workers on eight cores.

| | `83b555b` | With the parity and the estimate |
|---|---|---|
| Four of the 16 workers killed in a cluster's first job: stall in ms, and the supersteps redone | 4,106 for 54, 3,714 for 38, 4,346 for 54, all from storage | 1,693 for 16, 1,752 for 16, 2,314 for 24, all from peers |
| The short job's overhead, warm | 7, 19, 17, 13, 8, 20% | -6, 8, -4, 12, 4, 2% |
| The same as a cluster's first job | 11, 27, 18% | 14, 15, 22% |
| Its supersteps without logs, warm | 1.43 to 1.90 s | 1.75 to 2.11 s |

**A first job misses the target of 10%.** It still takes one checkpoint, which costs 200 to 260 ms in a new process. The second build's unlogged supersteps are slower too, which none of these changes touches, and which flatters its ratios.

## 128 workers

128 small local workers in four declared domains ran PageRank on 40M edges in 4,096 partitions, with a peer checkpoint every four or five supersteps. The machine was overloaded and the supersteps were paced, so no time was measured.
Each case ran once, and its output had the bytes of a job on two workers.

| Loss, with the disks | Result |
|---|---|
| One domain of 32, replaced one by one after five minutes | One epoch, restored from peers by all 96 survivors. One move then gave each replacement one shard |
| Two workers of each domain, which needs the parity | Restored from peers |
| One silent domain, with a network namespace and TLS for each worker, at the lowest CPU priority | All 32 were evicted within 0.3 s of each other. Before that, the starved workers' links had timed out, which evicted 69 of them. The recovery started from storage |
