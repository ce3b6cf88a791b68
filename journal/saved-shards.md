# Saving shards without a barrier

## Problem

Every way to take state off a worker needed a barrier: a checkpoint, or a move's pre-copy. Three process tests showed where there is none, and a running worker lost its partitions:
a notice during another worker's redo, a notice for every worker after a crash, and a cut link.

## Options

None but the last was built, so there are no numbers to compare.

| Option | Verdict |
|---|---|
| The worker with the notice serves its log until the recovery ends, and then drains | That was the behaviour. A redo may outlast any notice: 15 s against 8 s in `notice_during_redo_is_ignored`. |
| Draining workers adopt the lost partitions, redo them, and take a checkpoint | The same limit, and no help for a link |
| Relay a cut link's frames until the next barrier | Needs a third worker and a second routing, also for pre-copies and lookups, and no help for a notice |
| Save each shard with its log and reports | Chosen. One mechanism covers all three. |

## Design

A survivor gives a recovery three things: its states, its log, and the digests of its supersteps. A save has exactly those, so a resumed shard is a survivor with a new id, and the rule of `EpochBarrier` is unchanged.

- **The commit is a reset.** `reset_worker` with `saved_shards` takes the shards from their owner in one command. So no epoch can advance a shard beyond its save, and a new leader needs no further state.
- **Records.** Only a shard's last report has aggregates. The reply therefore has the worker's uncommitted records, which the leader proposes before the save.
- **The inbox is not saved.** A resumed shard needs whole values for its first superstep, but its senders may be one superstep further, with only differences in their logs.
  Saving the inbox would need a format for each of the ghost stores. Instead the sender sums its log from the last keyframe on, one partition at a time (`SlotCodec.applyColumn`).
- **The log is no stored format.** Its entries change with the codecs, so a save names the product version, and another version recovers the shard from the checkpoint.
- **The log has no replica.** It is the larger part, and the notice is short. Damage costs the recovery that would have happened without the save.
- **`EvictionGate`** precedes every eviction, and defers those of a worker whose only fault is a link to a peer.

## Costs and limits

- A saved shard cannot be split, because the keys of its log entries are relative to its range. One worker has up to twice its share until a move.
- A recovery stops while a worker saves, and the shards that this worker had adopted start again.
- The adopter writes each segment to its disk before it reads the next. A segment that the disk refuses stays in evictable memory; if that is refused too, the save is discarded.
- A started superstep that waits for an index lookup at a lost or unreachable shard cannot complete, and has no state that could be saved.
- Evictions for a mount, a permission, a hung disk, the link to the leader, or an internal error do not try a save. Nor do resets for memory, whose shard is within a superstep.
- The time of a save was not measured on a large graph.
