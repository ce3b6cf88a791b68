# Standby copies of the topology

## Problem

A lost worker's 460 MB of topology lie on at most 15 DataNodes, whatever the cluster's size. Even when the reads are spread over them, a reload takes 1 to 2 s, and the redo cannot start before its end
(`recovery-path.md`).

## Options

| Option | Outcome |
|---|---|
| Small HDFS blocks | Tried before: no gain, and three lost disks more often lose a block |
| Copies in memory, with their inboxes | Not built. It doubles a worker's memory to save about 0.2 s more. |
| Copies on disk, fetched slowly during the job | Not built. Traffic uses the cores here, so it slows normal supersteps, and early crashes gain nothing. |
| **Copies on disk, fetched before superstep 0** | Built, as `--recovery-strategy standby` |
| The same, kept across jobs | Not built. It would remove the cost from a graph's later jobs, and could then be the default, but an idle worker would hold disk space. |
| A copy of each checkpoint too | Not built. It adds half to every checkpoint's traffic, and reading the states first hid most of their time. |

Each worker copies an equal piece of every other worker's first shard. That is a function of the first placement, so nothing is reported, and a missing or damaged copy is just read from storage.
No copy is renewed after a loss: that would cost twice the reload that it saves, only outside the stall. So each loss leaves two more pieces per worker without a usable copy.

## Result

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
`planned` therefore stays the default. With `file:` storage on one machine there is nothing to gain.
