# A hub's vectors exhausted the memory

- **Found by** a model tester. One vector of 32 doubles along 600,000 in-edges failed a job on workers with 512M. So did a nearly idle superstep of `harmonic` with 40M.
- **Cause.** A sparse superstep turned a partition's `sendToNeighbors` calls into one list, with 16 bytes per edge and word, and as much again for its sort.
- **Fix.** These messages use `MessageSegments`, on scalar channels too, and have no limit on their count unless the receiver groups them by vertex. Vectors that sum doubles are divided as well, since senders do not combine their lists.
  Counting in-edges in the frontier would select the dense encoding more often, but would change the order of sums and so the output. It would not help `harmonic`.
- **Tests.** `WorkingSetTest.hubSendsMoreVectorsThanFitInMemory`, `algorithms/inbound_vector_exhausts_memory`, `algorithms/harmonic_hub_exhausts_memory`.
- **Cost and limits.** One comparison per sparse message, which was not measured. Scalar sums of doubles and the counted partials of a most-frequent channel still form one list.
