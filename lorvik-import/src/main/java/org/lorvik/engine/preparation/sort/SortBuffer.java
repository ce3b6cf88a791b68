package org.lorvik.engine.preparation.sort;

import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;

/** A growing off-heap list of records. Sorting doubles its memory. */
abstract class SortBuffer implements AutoCloseable {
  static final int MIN_CAPACITY = 16;

  final int maxCount;
  int count;

  /** Creates a buffer for {@code fittingCount} records, but at most {@code countLimit}. */
  SortBuffer(long fittingCount, int countLimit) {
    maxCount = Math.clamp(fittingCount, MIN_CAPACITY, countLimit);
  }

  /**
   * Returns a buffer of {@code size} bytes with the first {@code usedBytes} of {@code buffer}, and
   * closes that.
   */
  static NativeBuffer growBuffer(NativeBuffer buffer, long usedBytes, long size) {
    NativeBuffer larger = buffer.getManager().allocateBuffer(size);
    NativeMemory.copyBytes(buffer.getAddress(), larger.getAddress(), usedBytes);
    buffer.close();
    return larger;
  }

  public final int getCount() {
    return count;
  }

  public final int getMaxCount() {
    return maxCount;
  }

  /** Returns false, and adds nothing, if this kind of buffer cannot represent the records. */
  abstract boolean tryAddRecords(RecordBatch batch, int start, int end);

  /**
   * Fills {@code batch}, whose count is set, with the records from index {@code first} on, which is
   * 0 or the end of the previous call.
   */
  abstract void getRecords(int first, RecordBatch batch);

  /** Sorts stably by key, and if {@code sortsValues} is set also by value and weight. */
  abstract void sortRecords(boolean sortsValues);

  abstract void clearRecords();

  @Override
  public abstract void close();
}
