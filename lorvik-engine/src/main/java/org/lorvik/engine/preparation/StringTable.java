package org.lorvik.engine.preparation;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.lorvik.engine.graph.StringFileWriter;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.preparation.sort.RadixSort;
import org.lorvik.formats.generator.SplitMix;
import org.lorvik.formats.input.StringId;

/**
 * Numbers distinct string ids in the order of their first occurrence, off the heap.
 *
 * <p>An entry is two int32 (length, number) and the bytes, padded to whole words with at least one
 * zero. Ids hold no zero byte, so words compare like the strings, and no comparison needs a length.
 */
final class StringTable implements AutoCloseable {
  private static final int INITIAL_SLOT_COUNT = 64;
  private static final long SORT_RECORD_BYTES = 2 * Long.BYTES;

  /** 6 slots while the table grows. They are freed before the sort allocates 2 records. */
  private static final long OVERHEAD_BYTES_PER_STRING = 48;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private record Range(int start, int count, int wordIndex) {}

  /** Keeps an input from causing collisions. No stored byte depends on it. */
  private final long seed = ThreadLocalRandom.current().nextLong();

  private NativeBuffer entries;

  /** Per slot: 32 bits of the hash, and the entry's offset in words. 0 is a free slot. */
  private NativeBuffer slots;

  private int slotMask = INITIAL_SLOT_COUNT - 1;
  private long usedWordCount = 1;
  private int stringCount;

  StringTable() {
    entries = NativeBuffer.allocate(0);
    slots = NativeBuffer.allocateLongs(INITIAL_SLOT_COUNT, 0);
  }

  int getStringCount() {
    return stringCount;
  }

  /** Returns the peak memory of the strings so far, including a growing buffer's two copies. */
  long getMemoryBytes() {
    return usedWordCount * Long.BYTES * 5 / 2 + stringCount * OVERHEAD_BYTES_PER_STRING;
  }

  /** Returns the number of {@code id}, which is the string count if it is new. */
  int addString(StringId id) {
    int wordCount = id.getLength() / Long.BYTES + 1;
    long candidate = reserveWords(1 + wordCount);
    int hash = copyAndHash(id, candidate);
    long slotsAddress = slots.getAddress();
    int slot = hash & slotMask;
    for (long content;
        (content = NativeMemory.getLong(slotsAddress, slot)) != 0;
        slot = (slot + 1) & slotMask) {
      if ((int) (content >>> 32) == hash) {
        long entry = getEntryAddress(content & 0xffff_ffffL);
        if (areEqual(entry, candidate, wordCount)) {
          return NativeMemory.getInt(entry, 1);
        }
      }
    }
    NativeMemory.setInt(candidate, 0, id.getLength());
    NativeMemory.setInt(candidate, 1, stringCount);
    NativeMemory.setLong(slotsAddress, slot, (long) hash << 32 | usedWordCount);
    usedWordCount += 1 + wordCount;
    if (++stringCount > slotMask / 2) {
      growSlots();
    }
    return stringCount - 1;
  }

  /** Writes the strings in ascending order with their numbers, and empties the table. */
  void transferStrings(StringFileWriter writer) throws IOException {
    replaceSlots(NativeBuffer.allocateLongs(INITIAL_SLOT_COUNT, 0));
    try (NativeBuffer records = NativeBuffer.allocate(2L * stringCount * SORT_RECORD_BYTES)) {
      long address = records.getAddress();
      long offset = 1;
      for (int index = 0; index < stringCount; index++) {
        NativeMemory.setLong(address + index * SORT_RECORD_BYTES, 1, offset);
        offset += 2 + NativeMemory.getInt(getEntryAddress(offset), 0) / Long.BYTES;
      }
      sortRecords(address, address + stringCount * SORT_RECORD_BYTES);
      MemorySegment segment = entries.getSegment();
      byte[] bytes = new byte[0];
      for (int index = 0; index < stringCount; index++) {
        offset = NativeMemory.getLong(address + index * SORT_RECORD_BYTES, 1);
        int length = NativeMemory.getInt(getEntryAddress(offset), 0);
        bytes = length > bytes.length ? new byte[2 * length] : bytes;
        MemorySegment.copy(
            segment, ValueLayout.JAVA_BYTE, (offset + 1) * Long.BYTES, bytes, 0, length);
        writer.addString(bytes, length, NativeMemory.getInt(getEntryAddress(offset), 1));
      }
    }
    usedWordCount = 1;
    stringCount = 0;
  }

