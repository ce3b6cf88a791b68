# `omitEdgeLists` failed on ordinary messages

- **Found by** a model that did not write the code.
- **Cause.** An outbox column holds one value per vertex, and none that means "no message". Others are sent along the edge lists, which the import had omitted.
- **Fix.** The lists are omitted only if no channel can need them. Sums of doubles and vectors then combine a vertex's sends in the column, with 0.0 for -0.0. That depends on the program alone, so a stored graph gives the same bits.
- **Rejected.** Keeping the lists for every channel, which doubles the bytes of an import for `pagerank`.
- **Tests.** `algorithms/omitted_edge_lists_reject_values`, `CombinedChannelTest`.
- **Cost.** Programs with other channels store the lists again.
