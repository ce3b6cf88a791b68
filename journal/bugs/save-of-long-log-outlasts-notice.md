# The save of a long log outlasted its notice

- **Found by** a model tester. PageRank ran 1,500 supersteps on 1,024 partitions, with only peer checkpoints and heaps of 64 MiB. A worker got SIGTERM beside a crash, and had not saved its half a million log entries after 25 s, nor after 80 s. Its partitions were recomputed.
- **Cause.** `SavedLog` made one read and one write per entry, and built the index of all entries on the heap. Their shares of the time were not measured.
  By the code, the adopter also kept every entry in memory until it had read the whole log, which undid [the index on disk](log-index-overflows-heap.md).
- **Fix.** Entries are copied in blocks of 1 MiB, and each segment has its own table. The adopter writes each segment to its disk before it reads the next. The same save takes 2 s.
- **Tests.** `recovery/save_of_long_log_outlasts_notice`, `SavedLogTest`, `LogSegmentTest`.
- **Cost.** A resumed shard waits for the writes of its log. The file's layout changed; no release has it.
