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
  private static final int MAX_STAGED_COUNT = 256;
  private static final int PREFETCH_COUNT = 64;
  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  /** Keeps the word offsets within 32 bits. */
  private static final long MAX_MEMORY_BYTES = 4L << 30;

  private static final long SORT_RECORD_BYTES = 2 * Long.BYTES;

  /** 6 slots while the table grows. They are freed before the sort allocates 2 records. */
  private static final long OVERHEAD_BYTES_PER_STRING = 48;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private record Range(int start, int count, int wordIndex) {}

  /** Keeps an input from causing collisions. No stored byte depends on it. */
  private final long seed = ThreadLocalRandom.current().nextLong();

  private final long memoryBytes;
  private final long maxEntryBytes;

  // The staged strings' entries follow the table's. Looking them up together overlaps their cache
  // misses.
  private final int[] stagedHashes = new int[MAX_STAGED_COUNT];
  private final int[] stagedNumbers = new int[MAX_STAGED_COUNT];
  private final long[] prefetchedOffsets = new long[MAX_STAGED_COUNT];
  private int stagedCount;
  private long stagedWordCount;

  /** Keeps the compiler from removing the loads that prefetch the entries. */
  long prefetchedBits;

  private NativeBuffer entries;

  /** Per slot: 32 bits of the hash, and the entry's offset in words. 0 is a free slot. */
  private NativeBuffer slots;

  private int slotMask = INITIAL_SLOT_COUNT - 1;
  private long usedWordCount = 1;
  private int stringCount;

  StringTable(long memoryBytes) {
    this.memoryBytes = Math.min(memoryBytes, MAX_MEMORY_BYTES);
    maxEntryBytes = this.memoryBytes / 5 * 3;
    entries = NativeBuffer.allocate(0);
    slots = NativeBuffer.allocateLongs(INITIAL_SLOT_COUNT, 0);
  }

  int getStringCount() {
    return stringCount;
  }

  boolean isFull() {
    return (usedWordCount + stagedWordCount) * Long.BYTES >= maxEntryBytes
        || Math.min(entries.getSize(), maxEntryBytes)
                + (stringCount + stagedCount) * OVERHEAD_BYTES_PER_STRING
            >= memoryBytes;
  }

  boolean canStageEdge() {
    return stagedCount + 2 <= MAX_STAGED_COUNT && !isFull();
  }

  /** Copies {@code id}, and returns its index in the result of {@link #numberStagedStrings}. */
  int stageString(StringId id) {
    int wordCount = countEntryWords(id.getLength());
    long entry = reserveWords(wordCount);
    NativeMemory.setInt(entry, 0, id.getLength());
    stagedHashes[stagedCount] = copyAndHash(id, entry);
    stagedWordCount += wordCount;
    return stagedCount++;
  }

  /** Adds the staged strings that are new, and returns a reused array with the numbers of all. */
  int[] numberStagedStrings() {
    while (stringCount + stagedCount > slotMask / 2) {
      growSlots();
    }
    long slotsAddress = slots.getAddress();
    for (int index = 0; index < stagedCount; index++) {
      long content = NativeMemory.getLong(slotsAddress, stagedHashes[index] & slotMask);
      long equalMask = ((content >>> 32 ^ Integer.toUnsignedLong(stagedHashes[index])) - 1) >>> 32;
      prefetchedOffsets[index] = content & equalMask;
    }
    prefetchEntries(stagedCount);
    long candidate = getEntryAddress(usedWordCount);
    for (int index = 0; index < stagedCount; index++) {
      int wordCount = countEntryWords(NativeMemory.getInt(candidate, 0));
      stagedNumbers[index] = findOrAddEntry(candidate, wordCount, stagedHashes[index]);
      candidate += (long) wordCount * Long.BYTES;
    }
    stagedCount = 0;
    stagedWordCount = 0;
    return stagedNumbers;
  }

  /** Writes the strings in ascending order, stores their numbers, and empties the table. */
  void transferStrings(StringFileWriter writer, IntArray numbersByRank) throws IOException {
    replaceSlots(NativeBuffer.allocateLongs(INITIAL_SLOT_COUNT, 0));
    try (NativeBuffer records = NativeBuffer.allocate(2L * stringCount * SORT_RECORD_BYTES)) {
      long address = records.getAddress();
      long offset = 1;
      for (int index = 0; index < stringCount; index++) {
        NativeMemory.setLong(address + index * SORT_RECORD_BYTES, 1, offset);
        offset += countEntryWords(NativeMemory.getInt(getEntryAddress(offset), 0));
      }
      sortRecords(address, address + stringCount * SORT_RECORD_BYTES);
      MemorySegment segment = entries.getSegment();
      byte[] bytes = new byte[0];
      for (int index = 0; index < stringCount; index++) {
        if (index % PREFETCH_COUNT == 0) {
          prefetchRecords(
              address + index * SORT_RECORD_BYTES, Math.min(PREFETCH_COUNT, stringCount - index));
        }
        offset = prefetchedOffsets[index % PREFETCH_COUNT];
        int length = NativeMemory.getInt(getEntryAddress(offset), 0);
        bytes = length > bytes.length ? new byte[2 * length] : bytes;
        MemorySegment.copy(
            segment, ValueLayout.JAVA_BYTE, (offset + 1) * Long.BYTES, bytes, 0, length);
        writer.addString(bytes, length, 0);
        numbersByRank.setValue(index, NativeMemory.getInt(getEntryAddress(offset), 1));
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

  private static int countEntryWords(int length) {
    return 2 + length / Long.BYTES;
  }

  private int findOrAddEntry(long candidate, int wordCount, int hash) {
    long slotsAddress = slots.getAddress();
    int slot = hash & slotMask;
    for (long content;
        (content = NativeMemory.getLong(slotsAddress, slot)) != 0;
        slot = (slot + 1) & slotMask) {
      if ((int) (content >>> 32) == hash) {
        long entry = getEntryAddress(content & 0xffff_ffffL);
        if (areEqual(entry, candidate, wordCount - 1)) {
          return NativeMemory.getInt(entry, 1);
        }
      }
    }
    // The new entry starts at or before the candidate.
    long entry = getEntryAddress(usedWordCount);
    for (int index = 0; index < wordCount; index++) {
      NativeMemory.setLong(entry, index, NativeMemory.getLong(candidate, index));
    }
    NativeMemory.setInt(entry, 1, stringCount);
    NativeMemory.setLong(slotsAddress, slot, (long) hash << 32 | usedWordCount);
    usedWordCount += wordCount;
    return stringCount++;
  }

  private void prefetchRecords(long address, int count) {
    for (int index = 0; index < count; index++) {
      prefetchedOffsets[index] = NativeMemory.getLong(address + index * SORT_RECORD_BYTES, 1);
    }
    prefetchEntries(count);
  }

  /** Loads the first two cache lines of the entries at the prefetched offsets. */
  private void prefetchEntries(int count) {
    long bits = 0;
    for (int index = 0; index < count; index++) {
      long offset = prefetchedOffsets[index];
      bits |=
          NativeMemory.getLong(getEntryAddress(offset), 0)
              | NativeMemory.getLong(getEntryAddress(Math.min(offset + 8, usedWordCount - 1)), 0);
    }
    prefetchedBits = bits;
  }

  /** Sorts records (word, entry offset) by the first word, each tie by the next word, and so on. */
  private void sortRecords(long records, long scratch) {
    RadixSort sort = new RadixSort(2, 1);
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
      hash = ((hash ^ word) * HASH_MULTIPLIER) ^ Math.multiplyHigh(hash ^ word, HASH_MULTIPLIER);
    }
    int lastByteCount = id.getLength() % Long.BYTES;
    long lastWord = 0;
    if (offset + Long.BYTES <= bytes.length) {
      lastWord = (long) WORDS.get(bytes, offset) & ((1L << (Byte.SIZE * lastByteCount)) - 1);
    } else {
      for (int index = lastByteCount - 1; index >= 0; index--) {
        lastWord = lastWord << 8 | (bytes[offset + index] & 255L);
      }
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
    long endOffset = usedWordCount + stagedWordCount;
    long requiredBytes = (endOffset + wordCount) * Long.BYTES;
    if (requiredBytes > entries.getSize()) {
      // The last copy is made early, while the old and the new buffer fit in memory together.
      NativeBuffer larger =
          NativeBuffer.allocate(
              requiredBytes < maxEntryBytes / 16
                  ? 2 * requiredBytes
                  : Math.max(requiredBytes, maxEntryBytes + maxEntryBytes / 16));
      NativeMemory.copyBytes(
          entries.getAddress(),
          larger.getAddress(),
          Math.min(entries.getSize(), endOffset * Long.BYTES));
      entries.close();
      entries = larger;
    }
    return getEntryAddress(endOffset);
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
