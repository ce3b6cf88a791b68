package org.lorvik.engine.preparation.order;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Objects;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSink;

/** An off-heap array of int64. */
public final class LongArray implements AutoCloseable {
  private final NativeBuffer buffer;
  private final long address;
  private final int length;

  /** Takes ownership of {@code buffer}. */
  LongArray(NativeBuffer buffer) {
    this.buffer = buffer;
    address = buffer.getAddress();
    length = Math.toIntExact(buffer.getSize() / Long.BYTES);
  }

  /** Creates an uninitialized array. */
  LongArray(int length) {
    this(NativeBuffer.allocate((long) length * Long.BYTES));
  }

  LongArray(int length, long initialValue) {
    this(NativeBuffer.allocateLongs(length, initialValue));
  }

  /** Returns the {@code length} consecutive values from {@code first} on. */
  public static LongArray createSequence(long first, int length) {
    LongArray array = new LongArray(length);
    for (int index = 0; index < length; index++) {
      array.setValue(index, first + index);
    }
    return array;
  }

  public NativeBuffer getBuffer() {
    return buffer;
  }

  int getLength() {
    return length;
  }

  long getValue(int index) {
    return NativeMemory.getLong(address, Objects.checkIndex(index, length));
  }

  void setValue(int index, long value) {
    NativeMemory.setLong(address, Objects.checkIndex(index, length), value);
  }

  /** Copies the first {@code count} of {@code values} to the elements from {@code first} on. */
  void setValues(int first, long[] values, int count) {
    MemorySegment.copy(
        values, 0, buffer.getSegment(), ValueLayout.JAVA_LONG, (long) first * Long.BYTES, count);
  }

  /** Replaces the first {@code count} of {@code indexes} by their elements. */
  void gatherValues(long[] indexes, int count) {
    for (int index = 0; index < count; index++) {
      indexes[index] = getValue((int) indexes[index]);
    }
  }

  /** Sets the element {@code key - firstKey} to the value of each record. */
  void scatterRecords(RecordBatch batch, long firstKey) {
    for (int index = 0; index < batch.count; index++) {
      setValue((int) (batch.keys[index] - firstKey), batch.values[index]);
    }
  }

  /** Scans the records ({@code firstKey} + index, element). */
  void scanRecords(long firstKey, BatchSink sink) throws IOException {
    RecordBatch batch = new RecordBatch();
    for (int first = 0; first < length; first += RecordBatch.CAPACITY) {
      fillBatch(first, firstKey, batch);
      sink.addBatch(batch);
    }
  }

  @Override
  public void close() {
    buffer.close();
  }

  private void fillBatch(int first, long firstKey, RecordBatch batch) {
    batch.count = Math.min(RecordBatch.CAPACITY, length - first);
    for (int index = 0; index < batch.count; index++) {
      batch.setRecord(
          index, firstKey + first + index, getValue(first + index), RecordSink.UNIT_WEIGHT);
    }
  }
}
