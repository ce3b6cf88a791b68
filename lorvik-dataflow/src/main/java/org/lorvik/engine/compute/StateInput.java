package org.lorvik.engine.compute;

import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.util.Objects;
import org.lorvik.engine.compute.message.MessageList;
import org.lorvik.engine.memory.ColumnCodec;
import org.lorvik.engine.memory.NativeBuffer;

/** Reads a packed state in order. A read beyond its end throws IndexOutOfBoundsException. */
public final class StateInput {
  private final NativeBuffer state;
  private long offset;

  StateInput(NativeBuffer state) {
    this.state = state;
  }

  public long readLong() {
    return getLong(readBytes(Long.BYTES), 0);
  }

  /** Decodes a bitmap, and clears its bits from {@code bitCount} on. */
  public void readBitmap(int bitCount, long target) {
    int wordCount = Math.ceilDiv(bitCount, Long.SIZE);
    readColumn(wordCount, 0, target);
    if (wordCount > 0) {
      setLong(target, wordCount - 1, getLong(target, wordCount - 1) & -1L >>> -bitCount);
    }
  }

  /** Returns the address of the next {@code size} bytes, and skips them. */
  long readBytes(long size) {
    long address = state.getAddress() + Objects.checkFromIndexSize(offset, size, state.getSize());
    offset += size;
    return address;
  }

  /** Reverses {@link ColumnCodec#encodeColumn}. */
  void readColumn(int count, long baseValue, long target) {
    int size =
        ColumnCodec.checkColumn(state.getAddress() + offset, count, state.getSize() - offset);
    ColumnCodec.decodeColumn(readBytes(size), count, baseValue, target);
  }

  /** Reverses {@code PropertyCodec.encodeColumn}. */
  void readProperty(int count, long target) {
    readColumn(count, readLong(), target);
  }

  void readMessages(MessageList target) {
    long address = state.getAddress() + offset;
    MessageList.checkMessages(address, state.getSize() - offset);
    offset += target.decodeMessages(address);
  }
}
