# The most frequent label

All times here are a guide: they come from 4 workers with 1 thread on 4 cores of a machine whose load average was 15 to 75, where repeats differ by up to 2 times.
The graphs are `web` (10M vertices, 200M edges), `rmat` (scale 23, shuffled ids, 134M edges) and `hub` (6M vertices, 120M edges).

## Problem

Label propagation first read every message through `getMessages` and found the mode itself. That has three costs. A hub's partition imports one label per
neighbour: at 2 billion vertices, 60 million labels or 480 MB, counted in over 100 passes of a bounded table. Every round reads every message, although few labels
change. And the program cannot skip a vertex, because it cannot know what its neighbours sent earlier.

A plain C++ loop counted what each round needs. *Changed* is the share of messages to vertices with a neighbour whose label differs from 1 or 2 rounds before.

| Graph | Messages to rows with a majority, rounds 2 / 3 / 4 | Changed in round 10, against 1 / 2 rounds | In round 30 | First round equal to the one 2 before |
|---|---|---|---|---|
| cnr-2000 | 22% / 69% / 82% | 50% / 21% | 39% / 1% | 67 |
| `web`, 30M edges | 0.4% / 38% / 86% | 6% / 8% | | 16 |
| `rmat`, 34M edges | 33% / 100% / 100% | 0% / 0% | | 8 |

## Decision

A channel declares `withMostFrequentValue`, and the engine finds the mode. A general multiset of (value, count) pairs would serve more programs, but the
engine could then neither stop at a majority nor reuse a result.

### Hubs

A source partition sorts the values that it sends to a hub, and sends them as delta-coded (value, count) pairs. They travel as point-to-point words, so the log and
replay need no new code, and they derive from the outbox, so no checkpoint holds them. Fixed export slots cannot hold them, as their length varies. A summary of
the top labels is inexact, and counting at each label's owner needs a second exchange per round.

The hub counts one range of values at a time, with bounds from a sample. Measured on one thread, with synthetic partials of 60 million edges from 32,768 partitions:

| Labels | Bytes, against 480 MB | Merge, ranges of 131,072 pairs | **Ranges of 16,384** |
|---|---|---|---|
| Ids, as in round 1 | 60 MB | 2.0 to 2.4 s | 1.1 to 1.3 s |
| One per 8 neighbours, as in the generated web graph from round 5 | 24 MB | 0.22 s | 0.18 s |
| Nearly all distinct, without locality | 187 MB | 7.7 s | 2.8 to 3.1 s |

The merge is serial, so a hub of that size still sets the time of the first rounds. The sources spend 6 to 26 ns per edge.

Two rules for choosing hubs failed. Counting *edges* from a partition made partials of R-MAT's parallel edges, and the merger took 7,300 of about 28,000 profile samples.
Counting 64 distinct sources made partials of every host that spans two partitions, so 90% of `web`'s partitions received some. Only partitions with over twice
the mean number of messages now receive any: 14 of 2,317.

### Unchanged labels

A row keeps its mode of two supersteps ago if none of its values differs from then, which covers constant and alternating labels. The inbox lists the changed imports
from the differences that frames already carry, and a flat scan of the entries finds their rows. It costs 32 bytes per vertex and 8 per inbox entry.

| Variant | Effect |
|---|---|
| Skip whole partitions only | `rmat` falls from about 400 to 170 ms in round 7. `web` skips almost nothing before round 26: one of 24,000 imports nearly always changes. |
| Skip rows, with a limit on changes per inbox block | No gain on `web`, whose changes cluster in a few blocks |
| **Skip rows, with a limit per shard** | `web` recomputes 9% of its rows in round 9 and 1% in round 12, and falls from about 600 to 300 ms |

What remains of such a round is the vertex loop and the exchange of zero differences. Halting once no label differs from two rounds ago would be exact, and end
`web` after 30 rounds. It was not built, since `cdlp` promises one superstep per iteration.

### Inner loop

The roofline is 2 to 4 bytes of entries per message, or about 20 ms for `web` at 50 GB/s. The loop is bound by mispredicted branches and L2 latency instead.
These are ratios to the previous loop, which copied each row, both in one process on rows and labels dumped from real jobs:

| Round | Method | `web` | `rmat` |
|---|---|---|---|
| 1 | Values ascend with their senders, so the longest run of equal entries wins. No gather. | 0.32 to 0.48 | 0.31 to 0.33 |
| 2 | A table that a rising base empties, with no branch on the best label | 0.69 to 0.73 | **1.16 to 1.21** |
| 3 | Both | 0.87 to 0.95 | 0.83 to 0.86 |
| 4 | A majority test in place, 8 entries at a time, which stops when it is decided | 0.76 to 0.79 | 0.82 to 0.94 |

Rejected tables, as ratios in round 2 on `web` and `rmat`: one word per slot for labels of 40 bits, 0.61 and 1.13 to 1.23, too little for a second implementation; clearing
the used slots, 0.78 to 0.87 and 1.05; a branch on the best label, 1.05 and 1.49. Sorting each row took about twice as long as any table. The Vector API was not tried.

## Result

