package org.lorvik.engine.preparation;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;

/** A growing off-heap list of records. Sorting doubles its memory. */
final class RecordBuffer implements RecordSink, RecordSource, AutoCloseable {
  private static final int INITIAL_CAPACITY = 16;

  private final int fieldCount;
  private final int maxCount;
  private NativeBuffer records;
  private @Nullable NativeBuffer scratch;
  private long address;
  private int capacity;
  private int count;

  /** Creates a buffer that is full when it and its sort need {@code memoryBytes}. */
  RecordBuffer(boolean weighted, long memoryBytes) {
    fieldCount = weighted ? 3 : 2;
    maxCount = Math.clamp(memoryBytes / getBytes(2), INITIAL_CAPACITY, Integer.MAX_VALUE);
    records = NativeBuffer.allocate(0);
    address = records.getAddress();
  }

  boolean isWeighted() {
    return fieldCount == 3;
  }

  boolean isFull() {
    return count == maxCount;
  }

  int getCount() {
    return count;
  }

  long getKey(int index) {
    return NativeMemory.getLong(address + getBytes(index), 0);
  }

  long getValue(int index) {
    return NativeMemory.getLong(address + getBytes(index), 1);
  }

  long getWeightBits(int index) {
    return isWeighted() ? NativeMemory.getLong(address + getBytes(index), 2) : UNIT_WEIGHT;
  }

  @Override
  public void addRecord(long key, long value, long weightBits) {
    if (count == capacity) {
      growCapacity();
    }
    long record = address + getBytes(count++);
    NativeMemory.setLong(record, 0, key);
    NativeMemory.setLong(record, 1, value);
    if (isWeighted()) {
      NativeMemory.setLong(record, 2, weightBits);
    }
  }

  @Override
  public void scanRecords(RecordSink sink) throws IOException {
    for (int index = 0; index < count; index++) {
      sink.addRecord(getKey(index), getValue(index), getWeightBits(index));
    }
  }

  /** Sorts by key, and if {@code sortsValues} is set also by value and weight. */
  void sortRecords(boolean sortsValues) {
    NativeBuffer buffer = scratch != null ? scratch : NativeBuffer.allocate(getBytes(capacity));
    scratch = buffer;
    if (isWeighted()
        || !PackedSort.trySortRecords(address, buffer.getAddress(), count, sortsValues)) {
      new RadixSort(fieldCount, sortsValues ? fieldCount : 1)
          .sortRecords(address, buffer.getAddress(), count);
    }
  }

  /** Sorts the records, and keeps the first record of each of the first {@code limit} keys. */
  void retainDistinctKeys(int limit) {
    sortRecords(false);
    int oldCount = count;
    count = 0;
    for (int index = 0; index < oldCount && count < limit; index++) {
      if (count == 0 || getKey(index) != getKey(count - 1)) {
        addRecord(getKey(index), getValue(index), getWeightBits(index));
      }
    }
  }

  void clearRecords() {
    count = 0;
  }

  @Override
  public void close() {
    records.close();
    freeScratch();
  }

  private void growCapacity() {
    if (isFull()) {
      throw new IllegalStateException("the buffer is full at " + count + " records");
    }
    freeScratch();
    int newCapacity = Math.clamp(capacity * 4L, INITIAL_CAPACITY, maxCount);
    NativeBuffer larger = NativeBuffer.allocate(getBytes(newCapacity));
    NativeMemory.copyBytes(address, larger.getAddress(), getBytes(count));
    records.close();
    records = larger;
    address = larger.getAddress();
    capacity = newCapacity;
  }

  private void freeScratch() {
    if (scratch != null) {
      scratch.close();
      scratch = null;
    }
  }

  private long getBytes(int recordCount) {
    return (long) recordCount * fieldCount * Long.BYTES;
  }
}
