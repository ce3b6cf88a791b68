# Standby copies of the topology

## Problem

A lost worker's 460 MB of topology lie on at most 15 DataNodes, whatever the cluster's size. Even when the reads are spread over them, a reload takes 1 to 2 s, and the redo cannot start before its end
(`recovery-path.md`).

## The first design

| Option | Outcome |
|---|---|
| Small HDFS blocks | Tried before: no gain, and three lost disks more often lose a block |
| Copies in memory, with their inboxes | Not built. It doubles a worker's memory to save about 0.2 s more. |
| Copies on disk, fetched slowly during the job | Not built at first. Traffic uses the cores here, so it slows normal supersteps, and early crashes gain nothing. |
| **Copies on disk, fetched before superstep 0** | Built first, as `--recovery-strategy standby` |
| The same, kept across jobs | Not built. It would remove the cost from a graph's later jobs, and could then be the default, but an idle worker would hold disk space. |
| A copy of each checkpoint too | Not built. It adds half to every checkpoint's traffic, and reading the states first hid most of their time. |

Each worker copies an equal piece of every other worker's first shard. That is a function of the first placement, so nothing is reported, and a missing or damaged copy is just read from storage.
No copy is renewed after a loss: that would cost twice the reload that it saves, only outside the stall. So each loss leaves two more pieces per worker without a usable copy.

### Result

30 machines, 4B edges, `2fdaf76`, two alternating jobs of five crashes for each strategy:

| | `planned` | `standby` |
|---|---|---|
| Reload, ms | 993 to 1,990 | 379 and 409 in a job's first crash; 861 and 821 in its fifth |
| Stall: median, worst | 2.04, 2.57 s | 1.40, 1.50 s |
| The same in supersteps | 2.7, 4.1 | 1.8, 2.06 |
| From submission to the end of superstep 0 | 21, 14 s | 32, 35 s |
| Sum of the 90 supersteps | 104, 95 s | 95, 99 s |

A later job with new JVMs and four crashes during the exchange was worse: 1.5 to 2.8 s.

The copies cost about 16 s and 460 MB of disk per machine, and save 0.65 s per crash, so a job would need 25 crashes to end sooner. They also make the slowest machines adopt, which `planned` avoids.
`planned` therefore stayed the default. With `file:` storage on one machine there is nothing to gain.

## The second design: paced copies by default

The roofline for 460 MB is 2.2 s at the network's 210 MB/s. The first design took 16 s, with a request per section on 16 threads per worker, and it decoded what it then discarded.
Now one background request at a time copies raw, adjacent sections in chunks of 2 MiB, according to each epoch's adopter map.

| Decision | Reason |
|---|---|
| Copy the manifest columns that the worker's own shards have loaded | It needs no second description of what a program reads, and covers edge lists that are loaded on first use |
| Verify on reading, with the manifest's checksum | A damaged read and a damaged disk are then one case, and nothing needs invalidation |
| One file per run | A changed map releases whole files. The runs take turns, so every loss benefits from incomplete copies. |
| The plan follows the map without knowing which copies are complete | Nothing is reported, and peer checkpoints put the state on the same workers |
| A free plan wins only if twice its predicted stall plus 1 s is still shorter | The map has at most 32 adopters per owner, too few for a compute-heavy program on 128 machines. The two constants are estimates. |

All figures below are for PageRank on a crawl of 500M edges in HDFS, on 8 two-core virtual machines, where a superstep takes about 300 ms.

### Cost

Jobs of 80 supersteps without checkpoints alternated on one cluster, two for each setting. A hash of every tenth output file was equal in all.

| Delay after a chunk | Sum of the supersteps, s | Until a worker's copies were complete, s |
|---|---|---|
| No copies | 25.4, 23.2 | |
| Its duration | 32.0, 26.8 | 6 to 24 |
| **Four times its duration** | 26.1, 26.6 | 14 to more than 26 |

The 32.0 s job ran first, and probably includes compilation. So the copies cost about 2 s, or 8% of this short job, and superstep 0 does not wait for them. With 133M edges per
machine we project at least 4 s, since fewer replicas are local in a larger cluster. They need 2 MiB of memory, and one share of the topology on disk.

Wrong guess: that a run's sections are adjacent. Degrees alternate with targets, which PageRank does not load, so about 460 of a worker's 555 requests are small. At first each
was followed by the full delay, and the copies were incomplete after 30 s. The delay is now proportional to the bytes.

### Gain

One process exit per job, 8 supersteps after a storage checkpoint, with equal output hashes. The copies were unpaced, so that they were complete.

| ms | No copies, one job | Copies, two jobs | Copies and [the inboxes first](recovery-path.md#with-local-copies), three jobs |
|---|---|---|---|
| Reload | 1,227 | 457, 346 | 458, 465, 302 |
| Reload and redo | 1,754 | 1,334, 1,290 | 1,263, 1,092, 823 |

So the copies shorten a stall by about 0.45 s, and a job needs four or five such losses to end sooner. They are the default because the stall is the first goal. A lost
DataNode should increase the gain, which was not measured.

Frequent losses defeat the pacing. With a loss every 11 s, each replaced by a move, only the first reload took 416 ms. The other five took 910 to 1,139 ms, because
a new worker starts without copies, and a reload lasts as long as its slowest adopter's.

| Not built | Why |
|---|---|
| The layout stage keeps what it writes | It would cost no traffic, but each task would have to run on its partitions' adopter, and so be about six times smaller |
| Copies kept across jobs | A cluster's first job gains nothing |
| Degrees in the file of the ids | It would remove four of five requests, but only for new graphs. This is the next candidate. |

## A slower pace

With 125M edges per machine, the traffic of the copies costs an estimated 4 s per job, from a measured 14 ns per byte and the DataNode's share. They save about 0.5 s per loss, and
[speculative loads](speculative-loads.md) hide 0.3 s of that for a dead machine. The delay after a chunk is now 16 times its duration, up to 1 s, so a fast network still completes the copies early.

On 10 two-core virtual machines with 420M edges, PageRank's overhead was 12% before and 8% after, in one pair each and with other changes in between. The price is a longer reload for an early kill: 589 and 932 ms against 578.
Copies that are kept across jobs remain untried.
