# The log's index filled the heap

- **Found by** a model tester. PageRank ran 2,000 iterations on 1,024 partitions with only peer checkpoints. Supersteps became ten times as slow on heaps of 64 MiB.
- **Cause.** `LogSegment` kept an object per partition, channel and superstep until a storage checkpoint, and no budget counted them.
- **Fix.** A segment ends with its index, which a replay reads, verifies and frees again. The log's budget counts it. Packed arrays on the heap would only have delayed the failure.
- **Tests.** `LogSegmentTest.keepsIndexOfWrittenSegmentOnlyOnDisk`, `recovery/log_index_overflows_heap`.
- **Cost.** The log has 20 more bytes per entry, and a replay one more read per superstep. The segment's version is 2; only the process that wrote a log reads it. A few hundred bytes of heap per superstep remain.
