package org.lorvik.engine.preparation.order;

import java.io.IOException;
import org.lorvik.engine.graph.BitPacking;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.WordSort;

/**
 * Groups <i>links</i> by key. A link is a vote of one source that a cluster should join a
 * neighboring one, and also a request for the cluster's next label. The index of a key among the
 * distinct ones is its <i>slot</i>.
 *
 * <p>A link has a <i>level</i> l with a probability of 2^-l. A key keeps the links from the highest
 * level on that leaves it {@link #MIN_KEPT_COUNT}, so a hub overloads no task. Applying that rule
 * to parts of the links first does not change its result. A link of level 0 is only a request.
 */
final class LinkTable implements AutoCloseable {
  static final int LEVEL_BITS = 4;
  static final int MAX_LEVEL = (1 << LEVEL_BITS) - 1;
  static final int TAG_BITS = Long.SIZE - VertexKeys.BIT_COUNT - LEVEL_BITS;
  static final int TAG_MASK = (1 << TAG_BITS) - 1;
  private static final int INDEX_BITS = Long.SIZE - VertexKeys.BIT_COUNT;
  private static final int INDEX_MASK = (1 << INDEX_BITS) - 1;
  private static final int MIN_KEPT_COUNT = 256;

  /** A key's offset from the first key, followed by the index of its entry. */
  private final LongArray words;

  /** A link followed by a tag of the caller. The scan replaces the link by its key's slot. */
  private final LongArray entries;

  private final WordSort sort;
  private final RecordBatch batch = new RecordBatch();
  private final long[] gatheredEntries = new long[RecordBatch.CAPACITY];
  private long firstKey;
  private int count;
  private long previousOffset;
  private int slotCount;

  LinkTable(BufferManager manager) {
    words = new LongArray(manager, 0);
    entries = new LongArray(manager, 0);
    sort = new WordSort(manager);
  }

  static long createLink(long neighborLabel, int level) {
    return neighborLabel << LEVEL_BITS | level;
  }

  /** Returns a level of at least 1 for a uniform {@code hash}. */
  static int chooseLevel(long hash) {
    return Math.min(MAX_LEVEL, 1 + Long.numberOfTrailingZeros(hash));
  }

  /** Removes the links. The keys of the next ones are at least {@code newFirstKey}. */
  void clearLinks(long newFirstKey) {
    firstKey = newFirstKey;
    count = 0;
  }

  /** Makes room for {@code addedCount} more links. */
  void reserveLinks(long addedCount) {
    if (count + addedCount > INDEX_MASK) {
      throw new JobFailedException(
          "a clustering task has %d links, but the limit is %d; use --vertex-order id"
              .formatted(count + addedCount, INDEX_MASK));
    }
    words.reserveLength(count + (int) addedCount);
    entries.reserveLength(count + (int) addedCount);
  }

  void addLink(long key, long link, int tag) {
    words.setValue(count, (key - firstKey) << INDEX_BITS | count);
    entries.setValue(count++, link << TAG_BITS | tag);
  }

  int getCount() {
    return count;
  }

  int getSlotCount() {
    return slotCount;
  }

  /** Returns the slot of the link that was added at {@code index}, followed by its tag. */
  long getSlotAndTag(int index) {
    return entries.getValue(index);
  }

  /**
   * Assigns the slots, and scans ascending records (key, link, lowest kept level). Each key, all of
   * which are below {@code endKey}, has at least one.
   */
  void scanLinks(long endKey, BatchSink sink) throws IOException {
    int keyBits = BitPacking.countBits(endKey - firstKey - 1);
    sort.sortWords(words.getBuffer(), count, INDEX_BITS, INDEX_BITS + keyBits, (_, _) -> {});
    previousOffset = -1;
    slotCount = 0;
    for (int start = 0, end; start < count; start = end) {
      int middle = findFrequentKey(start);
      end = findKeyEnd(middle);
      scanRange(start, middle, 1, sink);
      scanRange(middle, end, findMinLevel(middle, end), sink);
    }
    batch.flushRecords(sink);
  }

  @Override
  public void close() {
    words.close();
    entries.close();
    sort.close();
  }

  private long getOffset(int position) {
    return words.getValue(position) >>> INDEX_BITS;
  }

  /** Returns the first position of a key with more than the minimum of links, or the count. */
  private int findFrequentKey(int start) {
    for (int position = start; position < count - MIN_KEPT_COUNT; position++) {
      if (getOffset(position) == getOffset(position + MIN_KEPT_COUNT)) {
        return position;
      }
    }
    return count;
  }

  private int findKeyEnd(int start) {
    int end = start;
    while (end < count && getOffset(end) == getOffset(start)) {
      end++;
    }
    return end;
  }

  private int findMinLevel(int start, int end) {
    int[] countsByLevel = new int[MAX_LEVEL + 1];
    for (int first = start; first < end; first += RecordBatch.CAPACITY) {
      int length = Math.min(end - first, RecordBatch.CAPACITY);
      gatherEntries(first, length);
      for (int index = 0; index < length; index++) {
        countsByLevel[(int) (gatheredEntries[index] >>> TAG_BITS) & MAX_LEVEL]++;
      }
    }
    int level = MAX_LEVEL;
    for (int keptCount = countsByLevel[level]; level > 1 && keptCount < MIN_KEPT_COUNT; ) {
      keptCount += countsByLevel[--level];
    }
    return level;
  }

  private void scanRange(int start, int end, int minLevel, BatchSink sink) throws IOException {
    for (int first = start, next; first < end; first = next) {
      next = Math.min(end, first + RecordBatch.CAPACITY - batch.count);
      gatherEntries(first, next - first);
      appendLinks(first, next, minLevel);
      if (batch.count > RecordBatch.CAPACITY * 7 / 8) {
        batch.flushRecords(sink);
      }
    }
  }

  /** These loads miss the cache, and overlap only in a loop without other work. */
  private void gatherEntries(int first, int length) {
    for (int index = 0; index < length; index++) {
      gatheredEntries[index] = entries.getValue((int) words.getValue(first + index) & INDEX_MASK);
    }
  }

  private void appendLinks(int start, int end, int minLevel) {
    int recordCount = batch.count;
    long previous = previousOffset;
    long slot = slotCount - 1L;
    for (int position = start; position < end; position++) {
      long word = words.getValue(position);
      long offset = word >>> INDEX_BITS;
      long isFirst = (previous - offset) >>> 63;
      previous = offset;
      slot += isFirst;
      long entry = gatheredEntries[position - start];
      entries.setValue((int) word & INDEX_MASK, slot << TAG_BITS | (entry & TAG_MASK));
      long link = entry >>> TAG_BITS;
      long isKept = (minLevel - 1 - (link & MAX_LEVEL)) >>> 63;
      batch.setRecord(recordCount, firstKey + offset, link & -isKept, minLevel);
      recordCount += (int) (isKept | isFirst);
    }
    batch.count = recordCount;
    previousOffset = previous;
    slotCount = (int) slot + 1;
  }
}
