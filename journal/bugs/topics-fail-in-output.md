# 64 topics failed a job in its output

- **Found by** a model tester. PageRank with 64 topics and 256 partitions computed on workers with 20M, and then failed for memory.
- **Cause.** A file has the rows of up to 16 partitions, and `OutputRows` pinned all of them.
- **Fix.** The writer pulls each batch through a `RowReader`, which pins one payload or slice at a time. The batches' bounds are unchanged, so a Parquet file's bytes are too. A clustered graph sorts as many columns per pass as fit in an eighth of the memory.
- **Tests.** `WorkingSetTest.outputFileExceedsMemory`, `memory/topics_fail_in_output`.
- **Cost and limits.** One pin per 256 KiB or 16,384 rows, which was not measured. A clustered graph still sorts one file's ids in memory, at 32 bytes per row.
