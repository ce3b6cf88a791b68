# Predicted differences

## Problem

On 64 two-core machines, PageRank's supersteps sent 4.2 GB per machine, and a byte costs about 15 ns of CPU time there. That nearly equals the compute threads' 70 s. So one bit per value is worth 1.9 ns.
[Two](message-log.md#predicting-the-differences) [earlier](superstep-instructions.md#options-that-were-not-kept) entries had counted a prediction, and rejected it for its pass over a second history.

## Options

Bits per value with the blocks' headers, counted in the engine's export vectors for a hashed crawl with the main job's partition size. The selection has the density of 64 shards.
A superstep falls back to plain differences if they are shorter.

| Sent | Supersteps 1 to 200 | 1 to 40 |
|---|---|---|
| The difference (before) | 10.66 | 29.8 |
| Its residual after one earlier difference, with a least-squares factor | 8.03 | 25.9 |
| After each value's own ratio of two earlier differences, which needs no factors | 7.07 | 23.8 |
| After two | 6.67 | 23.2 |
| After three | 6.20 | 22.7 |
| After three, with factors per partition | 5.94 | 21.8 |
| **After three, with factors from 256 slots of the previous superstep, reweighted** | 5.75 | 20.9 |
| After four, from 1,024 slots | 5.35 | 19.5 |

Factors from the previous superstep cost 0.03 bits, and spare a pass before the first frame. We expected the sample's size and factors per partition to matter, but the weights matter more: the largest of 16 residuals sets a block's width, and a few outliers spoil a plain fit.
A fourth difference would save 7% more on this graph, for a third more memory and time. Floats suffice for the history, since a prediction rarely gains 24 bits.

## Recovery

The log keeps plain differences, so a replay and a checkpoint are unchanged. After an epoch change, one superstep's input can mix residuals, differences and whole values.

| Who maintains the receiver's history | Verdict |
|---|---|
| The sender, by a flag in each chunk. A converged job could then stop it. | Rejected. With early delivery, a receiver can retain the residuals of one superstep, and get the superstep before it from a replay. |
| **The receiver, from the values, whatever chunk carried them** | Chosen. It costs 4 ms per converged superstep. |

A sender then needs only one rule: a shard gets residuals once it has been a target for four supersteps. A receiver checks that rule, and fails rather than guesses. Without it, 3 of 400 simulator seeds fail; without the history of other chunks, 78 do.

A subscriber asks for residuals only between hosts or with `--delivery late`, and only if half of its memory stays free with the history's 12 bytes per value ([on all its shards and channels](bugs/residual-history-exceeds-memory.md)). It cannot withdraw that request, so a worker that later
adopts several times its share evicts the history like any other buffer. A sender keeps its history only while a quarter of its memory is free.

## Result

Two one-thread workers with 16 shards each, on one host, with equal output. MB per superstep between them, from one run each:

| Graph | Supersteps 1 to 40 | 41 to 199 |
|---|---|---|
| Hashed crawl, 134M edges | 17.0 to 12.2 | 3.6 to 1.1 |
| `web`, 20M edges | 2.9 to 2.0 | 0.2 to 0.1 |
| R-MAT, 20M edges | 2.2 to 2.2 | 0.1 to 0.1 |

The crawl's job sends 47% fewer bytes. R-MAT converges in a few supersteps, and its fit is refused. Generated graphs flatter the gain: on two real ones, three differences [saved 24 to 28%](message-log.md#predicting-the-differences) at full precision.
On an AMD EPYC (Zen 5), a predicted superstep with 12M ghosts costs 14 core-ms at the receiver and 4 at the sender. With 15 ns per byte, the saving is about 30 core-seconds per machine and job, which is **a projection**.

On [64 machines](sixty-four-machines.md), with the faster kernel, the supersteps sent 2.9 GB per machine instead of 4.2, checkpoints included, and took 123 core-seconds instead of 135. So the projection was 2.5 times too high.
Where bytes are cheap, it is a loss: with `--delivery late` on one host, a superstep took 57 ms instead of 47.5 at `950fe023`. That probably also holds for hosts with fast network cards, which were not measured.
