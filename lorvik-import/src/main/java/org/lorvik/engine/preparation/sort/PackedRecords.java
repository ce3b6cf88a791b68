package org.lorvik.engine.preparation.sort;

import org.lorvik.engine.graph.BitPacking;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;

/** Holds records without weights, whose keys and values span at most 63 bits, as one word each. */
final class PackedRecords extends SortBuffer {
  private static final int WORD_BITS = Long.SIZE - 1;

  /** A word is the key's and then the value's distance from its base. The arithmetic wraps. */
  private record Packing(long keyBase, long valueBase, int valueBits) {
    boolean canHold(Range keys, Range values) {
      return keys.fitsBits(keyBase, WORD_BITS - valueBits) && values.fitsBits(valueBase, valueBits);
    }

    long packRecord(long key, long value) {
      return (key - keyBase) << valueBits | (value - valueBase);
    }

    long getKey(long word) {
      return keyBase + (word >>> valueBits);
    }

    long getValue(long word) {
      return valueBase + (word & ((1L << valueBits) - 1));
    }

    void convertWords(long[] words, int count, Packing target) {
      for (int index = 0; index < count; index++) {
        words[index] = target.packRecord(getKey(words[index]), getValue(words[index]));
      }
    }
  }

  /** The extremes of a column, and whether it ascends. */
  private record Range(long min, long max, boolean ascends) {
    static final Range EMPTY = new Range(Long.MAX_VALUE, Long.MIN_VALUE, true);

    Range addColumn(long[] column, int start, int end) {
      if (ascends && column[start] >= max && RecordBatch.isAscending(column, start, end)) {
        return new Range(Math.min(min, column[start]), column[end - 1], true);
      }
      return new Range(
          RecordBatch.findMin(column, start, end, min),
          RecordBatch.findMax(column, start, end, max),
          false);
    }

    int countBits() {
      return BitPacking.countBits(max - min);
    }

    boolean fitsBits(long base, int bitCount) {
      return ((min - base) | (max - base) | (max - min)) >>> bitCount == 0;
    }

    /** Returns the base that leaves equal space below and above this range. */
    long chooseBase(int bitCount) {
      return min - ((1L << bitCount) - 1 - (max - min)) / 2;
    }
  }

  private final long[] chunk = new long[RecordBatch.CAPACITY];
  private final WordSort sort;
  private NativeBuffer words;
  private Packing packing = new Packing(0, 0, Integer.SIZE);
  private Range keys = Range.EMPTY;
  private Range values = Range.EMPTY;

  /** Creates a buffer that is full when it and its sort need {@code memoryBytes}. */
  PackedRecords(BufferManager manager, long memoryBytes) {
    super(memoryBytes / (2 * Long.BYTES), 1 << 30);
    sort = new WordSort(manager);
    words = manager.allocateBuffer(0);
  }

  @Override
  public boolean tryAddRecords(RecordBatch batch, int start, int end) {
    Range newKeys = keys.addColumn(batch.keys, start, end);
    Range newValues = values.addColumn(batch.values, start, end);
    int spareBits = WORD_BITS - newKeys.countBits() - newValues.countBits();
    if (spareBits < 0 || batch.isWeighted()) {
      return false;
    }
    keys = newKeys;
    values = newValues;
    if (!packing.canHold(keys, values)) {
      repackWords(values.countBits() + spareBits / 2);
    }
    reserveWords(count + end - start);
    packRecords(batch, start, end);
    WordSort.storeWords(chunk, start, words.getAddress(), count, end - start);
    count += end - start;
    return true;
  }

  @Override
  public void getRecords(int first, RecordBatch batch) {
    WordSort.loadWords(words.getAddress(), first, chunk, 0, batch.count);
    unpackRecords(batch);
  }

  @Override
  public void sortRecords(boolean sortsValues) {
    boolean hasOrderedValues = !sortsValues || values.ascends();
    if (keys.ascends() && hasOrderedValues) {
      return;
    }
    Packing previous = packing;
    Packing tight = new Packing(keys.min(), values.min(), values.countBits());
    sort.sortWords(
        words,
        count,
        hasOrderedValues ? values.countBits() : 0,
        keys.countBits() + values.countBits(),
        (loaded, loadedCount) -> previous.convertWords(loaded, loadedCount, tight));
    packing = tight;
    values = new Range(values.min(), values.max(), false);
  }

  @Override
  public void clearRecords() {
    count = 0;
    keys = Range.EMPTY;
    values = Range.EMPTY;
  }

  @Override
  public void close() {
    words.close();
    sort.close();
  }

  private void packRecords(RecordBatch batch, int start, int end) {
    for (int index = start; index < end; index++) {
      chunk[index] = packing.packRecord(batch.keys[index], batch.values[index]);
    }
  }

  private void unpackRecords(RecordBatch batch) {
    for (int index = 0; index < batch.count; index++) {
      long word = chunk[index];
      batch.keys[index] = packing.getKey(word);
      batch.values[index] = packing.getValue(word);
      batch.weights[index] = RecordSink.UNIT_WEIGHT;
    }
  }

  private void repackWords(int valueBits) {
    Packing target =
        new Packing(
            keys.chooseBase(WORD_BITS - valueBits), values.chooseBase(valueBits), valueBits);
    for (int first = 0; first < count; first += chunk.length) {
      int chunkCount = Math.min(chunk.length, count - first);
      WordSort.loadWords(words.getAddress(), first, chunk, 0, chunkCount);
      packing.convertWords(chunk, chunkCount, target);
      WordSort.storeWords(chunk, 0, words.getAddress(), first, chunkCount);
    }
    packing = target;
  }

  private void reserveWords(long newCount) {
    if (newCount * Long.BYTES > words.getSize()) {
      words =
          SortBuffer.growBuffer(
              words, (long) count * Long.BYTES, Math.min(4 * newCount, maxCount) * Long.BYTES);
    }
  }
}
