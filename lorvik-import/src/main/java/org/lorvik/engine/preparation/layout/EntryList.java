package org.lorvik.engine.preparation.layout;

import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.preparation.task.SectionWriter;

/** An off-heap list of one partition's (row, value, weight bits), such as its edges. */
final class EntryList implements AutoCloseable {
  private final BufferManager manager;
  private final boolean isWeighted;
  private NativeBuffer buffer;
  private long capacity;
  private int count;

  /** Unless {@code isWeighted}, every weight is 1. */
  EntryList(BufferManager manager, boolean isWeighted) {
    this.manager = manager;
    buffer = NativeBuffer.createEmpty();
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

  /** Appends (key - {@code firstKey}, value) for each record. */
  void addRecords(RecordBatch batch, long firstKey) {
    int start = count;
    setCount((long) start + batch.count);
    Columns columns = getColumns().skipEntries(start);
    long[] keys = batch.keys;
    long[] values = batch.values;
    long[] weights = batch.weights;
    for (int index = 0, end = batch.count; index < end; index++) {
      columns.setEntry(index, (int) (keys[index] - firstKey), values[index], weights[index]);
    }
  }

  /**
   * Returns the entries, which are valid until the list grows. The JIT compiler reads a field again
   * after each off-heap access, but keeps the fields of this new record in registers.
   */
  Columns getColumns() {
    long weights = buffer.getAddress() + capacity * Long.BYTES;
    long rows = weights + (isWeighted ? capacity * Long.BYTES : 0);
    return new Columns(rows, buffer.getAddress(), isWeighted ? weights : 0);
  }

  @Override
  public void close() {
    buffer.close();
  }

  private void growBuffer(long newCapacity) {
    long entryBytes = Integer.BYTES + (isWeighted ? 2L : 1L) * Long.BYTES;
    NativeBuffer larger = manager.allocateBuffer(newCapacity * entryBytes);
    Columns oldColumns = getColumns();
    try (NativeBuffer _ = buffer) {
      buffer = larger;
      capacity = newCapacity;
      oldColumns.copyEntries(count, getColumns());
    }
  }

  /** The addresses of the three columns. {@code weights} is 0 if every weight is 1. */
  record Columns(long rows, long values, long weights) {
    int getRow(int index) {
      return NativeMemory.getInt(rows, index);
    }

    long getValue(int index) {
      return NativeMemory.getLong(values, index);
    }

    long getWeight(int index) {
      return weights != 0 ? NativeMemory.getLong(weights, index) : RecordSink.UNIT_WEIGHT;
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
      if (weights != 0) {
        NativeMemory.setLong(weights, index, weightBits);
      }
    }

    /** Returns a new record for the entries from {@code start} on. */
    Columns skipEntries(long start) {
      return new Columns(
          rows + start * Integer.BYTES,
          values + start * Long.BYTES,
          weights == 0 ? 0 : weights + start * Long.BYTES);
    }

    void copyEntries(long count, Columns target) {
      NativeMemory.copyBytes(rows, target.rows, count * Integer.BYTES);
      NativeMemory.copyBytes(values, target.values, count * Long.BYTES);
      if (weights != 0) {
        NativeMemory.copyBytes(weights, target.weights, count * Long.BYTES);
      }
    }
  }
}
