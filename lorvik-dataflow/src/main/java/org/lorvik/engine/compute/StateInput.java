package org.lorvik.engine.compute;

import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.message.MessageList;
import org.lorvik.engine.compute.message.MessageRun;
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
    copyBytes(0, size, target);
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

  /** Reads one undivided list, and pins it in this thread's working set. */
  void readMessages(MessageList target) {
    readMessages(Integer.MAX_VALUE, _ -> target, _ -> {});
    target.pinMessages();
  }

  /**
   * Reverses {@link MessageList#encodeMessages} into consecutive lists of at most {@code maxCount}
   * messages, and pins only one at a time.
   *
   * @param selectList returns the next list, given whether it is the last
   * @param onFilled runs while that list is pinned
   */
  void readMessages(
      int maxCount, Function<Boolean, MessageList> selectList, Consumer<MessageList> onFilled) {
    int count = MessageList.checkStoredCount(readLong());
    long keyBytes = peekColumnSize(0, count);
    long valueBytes = peekColumnSize(keyBytes, count);
    int start = 0;
    do {
      int length = Math.min(count - start, maxCount & -ColumnCodec.BLOCK_LENGTH);
      MessageList list = selectList.apply(start + length == count);
      try (var _ = list.getBuffers().getManager().openWorkingSet()) {
        list.setCount(length);
        MessageRun run = list.getRun(0, length);
        peekColumnRange(0, start, length, run.keys());
        peekColumnRange(keyBytes, start, length, run.values());
        onFilled.accept(list);
      }
      start += length;
    } while (start < count);
    skipBytes(keyBytes + valueBytes);
  }

  /** Returns the size of the column that starts after {@code offset} bytes. */
  private long peekColumnSize(long offset, int count) {
    close();
    try (NativeBuffer size = parts.getFirst().getManager().acquireBuffer(Integer.BYTES)) {
      copyBytes(offset + ColumnCodec.getSizeOffset(count), Integer.BYTES, size.getAddress());
      return checkSize(NativeMemory.getInt(size.getAddress(), 0));
    }
  }

  private void peekColumnRange(long columnOffset, int start, int count, long target) {
    if (count > 0) {
      try (NativeBuffer range =
          parts.getFirst().getManager().acquireBuffer(ColumnCodec.getMaxEncodedSize(count))) {
        ColumnCodec.copyRange(
            (offset, size, address) -> copyBytes(columnOffset + offset, size, address),
            start,
            count,
            range.getAddress());
        ColumnCodec.decodeColumn(range.getAddress(), count, 0, target);
      }
    }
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
      copyBytes(0, size, window.getAddress());
    }
    return window.getAddress();
  }

  /** Copies {@code size} bytes that start after the next {@code skippedBytes}. */
  private void copyBytes(long skippedBytes, long size, long target) {
    Objects.checkFromIndexSize(skippedBytes, size, remainingBytes);
    long offset = partOffset + skippedBytes;
    long copiedBytes = 0;
    for (int index = partIndex; copiedBytes < size; index++) {
      NativeBuffer part = parts.get(index);
      long length = Math.min(size - copiedBytes, part.getSize() - offset);
      if (length > 0) {
        part.readBytes(offset, NativeMemory.getSegment(target + copiedBytes, length));
        copiedBytes += length;
      }
      offset = Math.max(0, offset - part.getSize());
    }
  }
}
