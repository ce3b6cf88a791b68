package org.lorvik.engine.preparation.order;

import java.util.Objects;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.preparation.sort.BufferGrowth;

/** An off-heap array of int64. */
final class LongArray implements AutoCloseable {
  private NativeBuffer buffer;
  private long address;
  private int length;

  private LongArray(NativeBuffer buffer) {
    this.buffer = buffer;
    address = buffer.getAddress();
    length = Math.toIntExact(buffer.getSize() / Long.BYTES);
  }

  /** Creates an uninitialized array. */
  LongArray(BufferManager manager, int length) {
    this(manager.allocateBuffer((long) length * Long.BYTES));
  }

  LongArray(BufferManager manager, int length, long initialValue) {
    this(manager.allocateLongs(length, initialValue));
  }

  NativeBuffer getBuffer() {
    return buffer;
  }

  int getLength() {
    return length;
  }

  /** Makes the length at least {@code minLength}. New elements are not initialized. */
  void reserveLength(int minLength) {
    reserveLength(minLength, Integer.MAX_VALUE);
  }

  /** Like the other overload, but reaches {@code maxLength} with few copies. */
  void reserveLength(int minLength, int maxLength) {
    if (minLength > length) {
      int newLength =
          maxLength == Integer.MAX_VALUE
              ? Math.clamp(2L * length, minLength, maxLength)
              : (int) BufferGrowth.chooseCapacity(minLength, maxLength);
      NativeBuffer newBuffer = buffer.getManager().allocateBuffer((long) newLength * Long.BYTES);
      NativeMemory.copyBytes(address, newBuffer.getAddress(), (long) length * Long.BYTES);
      buffer.close();
      buffer = newBuffer;
      address = buffer.getAddress();
      length = newLength;
    }
  }

  void truncateLength(int newLength) {
    length = Objects.checkIndex(newLength, length + 1);
  }

  void addValue(int index, long addend) {
    setValue(index, getValue(index) + addend);
  }

  void fillValues(int first, int count, long value) {
    Objects.checkFromIndexSize(first, count, length);
    for (int index = 0; index < count; index++) {
      NativeMemory.setLong(address, first + index, value);
    }
  }

  /**
   * Copies {@code count} elements from {@code first} on to {@code values}, from {@code start} on.
   */
  void getValues(int first, long[] values, int start, int count) {
    Objects.checkFromIndexSize(first, count, length);
    for (int index = 0; index < count; index++) {
      values[start + index] = NativeMemory.getLong(address, first + index);
    }
  }

  long getValue(int index) {
    return NativeMemory.getLong(address, Objects.checkIndex(index, length));
  }

  void setValue(int index, long value) {
    NativeMemory.setLong(address, Objects.checkIndex(index, length), value);
  }

  /**
   * Copies {@code count} of {@code values}, from {@code start} on, to the elements from {@code
   * first} on.
   */
  void setValues(int first, long[] values, int start, int count) {
    Objects.checkFromIndexSize(first, count, length);
    for (int index = 0; index < count; index++) {
      NativeMemory.setLong(address, first + index, values[start + index]);
    }
  }

  /**
   * Sets {@code values[start, end)} to the elements at those {@code indexes}. Cache misses overlap
   * only in a loop without other work.
   */
  void gatherValues(int[] indexes, long[] values, int start, int end) {
    long base = address;
    int limit = length;
    for (int index = start; index < end; index++) {
      values[index] = NativeMemory.getLong(base, Objects.checkIndex(indexes[index], limit));
    }
  }

  @Override
  public void close() {
    if (!buffer.isClosed()) {
      buffer.close();
    }
  }
}
