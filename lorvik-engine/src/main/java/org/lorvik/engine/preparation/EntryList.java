package org.lorvik.engine.preparation;

import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.preparation.sort.RecordSink;

/** An off-heap list of one partition's (row, value, weight bits), such as its edges. */
final class EntryList implements AutoCloseable {
  private final boolean isWeighted;
  private NativeBuffer buffer = NativeBuffer.createEmpty();
  private long values;
  private long weights;
  private long rows;
  private long capacity;
  private int count;

  /** Unless {@code isWeighted}, every weight is 1. */
  EntryList(boolean isWeighted) {
    this.isWeighted = isWeighted;
  }

  boolean isWeighted() {
    return isWeighted;
  }

  int getCount() {
    return count;
  }

  /** Changes the length. Added entries are undefined. */
  void setCount(long newCount) {
    if (SectionWriter.checkElementCount(newCount) > capacity) {
      growBuffer(Math.max(newCount, capacity + capacity / 2));
    }
    count = (int) newCount;
  }

  int getRow(int index) {
    return NativeMemory.getInt(rows, index);
  }

  long getValue(int index) {
    return NativeMemory.getLong(values, index);
  }

  long getWeight(int index) {
    return isWeighted ? NativeMemory.getLong(weights, index) : RecordSink.UNIT_WEIGHT;
  }

  void setRow(int index, int row) {
    NativeMemory.setInt(rows, index, row);
  }

  void setValue(int index, long value) {
    NativeMemory.setLong(values, index, value);
  }

  void setEntry(int index, int row, long value, long weightBits) {
    setRow(index, row);
    setValue(index, value);
    if (isWeighted) {
      NativeMemory.setLong(weights, index, weightBits);
    }
  }

  @Override
  public void close() {
    buffer.close();
  }

  private void growBuffer(long newCapacity) {
    long weightBytes = isWeighted ? Long.BYTES : 0;
    NativeBuffer larger =
        NativeBuffer.allocate(newCapacity * (Long.BYTES + weightBytes + Integer.BYTES));
    values = moveColumn(values, larger.getAddress(), Long.BYTES);
    weights = moveColumn(weights, values + newCapacity * Long.BYTES, weightBytes);
    rows = moveColumn(rows, weights + newCapacity * weightBytes, Integer.BYTES);
    buffer.close();
    buffer = larger;
    capacity = newCapacity;
  }

  private long moveColumn(long source, long target, long elementBytes) {
    NativeMemory.copyBytes(source, target, count * elementBytes);
    return target;
  }
}
