package org.lorvik.engine.preparation.layout;

import java.util.Arrays;
import org.lorvik.engine.graph.BitPacking;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.preparation.task.IntArray;

/** Orders an {@link EntryList} in memory by value, and then by weight bits. */
final class EntrySorter implements AutoCloseable {
  private static final int MAX_DIGIT_BITS = 16;
  private static final int MIN_DIGIT_BITS = 4;

  private final BufferManager manager;
  private final EntryList scratch;
  private int[] positions = new int[0];

  EntrySorter(BufferManager manager, boolean isWeighted) {
    this.manager = manager;
    scratch = new EntryList(manager, isWeighted);
  }

  /** Adds the sorted {@code others} to the sorted entries. Neither has weights. */
  static void mergeEntries(EntryList entries, EntryList others) {
    int left = entries.getCount() - 1;
    int right = others.getCount() - 1;
    entries.setCount((long) entries.getCount() + others.getCount());
    EntryList.Columns target = entries.getColumns();
    EntryList.Columns source = others.getColumns();
    while (right >= 0) {
      long leftValue = left < 0 ? -1 : target.getValue(left);
      int leftRow = left < 0 ? 0 : target.getRow(left);
      long rightValue = source.getValue(right);
      int rightRow = source.getRow(right);
      int leftMask = (int) ((rightValue - leftValue) >> 63);
      target.setRow(left + right + 1, rightRow ^ ((rightRow ^ leftRow) & leftMask));
      target.setValue(left + right + 1, rightValue ^ ((rightValue ^ leftValue) & leftMask));
      left += leftMask;
      right += ~leftMask;
    }
  }

  /** Sorts the entries, whose values are not negative. */
  void sortEntries(EntryList entries) {
    if (entries.getCount() > 1) {
      if (entries.isWeighted()) {
        sortColumn(entries, /* isByWeight= */ true);
      }
      sortColumn(entries, /* isByWeight= */ false);
    }
  }

  /** Sorts stably by row instead. Every row is below {@code rowCount}. */
  void sortByRow(EntryList entries, int rowCount) {
    int count = entries.getCount();
    if (hasAscendingRows(entries.getColumns(), count)) {
      return;
    }
    scratch.setCount(0);
    scratch.setCount(count);
    try (IntArray cursors = new IntArray(manager, rowCount)) {
      RowWriter.countEntries(entries, cursors.getAddress());
      RowWriter.convertCountsToStarts(cursors.getAddress(), rowCount);
      scatterByRow(entries, cursors.getAddress());
    }
    scratch.getColumns().copyEntries(count, entries.getColumns());
  }

  @Override
  public void close() {
    scratch.close();
  }

  private static boolean hasAscendingRows(EntryList.Columns entries, int count) {
    int index = 1;
    while (index < count && entries.getRow(index - 1) <= entries.getRow(index)) {
      index++;
    }
    return index >= count;
  }

  private void scatterByRow(EntryList entries, long cursors) {
    EntryList.Columns source = entries.getColumns();
    EntryList.Columns target = scratch.getColumns();
    for (int index = 0, count = entries.getCount(); index < count; index++) {
      int row = source.getRow(index);
      int position = NativeMemory.getInt(cursors, row);
      NativeMemory.setInt(cursors, row, position + 1);
      target.setEntry(position, row, source.getValue(index), source.getWeight(index));
    }
  }

  private void sortColumn(EntryList entries, boolean isByWeight) {
    int count = entries.getCount();
    scratch.setCount(0);
    scratch.setCount(count);
    EntryList.Columns[] buffers = {entries.getColumns(), scratch.getColumns()};
    int keyBits = BitPacking.countBits(findVaryingBits(buffers[0], count, isByWeight));
    int maxDigitBits = Math.clamp(BitPacking.countBits(count), MIN_DIGIT_BITS, MAX_DIGIT_BITS);
    int passCount = Math.ceilDiv(keyBits, maxDigitBits);
    for (int pass = 0; pass < passCount; pass++) {
      int digitBits = Math.ceilDiv(keyBits, passCount);
      Digit digit = new Digit(isByWeight, pass * digitBits, (1 << digitBits) - 1);
      if (positions.length <= digit.mask) {
        positions = new int[digit.mask + 1];
      }
      Arrays.fill(positions, 0, digit.mask + 1, 0);
      countDigits(buffers[pass % 2], count, digit, positions);
      convertCountsToPositions(digit.mask + 1);
      scatterEntries(buffers[pass % 2], count, digit, positions, buffers[1 - pass % 2]);
    }
    if (passCount % 2 != 0) {
      buffers[1].copyEntries(count, buffers[0]);
    }
  }

  private static long findVaryingBits(EntryList.Columns entries, int count, boolean isByWeight) {
    long keys = isByWeight ? entries.weights() : entries.values();
    long firstKey = NativeMemory.getLong(keys, 0);
    long varyingBits = 0;
    for (int index = 1; index < count; index++) {
      varyingBits |= NativeMemory.getLong(keys, index) ^ firstKey;
    }
    return varyingBits;
  }

  private static void countDigits(EntryList.Columns entries, int count, Digit digit, int[] counts) {
    long keys = digit.isOfWeight ? entries.weights() : entries.values();
    int shift = digit.shift;
    int mask = digit.mask;
    for (int index = 0; index < count; index++) {
      counts[getDigit(NativeMemory.getLong(keys, index), shift, mask)]++;
    }
  }

  private void convertCountsToPositions(int digitCount) {
    for (int digit = 0, position = 0; digit < digitCount; digit++) {
      int count = positions[digit];
      positions[digit] = position;
      position += count;
    }
  }

  private static void scatterEntries(
      EntryList.Columns from, int count, Digit digit, int[] positions, EntryList.Columns to) {
    EntryList.Columns source = from.skipEntries(0);
    EntryList.Columns target = to.skipEntries(0);
    boolean isOfWeight = digit.isOfWeight;
    int shift = digit.shift;
    int mask = digit.mask;
    for (int index = 0; index < count; index++) {
      long value = source.getValue(index);
      long weight = source.getWeight(index);
      int position = positions[getDigit(isOfWeight ? weight : value, shift, mask)]++;
      target.setEntry(position, source.getRow(index), value, weight);
    }
  }

  private static int getDigit(long key, int shift, int mask) {
    return (int) ((key ^ Long.MIN_VALUE) >>> shift) & mask;
  }

  private record Digit(boolean isOfWeight, int shift, int mask) {}
}
