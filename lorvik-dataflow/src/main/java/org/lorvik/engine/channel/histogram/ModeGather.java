package org.lorvik.engine.channel.histogram;

import static org.lorvik.engine.memory.NativeMemory.getInt;
import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.getUnsignedShort;

import org.lorvik.engine.graph.PlainRows;
import org.lorvik.engine.program.ChannelSpec;

/**
 * Plain rows over an array of values, and their modes. See journal/label-propagation-mode.md.
 *
 * @param values the address of the array that the entries index
 * @param skipsAbsent whether the absent bits mean that there is no value, which is so unless every
 *     sender has one
 */
record ModeGather(long offsets, long entries, boolean isWide, long values, boolean skipsAbsent) {
  static final long ABSENT_BITS = ChannelSpec.UNCOMBINED_ABSENT_BITS;

  private static final int BLOCK_LENGTH = PlainRows.PADDING_ENTRY_COUNT;

  private static final int MAX_MISMATCH_LEAD = 16;
  private static final int MIN_USEFUL_MARGIN = 2;
  private static final int ENTRIES_PER_MARGIN = 16;

  ModeGather(PlainRows rows, long values, boolean skipsAbsent) {
    this(rows.getOffsetsAddress(), rows.getEntriesAddress(), rows.isWide(), values, skipsAbsent);
  }

  ModeGather withValues(long newValues) {
    return new ModeGather(offsets, entries, isWide, newValues, skipsAbsent);
  }

  /**
   * Returns a copy for a hot loop. The JIT compiler reads a field again after each off-heap access,
   * but keeps the fields of a new record in registers.
   */
  ModeGather createCopy() {
    return withValues(values);
  }

  boolean isEmptyRow(int row) {
    return getRowStart(row) == getRowStart(row + 1);
  }

  boolean isPresent(long value) {
    return value != ABSENT_BITS || !skipsAbsent;
  }

  /** Returns the position of a row's first entry, which is the end of the row before it. */
  int getRowStart(int row) {
    return getInt(offsets, row);
  }

  /**
   * Returns a lower bound on the number of entries from {@code start} on that have {@code
   * candidate}. It stops once a majority is certain with a margin, impossible or unlikely.
   */
  int countMajority(int start, int length, long candidate) {
    int majorityCount = length / 2 + 1;
    int usefulCount = majorityCount + MIN_USEFUL_MARGIN + length / ENTRIES_PER_MARGIN;
    int totalCount = 0;
    int remainingCount = length;
    long array = values;
    int tolerance = MAX_MISMATCH_LEAD;
    int entryBytes = isWide ? Integer.BYTES : Character.BYTES;
    long block = entries + (long) start * entryBytes;
    do {
      int matches = 0;
      if (isWide) {
        for (int lane = 0; lane < BLOCK_LENGTH; lane++) {
          matches += matches + countMatch(getLong(array, getInt(block, lane)), candidate);
        }
      } else {
        for (int lane = 0; lane < BLOCK_LENGTH; lane++) {
          matches += matches + countMatch(getLong(array, getUnsignedShort(block, lane)), candidate);
        }
      }
      remainingCount -= BLOCK_LENGTH;
      int matchCount = Integer.bitCount(matches >> (-remainingCount & remainingCount >> 31));
      totalCount += matchCount;
      tolerance += 2 * matchCount - BLOCK_LENGTH;
      block += (long) BLOCK_LENGTH * entryBytes;
    } while (((remainingCount - 1)
            | (usefulCount - 1 - totalCount)
            | (totalCount + remainingCount - majorityCount)
            | tolerance)
        >= 0);
    return totalCount;
  }

  /** Copies the values that are not absent to {@code target}, and returns their count. */
  int copyValues(int start, int end, long[] target) {
    int count = 0;
    for (int position = start; position < end; position++) {
      long value = readValue(position);
      target[count] = value;
      count += isPresent(value) ? 1 : 0;
    }
    return count;
  }

  long readValue(int position) {
    return getLong(values, readEntry(position));
  }

  int readEntry(int position) {
    return isWide ? getInt(entries, position) : getUnsignedShort(entries, position);
  }

  /** Returns 1 if {@code value} is {@code candidate} and else 0, without a branch. */
  static int countMatch(long value, long candidate) {
    return Long.numberOfLeadingZeros(value ^ candidate) >> 6;
  }
}
