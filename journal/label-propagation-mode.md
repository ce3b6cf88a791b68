# The most frequent label

Label propagation has no combiner, so finding the mode of each vertex's messages is its inner loop. Rows range from 1 message to millions.

`ModeFinder` returns the minimum for up to 2 messages. Otherwise it counts one candidate and returns it if it has a majority. Failing that, it compares up to 8 messages
pairwise, and counts longer rows in a reused open-addressing table. The table holds at most 2^19 labels (14 MiB per thread). A row with more is
counted in several passes over ranges of a hash, so a hub costs time instead of heap.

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

## Reading rows in place

The engine copies a vertex's messages to an array before the program reads them. Reading them straight from the layout, when no value is absent,
removed that loop and gained nothing: the vertex loop took 6.5 times as many profile samples as the unchanged import staging, against 6.1 with the
copy. It was dropped.
