package org.lorvik.engine.channel.gather;

import static org.lorvik.engine.channel.gather.LinearPredictor.ORDER;
import static org.lorvik.engine.memory.NativeMemory.getFloat;
import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setFloat;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import org.jspecify.annotations.Nullable;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;

/**
 * The differences of the last supersteps that a {@link LinearPredictor} reads, as floats without
 * the rounded bits. They depend only on the values, so a sender's equal its receivers', whichever
 * chunks carried those values. Each block of slots has an evictable buffer, with a ring of one
 * array per superstep.
 */
final class DifferenceHistory implements AutoCloseable {
  static final int BYTES_PER_SLOT = ORDER * Float.BYTES;

  /** The addresses of some slots' differences. The current ones replace the oldest. */
  record Window(long newest, long middle, long oldest) {
    void recordDifferences(long differences, int count, int shift) {
      for (int index = 0; index < count; index++) {
        setFloat(oldest, index, (float) (getLong(differences, index) >> shift));
      }
    }

    /** Records the differences in {@code column}, and replaces them by their residuals. */
    void subtractPredictions(LinearPredictor predictor, long column, int count) {
      for (int index = 0; index < count; index++) {
        long difference = getLong(column, index);
        long prediction =
            predictor.predictDifference(
                getFloat(newest, index), getFloat(middle, index), getFloat(oldest, index));
        setLong(column, index, difference - prediction);
        setFloat(oldest, index, (float) difference);
      }
    }

    /**
     * Reverses {@link #subtractPredictions}, for residuals that are shifted left by {@code shift}.
     */
    void addPredictions(LinearPredictor predictor, long column, int count, int shift) {
      for (int index = 0; index < count; index++) {
        long prediction =
            predictor.predictDifference(
                getFloat(newest, index), getFloat(middle, index), getFloat(oldest, index));
        long difference = getLong(column, index) + (prediction << shift);
        setLong(column, index, difference);
        setFloat(oldest, index, (float) (difference >> shift));
      }
    }

    /** Returns a sample for {@link LinearPredictor#fitSamples}. */
    double[] createSample(int index, long difference) {
      return new double[] {
        getFloat(newest, index),
        getFloat(middle, index),
        getFloat(oldest, index),
        (double) difference
      };
    }
  }

  private final BufferManager manager;
  private final @Nullable NativeBuffer[] blocks;
  private int superstepCount;

  DifferenceHistory(BufferManager manager, int blockCount) {
    this.manager = manager;
    this.blocks = new NativeBuffer[blockCount];
  }

  /** Returns whether enough consecutive supersteps are recorded for a prediction. */
  boolean isComplete() {
    return superstepCount >= ORDER;
  }

  /**
   * Pins a block of {@code slotCount} slots in this thread's working set, and returns those from
   * {@code offset} on. Threads may pin different blocks.
   */
  Window pinWindow(int block, int slotCount, int offset) {
    NativeBuffer buffer = blocks[block];
    if (buffer == null) {
      buffer = manager.allocateBuffer((long) slotCount * BYTES_PER_SLOT);
      blocks[block] = buffer;
      buffer.transferPinToWorkingSet();
    }
    buffer.pinInWorkingSet();
    long address = buffer.getAddress() + (long) offset * Float.BYTES;
    long arrayBytes = (long) slotCount * Float.BYTES;
    return new Window(
        address + (superstepCount + 2) % ORDER * arrayBytes,
        address + (superstepCount + 1) % ORDER * arrayBytes,
        address + superstepCount % ORDER * arrayBytes);
  }

  /** Called after every slot has recorded its difference. */
  void finishSuperstep() {
    superstepCount++;
  }

  /** Frees the differences. The next superstep starts a new history. */
  void clearDifferences() {
    superstepCount = 0;
    for (int block = 0; block < blocks.length; block++) {
      NativeBuffer buffer = blocks[block];
      if (buffer != null) {
        buffer.close();
        blocks[block] = null;
      }
    }
  }

  @Override
  public void close() {
    clearDifferences();
  }
}
