package org.lorvik.engine.compute.message;

import static org.lorvik.engine.memory.NativeMemory.copyBytes;
import static org.lorvik.engine.memory.NativeMemory.findLowerBound;
import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.memory.BufferGroup;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.ColumnCodec;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.PinBatch;
import org.lorvik.engine.memory.ScratchBuffer;

/**
 * Point-to-point messages as two off-heap columns: target keys and values. Empty until used.
 *
 * <p>A list of {@link #createEvictable} pins itself in the working set of the thread that first
 * fills it. Any later working set must call {@link #pinMessages}.
 */
public final class MessageList {
  private static final int MAX_COUNT = 1 << 27;

  /** What is known about the keys. Each constant implies the earlier ones. */
  public enum Order {
    UNSORTED,
    SORTED,
    COMBINED
  }

  private final BufferManager bufferManager;
  private final BufferGroup group;
  private @Nullable NativeBuffer buffer;

  private long keys;
  private long values;
  private int capacity;
  private int count;
  private boolean isSealed;
  // Of a sealed list.
  private Order order = Order.UNSORTED;

  /** Creates a list with one pin. */
  public MessageList(BufferManager bufferManager) {
    this(new BufferGroup(bufferManager));
  }

  private MessageList(BufferGroup group) {
    this.bufferManager = group.getManager();
    this.group = group;
  }

  /** Creates a list without a pin. */
  public static MessageList createEvictable(BufferManager bufferManager) {
    return new MessageList(BufferGroup.createUnpinned(bufferManager));
  }

  public BufferGroup getBuffers() {
    return group;
  }

  /** Pins the messages in this thread's working set. */
  public void pinMessages() {
    if (buffer != null) {
      group.pinInWorkingSet();
    }
  }

  /**
   * Lets the messages keep their copy on disk. No message may be replaced until {@link
   * #unsealMessages}.
   */
  public void sealMessages() {
    if (buffer != null && !isSealed) {
      pinMessages();
      order = Order.UNSORTED;
      long columnBytes = (long) count * Long.BYTES;
      if (bufferManager.hasEvictedBuffers()) {
        // The gap between the columns would be written too.
        copyBytes(values, keys + columnBytes, columnBytes);
        values = keys + columnBytes;
      }
      buffer.truncateSize(values - keys + columnBytes);
      buffer.sealContent();
      capacity = count;
      isSealed = true;
    }
  }

  /** Seals the list, and records {@code newOrder} until its next change. */
  public void sealMessages(Order newOrder) {
    sealMessages();
    order = newOrder;
  }

  public boolean hasOrder(Order minOrder) {
    return count < 2 || (isSealed && order.compareTo(minOrder) >= 0);
  }

  /** Pins the messages, and allows their replacement. */
  public void unsealMessages() {
    pinMessages();
    if (buffer != null && isSealed) {
      buffer.unsealContent();
      isSealed = false;
    }
  }

  public long getMemoryBytes() {
    return buffer == null ? 0 : buffer.getCapacity();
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
    reserveCapacity((long) count + run.count());
    long offset = (long) count * Long.BYTES;
    copyBytes(run.keys(), keys + offset, (long) run.count() * Long.BYTES);
    copyBytes(run.values(), values + offset, (long) run.count() * Long.BYTES);
    count += run.count();
  }

  public void setMessage(int index, long key, long value) {
    setLong(keys, index, key);
    setLong(values, index, value);
  }

  public void reserveCapacity(long minCapacity) {
    if (minCapacity > capacity) {
      growCapacity(minCapacity);
    }
  }

  /** Truncates the list, or extends it with undefined messages. */
  public void setCount(long newCount) {
    unsealMessages();
    reserveCapacity(newCount);
    count = (int) newCount;
  }

  /** Returns a view of {@code [start, end)}, valid until the list grows or is cleared. */
  public MessageRun getRun(int start, int end) {
    return new MessageRun(keys, values, count).getSlice(start, end);
  }

  /** Adds a view of the whole list to {@code runs}, unless it is empty. */
  public void addViewTo(List<InputRun> runs) {
    if (count > 0) {
      runs.add(new InputRun(getRun(0, count), group));
    }
  }

