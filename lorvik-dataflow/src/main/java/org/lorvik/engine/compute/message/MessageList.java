package org.lorvik.engine.compute.message;

import static org.lorvik.engine.memory.NativeMemory.copyBytes;
import static org.lorvik.engine.memory.NativeMemory.findLowerBound;
import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.memory.BufferPool;
import org.lorvik.engine.memory.ColumnCodec;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.ScratchBuffer;

/**
 * Point-to-point messages as two off-heap columns: target keys and values. Empty until used.
 *
 * <p>A list that waits for its reader is sealed like a {@link NativeBuffer}. Its messages must then
 * not be overwritten until {@link #unsealMessages} or {@link #setCount}.
 */
public final class MessageList {
  private static final int MAX_COUNT = 1 << 27;

  private final BufferPool pool;
  private @Nullable NativeBuffer buffer;
  // Slices of both columns, if they have checksums.
  private List<NativeBuffer> sealedColumns = List.of();
  private long keys;
  private long values;
  private int capacity;
  private int count;

  public MessageList(BufferPool pool) {
    this.pool = pool;
  }

  public int getCount() {
    return count;
  }

  public long getKey(int index) {
    return getLong(keys, index);
  }

  public long getValue(int index) {
    return getLong(values, index);
  }

  public void addMessage(long key, long value) {
    if (count == capacity) {
      growCapacity(count + 1L);
    }
    setMessage(count++, key, value);
  }

  /** Appends a copy of {@code run}. */
  public void addRun(MessageRun run) {
    long offset = (long) count * Long.BYTES;
    setCount((long) count + run.count());
    copyBytes(run.keys(), keys + offset, (long) run.count() * Long.BYTES);
    copyBytes(run.values(), values + offset, (long) run.count() * Long.BYTES);
  }

  public void setMessage(int index, long key, long value) {
    setLong(keys, index, key);
    setLong(values, index, value);
  }

  /** Truncates the list, or extends it with undefined messages. */
  public void setCount(long newCount) {
    unsealMessages();
    if (newCount > capacity) {
      growCapacity(newCount);
    }
    count = (int) newCount;
  }

  /** Returns a view of {@code [start, end)}, valid until the list grows or is cleared. */
  public MessageRun getRun(int start, int end) {
    return new MessageRun(keys, values, count).getSlice(start, end);
  }

  public void sealMessages() {
    if (buffer != null && buffer.needsChecksum()) {
      unsealMessages();
      long size = (long) count * Long.BYTES;
      sealedColumns =
          List.of(
              buffer.createSlice(0, size).sealContent(),
              buffer.createSlice(values - keys, size).sealContent());
    }
  }

  public void verifyMessages() {
    sealedColumns.forEach(NativeBuffer::verifyContent);
  }

  /** Verifies the messages, and allows changes again. */
  public void unsealMessages() {
    verifyMessages();
    dropChecksums();
  }

  /** Adds a verified view of the whole list to {@code runs}, unless it is empty. */
  public void addViewTo(List<MessageRun> runs) {
    if (count > 0) {
      verifyMessages();
      runs.add(getRun(0, count));
    }
  }

  /** Returns the index of the first key at or above {@code key} in a sorted list. */
  public int findFirstIndex(long key) {
    return findLowerBound(keys, count, key);
  }

  public long getMaxEncodedSize() {
    return Long.BYTES + 2 * ColumnCodec.getMaxEncodedSize(count);
  }

  /** Writes the count and both packed columns, and returns the number of bytes. */
  public long encodeMessages(long target) {
    verifyMessages();
    setLong(target, 0, count);
    long size = Long.BYTES;
    size += ColumnCodec.encodeColumn(keys, count, 0, target + size);
    return size + ColumnCodec.encodeColumn(values, count, 0, target + size);
  }

  /** Reverses {@link #encodeMessages}, and returns the number of bytes. */
  public long decodeMessages(long source) {
    setCount(getLong(source, 0));
    return decodeColumns(source, getRun(0, count));
  }

  /**
   * Decodes the result of {@link #encodeMessages}, of at most {@code maxSize} bytes, into {@code
   * scratch}.
   */
  public static MessageRun decodeRun(long source, long maxSize, ScratchBuffer scratch) {
    int count = checkMessages(source, maxSize);
    long keys = scratch.reserveLongs(2L * count);
    MessageRun run = new MessageRun(keys, keys + (long) count * Long.BYTES, count);
    decodeColumns(source, run);
    return run;
  }

  /** Like {@link #decodeRun}, but the run has no values. */
  public static MessageRun decodeKeys(long source, long maxSize, ScratchBuffer scratch) {
    int count = checkMessages(source, maxSize);
    long keys = scratch.reserveLongs(count);
    ColumnCodec.decodeColumn(source + Long.BYTES, count, 0, keys);
    return new MessageRun(keys, 0, count);
  }

  /** Removes all messages and returns the memory to the pool. */
  public void clearMessages() {
    if (buffer != null) {
      dropChecksums();
      buffer.close();
      buffer = null;
    }
    capacity = 0;
    count = 0;
  }

  /** Returns the count of encoded messages, after checking both columns against {@code maxSize}. */
  public static int checkMessages(long source, long maxSize) {
    long size = Objects.checkIndex(Long.BYTES, maxSize);
    int count = (int) Objects.checkIndex(getLong(source, 0), MAX_COUNT + 1L);
    size += ColumnCodec.checkColumn(source + size, count, maxSize - size);
    ColumnCodec.checkColumn(source + size, count, maxSize - size);
    return count;
  }

  private static long decodeColumns(long source, MessageRun target) {
    long size = Long.BYTES;
    size += ColumnCodec.decodeColumn(source + size, target.count(), 0, target.keys());
    return size + ColumnCodec.decodeColumn(source + size, target.count(), 0, target.values());
  }

  private void dropChecksums() {
    sealedColumns.forEach(NativeBuffer::close);
    sealedColumns = List.of();
  }

  private void growCapacity(long minCapacity) {
    unsealMessages();
    if (minCapacity > MAX_COUNT) {
      throw new JobFailedException(
          "a partition has more than %d point-to-point messages, or 8-byte words of bytes messages, on one channel in one superstep; use more partitions"
              .formatted(MAX_COUNT));
    }
    int newCapacity = (int) Long.highestOneBit(Math.max(minCapacity, 16) * 2 - 1);
    NativeBuffer newBuffer = pool.acquireBuffer(2L * newCapacity * Long.BYTES);
    long newValues = newBuffer.getAddress() + (long) newCapacity * Long.BYTES;
    if (buffer != null) {
      copyBytes(keys, newBuffer.getAddress(), (long) count * Long.BYTES);
      copyBytes(values, newValues, (long) count * Long.BYTES);
      buffer.close();
    }
    buffer = newBuffer;
    keys = newBuffer.getAddress();
    values = newValues;
    capacity = newCapacity;
  }
}
