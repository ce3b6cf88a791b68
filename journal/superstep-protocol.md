# One rule for supersteps and redo

## Problem

Normal execution, redo, nested failures, leader changes and moves could each become a code path of its own, with a product of interleavings to get
right. These decisions were made by reasoning, before there was anything to measure; the simulator then checked them (`simulator.md`).

## Decisions

**The protocol works on shards, not partitions.** Partitions that a worker loaded together always have the same superstep, because a shard computes
only when its whole input is there. A contiguous shard also owns a contiguous range of the export slots. So when a source shard dies and is cut into
pieces, a receiver sends each piece a sub-range of the subscription that it already has, and rebuilds nothing.

The cost: transfers are per pair of shards, where the starting design has frames per pair of workers. Each crash adds one shard per adopter. The
transport writes all queued frames of a connection in one system call, and the planner charges for each transfer, but shards are only merged when
a move puts neighbours on one worker. Many crashes without replacements will make this the next bottleneck.

**Outboxes are delivered at the start of the superstep that reads them.**

| Option | For | Against |
|---|---|---|
| Send as each partition finishes | Overlaps network and compute | The encoding must be chosen before the frontier is known, and a BFS frontier grows 20 times per superstep. Redo needs a second path. |
| **Deliver when the next superstep starts** | The record chooses the encoding from the exact frontier. Redo differs only in where the bytes come from. A restored shard logs its outbox by the normal path. | No overlap, and one more pass over the outbox: 2.5% of a PageRank profile |

Overlap gains little where the network itself uses the cores, as on loopback and on 2-core VMs. It would matter on a network with offload.

**A superstep starts when the record before it exists.** In normal execution that is a barrier, since a record needs every report. In a redo all
records exist, so the coordinator sends up to 16 supersteps at once and the frames alone order them. Barrier-free redo needed no new message.

**Senders mark the end of a transfer; the coordinator only names the silent ones.** Passing expected counts through the coordinator needs the
targets at report time, which the late encoding does not know. A nearly idle superstep costs one empty frame per active sender and target.

**"No message" is a bit pattern,** the combiner's identity, so the kernel needs no presence bitmap. The first idea was to document that a message
equal to the identity is lost. That would have made `sendToNeighbors(0)` on a sum fail to wake a vertex. Instead such a value, a second send, and
any long summand that could cancel take the point-to-point path in the same superstep, which tracks presence exactly.

**A closed connection is probed, not trusted.** Evicting on every close would roll back healthy partitions after a mere reset. The leader connects to
the worker's port: a refusal evicts at once, and otherwise the worker can reconnect, which costs one epoch. From SIGKILL to `worker_lost` took 30 to
90 ms on a loaded machine, of which the probe was 2 to 4.

**A due checkpoint waits for the previous upload.** Skipping it would flatter superstep times on a slow disk and lengthen the redo without bound.

**Import is not a superstep.** It runs as repeatable tasks that shuffle through storage (`graph-import.md`), because the exchange holds messages in
memory and import must not. The alternative was not built, so there is no comparison.