Mean ms of rounds 1 to 10. The labels' digests equal libgrape-lite's. Our first job on a cluster is cold.

| Graph | libgrape-lite, 4 processes | Cold | Warm |
|---|---|---|---|
| `web` | 4,679, 4,978 | 1,587 | 1,260, 1,314 |
| `hub` | 2,865, 3,092 | 1,164 | 677, 897 |
| `rmat` | 1,383, 1,600 (at a lower load) | 980 | 578, 686 |

One job of 150 rounds each, at a lower load, averaged 288 ms on `web`, 192 on `hub` and 163 on `rmat`. Its rounds 1 to 10 averaged 1,096, 678 and 558.
libgrape-lite was not run for 150 rounds.

Against the previous code, rounds 1 to 10 gain little at this size: 1,148 against 1,281 ms on `web` and 657 against 694 on `hub`, one warm run each. Cold runs were
slower: 1,549 against 1,444, and 1,166 against 758. The gains are in later rounds and in the hub's bytes.

## Long rows without a majority

R-MAT's rounds were only 1.6 times as fast as libgrape-lite's. Timing the kernel by round, on real rows and labels, showed that round 2 cost more than rounds 1 and 3 to 6 together.
In it, 82% of the messages go to rows of over 128 entries whose mode has between a quarter and half of them. The majority test read most of such a row, and then the table counted it.

CPU ms for the whole graph, from every 24th partition, on a loaded machine:

| Change | Round | Before | After |
|---|---|---|---|
| Take a sample's mode, count the other values in 8 hash buckets within one register, and accept it if it outnumbers every bucket | 2 | 5,749, 5,847 | 2,495, 2,557 |
| End the majority test once mismatches lead by 16 | 2 | 2,388, 2,412 | 1,390, 2,514 |
| Compare each entry with the one a best run's length later, instead of scoring every entry | 1 | 1,467, 1,736 | 434, 534 |
| The buckets from 24 or 32 entries on, instead of 64 | 2 | | Within noise; not kept |

The hub graph's rows are short and have no dominant label in round 2, and its kernel did not change beyond the noise.

`shared-imports.md` removed most of the staging. It first made rounds 3 to 5 slower, 330 to 390 ms against 280 to 350 on 6 cores, probably because the shared array evicts the partition's values from the L2 cache.
If all shared entries have one label, a fill now replaces that gather. That helps only graphs with one giant community, and was not timed alone.

On an idle machine with 4 workers of 4 threads, the mean of rounds 1 to 10 on R-MAT, in each of three processes' second and third jobs:

| Commit | Mean, ms | Slowest round | Until superstep 0 ends, s |
|---|---|---|---|
| `44aaaf1` | 139 (135 to 177) | 386 to 503 | 0.51 to 0.58 |
| `6f050a3` | 91 (86 to 101) | 240 to 313 | 0.61 to 0.71 |

The later commit also has early delivery, which moves one export into superstep 0.

The serial merge of a hub with 60 million senders was timed again, on a loaded machine: 1.2 to 2.0 s in round 1, 0.13 to 0.17 s with one label per 8 senders, and 5 to 13 s
with distinct labels without locality. It stays serial, since a worker at that size has two threads, and its other thread computes other partitions meanwhile.

## The first version

It tested the middle message for a majority, compared up to 8 messages pairwise, and counted longer rows in a table.

Mean ns per message over 10 iterations, for the mode alone. A guide only: one thread on a shared AMD EPYC, where repeats of one variant differed by up to 2 times.
Ranges cover all runs. All variants ended with the same number of labels (28,669 on cnr-2000).

| Variant | cnr-2000 | Generated web graph, 3.4M edges |
|---|---|---|
| Copy and sort (one run) | 8.4 | 8.6 |
| Candidate is the current label | 3.4 to 6.3 | 3.1 to 5.1 |
| **Candidate is the middle message** | 2.7 to 4.1 | 3.2 to 6.0 |
| The same without the pairwise case | 3.2 to 5.8 | 3.2 to 5.2 |
| Current label, branch-free choice of the best label | 5.6 to 5.9 | 4.1 to 4.2 |
| Branch-free, no pairwise case | 5.1 to 5.9 | 4.1 |
| Branch-free, no pairwise case, no majority test | 6.8 to 7.0 | 7.8 to 7.9 |
| Branch-free, no pairwise case, a table 4 times sparser | 4.2 to 4.3 | 6.3 to 7.3 |

The majority test is the one large gain: iteration 10 costs about 1.5 ns per message with it and 7 without. The middle message beats the current
label on cnr-2000 (1.5 against 2.2 ns in iteration 10, best runs), where many vertices alternate between two labels. The pairwise case is within the noise.
Wrong guess: that mispredicted ties dominate the first iterations. Removing that branch gained nothing. Those iterations stay at 6 to 10 ns per message.

### Reading rows in place

`getMessages` copies a vertex's messages to an array. Reading them straight from the layout, when no value is absent,
removed that loop and gained nothing: the vertex loop took 6.5 times as many profile samples as the unchanged import staging, against 6.1 with the
copy. It was dropped.
