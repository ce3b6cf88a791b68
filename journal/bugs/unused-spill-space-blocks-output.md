# Unused spill space blocked the output

- **Found by** a model tester. A job's arrays filled the spill file in one superstep. Its output then paused for space on the same disk.
- **Cause.** `EvictionFile` returned a freed extent only to its allocator.
- **Fix.** Every 5 s, the worker punches holes in the MiBs that no extent has used since the previous pass. A write into a hole checks the disk's space like one that extends the file.
  Truncating would free nothing below the last live copy. Punching at each release would allocate the same blocks again in every superstep.
- **Tests.** `EvictionFileTest.releasesIdleSpaceAndKeepsLiveCopies`, `memory/unused_spill_space_blocks_output`.
- **Cost and limits.** A write waits for a running punch of at most 64 MiB, and space that idles between long supersteps is allocated again. Neither was measured. Without `fallocate`, or on a file system without holes, the space stays until the job ends.
