package org.lorvik.engine.preparation.sort;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;

/** Holds any records, as two or three words each. */
public final class RecordBuffer extends SortBuffer implements RecordSink {

  /** Each copy of a larger buffer touches many fresh pages, while unused capacity touches none. */
  private static final int FAST_GROWTH_CAPACITY = 1 << 16;

  private final BufferManager manager;
  private final int fieldCount;

  private NativeBuffer records;
  private @Nullable NativeBuffer scratch;
  private long address;
  private int capacity;

  /** Creates a buffer that is full when it and its sort need {@code memoryBytes}. */
  public RecordBuffer(BufferManager manager, boolean weighted, long memoryBytes) {
    super(memoryBytes / 2 / (weighted ? 3 : 2) / Long.BYTES, Integer.MAX_VALUE);
    this.manager = manager;
    fieldCount = weighted ? 3 : 2;
    records = manager.allocateBuffer(0);
    address = records.getAddress();
  }

  boolean isWeighted() {
    return fieldCount == 3;
  }

  public long getKey(int index) {
    return NativeMemory.getLong(address + getBytes(index), 0);
  }

  public long getValue(int index) {
    return NativeMemory.getLong(address + getBytes(index), 1);
  }

  public void setValue(int index, long value) {
    NativeMemory.setLong(address + getBytes(index), 1, value);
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
  public boolean tryAddRecords(RecordBatch batch, int start, int end) {
    if (!isWeighted() && batch.isWeighted()) {
      return false;
    }
    for (int index = start; index < end; index++) {
      addRecord(batch.keys[index], batch.values[index], batch.weights[index]);
    }
    return true;
  }

  @Override
  public void getRecords(int first, RecordBatch batch) {
    for (int index = 0; index < batch.count; index++) {
      batch.keys[index] = getKey(first + index);
      batch.values[index] = getValue(first + index);
      batch.weights[index] = getWeightBits(first + index);
    }
  }

  public void scanRecords(RecordSink sink) throws IOException {
    for (int index = 0; index < count; index++) {
      sink.addRecord(getKey(index), getValue(index), getWeightBits(index));
    }
  }

  @Override
  public void sortRecords(boolean sortsValues) {
    NativeBuffer buffer = scratch != null ? scratch : manager.allocateBuffer(getBytes(capacity));
    scratch = buffer;
    new RadixSort(fieldCount, sortsValues ? fieldCount : 1)
        .sortRecords(address, buffer.getAddress(), count);
  }

  /** Sorts the records, and keeps the first record of each of the first {@code limit} keys. */
  public void retainDistinctKeys(int limit) {
    sortRecords(false);
    int oldCount = count;
    count = 0;
    for (int index = 0; index < oldCount && count < limit; index++) {
      if (count == 0 || getKey(index) != getKey(count - 1)) {
        addRecord(getKey(index), getValue(index), getWeightBits(index));
      }
    }
  }

  @Override
  public void clearRecords() {
    count = 0;
  }

  @Override
  public void close() {
    records.close();
    freeScratch();
  }

  private void growCapacity() {
    if (count == maxCount) {
      throw new IllegalStateException("the buffer is full at " + count + " records");
    }
    freeScratch();
    int newCapacity =
        Math.clamp(capacity * (capacity < FAST_GROWTH_CAPACITY ? 4L : 16L), MIN_CAPACITY, maxCount);
    records = SortBuffer.growBuffer(records, getBytes(count), getBytes(newCapacity));
    address = records.getAddress();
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
