package org.lorvik.engine.channel.gather;

import static org.lorvik.engine.memory.NativeMemory.getByte;
import static org.lorvik.engine.memory.NativeMemory.getInt;
import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.getUnsignedShort;
import static org.lorvik.engine.memory.NativeMemory.setInt;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;

/**
 * The inbox entries that many of a shard's partitions read, in one array that stays in the CPU
 * cache. The other, private ghosts are staged once per partition. See journal/shared-imports.md.
 *
 * <p>A partition first fills all its ghosts from the shared array, with a 16-bit step in it per
 * ghost, and then overwrites the private ones, with a 16-bit gap between each two.
 */
final class SharedGhosts implements AutoCloseable {
  private static final int MAX_ENTRY_COUNT = 3 << 18;
  private static final int MIN_READER_COUNT = 3;
  private static final int MAX_READER_COUNT = 255;
  // A private ghost costs more here than without sharing, so at most one in this many may be.
  private static final int MIN_GHOSTS_PER_PRIVATE = 3;
  private static final int MAX_STEP = Character.MAX_VALUE;
  private static final int COUNTING_RANGE_LENGTH = 1 << 18;

  // A bit per inbox entry.
  private final long[] isShared;
  private final int entryCount;

  private final int[] firstSteps;
  private final NativeBuffer storage;
  private final long steps;
  private final NativeBuffer[] gaps;

  private SharedGhosts(GhostList[] lists, long[] isShared) {
    this.isShared = isShared;
    this.entryCount = Arrays.stream(isShared).mapToInt(Long::bitCount).sum();
    this.firstSteps = new int[lists.length + 1];
    this.gaps = new NativeBuffer[lists.length];
    for (int index = 0; index < lists.length; index++) {
      firstSteps[index + 1] = Math.addExact(firstSteps[index], lists[index].getLength());
    }
    long valueBytes = (long) entryCount * Long.BYTES;
    this.storage =
        NativeBuffer.allocate(valueBytes + (long) firstSteps[lists.length] * Character.BYTES);
    this.steps = storage.getAddress() + valueBytes;
  }

  /** Selects the entries with the most readers. Returns null if they serve too few ghosts. */
  static @Nullable SharedGhosts selectEntries(
      GhostList[] lists, int inboxLength, ParallelExecutor executor) {
    long ghostCount = Arrays.stream(lists).mapToLong(GhostList::getLength).sum();
    if (ghostCount <= (long) MIN_READER_COUNT * inboxLength) {
      return null;
    }
    try (NativeBuffer buffer =
        NativeBuffer.allocateLongs(Math.ceilDiv(inboxLength, Long.BYTES), 0)) {
      long counts = buffer.getAddress();
      int rangeCount = Math.ceilDiv(inboxLength, COUNTING_RANGE_LENGTH);
      int[][] histograms = new int[rangeCount][];
      executor.runLoop(
          rangeCount,
          (_, range) -> histograms[range] = countReaders(lists, range, inboxLength, counts));
      int minReaderCount = 0;
      long privateCount = 0;
      for (int selectedCount = inboxLength;
          minReaderCount < MIN_READER_COUNT
              || (selectedCount > MAX_ENTRY_COUNT && minReaderCount < MAX_READER_COUNT);
          minReaderCount++) {
        for (int[] histogram : histograms) {
          selectedCount -= histogram[minReaderCount];
          privateCount += (long) histogram[minReaderCount] * minReaderCount;
        }
      }
      return privateCount > ghostCount / MIN_GHOSTS_PER_PRIVATE
          ? null
          : new SharedGhosts(lists, markEntries(counts, inboxLength, minReaderCount));
    }
  }

  /** Returns the shared entries' inbox indexes. The caller closes the list. */
  GhostList listEntries() {
    return GhostList.fromIndexes(BitSet.valueOf(isShared).stream().toArray());
  }

  /**
   * Writes every partition's steps and gaps, and leaves only the private ghosts in {@code lists}.
   */
  void extractGhosts(GhostList[] lists, ParallelExecutor executor) {
    int[] firstRanks = new int[isShared.length];
    for (int word = 1; word < isShared.length; word++) {
      firstRanks[word] = firstRanks[word - 1] + Long.bitCount(isShared[word - 1]);
    }
    executor.runLoop(
        lists.length,
        (_, index) -> {
          char[] listGaps = encodeGhosts(lists[index], firstRanks, getSteps(index));
          long size = (long) lists[index].getLength() * Character.BYTES;
          gaps[index] = NativeBuffer.allocate(size);
          MemorySegment.copy(MemorySegment.ofArray(listGaps), 0, gaps[index].getSegment(), 0, size);
        });
  }

