# Detecting a dead machine

## Problem

A dead machine closes no connection, so its loss cost the heartbeat timeout of 4 s. A shorter timeout would evict slow processes (`failure-detection.md`).
Its DataNode dies too, and the NameNode keeps offering it: for 3 s with `config/hdfs-site.xml`, which the slow detection had hidden.

All figures are from 8 two-core virtual machines with a DataNode each, and a graph of 1B edges.

## How long healthy kernels are silent

The coordinator's machine connected to each worker's port every 50 ms for 420 s, through a generation, an import and two PageRank jobs: 66,248 probes.

| No probe answered for more than | 50 ms | 100 ms | 200 ms | 300 ms |
|---|---|---|---|---|
| Occurrences | 323 | 90 | 2 | 0 |

The longest was 285 ms, and the 25 longest all occurred before the first superstep. So the timeout is 400 ms, and it applies only once a job has placed its partitions.
That is under one machine-hour of data, and the margin on 300 machines is unknown. A process that rejoins after an eviction gets twice the timeout.

## Options

| Option | Outcome |
|---|---|
| A short `TCP_USER_TIMEOUT` | Not built. It is one path's opinion, and a paused reader's full socket can trigger it. |
| The leader probes every worker continuously | Not built: 10,000 connections per second for 1,000 workers |
| Probes once a heartbeat is overdue | Used for workers without a job. Heartbeats are 500 ms apart, which adds a computed 250 ms. |
| **Keepalives every 100 ms, probes after 150 ms of silence, and three witnesses** | Chosen. It needs no thread per worker. Its cost with 1,000 workers was not measured. |

Two witnesses must confirm, so a slow or isolated leader evicts nobody early. More than three silent hosts, or 1% if that is more, count as a network fault.
The first version missed such a fault in the simulator, because workers without keepalives were probed only after the first eviction. Any suspicion now probes them too.

## The dead machine's DataNode and grants

The leader lists unreachable hosts in its heartbeats. While the list is not empty, files are opened through a second HDFS client that reads those replicas last and excludes them from new blocks.
Otherwise each open file can lose 3 s, and each pipeline 8 s or more. A new epoch also releases all reservations of the receive window. Neither change was timed alone.

## Results

One PageRank job of 160 iterations per build, with equal output hashes. The second build also has automatic checkpoints and other changes, so only the first row is this change's own gain.

| | Before, 3 machines cut off | After, 3 cut off in supersteps and 1 in the output |
|---|---|---|
| Cut to `worker_lost`, ms | 3,752, 3,800, 3,664 | 593, 674, 621, 715 |
| Reload, ms | 1,846, 2,514, 2,365 | 1,058, 1,213, 1,392, **13,263** |
| The interrupted superstep, ms (normally 500) | 6,873, 7,161, 8,959 | 2,477, 2,705, 3,469 |
| The next superstep, ms | Below 1,700 | 2,650, 3,437, 4,813 |

The target of a 1.5 s stall is missed. The slow next superstep was not profiled; the checkpoint after a recovery is the probable cause.

## Not solved

- Reads and pipelines that are open when the machine dies still wait for Hadoop's timeouts. That explained the 13 s during the output, whose writes [are now interrupted](output-files.md#a-machine-lost-during-the-output).
- While a coordinator is down, each commit waits for the high-water mark, whose write can be such a pipeline. A second temporary file after 250 ms, of which only the first complete one is renamed, would bound that.
- With an explicit heartbeat timeout, and during an import, no host is listed as unreachable.
