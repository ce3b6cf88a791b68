package org.lorvik.engine.preparation.sort;

import java.util.Arrays;
import org.lorvik.engine.graph.BitPacking;
import org.lorvik.engine.graph.SectionBuilder;
import org.lorvik.engine.memory.NativeMemory;

/** Encodes one column of a run's frames in the smaller of the formats of {@link PackedColumn}. */
final class ColumnEncoder {
  /** After a prediction that saved nothing, this many frames are written without trying one. */
  private static final int SKIPPED_FRAME_COUNT = 7;

  private static final int SAMPLING_STRIDE = 5;
  private static final int MIN_MEAN_ROW_LENGTH = 4;

  private final long[] residuals = new long[PackedColumn.MAX_VALUE_COUNT];
  private final long[] rowKeys = new long[PackedColumn.MAX_VALUE_COUNT];
  private final long[] rowLastIndexes = new long[PackedColumn.MAX_VALUE_COUNT];
  private final long[] exceptionPositions = new long[PackedColumn.MAX_VALUE_COUNT];
  private final long[] exceptionBits = new long[PackedColumn.MAX_VALUE_COUNT];
  private final int[] countsByWidth = new int[Long.SIZE + 1];
  private final RowDeltas deltas = new RowDeltas();
  private final boolean predictsValues;
  private int remainingSkipCount;
  private int remainingRowSkipCount;

  /**
   * {@code predictsValues} saves one or two bytes per edge, which outweighs its CPU time only if
   * the bytes cross a network.
   */
  ColumnEncoder(boolean predictsValues) {
    this.predictsValues = predictsValues;
  }

  /** Appends {@code keys[start, end)}, once per row if the rows are long. */
  void appendKeys(long[] keys, int start, int end, SectionBuilder section) {
    int rowCount = findRows(keys, start, end);
    if (rowCount == 1 || rowCount * MIN_MEAN_ROW_LENGTH > end - start) {
      appendColumn(keys, start, end, section);
      return;
    }

    for (int row = 0; row < rowCount; row++) {
      rowKeys[row] = keys[start + (int) rowLastIndexes[row]];
    }
    appendRowKeys(rowKeys, rowLastIndexes, rowCount, section);
  }

  /** Appends a column with one key per row, given the index of each row's last record. */
  void appendRowKeys(long[] keys, long[] lastIndexes, int rowCount, SectionBuilder section) {
    appendHeader(rowCount, PackedColumn.ROW_KEYS, 0, section);
    appendFields(lastIndexes, rowCount, Byte.SIZE, section);
    appendColumn(keys, 0, rowCount, section);
  }

  static void appendHeader(long base, int format, int bitCount, SectionBuilder section) {
    long address = section.reserveBytes(PackedColumn.HEADER_BYTES);
    NativeMemory.setLong(address, 0, base);
    NativeMemory.setUnsignedShort(address + Long.BYTES, 0, bitCount << Byte.SIZE | format);
    section.appendReservedBytes(address + PackedColumn.HEADER_BYTES);
  }

  /** Appends {@code values[start, end)}, as {@link RowDeltas} if that saves an eighth. */
  void appendValues(long[] keys, long[] values, int start, int end, SectionBuilder section) {
    if (!RecordBatch.isAscending(values, start, end) && --remainingRowSkipCount < 0) {
      if (deltas.tryEncodeValues(keys, values, start, end, section)) {
        deltas.appendColumn(section);
        remainingRowSkipCount = 0;
        return;
      }
      remainingRowSkipCount = SKIPPED_FRAME_COUNT;
    }
    appendColumn(values, start, end, section);
  }

  /** Appends {@code column[start, end)} to {@code section}. */
  void appendColumn(long[] column, int start, int end, SectionBuilder section) {
    int count = end - start;
    boolean ascends = RecordBatch.isAscending(column, start, end);
    long min = ascends ? column[start] : RecordBatch.findMin(column, start, end, Long.MAX_VALUE);
    long usedBits = ascends && column[end - 1] == min ? 0 : subtractMin(column, start, count, min);
    int shift = Long.numberOfTrailingZeros(usedBits) % Long.SIZE;
    int bitCount = roundWidth(BitPacking.countBits(usedBits >>> shift));
    if (predictsValues && bitCount > 1 && (ascends || --remainingSkipCount < 0)) {
      int format = ascends ? PackedColumn.ASCENDING : PackedColumn.NEAR_PREVIOUS;
      long step = ascends ? subtractPrevious(column, start, count) : 0;
      if (!ascends) {
        encodeDifferences(column, start, count);
      }
      if (tryAppendResiduals(format, column[start], step, count, bitCount, section)) {
        remainingSkipCount = 0;
        return;
      }
      remainingSkipCount = SKIPPED_FRAME_COUNT;
      subtractMin(column, start, count, min);
    }
    appendHeader(min, shift, bitCount, section);
    for (int index = 0; shift > 0 && index < count; index++) {
      residuals[index] >>>= shift;
    }
    appendFields(residuals, count, bitCount, section);
  }

