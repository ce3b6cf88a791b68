package org.lorvik.engine.channel.gather;

import static org.lorvik.engine.memory.NativeMemory.getUnsignedShort;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.exchange.Chunk;
import org.lorvik.engine.exchange.SlotList;
import org.lorvik.engine.exchange.TransferSender;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.CompilationBarrier;
import org.lorvik.engine.memory.NativeBuffer;

/**
 * Builds one subscriber's payloads for a range of slots, one partition at a time, and sends each
 * once it is full. Slots are truncated to 32 bits, so they are compared by their difference.
 */
final class SlotWriter implements AutoCloseable {
  private static final int FIRST_SEARCH_LENGTH = 16;

  private final Subscriber subscriber;
  private final PayloadEncoder encoder;
  private final Chunk.Type type;
  private final TransferSender transfers;
  private final int endSlot;
  private final int maxCount;
  private final boolean keepsPins;
  private int nextChunkIndex;
  private @Nullable NativeBuffer subscription;
  private @Nullable NativeBuffer payload;
  private boolean isPinned;

  // The current payload's slots: their list, their first index in it, and the next one's segment.
  private SlotList slots = new SlotList(0);
  private int firstIndex;
  private int segment;

  private int count;
  private int writtenCount;
  private int unwrittenSlot;

  private int channel;
  private int offset;

  /**
   * Creates a writer of the subscribed slots in {@code [startSlot, endSlot)}.
   *
   * @param maxCount the most values in a payload
   * @param keepsPins whether the current payload and its slots stay pinned between partitions
   */
  SlotWriter(
      Subscriber subscriber,
      PayloadEncoder encoder,
      Chunk.Type type,
      TransferSender transfers,
      int startSlot,
      int endSlot,
      int maxCount,
      boolean keepsPins) {
    this.maxCount = maxCount;
    this.keepsPins = keepsPins;
    this.subscriber = subscriber;
    this.encoder = encoder;
    this.type = type;
    this.transfers = transfers;
    this.endSlot = endSlot;
    selectNextChunk(startSlot);
    finishAccess();
  }

  Chunk.Type getType() {
    return type;
  }

  boolean needsSlotBelow(int slot) {
    return writtenCount < count && unwrittenSlot - slot < 0;
  }

  /**
   * Appends the subscribed values of the partition with the slots {@code [firstSlot, nextSlot)}.
   *
   * @param source the partition's {@link SlotCodec} column
   */
  void appendValues(int firstSlot, int nextSlot, long source, BufferManager bufferManager) {
    while (needsSlotBelow(nextSlot)) {
      pinBuffers();
      NativeBuffer current = payload;
      if (current == null) {
        current =
            Chunk.createPayload(
                bufferManager, type, channel, offset, count, encoder.getMaxEncodedSize(count));
        encoder.startPayload(current.getAddress() + Chunk.HEADER_BYTES, count);
        payload = current;
      }
      appendSegment(firstSlot, nextSlot, source);
      if (writtenCount == count) {
        sendPayload(current, bufferManager);
        selectNextChunk(slots.getSlot(segment, firstIndex + count - 1) + 1);
      } else {
        segment += firstIndex + writtenCount == slots.getEnd(segment) ? 1 : 0;
        unwrittenSlot = slots.getSlot(segment, firstIndex + writtenCount);
      }
    }
    finishAccess();
  }

  @Override
  public void close() {
    unpinBuffers();
    if (payload != null) {
      payload.close();
    }
  }

  private void pinBuffers() {
    if (isPinned) {
      return;
    }
    NativeBuffer currentSlots = Objects.requireNonNull(subscription);
    currentSlots.pin();
    try {
      if (payload != null) {
        payload.pin();
      }
    } catch (RuntimeException exception) {
      currentSlots.unpin();
      throw exception;
    }
    isPinned = true;
  }

  private void unpinBuffers() {
    if (isPinned) {
      isPinned = false;
      Objects.requireNonNull(subscription).unpin();
      if (payload != null) {
        payload.unpin();
      }
    }
  }

  private void finishAccess() {
    if (!keepsPins) {
      unpinBuffers();
    }
  }

  /** Appends the current segment's slots below {@code nextSlot}. */
  private void appendSegment(int firstSlot, int nextSlot, long source) {
    long offsets = slots.getOffsetsAddress() + (long) firstIndex * Character.BYTES;
    int base = slots.getBase(segment);
    int start = writtenCount;
    int end =
        findEnd(offsets, Math.min(count, slots.getEnd(segment) - firstIndex), nextSlot - base);
    CompilationBarrier.runSeparately(
        () ->
            encoder.appendSelection(
                source, nextSlot - firstSlot, offsets, firstSlot - base, start, end));
    writtenCount = end;
  }

  /** Searches forwards with doubling steps, which reads only offsets that are about to be used. */
  private int findEnd(long offsets, int segmentEnd, int endOffset) {
    int low = writtenCount;
    int length = FIRST_SEARCH_LENGTH;
    for (;
        low + length < segmentEnd && getUnsignedShort(offsets, low + length) < endOffset;
        length *= 2) {
      low += length;
    }
    for (int high = Math.min(segmentEnd, low + length); low < high; ) {
      int middle = (low + high) >>> 1;
      if (getUnsignedShort(offsets, middle) < endOffset) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private void sendPayload(NativeBuffer current, BufferManager bufferManager) {
    current.truncateSize(Chunk.HEADER_BYTES + encoder.finishPayload());
    payload = null;
    transfers.sendUnorderedChunk(subscriber.shard(), bufferManager.shrinkBuffer(current));
  }

  /** Pins the next chunk of the subscription that has a slot in {@code [startSlot, endSlot)}. */
  private void selectNextChunk(int startSlot) {
    unpinBuffers();
    count = 0;
    writtenCount = 0;
    List<Chunk> chunks = subscriber.chunks();
    for (; nextChunkIndex < chunks.size(); nextChunkIndex++) {
      Chunk chunk = chunks.get(nextChunkIndex);
      if (chunk.maxSlot() - startSlot >= 0) {
        subscription = chunk.payload();
        pinBuffers();
        slots = new SlotList(chunk.data());
        int chunkStart = chunk.getFirstIndex();
        int chunkEnd = chunkStart + chunk.count();
        firstIndex = slots.findIndex(chunkStart, chunkEnd, startSlot);
        int end = slots.findIndex(firstIndex, chunkEnd, endSlot);

        if (firstIndex < end) {
          count = Math.min(maxCount, end - firstIndex);
          segment = slots.findSegment(firstIndex);
          unwrittenSlot = slots.getSlot(segment, firstIndex);

          channel = chunk.channel();
          offset = chunk.offset() + firstIndex - chunkStart;
          return;
        }
        unpinBuffers();
        if (end < chunkEnd) {
          return;
        }
      }
    }
  }
}
