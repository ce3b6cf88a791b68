package org.lorvik.engine.exchange;

import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.util.Arrays;
import org.lorvik.engine.memory.NativeBuffer;

/**
 * Finds the partitions whose imports equal those of two supersteps ago. That covers values that are
 * constant and values that alternate. See journal/label-propagation-mode.md.
 */
final class ImportHistory implements AutoCloseable {
  // With fewer than one change per this many values, a branch beats rewriting the stage.
  private static final int SPARSE_CHANGE_FACTOR = 64;

  private final ImportStage stage;
  private final int entryCount;
  // Each inbox entry's difference from the superstep before the last one to the last one.
  private final NativeBuffer previousDifferences;
  // Threads only ever set an element during a superstep, so they need no lock.
  private final boolean[] isChanged;
  private int consecutiveCount;

  ImportHistory(ImportStage stage, int entryCount, int partitionCount) {
    this.stage = stage;
    this.entryCount = entryCount;
    this.previousDifferences = NativeBuffer.allocate((long) entryCount * Long.BYTES);
    this.isChanged = new boolean[partitionCount];
  }

  /** Starts a superstep, in which {@link #applyDifferences} gets every block, or none. */
  void beginSuperstep(boolean hasDifferences) {
    consecutiveCount = hasDifferences ? consecutiveCount + 1 : 0;
    Arrays.fill(isChanged, false);
  }

  /** Adds a block's differences from the previous superstep to the stage, and overwrites them. */
  void applyDifferences(int block, long differences) {
    int firstEntry = block * ImportStage.BLOCK_LENGTH;
    int count = Math.min(ImportStage.BLOCK_LENGTH, entryCount - firstEntry);
    int changeCount = countNonZero(differences, count);
    if (changeCount > count / SPARSE_CHANGE_FACTOR) {
      stage.expandBlock(block, differences, -1);
    } else if (changeCount > 0) {
      stage.expandChanges(block, differences);
    }
    long previous = previousDifferences.getAddress() + (long) firstEntry * Long.BYTES;
    for (int index = 0; index < count; index++) {
      long difference = getLong(differences, index);
      setLong(differences, index, difference + getLong(previous, index));
      setLong(previous, index, difference);
    }
    if (consecutiveCount >= 2 && countNonZero(differences, count) > 0) {
      for (int partition = 0; partition < isChanged.length; partition++) {
        if (!isChanged[partition] && stage.readsNonZero(partition, block, differences)) {
          isChanged[partition] = true;
        }
      }
    }
  }

  boolean repeatsImports(int partitionIndex) {
    return entryCount == 0 || (consecutiveCount >= 2 && !isChanged[partitionIndex]);
  }

  @Override
  public void close() {
    previousDifferences.close();
  }

  private static int countNonZero(long values, int count) {
    long nonZeroCount = 0;
    for (int index = 0; index < count; index++) {
      long value = getLong(values, index);
      nonZeroCount += (value | -value) >>> 63;
    }
    return (int) nonZeroCount;
  }
}
