# Variable-length messages and vertex state

## Problem

Ports from Giraph need lists and records as messages and as state. Every frame, log chunk and checkpoint held 64-bit columns, and the built-in
programs must not pay for anything more general.

## Messages

| Option | Outcome |
|---|---|
| A payload arena beside each message list, with new frame and log formats | Not built. It would move about half the bytes and sort once per message, but sorting, part splitting, the inbox, the log and the checkpoint would each need a second version. |
| A length word and data words on an uncombined point-to-point channel | Chosen. Nothing in the exchange changed. |

The second option depends on an invariant: one source partition's words to one target stay consecutive and in order. The sorts are stable, parts are read in
order even where a part boundary cuts a message, and local, index-keyed and id-keyed messages are separate runs. `BytesValuesTest` checks the exact bytes across
placements, checkpoints and replay, including a 16 MiB message that spans many parts.

The price is a key per word: 16 bytes in a frame for 8 bytes of content. As a guide only (a shared 32-core machine at a load of 20 to 50, 2 workers with 2 threads each),
the clustering example on a generated web graph of 100,000 vertices and 2 million edges sent 869 MB between the workers. Its supersteps took 10.5 s in total in 16 batches, and 37 s
in one batch; the cause of that difference was not profiled. One worker's samples with 16 batches:

| Code | Samples |
|---|---|
| Copying and sorting the outbox | 284 |
| Resolving target ids, once per word | 162 |
| The program's list intersection | 155 |
| Appending words | 137 |
| Packing the log | 129 |
| Distributing to inboxes, and sorting by vertex | 177 |

So the engine costs several times the program's own work, and no single step dominates. Reusing the previous word's resolved id is the cheapest gain; the payload
arena is the real one, if such programs become a target.

A bytes channel with a direction asks only for edge lists. Giving it a layout key, like other channels, would have built and loaded an in-edge layout that it never uses.

## State

Each partition has an arena per property, and an offset and a length per vertex. A value that does not grow is overwritten in place, and one that grows is appended.
Compaction leaves 50% free space plus a term for the vertex count, because its cost is linear in both. Checkpoints hold only lengths and live words, so they do not depend on
the arena's history. Written values enter the superstep's digest.

The output writers take numbers and ids. A bytes property as the first property is refused, because silently writing the next property would surprise its author.

## API

Programs get a copy in a reused heap `ByteBuffer`. A view of the arena would save the copy (19 samples above), but a program that kept it could read freed memory and crash a worker.
A type of our own would not work with `Charset` or Protocol Buffers. The limit of 16 MiB bounds those heap buffers.

## Edge target ids

Edges hold dense indexes, and a partition loads only its own ids. Resolving targets at load time would read the id section of every partition that it links to, which is quadratic on a graph
without locality and is on the recovery path. A stored column would add up to 8 bytes per edge and an import stage. Neither was built; the manual shows how to get the ids with messages.

## Effect on other programs

Guides only, on the same loaded machine: the median PageRank superstep from superstep 20 of 100, in ms, run alternately.

| Comparison | First | Second |
|---|---|---|
| Before and after this change (10M edges, 2 threads) | 24.4, 23.7, 19.4, 18.1 | 23.5, 22.6, 21.0, 21.1 |
| Built in, and the same classes through `--jar` (20M edges, 4 threads, equal output) | 26.3, 22.3, 20.9, 20.6 | 24.5, 23.4, 18.8, 19.7 |

Both differences are within the noise. After 50 and after 100 jar jobs, a fifth of them failed or cancelled, a full collection left no jar class loader in any worker or coordinator.
