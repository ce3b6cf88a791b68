package org.lorvik.engine.exchange;

import static org.lorvik.engine.memory.NativeMemory.getInt;
import static org.lorvik.engine.memory.NativeMemory.setInt;

import org.lorvik.engine.memory.NativeBuffer;

/**
 * The export slots that one partition reads. It first holds each slot's offset in its window of the
 * slot space, and then, once the shard's inbox is built, each slot's index in that inbox.
 */
final class ImportList implements AutoCloseable {
  private final NativeBuffer entries;
  private final int[] windowStarts;

  ImportList(long[] slots, int windowBits, int windowCount) {
    entries = NativeBuffer.allocate((long) slots.length * Integer.BYTES);
    windowStarts = new int[windowCount + 1];
    int index = 0;
    for (int window = 0; window < windowCount; window++) {
      long firstSlot = (long) window << windowBits;
      long endSlot = firstSlot + (1L << windowBits);
      for (; index < slots.length && slots[index] < endSlot; index++) {
        setInt(entries.getAddress(), index, (int) (slots[index] - firstSlot));
      }
      windowStarts[window + 1] = index;
    }
  }

  long getAddress() {
    return entries.getAddress();
  }

  /** Sets the bit of each slot in the window. */
  void markSlots(int window, long[] bits) {
    for (int index = windowStarts[window]; index < windowStarts[window + 1]; index++) {
      int offset = getInt(entries.getAddress(), index);
      bits[offset >>> 6] |= 1L << offset;
    }
  }

  /** Replaces each slot in the window by its inbox index. {@code ranks} has each word's first. */
  void resolveSlots(int window, long[] bits, int[] ranks) {
    for (int index = windowStarts[window]; index < windowStarts[window + 1]; index++) {
      int offset = getInt(entries.getAddress(), index);
      int rank = ranks[offset >>> 6] + Long.bitCount(bits[offset >>> 6] & ((1L << offset) - 1));
      setInt(entries.getAddress(), index, rank);
    }
  }

  @Override
  public void close() {
    entries.close();
  }
}
