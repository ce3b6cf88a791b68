package org.lorvik.engine.preparation.sort;

import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;

/** A growing off-heap list of records. Sorting doubles its memory. */
interface SortBuffer extends AutoCloseable {
  int MIN_CAPACITY = 16;

  /**
   * Returns a buffer of {@code size} bytes with the first {@code usedBytes} of {@code buffer}, and
   * closes that.
   */
  static NativeBuffer growBuffer(NativeBuffer buffer, long usedBytes, long size) {
    NativeBuffer larger = NativeBuffer.allocate(size);
    NativeMemory.copyBytes(buffer.getAddress(), larger.getAddress(), usedBytes);
    buffer.close();
    return larger;
  }

  int getCount();

  int getMaxCount();

  /** Returns false, and adds nothing, if this kind of buffer cannot represent the records. */
  boolean tryAddRecords(RecordBatch batch, int start, int end);

  /**
   * Fills {@code batch}, whose count is set, with the records from index {@code first} on, which is
   * 0 or the end of the previous call.
   */
  void getRecords(int first, RecordBatch batch);

  /** Sorts stably by key, and if {@code sortsValues} is set also by value and weight. */
  void sortRecords(boolean sortsValues);

  void clearRecords();

  @Override
  void close();
}
