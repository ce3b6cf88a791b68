package org.lorvik.engine.preparation.sort;

import java.util.Arrays;
import org.lorvik.engine.graph.BitPacking;
import org.lorvik.engine.memory.NativeMemory;

/**
 * Decodes the columns of a run's frame. A column's header is an int64 base, a format byte and a bit
 * count.
 *
 * <p>A format below 64 is a shift, and each value's distance from the base follows, shifted right
 * and bit-packed. In the next two formats the base is the first value, and each later one is a
 * residual of a prediction. A second header has an int64 step, an exception count and a bit count.
 * The residuals' low bits follow, and then the positions and the high bits of the exceptions.
 */
final class PackedColumn {
  static final int MAX_VALUE_COUNT = 256;
  static final int HEADER_BYTES = Long.BYTES + 2;

  /** The prediction is the previous value plus the step. */
  static final int ASCENDING = 64;

  /** The prediction is the previous value, and residuals are zigzag-coded. */
  static final int NEAR_PREVIOUS = 65;

  /**
   * The base is a row count. The index of each row's last record follows in a byte, and then a
   * column with one key per row. With keys in another format, each record is a row.
   */
  static final int ROW_KEYS = 66;

  /** {@link RowDeltas} follow. */
  static final int ROW_DELTAS = 67;

  /** {@link RepeatedValues} follow. */
  static final int REPEATED_VALUES = 68;

  private PackedColumn() {}

  static int countBytes(int count, int bitCount) {
    return (count * bitCount + 7) >>> 3;
  }

  /**
   * Decodes the three columns of {@code frame}, whose count is set, and returns the next address.
   */
  static long decodeFrame(long address, RowBatch frame) {
    long next = address;
    if (getFormat(next) == ROW_KEYS) {
      frame.rowCount = (int) NativeMemory.getLong(next, 0);
      next += HEADER_BYTES;
      for (int row = 0; row < frame.rowCount; row++) {
        frame.ends[row] = getUnsignedByte(next, row) + 1;
      }
      next += frame.rowCount;
    } else {
      frame.setUnitRows();
    }
    next = decodeColumn(next, frame.rowCount, frame.keys);
    next =
        getFormat(next) == ROW_DELTAS
            ? next + HEADER_BYTES + RowDeltas.decodeValues(next + HEADER_BYTES, frame)
            : decodeColumn(next, frame.count, frame.values);
    frame.setWeighted(
        NativeMemory.getLong(next, 0) != RecordSink.UNIT_WEIGHT
            || NativeMemory.getUnsignedShort(next + Long.BYTES, 0) != 0);
    return frame.isWeighted ? decodeColumn(next, frame.count, frame.weights) : next + HEADER_BYTES;
  }

  /** Adds {@code addend} to the first {@code count} values after shifting them left. */
  static void addBase(long[] values, int count, long addend, int shift) {
    for (int index = 0; index < count; index++) {
      values[index] = addend + (values[index] << shift);
    }
  }

  private static long decodeColumn(long address, int count, long[] values) {
    long base = NativeMemory.getLong(address, 0);
    int format = getFormat(address);
    int bitCount = getUnsignedByte(address, Long.BYTES + 1);
    long next = address + HEADER_BYTES;
    if (format == REPEATED_VALUES) {
      return RepeatedValues.decodeValues(address, count, values);
    }
    if (format < ASCENDING) {
      long end = unpackFields(next, count, bitCount, values);
      if (base != 0 || format != 0) {
        addBase(values, count, base, format);
      }
      return end;
    }
    long end =
        applyExceptions(
            next, unpackFields(next + HEADER_BYTES, count, bitCount, values), bitCount, values);
    if (format == NEAR_PREVIOUS) {
      decodeZigzag(values, count);
    }
    values[0] = base;
    addPrevious(values, count, NativeMemory.getLong(next, 0));
    return end;
  }

  private static long unpackFields(long address, int count, int bitCount, long[] values) {
    if (bitCount == 0) {
      Arrays.fill(values, 0, count, 0);
    } else if (bitCount == Long.SIZE) {
      WordSort.loadWords(address, 0, values, 0, count);
    } else {
      BitPacking.unpackValues(address, 0, bitCount, values, 0, count);
    }
    return address + countBytes(count, bitCount);
  }

  private static long applyExceptions(
      long headerAddress, long address, int lowWidth, long[] values) {
    int count = getUnsignedByte(headerAddress, Long.BYTES);
    int highWidth = getUnsignedByte(headerAddress, Long.BYTES + 1);
    for (int index = 0; index < count; index++) {
      values[getUnsignedByte(address, index)] |=
          BitPacking.getValue(address + count, (long) index * highWidth, highWidth) << lowWidth;
    }
    return address + count + countBytes(count, highWidth);
  }

  private static void decodeZigzag(long[] values, int count) {
    for (int index = 1; index < count; index++) {
      values[index] = (values[index] >>> 1) ^ -(values[index] & 1);
    }
  }

  private static void addPrevious(long[] values, int count, long step) {
    long value = values[0];
    for (int index = 1; index < count; index++) {
      value += values[index] + step;
      values[index] = value;
    }
  }

  private static int getFormat(long address) {
    return getUnsignedByte(address, Long.BYTES);
  }

  private static int getUnsignedByte(long address, int index) {
    return NativeMemory.getByte(address, index) & 255;
  }
}
