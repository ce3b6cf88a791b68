package org.lorvik.engine.compute;

import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.message.MessageList;
import org.lorvik.engine.memory.ColumnCodec;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.memory.PinBatch;

/** Reads a packed state in order. A read beyond its end throws IndexOutOfBoundsException. */
public final class StateInput implements AutoCloseable {
  private final List<NativeBuffer> parts;
  private int partIndex;
  private long partOffset;
  private long remainingBytes;
  // Keeps the result of peekBytes resident.
  private @Nullable NativeBuffer window;

  /** The caller keeps {@code parts}, which need no pin. */
  StateInput(List<NativeBuffer> parts) {
    this.parts = parts;
    this.remainingBytes = parts.stream().mapToLong(NativeBuffer::getSize).sum();
  }

  public long readLong() {
    long value = getLong(peekBytes(checkSize(Long.BYTES)), 0);
    skipBytes(Long.BYTES);
    return value;
  }

  /** Decodes a bitmap, and clears its bits from {@code bitCount} on. */
  public void readBitmap(int bitCount, long target) {
    int wordCount = Math.ceilDiv(bitCount, Long.SIZE);
    readColumn(wordCount, 0, target);
    if (wordCount > 0) {
      setLong(target, wordCount - 1, getLong(target, wordCount - 1) & -1L >>> -bitCount);
    }
  }

  @Override
  public void close() {
    if (window != null) {
      window.close();
      window = null;
    }
  }

  boolean isAtEnd() {
    return remainingBytes == 0;
  }

  /** Returns {@code size}, or throws if fewer bytes remain. */
  long checkSize(long size) {
    return Objects.checkIndex(size, remainingBytes + 1);
  }

  /** Skips the next int64 and returns true, if it equals {@code expected}. */
  boolean skipLong(long expected) {
    boolean isEqual = getLong(peekBytes(checkSize(Long.BYTES)), 0) == expected;
    skipBytes(isEqual ? Long.BYTES : 0);
    return isEqual;
  }

  void skipBytes(long size) {
    remainingBytes -= checkSize(size);
    partOffset += size;
    while (partIndex + 1 < parts.size() && partOffset >= parts.get(partIndex).getSize()) {
      partOffset -= parts.get(partIndex++).getSize();
    }
  }

  public void readBytes(long size, long target) {
    close();
    copyBytes(checkSize(size), target);
    skipBytes(size);
  }

  /** Reverses {@link ColumnCodec#encodeColumn}. */
  void readColumn(int count, long baseValue, long target) {
    long maxSize = Math.min(remainingBytes, ColumnCodec.getMaxEncodedSize(count));
    long source = peekBytes(maxSize);
    skipBytes(ColumnCodec.checkColumn(source, count, maxSize));
    ColumnCodec.decodeColumn(source, count, baseValue, target);
  }

  /** Reverses {@code PropertyCodec.encodeColumn}. */
  void readProperty(int count, long target) {
    readColumn(count, readLong(), target);
  }

  void readMessages(MessageList target) {
    long count = getLong(peekBytes(checkSize(Long.BYTES)), 0);
    long maxSize = Math.min(remainingBytes, MessageList.getMaxEncodedSize(count));
    long source = peekBytes(maxSize);
    MessageList.checkMessages(source, maxSize);
    skipBytes(target.decodeMessages(source));
  }

  /** Returns the address of the next {@code size} bytes, which is valid until the next read. */
  private long peekBytes(long size) {
    close();
    NativeBuffer part = parts.get(partIndex);
    if (size <= part.getSize() - partOffset) {
      try (var _ = PinBatch.pinOne(part)) {
        window = part.createSlice(partOffset, size);
      }
    } else {
      window = part.getManager().acquireBuffer(size);
      copyBytes(size, window.getAddress());
    }
    return window.getAddress();
  }

  private void copyBytes(long size, long target) {
    long offset = partOffset;
    long copiedBytes = 0;
    for (int index = partIndex; copiedBytes < size; index++, offset = 0) {
      long length = Math.min(size - copiedBytes, parts.get(index).getSize() - offset);
      parts.get(index).readBytes(offset, NativeMemory.getSegment(target + copiedBytes, length));
      copiedBytes += length;
    }
  }
}
