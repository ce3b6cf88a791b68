package org.lorvik.engine.exchange;

import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.memory.NativeBuffer;

/**
 * Finds the imports that differ from those of two supersteps ago, if they are few. See
 * journal/label-propagation-mode.md.
 */
final class ImportHistory implements AutoCloseable {
  // Handling changes one by one pays if there is at most one per this many values.
  private static final int SPARSE_CHANGE_FACTOR = 64;

  private final ImportStage stage;
  private final int entryCount;
  // Each inbox entry's difference from the superstep before the last one to the last one.
  private final NativeBuffer previousDifferences;
  // By block: the positions in the stage that have changed.
  private final int[][] changedPositions;
  // How many more positions this superstep may list. Negative once the lists are incomplete.
  private final AtomicLong remainingCount = new AtomicLong();
  private int consecutiveCount;
  private @Nullable IntFunction<int[]> importSelector;

  ImportHistory(ImportStage stage, int entryCount) {
    this.stage = stage;
    this.entryCount = entryCount;
    this.previousDifferences = NativeBuffer.allocate((long) entryCount * Long.BYTES);
    this.changedPositions = new int[Math.ceilDiv(entryCount, ImportStage.BLOCK_LENGTH)][];
  }

  /** Starts a superstep, in which {@link #applyDifferences} gets every block, or none. */
  void beginSuperstep(boolean hasDifferences) {
    consecutiveCount = hasDifferences ? consecutiveCount + 1 : 0;
    boolean hasHistory = entryCount == 0 || consecutiveCount >= 2;
    remainingCount.set(hasHistory ? 1 + stage.getValueCount() / SPARSE_CHANGE_FACTOR : -1);
    Arrays.fill(changedPositions, new int[0]);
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
    long maxCount = remainingCount.get();
    if (maxCount >= 0 && countNonZero(differences, count) > 0) {
      int[] positions = stage.findNonZero(block, differences, (int) maxCount);
      if (positions == null) {
        remainingCount.set(-1);
      } else {
        changedPositions[block] = positions;
        remainingCount.addAndGet(-positions.length);
      }
    }
  }

  /** Called after a superstep's last block. */
  void finishSuperstep() {
    importSelector = remainingCount.get() < 0 ? null : stage.createImportSelector(changedPositions);
  }

  /** Returns the indexes of a partition's changed imports, or null if they are unknown. */
  int @Nullable [] findChangedImports(int partitionIndex) {
    return importSelector == null ? null : importSelector.apply(partitionIndex);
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
