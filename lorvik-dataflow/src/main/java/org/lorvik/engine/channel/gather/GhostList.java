package org.lorvik.engine.channel.gather;

import static org.lorvik.engine.memory.NativeMemory.getInt;
import static org.lorvik.engine.memory.NativeMemory.setInt;

import java.lang.foreign.MemorySegment;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;

/**
 * The export slots that one partition reads. It first holds each slot's offset in its window of the
 * slot space, and then, once the shard's inbox is built, each slot's index in that inbox.
 */
public final class GhostList implements AutoCloseable {
  private final NativeBuffer entries;
  private final int[] windowStarts;

  /** Takes {@code entries}, which has space for one int32 per slot. */
  GhostList(NativeBuffer entries, long[] slots, int windowBits, int windowCount) {
    this(entries, windowCount);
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

  private GhostList(NativeBuffer entries, int windowCount) {
    this.entries = entries;
    this.windowStarts = new int[windowCount + 1];
  }

  /** Returns a list that already holds its inbox {@code indexes}. */
  public static GhostList fromIndexes(int[] indexes) {
    NativeBuffer entries = NativeBuffer.allocate((long) indexes.length * Integer.BYTES);
    entries.getSegment().copyFrom(MemorySegment.ofArray(indexes));
    return new GhostList(entries, /* windowCount= */ 0);
  }

  long getAddress() {
    return entries.getAddress();
  }

  int getLength() {
    return (int) (entries.getSize() / Integer.BYTES);
  }

  void truncateLength(int length) {
    entries.truncateSize((long) length * Integer.BYTES);
  }

  /** Adds the number of resolved indexes in each block of the inbox to {@code counts}. */
  void countByBlock(int blockLength, int[] counts) {
    int end = getLength();
    int start = 0;
    for (int block = 0; block < counts.length; block++) {
      int next = DenseInbox.findSlot(entries.getAddress(), start, end, (block + 1) * blockLength);
      counts[block] = next - start;
      start = next;
    }
  }

  /** Writes each resolved index's offset in its block to that block's run in {@code target}. */
  void writeBlockOffsets(int blockLength, int[] runStarts, int[] runEnds, long target) {
    long source = entries.getAddress();
    for (int block = 0; block < runStarts.length; block++) {
      int firstIndex = block * blockLength;
      for (int position = runStarts[block]; position < runEnds[block]; position++) {
        NativeMemory.setUnsignedShort(target, position, getInt(source, 0) - firstIndex);
        source += Integer.BYTES;
      }
    }
  }

  void markSlots(int window, SlotWindow marks) {
    for (int index = windowStarts[window]; index < windowStarts[window + 1]; index++) {
      marks.markSlot(getInt(entries.getAddress(), index));
    }
  }

  /** Replaces each slot in the window by its inbox index. */
  void resolveSlots(int window, SlotWindow marks) {
    for (int index = windowStarts[window]; index < windowStarts[window + 1]; index++) {
      setInt(entries.getAddress(), index, marks.getRank(getInt(entries.getAddress(), index)));
    }
  }

  @Override
  public void close() {
    entries.close();
  }
}
