package org.lorvik.engine.preparation.ids;

import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import org.lorvik.engine.graph.StringFileWriter;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.preparation.task.IntArray;

/** Numbers distinct string ids in the order of their first occurrence, as {@link StringEntries}. */
public final class StringTable implements AutoCloseable {
  private static final int INITIAL_SLOT_COUNT = 64;
  private static final int MAX_STAGED_COUNT = 256;
  private static final int PREFETCH_COUNT = 64;

  /** Keeps the word offsets within 32 bits. */
  private static final long MAX_MEMORY_BYTES = 4L << 30;

  /** 6 slots while the table grows. They are freed before the sort allocates 2 records. */
  private static final long OVERHEAD_BYTES_PER_STRING = 48;

  /** Keeps an input from causing collisions. No stored byte depends on it. */
  private final BufferManager manager;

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

  public StringTable(BufferManager manager, long memoryBytes) {
    this.manager = manager;
    this.memoryBytes = Math.min(memoryBytes, MAX_MEMORY_BYTES);
    maxEntryBytes = this.memoryBytes / 5 * 3;
    entries = manager.allocateBuffer(0);
    slots = manager.allocateLongs(INITIAL_SLOT_COUNT, 0);
  }

  public int getStringCount() {
    return stringCount;
  }

  public boolean isFull() {
    return (usedWordCount + stagedWordCount) * Long.BYTES >= maxEntryBytes
        || Math.min(entries.getSize(), maxEntryBytes)
                + (stringCount + stagedCount) * OVERHEAD_BYTES_PER_STRING
            >= memoryBytes;
  }

  public boolean canStageEdge() {
    return stagedCount + 2 <= MAX_STAGED_COUNT && !isFull();
  }

  /** Copies a string, and returns its index in the result of {@link #numberStagedStrings}. */
  public int stageString(byte[] bytes, int start, int length) {
    int wordCount = StringEntries.countWords(length);
    stagedHashes[stagedCount] =
        StringEntries.writeEntry(bytes, start, length, reserveWords(wordCount), seed);
    stagedWordCount += wordCount;
    return stagedCount++;
  }

  /** Adds the staged strings that are new, and returns a reused array with the numbers of all. */
  public int[] numberStagedStrings() {
    while (stringCount + stagedCount > slotMask / 2) {
      growSlots();
    }
    long slotsAddress = slots.getAddress();
    findLikelyEntries(slotsAddress, slotMask, stagedHashes, stagedCount, prefetchedOffsets);
    prefetchEntries(stagedCount);
    long candidate = getEntryAddress(usedWordCount);
    for (int index = 0; index < stagedCount; index++) {
      int wordCount = StringEntries.countWords(NativeMemory.getInt(candidate, 0));
      stagedNumbers[index] = findOrAddEntry(candidate, wordCount, stagedHashes[index]);
      candidate += (long) wordCount * Long.BYTES;
    }
    stagedCount = 0;
    stagedWordCount = 0;
    return stagedNumbers;
  }

  /** Writes the strings in ascending order, stores their numbers, and empties the table. */
  public void transferStrings(StringFileWriter writer, IntArray numbersByRank) throws IOException {
    replaceSlots(manager.allocateLongs(INITIAL_SLOT_COUNT, 0));
    try (NativeBuffer records =
        manager.allocateBuffer(2L * stringCount * StringEntries.RECORD_BYTES)) {
      long address = records.getAddress();
      long offset = 1;
      for (int index = 0; index < stringCount; index++) {
        StringEntries.setEntry(address, index, getEntryAddress(offset));
        offset += StringEntries.countWords(NativeMemory.getInt(getEntryAddress(offset), 0));
      }
      StringEntries.sortRecords(address, stringCount);
      for (int first = 0; first < stringCount; first += PREFETCH_COUNT) {
        writeRecords(address, first, writer, numbersByRank);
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

  private void writeRecords(
      long records, int first, StringFileWriter writer, IntArray numbersByRank) throws IOException {
    int count = Math.min(PREFETCH_COUNT, stringCount - first);
    for (int index = 0; index < count; index++) {
      prefetchedOffsets[index] =
          (StringEntries.getEntry(records, first + index) - entries.getAddress()) / Long.BYTES;
    }
    prefetchEntries(count);
    byte[] bytes = new byte[0];
    for (int index = 0; index < count; index++) {
      long entry = getEntryAddress(prefetchedOffsets[index]);
      bytes = StringEntries.readEntry(entry, bytes);
      writer.addString(bytes, NativeMemory.getInt(entry, 0), 0);
      numbersByRank.setValue(first + index, NativeMemory.getInt(entry, 1));
    }
  }

  /** Sets each offset to that of an entry with the hash in its first two slots, or to 0. */
  private static void findLikelyEntries(
      long slotsAddress, int slotMask, int[] hashes, int count, long[] offsets) {
    for (int index = 0; index < count; index++) {
      int hash = hashes[index];
      offsets[index] =
          Math.max(
              selectOffset(NativeMemory.getLong(slotsAddress, hash & slotMask), hash),
              selectOffset(NativeMemory.getLong(slotsAddress, (hash + 1) & slotMask), hash));
    }
  }

  private static int selectOffset(long slotContent, int hash) {
    long equalMask = ((slotContent >>> 32 ^ Integer.toUnsignedLong(hash)) - 1) >>> 32;
    return (int) (slotContent & equalMask);
  }

  /** Loads the first 96 bytes of the entries at the prefetched offsets. */
  private void prefetchEntries(int count) {
    long address = entries.getAddress();
    long[] offsets = prefetchedOffsets;
    int lastOffset = (int) usedWordCount - 1;
    long bits = 0;
    for (int index = 0; index < count; index++) {
      int offset = (int) offsets[index];
      bits |=
          NativeMemory.getLong(address, offset)
              | NativeMemory.getLong(address, Math.min(offset + 5, lastOffset))
              | NativeMemory.getLong(address, Math.min(offset + 11, lastOffset));
    }
    prefetchedBits = bits;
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
      entries =
          StringEntries.growBuffer(entries, endOffset * Long.BYTES, requiredBytes, maxEntryBytes);
    }
    return getEntryAddress(endOffset);
  }

  private void growSlots() {
    int newMask = 2 * slotMask + 1;
    NativeBuffer larger = manager.allocateLongs(newMask + 1, 0);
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
