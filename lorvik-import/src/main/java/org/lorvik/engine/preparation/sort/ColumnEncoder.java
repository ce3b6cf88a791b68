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
  private static final int WIDTH_SAMPLE_COUNT = 8;

  private final long[] residuals = new long[PackedColumn.MAX_VALUE_COUNT];
  private final long[] exceptionPositions = new long[PackedColumn.MAX_VALUE_COUNT];
  private final long[] exceptionBits = new long[PackedColumn.MAX_VALUE_COUNT];
  private final int[] countsByWidth = new int[Long.SIZE + 1];
  private final RowDeltas deltas = new RowDeltas();
  private final RepeatedValues repetitions = new RepeatedValues();
  private final boolean predictsValues;
  private int repetitionSkipCount = SKIPPED_FRAME_COUNT;
  private int remainingSkipCount;
  private int remainingRowSkipCount;
  private int remainingRepetitionSkipCount;

  /**
   * {@code predictsValues} saves one or two bytes per edge, which outweighs its CPU time only if
   * the bytes cross a network.
   */
  ColumnEncoder(boolean predictsValues) {
    this.predictsValues = predictsValues;
  }

  /** Tries {@link RepeatedValues} in every frame, if the bytes cross a network. */
  void expectRepetitions() {
    repetitionSkipCount = predictsValues ? 0 : SKIPPED_FRAME_COUNT;
  }

  /** Appends the keys, once per row. */
  void appendKeys(RowBatch frame, SectionBuilder section) {
    if (frame.rowCount < frame.count) {
      appendHeader(frame.rowCount, PackedColumn.ROW_KEYS, 0, section);
      long address = section.reserveBytes(frame.rowCount);
      for (int row = 0; row < frame.rowCount; row++) {
        NativeMemory.setByte(address, row, (byte) (frame.ends[row] - 1));
      }
      section.appendReservedBytes(address + frame.rowCount);
    }
    appendColumn(frame.keys, frame.rowCount, section);
  }

  /** Appends the values, bit-packed from a base of 0. */
  static void appendUnsignedValues(RowBatch frame, SectionBuilder section) {
    long[] values = frame.values;
    long usedBits = 0;
    for (int index = 0, count = frame.count; index < count; index++) {
      usedBits |= values[index];
    }
    int bitCount = roundWidth(BitPacking.countBits(usedBits));
    appendHeader(0, 0, bitCount, section);
    appendFields(values, frame.count, bitCount, section);
  }

  static void appendHeader(long base, int format, int bitCount, SectionBuilder section) {
    long address = section.reserveBytes(PackedColumn.HEADER_BYTES);
    NativeMemory.setLong(address, 0, base);
    NativeMemory.setUnsignedShort(address + Long.BYTES, 0, bitCount << Byte.SIZE | format);
    section.appendReservedBytes(address + PackedColumn.HEADER_BYTES);
  }

  /** Appends the values, as {@link RowDeltas} or {@link RepeatedValues} if that saves an eighth. */
  void appendValues(RowBatch frame, SectionBuilder section) {
    if (!RecordBatch.isAscending(frame.values, 0, frame.count) && --remainingRowSkipCount < 0) {
      if (deltas.tryEncodeValues(frame, section)) {
        deltas.appendColumn(section);
        remainingRowSkipCount = 0;
        return;
      }
      remainingRowSkipCount = SKIPPED_FRAME_COUNT;
    }
    boolean isWide = hasWideValues(frame);
    if (isWide && --remainingRepetitionSkipCount < 0) {
      if (repetitions.tryAppendValues(frame.values, frame.count, section)) {
        remainingRepetitionSkipCount = 0;
        return;
      }
      remainingRepetitionSkipCount = repetitionSkipCount;
    }
    if (isWide && (!predictsValues || remainingSkipCount > 0)) {
      remainingSkipCount--;
      appendHeader(0, 0, Long.SIZE, section);
      appendFields(frame.values, frame.count, Long.SIZE, section);
    } else {
      appendColumn(frame.values, frame.count, section);
    }
  }

  /** Appends the first {@code count} values of {@code column} to {@code section}. */
  void appendColumn(long[] column, int count, SectionBuilder section) {
    boolean ascends = RecordBatch.isAscending(column, 0, count);
    long min = ascends ? column[0] : RecordBatch.findMin(column, 0, count, Long.MAX_VALUE);
    long usedBits = ascends && column[count - 1] == min ? 0 : subtractMin(column, count, min);
    int shift = Long.numberOfTrailingZeros(usedBits) % Long.SIZE;
    int bitCount = roundWidth(BitPacking.countBits(usedBits >>> shift));
    if (predictsValues && bitCount > 1 && (ascends || --remainingSkipCount < 0)) {
      int format = ascends ? PackedColumn.ASCENDING : PackedColumn.NEAR_PREVIOUS;
      long step = ascends ? subtractPrevious(column, count) : 0;
      if (!ascends) {
        encodeDifferences(column, count);
      }
      if (tryAppendResiduals(format, column[0], step, count, bitCount, section)) {
        remainingSkipCount = 0;
        return;
      }
      remainingSkipCount = SKIPPED_FRAME_COUNT;
      subtractMin(column, count, min);
    }
    appendHeader(min, shift, bitCount, section);
    for (int index = 0; shift > 0 && index < count; index++) {
      residuals[index] >>>= shift;
    }
    appendFields(residuals, count, bitCount, section);
  }

  /** Returns whether a few of the values show that bit-packing saves nothing. */
  private static boolean hasWideValues(RowBatch frame) {
    long differences = 0;
    for (int index = 1; index < Math.min(frame.count, WIDTH_SAMPLE_COUNT); index++) {
      differences |= Math.abs(frame.values[index] - frame.values[0]);
    }
    return BitPacking.countBits(differences) - Long.numberOfTrailingZeros(differences)
        > BitPacking.MAX_UNALIGNED_BITS;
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

  /** Returns the union of the differences' bits. */
  private long subtractMin(long[] column, int count, long min) {
    long usedBits = 0;
    for (int index = 0; index < count; index++) {
      residuals[index] = column[index] - min;
      usedBits |= residuals[index];
    }
    return usedBits;
  }

  /** Returns the smallest difference between neighbors, which it subtracts too. */
  private long subtractPrevious(long[] column, int count) {
    for (int index = 1; index < count; index++) {
      residuals[index] = column[index] - column[index - 1];
    }
    long step = RecordBatch.findMin(residuals, 1, count, Long.MAX_VALUE);
    if (step != 0) {
      subtractMin(residuals, count, step);
    }
    return step;
  }

  private void encodeDifferences(long[] column, int count) {
    for (int index = 1; index < count; index++) {
      long difference = column[index] - column[index - 1];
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
      if (bitCount == Long.SIZE) {
        WordSort.storeWords(fields, 0, address, 0, count);
      } else {
        BitPacking.packValues(fields, 0, count, address, 0, bitCount);
      }
      section.appendReservedBytes(address + byteCount);
    }
  }
}