  @Override
  public void close() {
    entries.close();
    slots.close();
  }

  /** Sorts records (word, entry offset) by the first word, each tie by the next word, and so on. */
  private void sortRecords(long records, long scratch) {
    RadixSort sort = new RadixSort(2, 2);
    ArrayDeque<Range> ranges = new ArrayDeque<>(List.of(new Range(0, stringCount, 1)));
    while (!ranges.isEmpty()) {
      Range range = ranges.pop();
      long first = records + range.start() * SORT_RECORD_BYTES;
      for (long index = 0; index < range.count(); index++) {
        long entry = getEntryAddress(NativeMemory.getLong(first, 2 * index + 1));
        long word = NativeMemory.getLong(entry, range.wordIndex());
        NativeMemory.setLong(first, 2 * index, Long.reverseBytes(word) ^ Long.MIN_VALUE);
      }
      sort.sortRecords(first, scratch, range.count());
      int tieStart = 0;
      for (int index = 1; index <= range.count(); index++) {
        if (index == range.count()
            || NativeMemory.getLong(first, 2L * index)
                != NativeMemory.getLong(first, 2L * tieStart)) {
          if (index - tieStart > 1) {
            ranges.push(
                new Range(range.start() + tieStart, index - tieStart, range.wordIndex() + 1));
          }
          tieStart = index;
        }
      }
    }
  }

  private int copyAndHash(StringId id, long entry) {
    byte[] bytes = id.getBytes();
    int offset = id.getOffset();
    int wholeWordCount = id.getLength() / Long.BYTES;
    long hash = seed;
    for (int index = 0; index < wholeWordCount; index++, offset += Long.BYTES) {
      long word = (long) WORDS.get(bytes, offset);
      NativeMemory.setLong(entry, 1L + index, word);
      hash = SplitMix.mixBits(hash ^ word);
    }
    long lastWord = 0;
    for (int index = id.getLength() % Long.BYTES - 1; index >= 0; index--) {
      lastWord = lastWord << 8 | (bytes[offset + index] & 255L);
    }
    NativeMemory.setLong(entry, 1L + wholeWordCount, lastWord);
    return (int) SplitMix.mixBits(hash ^ lastWord);
  }

  private static boolean areEqual(long entry, long candidate, int wordCount) {
    for (int index = 1; index <= wordCount; index++) {
      if (NativeMemory.getLong(entry, index) != NativeMemory.getLong(candidate, index)) {
        return false;
      }
    }
    return true;
  }

  private long reserveWords(int wordCount) {
    long requiredBytes = (usedWordCount + wordCount) * Long.BYTES;
    if (requiredBytes > entries.getSize()) {
      NativeBuffer larger = NativeBuffer.allocate(requiredBytes + requiredBytes / 2);
      NativeMemory.copyBytes(
          entries.getAddress(),
          larger.getAddress(),
          Math.min(entries.getSize(), usedWordCount * Long.BYTES));
      entries.close();
      entries = larger;
    }
    return getEntryAddress(usedWordCount);
  }

  private void growSlots() {
    int newMask = 2 * slotMask + 1;
    NativeBuffer larger = NativeBuffer.allocateLongs(newMask + 1, 0);
    for (int oldSlot = 0; oldSlot <= slotMask; oldSlot++) {
      long content = NativeMemory.getLong(slots.getAddress(), oldSlot);
      if (content != 0) {
        int slot = (int) (content >>> 32) & newMask;
        while (NativeMemory.getLong(larger.getAddress(), slot) != 0) {
          slot = (slot + 1) & newMask;
        }
        NativeMemory.setLong(larger.getAddress(), slot, content);
      }
    }
    replaceSlots(larger);
  }

  private void replaceSlots(NativeBuffer newSlots) {
    slots.close();
    slots = newSlots;
    slotMask = (int) (newSlots.getSize() / Long.BYTES) - 1;
  }

  private long getEntryAddress(long wordOffset) {
    return entries.getAddress() + wordOffset * Long.BYTES;
  }
}
