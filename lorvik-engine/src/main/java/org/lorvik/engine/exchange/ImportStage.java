package org.lorvik.engine.exchange;

import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.getUnsignedShort;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.ParallelExecutor;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;

/**
 * Carries a shard's received values to its partitions with sequential memory accesses only.
 *
 * <p>The inbox is cut into blocks that fit in the L2 cache. Each block is expanded to one run of
 * values per partition, and a partition then concatenates its runs. Reading each import straight
 * from the inbox would cost a cache miss instead.
 */
final class ImportStage implements AutoCloseable {
  static final int BLOCK_LENGTH = Part.MAX_VALUE_COUNT;

  // Where partition p's run of block b starts. The last row has the end of each block's runs.
  private final int[][] runStarts;
  private final NativeBuffer storage;
  private final long values;
  private final long blockOffsets;

  /** Lays out the runs of {@code lists}, which hold inbox indexes below {@code entryCount}. */
  ImportStage(ImportList[] lists, int entryCount, ParallelExecutor executor) {
    int blockCount = Math.ceilDiv(entryCount, BLOCK_LENGTH);
    runStarts = new int[lists.length + 1][blockCount];
    executor.runLoop(lists.length, (_, index) -> lists[index].countByBlock(runStarts[index]));
    int total = 0;
    for (int block = 0; block < blockCount; block++) {
      for (int[] starts : runStarts) {
        int length = starts[block];
        starts[block] = total;
        total = Math.addExact(total, length);
      }
    }
    storage = NativeBuffer.allocate((long) total * (Long.BYTES + Character.BYTES));
    values = storage.getAddress();
    blockOffsets = values + (long) total * Long.BYTES;
    executor.runLoop(
        lists.length,
        (_, index) ->
            lists[index].writeBlockOffsets(runStarts[index], runStarts[index + 1], blockOffsets));
  }

  /**
   * Adds the values of one block, at {@code source}, to the runs that read them.
   *
   * @param previousMask -1 to add them to the previous values, or 0 to replace those
   */
  void expandBlock(int block, long source, long previousMask) {
    int start = runStarts[0][block];
    int count = runStarts[runStarts.length - 1][block] - start;
    long offsets = blockOffsets + (long) start * Character.BYTES;
    long target = values + (long) start * Long.BYTES;
    for (int index = 0; index < count; index++) {
      long previous = getLong(target, index) & previousMask;
      setLong(target, index, previous + getLong(source, getUnsignedShort(offsets, index)));
    }
  }

  /** Adds the values of one block that are not 0 to the runs that read them. */
  void expandChanges(int block, long source) {
    int start = runStarts[0][block];
    int count = runStarts[runStarts.length - 1][block] - start;
    long offsets = blockOffsets + (long) start * Character.BYTES;
    long target = values + (long) start * Long.BYTES;
    for (int index = 0; index < count; index++) {
      long difference = getLong(source, getUnsignedShort(offsets, index));
      if (difference != 0) {
        setLong(target, index, getLong(target, index) + difference);
      }
    }
  }

  /**
   * Returns the ascending positions in the stage that read a value other than 0 from the block at
   * {@code source}, or null if those are more than {@code maxCount}.
   */
  int @Nullable [] findNonZero(int block, long source, int maxCount) {
    int start = runStarts[0][block];
    int count = runStarts[runStarts.length - 1][block] - start;
    long offsets = blockOffsets + (long) start * Character.BYTES;
    IntStream.Builder positions = IntStream.builder();
    int remainingCount = maxCount;
    for (int index = 0; index < count; index++) {
      if (getLong(source, getUnsignedShort(offsets, index)) != 0) {
        if (remainingCount-- == 0) {
          return null;
        }
        positions.add(start + index);
      }
    }
    return positions.build().toArray();
  }

  /** Returns a partition's import indexes among each block's ascending {@code positions}. */
  int[] selectImports(int partitionIndex, int[][] positions) {
    IntStream.Builder imports = IntStream.builder();
    int firstImport = 0;
    for (int block = 0; block < positions.length; block++) {
      int start = runStarts[partitionIndex][block];
      int end = runStarts[partitionIndex + 1][block];
      int found = Arrays.binarySearch(positions[block], start);
      for (int index = found < 0 ? -found - 1 : found;
          index < positions[block].length && positions[block][index] < end;
          index++) {
        imports.add(firstImport + positions[block][index] - start);
      }
      firstImport += end - start;
    }
    return imports.build().toArray();
  }

  /**
   * Turns the values of a block at {@code source} whose offsets are in {@code isWholeValue} into
   * differences.
   *
   * @param scratch space for one block
   */
  void subtractStagedValues(int block, long source, BitSet isWholeValue, long scratch) {
    int end = runStarts[runStarts.length - 1][block];
    for (int index = runStarts[0][block]; index < end; index++) {
      setLong(scratch, getUnsignedShort(blockOffsets, index), getLong(values, index));
    }
    for (int offset = isWholeValue.nextSetBit(0);
        offset >= 0;
        offset = isWholeValue.nextSetBit(offset + 1)) {
      setLong(source, offset, getLong(source, offset) - getLong(scratch, offset));
    }
  }

  /** Returns the number of imports of all partitions. */
  long getImportCount() {
    return (blockOffsets - values) / Long.BYTES;
  }

  /** Writes a partition's imports, in slot order, to {@code target}. */
  void copyImports(int partitionIndex, long target) {
    int[] starts = runStarts[partitionIndex];
    int[] ends = runStarts[partitionIndex + 1];
    long position = target;
    for (int block = 0; block < starts.length; block++) {
      long size = (long) (ends[block] - starts[block]) * Long.BYTES;
      NativeMemory.copyBytes(values + (long) starts[block] * Long.BYTES, position, size);
      position += size;
    }
  }

  @Override
  public void close() {
    storage.close();
  }
}
