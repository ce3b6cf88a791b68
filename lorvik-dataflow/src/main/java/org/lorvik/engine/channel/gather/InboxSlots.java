package org.lorvik.engine.channel.gather;

import static org.lorvik.engine.memory.NativeMemory.getInt;
import static org.lorvik.engine.memory.NativeMemory.setInt;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.lorvik.engine.exchange.Chunk;
import org.lorvik.engine.exchange.SlotList;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;

/**
 * The low 32 bits of each inbox entry's slot, in one evictable buffer per block: first as int32,
 * and after {@link #packBlock} as a {@link SlotList}.
 */
final class InboxSlots implements AutoCloseable {
  private final BufferManager manager;
  private final int entryCount;
  private final int blockLength;
  // A block is null until its first write.
  private final AtomicReferenceArray<NativeBuffer> blocks;
  private final int[] firstSlots;

  InboxSlots(BufferManager manager, int entryCount, int blockLength) {
    this.manager = manager;
    this.entryCount = entryCount;
    this.blockLength = blockLength;
    this.firstSlots = new int[Math.ceilDiv(entryCount, blockLength)];
    this.blocks = new AtomicReferenceArray<>(firstSlots.length);
  }

  /**
   * Sets the entries {@code [start, end)} from {@code slots}. Threads may write disjoint ranges.
   */
  void writeSlots(int start, int end, IntSupplier slots) {
    for (int entry = start; entry < end; ) {
      int block = entry / blockLength;
      int offset = entry % blockLength;
      int count = Math.min(end - entry, blockLength - offset);
      NativeBuffer buffer = pinBlock(block);
      for (int index = 0; index < count; index++) {
        setInt(buffer.getAddress(), offset + index, slots.getAsInt());
      }
      if (offset == 0) {
        firstSlots[block] = getInt(buffer.getAddress(), 0);
      }
      buffer.unpin();
      entry += count;
    }
  }

  int getBlockCount() {
    return firstSlots.length;
  }

  /** Called once per block, after the last write. */
  void packBlock(int block) {
    NativeBuffer slots = pinBlock(block);
    int count = (int) (slots.getSize() / Integer.BYTES);
    NativeBuffer packed =
        manager.allocateBuffer(SlotList.getEncodedSize(slots.getAddress(), count));
    SlotList.encodeSlots(slots.getAddress(), count, packed.getAddress());
    blocks.getAndSet(block, packed).close();
    packed.sealContent().unpin();
  }

  /**
   * Returns a payload that subscribes to {@code count} entries of one block, from {@code offset}
   * on.
   */
  NativeBuffer createSubscription(Chunk.Type type, int channel, int offset, int count) {
    NativeBuffer buffer = pinBlock(offset / blockLength);
    try {
      SlotList slots = new SlotList(buffer.getAddress());
      int start = offset % blockLength;
      long size = slots.getRangeSize(start, start + count);
      NativeBuffer payload = Chunk.createPayload(manager, type, channel, offset, count, size);
      slots.copyRange(start, start + count, payload.getAddress() + Chunk.HEADER_BYTES);
      return payload;
    } finally {
      buffer.unpin();
    }
  }

  /** Like {@link SlotList#findIndex}, for the entries {@code [start, end)}. It pins one block. */
  int findSlot(int start, int end, int slot) {
    if (start == end) {
      return start;
    }
    int block = start / blockLength;
    while (block < (end - 1) / blockLength && firstSlots[block + 1] - slot <= 0) {
      block++;
    }
    int first = block * blockLength;
    NativeBuffer buffer = pinBlock(block);
    int offset =
        new SlotList(buffer.getAddress())
            .findIndex(Math.max(0, start - first), Math.min(blockLength, end - first), slot);
    buffer.unpin();
    return first + offset;
  }

  @Override
  public void close() {
    IntStream.range(0, blocks.length())
        .mapToObj(blocks::get)
        .filter(Objects::nonNull)
        .forEach(NativeBuffer::close);
  }

  private NativeBuffer pinBlock(int block) {
    if (blocks.get(block) == null) {
      NativeBuffer created =
          manager.allocateBuffer(
              (long) Math.min(blockLength, entryCount - block * blockLength) * Integer.BYTES);
      if (blocks.compareAndSet(block, null, created)) {
        return created;
      }
      created.close();
    }
    NativeBuffer buffer = blocks.get(block);
    buffer.pin();
    return buffer;
  }
}
