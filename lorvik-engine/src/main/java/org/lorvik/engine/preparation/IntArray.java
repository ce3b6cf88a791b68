package org.lorvik.engine.preparation;

import java.util.Objects;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;

/** An off-heap array of int32, initially zero. */
final class IntArray implements AutoCloseable {
  private final NativeBuffer buffer;
  private final long address;
  private final int length;

  IntArray(int length) {
    this.length = length;
    buffer = NativeBuffer.allocate((long) length * Integer.BYTES);
    buffer.getSegment().fill((byte) 0);
    address = buffer.getAddress();
  }

  int getLength() {
    return length;
  }

  int getValue(int index) {
    return NativeMemory.getInt(address, Objects.checkIndex(index, length));
  }

  void setValue(int index, int value) {
    NativeMemory.setInt(address, Objects.checkIndex(index, length), value);
  }

  void incrementValue(int index) {
    setValue(index, getValue(index) + 1);
  }

  @Override
  public void close() {
    buffer.close();
  }
}