  /** Lets {@code writer} put a superstep's shared values at an address. */
  void updateValues(LongConsumer writer) {
    writer.accept(storage.getAddress());
  }

  /** Writes a partition's shared ghosts to {@code target}, and arbitrary values between them. */
  void gatherGhosts(int partitionIndex, long target) {
    long partitionSteps = getSteps(partitionIndex);
    long values = storage.getAddress();
    int count = getGhostCount(partitionIndex);
    int position = 0;
    for (int index = 0; index < count; index++) {
      position += getUnsignedShort(partitionSteps, index);
      setLong(target, index, getLong(values, position));
    }
  }

  /**
   * Writes {@code count} private ghosts of a partition, from its {@code first} on, to {@code
   * target}, and returns the index of the last.
   *
   * @param previousIndex the previous call's result, or 0
   */
  int scatterGhosts(
      int partitionIndex, int first, int count, long source, long target, int previousIndex) {
    long runGaps = gaps[partitionIndex].getAddress() + (long) first * Character.BYTES;
    int ghostIndex = previousIndex;
    for (int index = 0; index < count; index++) {
      ghostIndex += getUnsignedShort(runGaps, index);
      setLong(target, ghostIndex, getLong(source, index));
    }
    return ghostIndex;
  }

  @Override
  public void close() {
    storage.close();
    Arrays.stream(gaps).filter(Objects::nonNull).forEach(NativeBuffer::close);
  }

  /** Counts the readers of one range of entries, and returns the number of entries by count. */
  private static int[] countReaders(GhostList[] lists, int range, int inboxLength, long counts) {
    int startEntry = range * COUNTING_RANGE_LENGTH;
    int endEntry = startEntry + Math.min(COUNTING_RANGE_LENGTH, inboxLength - startEntry);
    for (GhostList list : lists) {
      int start = DenseInbox.findSlot(list.getAddress(), 0, list.getLength(), startEntry);
      int end = DenseInbox.findSlot(list.getAddress(), start, list.getLength(), endEntry);
      incrementCounts(list.getAddress(), start, end, counts);
    }
    int[] histogram = new int[MAX_READER_COUNT + 1];
    for (int entry = startEntry; entry < endEntry; entry++) {
      histogram[Byte.toUnsignedInt(getByte(counts, entry))]++;
    }
    return histogram;
  }

  private static void incrementCounts(long entries, int start, int end, long counts) {
    for (int index = start; index < end; index++) {
      int entry = getInt(entries, index);
      int count = Byte.toUnsignedInt(getByte(counts, entry)) + 1;
      NativeMemory.setByte(counts, entry, (byte) (count - count / (MAX_READER_COUNT + 1)));
    }
  }

  private static long[] markEntries(long counts, int inboxLength, int minReaderCount) {
    long[] words = new long[Math.ceilDiv(inboxLength, Long.SIZE)];
    for (int entry = 0; entry < inboxLength; entry++) {
      long isSelected = (minReaderCount - 1L - Byte.toUnsignedInt(getByte(counts, entry))) >>> 63;
      words[entry >>> 6] |= isSelected << entry;
    }
    return words;
  }

  /** Writes the steps to {@code target}, and returns the gaps. */
  private char[] encodeGhosts(GhostList list, int[] firstRanks, long target) {
    long entries = list.getAddress();
    char[] listGaps = new char[list.getLength()];
    int position = 0;
    int gap = 0;
    int privateCount = 0;
    for (int index = 0; index < listGaps.length; index++) {
      int entry = getInt(entries, index);
      long word = isShared[entry >>> 6];
      int rank = firstRanks[entry >>> 6] + Long.bitCount(word & (1L << entry) - 1);
      int step = Math.min(Math.min(rank, entryCount - 1) - position, MAX_STEP);
      position += step;
      // A ghost is also private if it is beyond the longest step, or ends the longest gap.
      int isPrivate =
          (int) (~word >>> entry & 1) | ((position - rank) | (MAX_STEP - 1 - gap)) >>> 31;
      NativeMemory.setUnsignedShort(target, index, step);
      setInt(entries, privateCount, entry);
      listGaps[privateCount] = (char) gap;
      privateCount += isPrivate;
      gap = (gap & (isPrivate - 1)) + 1;
    }
    list.truncateLength(privateCount);
    return listGaps;
  }

  private int getGhostCount(int partitionIndex) {
    return firstSteps[partitionIndex + 1] - firstSteps[partitionIndex];
  }

  private long getSteps(int partitionIndex) {
    return steps + (long) firstSteps[partitionIndex] * Character.BYTES;
  }
}
