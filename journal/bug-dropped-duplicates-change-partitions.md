# Dropped duplicates changed the partitions

Found by a model tester, with the script `dropped_duplicates_change_partitions.py`.

- **Symptom.** Two inputs that differ only in dropped duplicates gave other `louvain` communities, both valid.
- **Cause.** The bounds and the default partition count used the samples and the count of all input edges.
- **Fix.** With `drop_duplicate_edges`, `PartitionSampler` counts each sampled edge once, omits dropped self-loops, and estimates the distinct edges from the 2,048 smallest hashes. A task's estimate is at most the final one, so it still keeps a superset of the sample.
- **Test.** `DroppedInputTest.droppedEdgesDoNotChangePartitionsInIdOrder`.
- **Cost.** New imports with this option get other partitions than before, so results that depend on partitions change once.

## Not fixed

Clustering, and the choice of `auto`, still see the dropped edges, which are removed only when the adjacency is written. Removing them first needs another shuffle of all edges, which was not attempted. `drop_self_loops` alone also leaves the sample unchanged. The script shows the first case with `--clustered`.
