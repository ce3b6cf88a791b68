package org.lorvik.engine.channel.gather;

import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.memory.NativeBuffer;

/**
 * A shard's ghosts, ordered by the block of the inbox that they read, and then by partition. A
 * <i>run</i> is one partition's ghosts from one block.
 */
public final class GhostRuns implements AutoCloseable {
  /** Where partition p's run of block b starts. The last row has the end of each block's runs. */
  public final int[][] starts;

  private final NativeBuffer offsets;

  /** Takes {@code lists} of inbox indexes below {@code entryCount}. */
  public GhostRuns(GhostList[] lists, int entryCount, int blockLength, ParallelExecutor executor) {
    starts = new int[lists.length + 1][Math.ceilDiv(entryCount, blockLength)];
    executor.runLoop(
        lists.length, (_, index) -> lists[index].countByBlock(blockLength, starts[index]));
    int total = 0;
    for (int block = 0; block < starts[0].length; block++) {
      for (int[] partitionStarts : starts) {
        int length = partitionStarts[block];
        partitionStarts[block] = total;
        total = Math.addExact(total, length);
      }
    }
    offsets = NativeBuffer.allocate((long) total * Character.BYTES);
    executor.runLoop(
        lists.length,
        (_, index) ->
            lists[index].writeBlockOffsets(
                blockLength, starts[index], starts[index + 1], offsets.getAddress()));
  }

  long getGhostCount() {
    return offsets.getSize() / Character.BYTES;
  }

  /** Returns the address of one uint16 per ghost: its offset in its block. */
  public long getOffsetsAddress() {
    return offsets.getAddress();
  }

  @Override
  public void close() {
    offsets.close();
  }
}
