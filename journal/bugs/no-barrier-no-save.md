# A notice beside a crash, or a cut link, rolled back a running worker

- **Found by** model testers, with `recovery/sigterm_beside_crash_discards_work`, `recovery/notice_during_redo_is_ignored` and `recovery/link_cut_recomputes`. The output was right, but healthy partitions computed again.
- **Cause.** A worker's state could leave it only at a barrier. A job has none while partitions are lost or recovering, or while a link is cut.
- **Fix.** The worker [saves its shards with their logs](../saved-shards.md), and other workers resume them.
- **Tests.** Those three, and `SavedShardTest`. The simulator now forbids a repeated call of a healthy shard after its worker's release, its save, or its eviction for a link alone.
- **Cost.** The job waits for the upload and the load of the log. New control messages, two fields and one type of Raft command, and a snapshot field, all in metadata version 7.