  /** Returns the index of the first key at or above {@code key} in a sorted list. */
  public int findFirstIndex(long key) {
    return findLowerBound(keys, count, key);
  }

  public long getMaxEncodedSize() {
    return getMaxEncodedSize(count);
  }

  public static long getMaxEncodedSize(long messageCount) {
    return Long.BYTES + 2 * ColumnCodec.getMaxEncodedSize(checkStoredCount(messageCount));
  }

  /** Writes the count and both packed columns, and returns the number of bytes. */
  public long encodeMessages(long target) {
    setLong(target, 0, count);
    long size = Long.BYTES;
    try (var _ = buffer == null ? null : PinBatch.pinOne(group)) {
      size += ColumnCodec.encodeColumn(keys, count, 0, target + size);
      return size + ColumnCodec.encodeColumn(values, count, 0, target + size);
    }
  }

  /**
   * Encodes the messages at {@code offset}, and passes {@code target} to {@link
   * BufferManager#shrinkBuffer}.
   */
  public NativeBuffer packMessages(NativeBuffer target, long offset) {
    long size = encodeMessages(target.getAddress() + offset);
    target.truncateSize(offset + size);
    return bufferManager.shrinkBuffer(target);
  }

  /** Reverses {@link #encodeMessages}, and returns the number of bytes. */
  public long decodeMessages(long source) {
    long newCount = getLong(source, 0);
    setCount(0);
    reserveCapacity(newCount);
    long size = decodeColumns(source, new MessageRun(keys, values, (int) newCount));
    setCount(newCount);

    return size;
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

  /** Removes all messages and frees their memory. */
  public void clearMessages() {
    if (buffer != null) {

      buffer.close();
      buffer = null;
    }
    capacity = 0;
    count = 0;
    isSealed = false;
  }

  /** Returns the count field of encoded messages, or throws IndexOutOfBoundsException. */
  public static int checkStoredCount(long count) {
    return (int) Objects.checkIndex(count, MAX_COUNT + 1L);
  }

  /** Returns the count of encoded messages, after checking both columns against {@code maxSize}. */
  private static int checkMessages(long source, long maxSize) {
    long size = Objects.checkIndex(Long.BYTES, maxSize);
    int count = checkStoredCount(getLong(source, 0));
    size += ColumnCodec.checkColumn(source + size, count, maxSize - size);
    ColumnCodec.checkColumn(source + size, count, maxSize - size);
    return count;
  }

  private static long decodeColumns(long source, MessageRun target) {
    long size = Long.BYTES;
    size += ColumnCodec.decodeColumn(source + size, target.count(), 0, target.keys());
    return size + ColumnCodec.decodeColumn(source + size, target.count(), 0, target.values());
  }

  /** Fails the job if one partition cannot have {@code messageCount} messages on one channel. */
  public static void checkCount(long messageCount) {
    if (messageCount > MAX_COUNT) {
      throw new JobFailedException(
          "a partition has more than %d point-to-point messages, or 8-byte words of bytes messages, on one channel in one superstep; use more partitions"
              .formatted(MAX_COUNT));
    }
  }

  private void growCapacity(long minCapacity) {
    checkCount(minCapacity);
    long requestedCount = Math.clamp(capacity * 3L / 2, minCapacity, MAX_COUNT);
    int newCapacity =
        (int)
            (bufferManager.getAcquiredCapacity(requestedCount * 2 * Long.BYTES) / (2 * Long.BYTES));
    group.pinInWorkingSet();
    NativeBuffer newBuffer = group.acquireBuffer(2L * newCapacity * Long.BYTES);
    MessageRun oldMessages = getRun(0, count);
    NativeBuffer oldBuffer = buffer;

    buffer = newBuffer;
    isSealed = false;
    keys = newBuffer.getAddress();
    values = keys + (long) newCapacity * Long.BYTES;

    capacity = newCapacity;
    count = 0;
    try (oldBuffer) {
      addRun(oldMessages);
    }
  }
}
