package org.lorvik.engine.exchange;

import static org.lorvik.engine.memory.NativeMemory.getInt;
import static org.lorvik.engine.memory.NativeMemory.setInt;

import java.util.Objects;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;

/**
 * A view of a frame's payload: four int32 (type, channel, offset, count) and then the data.
 *
 * @param offset the position of the first value in the target shard's inbox
 * @param data the address after the header
 * @param dataBytes the size of the data. A reader checks every length in the data against it.
 * @param payload must be pinned for an access to the data
 * @param maxSlot for {@link Type#SLOTS}, the last slot of the payload
 */
public record Chunk(
    Type type,
    int channel,
    int offset,
    int count,
    long data,
    long dataBytes,
    NativeBuffer payload,
    int maxSlot) {
  public static final int HEADER_BYTES = 16;

  /** The most values in a chunk, chosen so that it fits in a 256 KiB buffer. */
  public static final int MAX_VALUE_COUNT = 30_720;

  /** The same for a chunk of {@link Type#CHANGES}. */
  public static final int MAX_CHANGE_COUNT = 28_672;

  private static final Type[] TYPES = Type.values();

  /** What the data holds. Also the kind of a log entry. */
  public enum Type {

    /** A {@link SlotList} of the subscribed slots. */
    SLOTS,
    /** The same, from a subscriber that accepts {@link #RESIDUALS}. */
    PREDICTABLE_SLOTS,
    /** The {@link InboxRange}s that a subscriber has retained from earlier epochs. */
    RETAINED_RANGES,
    /** One int64 per subscribed slot, as a {@code DifferenceCodec} column. */
    VALUES,
    /** The same, less each slot's value in the previous superstep. */
    DIFFERENCES,
    /** The factors of a linear predictor, and then the same differences less their predictions. */
    RESIDUALS,
    /** The same differences where few are not 0, as a {@code ChangeCodec} list. */
    CHANGES,
    /** A packed list of the targets' indexes and the values. */
    INDEX_MESSAGES,
    /** The same with the targets' ids. */
    ID_MESSAGES,
    /** The first of the types whose data the channel's kind defines. */
    KIND_DEFINED_0,
    KIND_DEFINED_1,
    KIND_DEFINED_2;

    public boolean isSubscription() {
      return this == SLOTS || this == PREDICTABLE_SLOTS;
    }

    public boolean hasSlotValues() {
      return this == VALUES || hasDifferences();
    }

    public boolean hasDifferences() {
      return this == DIFFERENCES || this == RESIDUALS || this == CHANGES;
    }

    /** Returns the key of a log entry of this type. */
    public long getEntryKey(int partitionIndex, int channel) {
      return ((long) partitionIndex * Long.SIZE + channel) * TYPES.length + ordinal();
    }
  }

  /** Writes one payload on a compute thread. */
  @FunctionalInterface
  public interface Builder {
    NativeBuffer buildPayload();
  }

  /**
   * Reads the header of a pinned payload, and unpins it. Throws IndexOutOfBoundsException if the
   * header is truncated or out of range, or if slots do not ascend.
   */
  public static Chunk takePayload(NativeBuffer payload) {
    Type type = readType(payload);
    long address = payload.getAddress();
    int channel = getInt(address, 1);
    int count = getInt(address, 3);
    int offset = Objects.checkFromIndexSize(getInt(address, 2), count, Integer.MAX_VALUE);
    long data = address + HEADER_BYTES;
    long dataBytes = payload.getSize() - HEADER_BYTES;
    int maxSlot = type.isSubscription() ? checkSlots(data, dataBytes, count) : 0;
    payload.unpin();
    return new Chunk(type, channel, offset, count, data, dataBytes, payload, maxSlot);
  }

  /** Returns the type in the header of a pinned payload. */
  public static Type readType(NativeBuffer payload) {
    Objects.checkFromIndexSize(0, HEADER_BYTES, payload.getSize());
    return TYPES[getInt(payload.getAddress(), 0)];
  }

  /** Returns a chunk with the same payload and {@code newType}. */
  public Chunk withType(Type newType) {
    return new Chunk(newType, channel, offset, count, data, dataBytes, payload, maxSlot);
  }

  /** Returns a chunk of {@link Type#SLOTS} with only the inbox entries {@code [start, end)}. */
  Chunk withRange(int start, int end) {
    Objects.checkFromIndexSize((long) start - offset, (long) end - start, count);
    return new Chunk(type, channel, start, end - start, data, dataBytes, payload, maxSlot);
  }

  /** Returns the index of the entry {@link #offset} in the pinned data. See {@link #withRange}. */
  public int getFirstIndex() {
    return offset - getInt(payload.getAddress(), 2);
  }

  /** Closes the payload, unless its reader has. */
  public void closePayload() {
    if (!payload.isClosed()) {
      payload.close();
    }
  }

  /** Throws IndexOutOfBoundsException unless the data has at least {@code minBytes}. */
  public void checkSize(long minBytes) {
    if (dataBytes < minBytes) {
      throw new IndexOutOfBoundsException(
          "a %s chunk with count %d has %d bytes of data, expected at least %d"
              .formatted(type, count, dataBytes, minBytes));
    }
  }

  /** Requires {@code count} ascending slots at {@code data}, and returns the last. */
  private static int checkSlots(long data, long dataBytes, int count) {
    SlotList slots = new SlotList(data);
    slots.checkSlots(Objects.checkIndex(count - 1, MAX_VALUE_COUNT) + 1, dataBytes);
    return slots.getLastSlot();
  }

  /** Returns a payload with its header written and capacity for {@code dataBytes}. */
  public static NativeBuffer createPayload(
      BufferManager bufferManager, Type type, int channel, int offset, int count, long dataBytes) {
    NativeBuffer payload = bufferManager.acquireBuffer(HEADER_BYTES + dataBytes);
    setInt(payload.getAddress(), 0, type.ordinal());
    setInt(payload.getAddress(), 1, channel);
    setInt(payload.getAddress(), 2, offset);
    setInt(payload.getAddress(), 3, count);
    return payload;
  }
}
