# Moves by pre-copy

## Problem

A move waited at a barrier for a storage checkpoint, since its new shards had no earlier log ([the bug](bugs/rollback-after-move.md) that this prevented). On 16 machines, the move to four replacements stalled the job for 8.6 s.
The planner charged that wait, so under one loss a minute the replacements got no partitions.

## Options

| Option | Result |
|---|---|
| Move at once, and use [replay shards](replay-shards.md) after a loss | Rejected: it would recompute partitions that never failed |
| The old owner keeps the log until the commit | Rejected: it may be lost with the others, and a drained worker exits |
| Copy the log segments | Not possible: their entries are per shard, and a move cuts shards differently |
| The future shard computes beside the old one | Rejected: healthy partitions would run twice |
| Send only the outboxes | Not built. It needs a codec and a partial `Partition` for each channel kind, and would save the bytes of the values |
| **Send the whole state at each barrier, and let the future shard log its outboxes** | Chosen. The handover is then just the last round, and the rounds compile the joiner's decoder and exporter |

A future shard logs keyframes and resets its exchange after each, so no round depends on an earlier one ([since changed](move-keyframes.md)). Partitions that stay on their worker, such as the remainder of a split shard, are read in place.
A digest travels with each state, so that a later redo is still checked.

## Rules

- One round is in transit at most, and [four are not logged](#cold-joiners). That bounds the joiner's memory, and the wait at the handover.
- The epoch starts only after every future owner has confirmed the handover. The worker keeps those states across epochs, and the replicated state names their shards until the next checkpoint.
- A move drops the peer checkpoint, whose holders may now own the partitions that they protect. Its own checkpoint is only a few supersteps older.
- A drain whose pre-copy has failed holds the next checkpoint's barrier, so it depends on neither a preload nor a link between workers.
- A barrier waits for the upload only for as long as one superstep would gain from the move, and only if that is a fifth of it. With supersteps of 20 s, a further one before the handover costs far more than the upload.
- Every move starts its own checkpoint, also with an explicit interval.
- The planner charges two supersteps and the checkpoint's measured delay, instead of three and the whole upload. A join need repay only its stall:
  with the checkpoint charged, one of 16 workers stayed idle in all three jobs of [the goodput series](replay-shards.md#result), although its move would have cost 0.5 s.

## Wrong guesses

| Guess | What happened |
|---|---|
| Every barrier must wait until the old owners have copied their states | The copy precedes the next superstep on the same executor, so no wait is needed |
| So only the owner of a shard with both local and received partitions must be awaited | A worker with one shard of each kind read its own partitions a superstep late. That only ended the move, and showed as a count of failed rounds in the simulator |

## Result

`scripts/benchmark-stalls` on one machine with 32 cores: 16 workers with two threads, PageRank on 500M edges, supersteps of 0.14 s, and 0.6 s added to each sync of a checkpoint, which makes an upload about 3 s.
Four workers were killed and replaced after 4 s. Three alternating runs each; every output had the bytes of a job without faults.

| Seconds | `83b555b` | `367a7791` |
|---|---|---|
| The move's superstep, less the median one | 3.69, 3.29, 3.35 | 0.72, 0.64, 0.51 |
| The excess of the ten supersteps around it | 4.27, 3.80, 3.66 | 1.39, 0.74, 0.76 |
| 170 supersteps with the faults; 20.7 and 21.0 without faults and log | 32.2, 31.7, 30.6 | 30.0, 30.2, 30.3 |

One of the new runs moved in two steps, the first with a stall of 0.17 s. **The job gained less than its stall:** the replacements now get their partitions about 18 supersteps later, which run at the survivors' speed, and with a round each.
Four losses exceed the parity, so both builds redid them from the input, in about 3 s.

**On 16 separate machines the target of 1.5 s was missed.** In one run, the longest supersteps of two moves took 3.3 and 4.5 s, against 7.9 s for one move of `83b555b`.

## Cold joiners

**Wrong guess:** that staggered replacements caused those two moves. The events show one move for all four replacements, and a second one for a later loss.
The 3.3 s are a barrier that waited for the first round, and the 4.5 s are the joiners' first superstep. Superstep 1 of that job, in equally cold processes, took 4.7 s.

These are core-ms of a joiner with two pinned cores, 100M edges and no AOT cache, on a loaded machine.

| | Compute threads | JIT compilers | Network |
|---|---|---|---|
| First round | 408 | 576 | 200 |
| Second round | 630 | 802 | 134 |
| First superstep | 1,124 | 1,076 | 238 |
| Second superstep | 392 | 362 | 44 |
| A warm superstep | 348 | 141 | 29 |

The roofline is the final round and one delivery of keyframes, about 0.5 s on those machines. Everything above it is compilation.

| Option | Verdict |
|---|---|
| **A barrier waits only for the receipt of the last round, while up to four rounds wait to be logged** | Chosen. The cold rounds then overlap supersteps. The receipt is sent after the logging is queued, so it also orders that before the worker's next superstep |
| **The handover waits up to four supersteps until all rounds are logged** | Chosen for automatic intervals. Otherwise fast storage would put the backlog into the stall |
| **A move that gains less than a fifth waits for the other replacements** | Chosen. It waits five times its stall after the last join, and so loses less than a second move would cost |
| Store the received states as the log, and encode the outboxes only for a replay | Rejected: the decoder and the exporter would be compiled during the stall instead |
| Run the program on a scratch shard | Rejected: [that warm-up](bugs/warm-up.md) changed results |
| Hand over a sixteenth first, and the rest once its code is compiled | Not built. It is the only option that warms the compute without running a program twice, but the pre-copy would have to span an epoch |

`scripts/benchmark-stalls` on one machine with 32 AMD EPYC cores: 16 workers with one core, two threads and a network namespace each, TLS, no AOT cache, and 0.6 s added to each sync of a checkpoint.
A new cluster ran 130 iterations of PageRank on 700M edges. One host went silent after 11 s, and was replaced 3 s later. The runs alternated beside a second such cluster, and every output was exact.
The new build also [shares the checkpoint](checkpoint-after-recovery.md#one-checkpoint-for-a-loss-and-its-move), and the two were not timed apart. The first pair had the busiest host.

| Seconds | `b5ef9091` | `a5551e31` |
|---|---|---|
| The longest superstep during the pre-copy; the median one takes 0.26 to 0.38 | 1.94, 1.02, 1.07 | 0.45, 1.15, 0.75 |
| The move's superstep, less the median one | 1.86, 1.01, 1.15 | 1.02, 1.39, 0.75 |
| The loss's superstep, less the median one | 1.17, 1.33, 1.41 | 1.38, 1.27, 1.29 |
| All supersteps; 41.5 and 44.9 without faults and log, one run each | 62.9, 48.4, 52.5 | 45.1, 51.0, 43.9 |

The ranges overlap. With one core, the compiler also delays the joiner's network thread, and so the receipt.
