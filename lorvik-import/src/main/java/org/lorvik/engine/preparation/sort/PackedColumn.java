package org.lorvik.engine.preparation.sort;

import java.util.Arrays;
import org.lorvik.engine.graph.BitPacking;
import org.lorvik.engine.memory.NativeMemory;

/**
 * Decodes one column of a run's frame. Its header is an int64 base, a format byte and a bit count.
 *
 * <p>A format below 64 is a shift, and each value's distance from the base follows, shifted right
 * and bit-packed. In the other formats the base is the first value, and each later one is a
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

  /** The prediction is the record's key, and residuals are zigzag-coded. */
  static final int NEAR_KEY = 66;

  private long[] values = new long[0];
  private long base;
  private boolean isConstant;

  static int countBytes(int count, int bitCount) {
    return (count * bitCount + 7) >>> 3;
  }

  /** Decodes the {@code count} values at {@code address}, and returns the address after them. */
  long decodeColumn(long address, int count, PackedColumn keys) {
    base = NativeMemory.getLong(address, 0);
    int format = getUnsignedByte(address, Long.BYTES);
    int bitCount = getUnsignedByte(address, Long.BYTES + 1);
    long next = address + HEADER_BYTES;
    isConstant = format < ASCENDING && bitCount == 0;
    if (isConstant) {
      return next;
    }
    if (format < ASCENDING) {
      long end = unpackFields(next, count, bitCount);
      addBase(count, format);
      return end;
    }
    long end = applyExceptions(next, unpackFields(next + HEADER_BYTES, count, bitCount), bitCount);
    values[0] = base;
    switch (format) {
      case ASCENDING -> addPrevious(count, NativeMemory.getLong(next, 0));
      case NEAR_PREVIOUS -> {
        decodeZigzag(count);
        addPrevious(count, 0);
      }
      default -> {
        decodeZigzag(count);
        addKeys(count, keys);
      }
    }
    return end;
  }

  long getValue(int position) {
    return isConstant ? base : values[position];
  }

  /** Fills {@code column[start, end)} with the values from {@code position} on. */
  void getValues(int position, long[] column, int start, int end) {
    if (isConstant) {
      Arrays.fill(column, start, end, base);
    } else {
      System.arraycopy(values, position, column, start, end - start);
    }
  }

  /** Adds {@code addend} to the {@code count} decoded values. */
  void addToValues(int count, long addend) {
    base += addend;
    for (int index = 0; !isConstant && index < count; index++) {
      values[index] += addend;
    }
  }

  private long unpackFields(long address, int count, int bitCount) {
    if (values.length < count) {
      values = new long[count];
    }
    if (bitCount == 0) {
      Arrays.fill(values, 0);
    } else {
      BitPacking.unpackValues(address, 0, bitCount, values, 0, count);
    }
    return address + countBytes(count, bitCount);
  }

  private long applyExceptions(long headerAddress, long address, int lowWidth) {
    int count = getUnsignedByte(headerAddress, Long.BYTES);
    int highWidth = getUnsignedByte(headerAddress, Long.BYTES + 1);
    for (int index = 0; index < count; index++) {
      values[getUnsignedByte(address, index)] |=
          BitPacking.getValue(address + count, (long) index * highWidth, highWidth) << lowWidth;
    }
    return address + count + countBytes(count, highWidth);
  }

  private void addBase(int count, int shift) {
    for (int index = 0; index < count; index++) {
      values[index] = base + (values[index] << shift);
    }
  }

  private void decodeZigzag(int count) {
    for (int index = 1; index < count; index++) {
      values[index] = (values[index] >>> 1) ^ -(values[index] & 1);
    }
  }

  private void addPrevious(int count, long step) {
    long value = base;
    for (int index = 1; index < count; index++) {
      value += values[index] + step;
      values[index] = value;
    }
  }

  private void addKeys(int count, PackedColumn keys) {
    if (keys.isConstant) {
      long firstValue = base;
      addToValues(count, keys.base);
      values[0] = firstValue;
      return;
    }
    for (int index = 1; index < count; index++) {
      values[index] += keys.values[index];
    }
  }

  private static int getUnsignedByte(long address, int index) {
    return NativeMemory.getByte(address, index) & 255;
  }
}
