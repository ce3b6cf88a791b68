# A shorter barrier for moves

## Problem

A move stalled 30 machines for 3.5 to 5.9 s, longer than the crash that it repaired ([the previous design](moves.md)). The barrier waited for HDFS. The new owner
then read its states from there, opened its connections, subscribed, and ran a program that its JVM had never compiled.

Only the states and one round of keyframes have to reach the new owner at the barrier. For 133M edges we estimate that roofline at 0.5 s.

Unless stated, the figures are from 7 or 8 two-core virtual machines with HDFS, and PageRank on a prefixed crawl of 800M edges, with supersteps of 0.3 to 0.6 s.

## Each change

These are traces of a replacement, in ms: one move with the first change alone, and two with the first four. The last column shows which change removed which part.

| Part | Peer checkpoint only | All four | Change |
|---|---|---|---|
| Checkpoint | 620 | 570, 690 | **A peer checkpoint** instead of a storage checkpoint |
| Fetching the states | 760 | 0 | **The old owners send them** during the checkpoint, in 250 ms |
| Decoding and subscribing | 380 | 200, 130 | **Subscriptions travel before the barrier**, in 300 to 440 ms beside a superstep |
| First delivery | 465 | 540, 440 | None |
| First compute | 640 | 200, 290 | **The warm-up runs the program**, for up to 4 s |
| The whole superstep | 3,460 | 1,640, 1,670 | |

The last two moves also relieved stragglers. A fifth change lets the idle replacement fetch its standby copies before its move. It was not timed apart.

Both early exchanges are optional: after a timeout, the move's epoch does their work as before. So they add no failure handling but fencing. They hold a second
set of subscriptions and the packed moving states in memory, and cost nothing in a job without moves.

## Result

Jobs of 140 iterations in new JVMs, alternating, on 7 machines. One worker was killed after 25 s and replaced 3 s later. A hash of every tenth output file was equal in all six.
Other work lies between the two builds, on checkpoints and on the exchange.

| s | `6ef1007` | `9f41782` |
|---|---|---|
| The replacement's superstep, less the following ones' | 2.5, 3.0, 4.3 | 1.2, 1.5, 1.7 |
| All supersteps | 85.4, 90.4, 105.0 | 84.7, 85.2, 97.6 |
| Supersteps 1 to 40 | 36.9, 37.1, 48.5 | 39.4, 37.6, 45.8 |

**The target of 1 s was not met here, and the whole job gained only 1 to 7%, which is within the noise.** The new stall leaves out the storage checkpoint that follows in
the background, which we estimate at 0.7 to 1.3 s more. Each new job also made an early [move for stragglers](load-balancing.md).

A join among 16 workers on one machine was not measured: on the four cores available, the planner made no move.

### On 30 machines

At `ed1b8e8`, with 4B edges, two replacements' supersteps took 3.9 and 3.2 s against a normal 0.62 s, and the storage checkpoint added 0.3 s to each of the next six to eight.
**So a move costs about as much there as before**, and these two, with 134 and 84 supersteps left, did not pay. They were not traced. In other jobs there, a peer checkpoint of 1.2 GB took 0.7 to 1.9 s
to commit, against 2.5 s for a storage checkpoint. Its delay in the background, 0.5 s, had been the wrong measure for a barrier that waits for the slowest machine.

The planner now expects three supersteps besides both checkpoints, and charges the last move's measured stall and upload. It also could add the relief of stragglers to a join at no
charge, which inflated the predicted gain and gave many workers new shards. That relief must now pay for itself. These rules have not run on 30 machines.

## Wrong guesses

| Guess | What happened |
|---|---|
| A peer checkpoint survives a loss during a move whenever the new owners hold none of its blocks | The simulator rolled healthy partitions back with two owners. Until a moved shard is loaded, the copies are its only state, so every copy needs spare parity. |
| A peer checkpoint stays useful beside a storage checkpoint of the same superstep | A move can give a partition to the holder of its only copy. The next loss then discarded the checkpoint, which one seed in 20,000 reported. It is now dropped when it is weakened. |
| The holders are the best source of the states | A slice mixes the moving partitions with others, and can be read only after the commit |

## Not built

| Option | Reason |
|---|---|
| No storage checkpoint after the move | It would save about 1 s. But a rack's loss would roll the moved partitions back for minutes instead of seconds. The old owners' logs cannot prevent that, since they may be in that rack. |
| Start the next superstep before the checkpoint commits | The loss of one old owner would recompute healthy partitions |
| Small steps | Each needs a checkpoint and leaves a shard |
| Keyframes only for new shards | The new owner is the slowest worker, and all its links need them |
| Keep the warm-up's memory | The new owner spends about 0.4 s in the kernel up to its first delivery, probably on page faults. This is the next candidate. Its JIT compiler also stays busy for the next five supersteps at least. |
| Run every program in the warm-up | A program's side effects would look like recomputation, so it must opt in |

## Drains

A worker that gets SIGTERM asks the leader to remove it, every 100 ms. Its move commits with a checkpoint, after which no recovery reads its log or its peer copies, so it may
exit as soon as it owns no shard. If every worker is draining, nothing can move, and all exit at once. The deadline of 25 s fits the 30 s that schedulers commonly allow.

## A job's length

The planner used to read a parameter named `iterations`. A declaration in the schema could not describe PageRank with a tolerance, so the master gives an estimate in each superstep.