  /** Returns false, and appends nothing, unless that saves an eighth of {@code plainBitCount}. */
  private boolean tryAppendResiduals(
      int format,
      long firstValue,
      long step,
      int count,
      int plainBitCount,
      SectionBuilder section) {
    residuals[0] = 0;
    int maxWidth = countWidths(count);
    int lowWidth = roundWidth(maxWidth);
    int totalBits = count * lowWidth;
    for (int width = maxWidth - 1, widerCount = 0; width >= 0; width--) {
      widerCount += countsByWidth[width + 1];
      int bits = count * width + widerCount * (Byte.SIZE + roundWidth(maxWidth - width));
      if (bits < totalBits && width <= BitPacking.MAX_UNALIGNED_BITS) {
        totalBits = bits;
        lowWidth = width;
      }
    }
    if (totalBits + PackedColumn.HEADER_BYTES * Byte.SIZE > count * plainBitCount / 8 * 7) {
      return false;
    }
    int exceptionCount = lowWidth < maxWidth ? extractExceptions(count, lowWidth) : 0;
    int highWidth = roundWidth(Math.max(0, maxWidth - lowWidth));
    appendHeader(firstValue, format, lowWidth, section);
    appendHeader(step, exceptionCount, highWidth, section);
    appendFields(residuals, count, lowWidth, section);
    appendFields(exceptionPositions, exceptionCount, Byte.SIZE, section);
    appendFields(exceptionBits, exceptionCount, highWidth, section);
    return true;
  }

  /** Stores the index of each row's last record in the frame, and returns the row count. */
  private int findRows(long[] keys, int start, int end) {
    int rowCount = 0;
    for (int first = start; first < end && rowCount * MIN_MEAN_ROW_LENGTH <= end - start; ) {
      first = RecordBatch.findRowEnd(keys, first, end);
      rowLastIndexes[rowCount++] = first - 1L - start;
    }
    return rowCount;
  }

  /** Returns the union of the differences' bits. */
  private long subtractMin(long[] column, int start, int count, long min) {
    long usedBits = 0;
    for (int index = 0; index < count; index++) {
      residuals[index] = column[start + index] - min;
      usedBits |= residuals[index];
    }
    return usedBits;
  }

  /** Returns the smallest difference between neighbors, which it subtracts too. */
  private long subtractPrevious(long[] column, int start, int count) {
    for (int index = 1; index < count; index++) {
      residuals[index] = column[start + index] - column[start + index - 1];
    }
    long step = RecordBatch.findMin(residuals, 1, count, Long.MAX_VALUE);
    if (step != 0) {
      subtractMin(residuals, 0, count, step);
    }
    return step;
  }

  private void encodeDifferences(long[] column, int start, int count) {
    for (int index = 1; index < count; index++) {
      long difference = column[start + index] - column[start + index - 1];
      residuals[index] = (difference << 1) ^ (difference >> 63);
    }
  }

  /** Estimates the count of each width from a sample, and returns the largest width. */
  private int countWidths(int count) {
    Arrays.fill(countsByWidth, 0);
    long usedBits = 0;
    for (int index = count - 1; index >= 0; index -= SAMPLING_STRIDE) {
      countsByWidth[BitPacking.countBits(residuals[index])] += SAMPLING_STRIDE;
    }
    for (int index = 0; index < count; index++) {
      usedBits |= residuals[index];
    }
    return BitPacking.countBits(usedBits);
  }

  private int extractExceptions(int count, int lowWidth) {
    int exceptionCount = 0;
    for (int index = 0; index < count; index++) {
      long highBits = residuals[index] >>> lowWidth;
      residuals[index] &= (1L << lowWidth) - 1;
      exceptionPositions[exceptionCount] = index;
      exceptionBits[exceptionCount] = highBits;
      exceptionCount += (int) ((highBits | -highBits) >>> 63);
    }
    return exceptionCount;
  }

  private static int roundWidth(int bitCount) {
    return bitCount > BitPacking.MAX_UNALIGNED_BITS ? Long.SIZE : bitCount;
  }

  private static void appendFields(long[] fields, int count, int bitCount, SectionBuilder section) {
    int byteCount = PackedColumn.countBytes(count, bitCount);
    if (byteCount > 0) {
      long address = section.reserveBytes(byteCount);
      BitPacking.packValues(fields, 0, count, address, 0, bitCount);
      section.appendReservedBytes(address + byteCount);
    }
  }
}
