# Adopted partitions that nearly filled a disk cost the survivor its own

- **Found by** a model, with `memory/adoption_fills_disk_rolls_back_survivor`. The job paused, and after 45 s the survivor lost all of its partitions. The output was right.
- **Cause.** The survivor reported its shortage, and the leader began the checkpoint at which it would release the adopted shard. A checkpoint "without a copy" still packed one whole partition per thread, in parts of a sixteenth of the memory.
  That exceeded what the supersteps needed, so the checkpoint itself waited for disk space.
- **Wrong guess.** The test blamed `MemoryPolicy` for requesting the release only at the second shortage. A trace of the refused requests showed that the supersteps completed, and that the first lasting wait began beside the checkpoint's parts of 2 MiB.
- **Fix.** Such a checkpoint, and such a [save](../saved-shards.md), streams each partition in parts of 64 KiB: once for its size and checksum, and once into each file. The files' bytes are the same.
- **Tests.** That process test, and `PartitionCodecTest.checkpointWithoutCopyNeedsNoSpillFile`.
- **Cost.** One partition stays pinned while storage takes its bytes. Not timed.
- **Limit.** A packed column or message list is still one part. A worker whose *superstep* finds no disk space still loses its partitions after 45 s.
