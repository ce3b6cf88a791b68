# Vector channels

## Problem

A program with k values per vertex had two choices. One channel per value repeats the index work k times, and a program has at most 64 channels. A bytes channel sends one
message per edge and word, at 16 bytes each, so HyperBall ran out of 8 GiB with 96 MB of counters.

## Options

| Design | Result |
|---|---|
| k hidden scalar channels | Not built: it is the old workaround with another name |
| The scalar exchange with k int64 per slot, staged once per reading partition | Not built. It copies 8k bytes per ghost twice, and spends that on absent vectors too. |
| One record per slot, kept once per shard, and read in place through a table of addresses | Chosen |
| The Vector API for the kernel | Not built. It is an incubator module, which every worker and every test JVM would have to add. |

A vector of 8 words is a whole cache line, so the staging that saves a scalar channel a miss per 8 bytes saves nothing here. Only if the inbox exceeds its share of the
memory does each group of partitions get a copy. The subscriptions, keyframes, log and early delivery are the gather channel's, behind `SlotCodec`.

A property is k ordinary columns. That costs k cache lines for one sparse access, but checkpoints, differences, input columns and output columns needed no change.

A record has one field size in whole bytes. A slot is then encoded once, and copied to the log and the subscribers. Sixteen topics send 2,272 MB in 40 iterations,
against 122 MB for one, which is 16% more than 16 times as much.

## Small frontiers

The first version sent one message per edge and word. In the tail of `harmonic` on a crawl of 30M edges, that cost about 4 µs per active vertex. Two changes followed:

1. A partition combines its vectors directly into its own vertices. Sorting and packing the remaining messages was still a third of the compute threads' time.
2. A cache of 512 vectors combines the messages to other partitions by target.

## Wrong guesses

- I estimated 1 ns per edge to decode the rows into lists of addresses. It took 6 ns on a busy machine, because each of the eight lanes had its own short loop.
- Loops over one vector are short, and C2's set-up for each costs more than its body. Moving 16 doubles between a batch's arrays and a vector took 130 ns per vertex.
