package org.lorvik.engine.memory;

import static org.lorvik.engine.memory.NativeMemory.getInt;
import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setInt;
import static org.lorvik.engine.memory.NativeMemory.setLong;

/**
 * Losslessly packs 64-bit differences, so that a subset can be copied out without decoding.
 *
 * <p>An encoded column has one 4-bit byte count per value, 16 to a word, and then each value's
 * zigzag code in that many bytes. Every method may access {@link NativeAllocator#PADDING_BYTES}
 * past the end. See journal/message-log.md.
 */
public final class DifferenceCodec {
  private static final int WORD_LENGTH = 16;
  private static final int WIDTH_BITS = 4;
  private static final int WIDTH_MASK = 15;
  private static final long LOW_WIDTHS = 0x0f0f_0f0f_0f0f_0f0fL;

  private DifferenceCodec() {}

  /** Returns the capacity that {@code count} values need. */
  public static long getMaxEncodedSize(int count) {
    return getDataOffset(ColumnCodec.checkCount(count)) + (long) count * Long.BYTES;
  }

  /** Returns the size of an index of {@code count} values. */
  public static long getIndexSize(int count) {
    return getDataOffset(count) / 2;
  }

  /** Returns the offset of the first value's bytes, after the byte counts. */
  public static long getDataOffset(int count) {
    return (long) Math.ceilDiv(count, WORD_LENGTH) * Long.BYTES;
  }

  /**
   * Encodes {@code values}, copies them to {@code previous}, and returns the encoded size.
   *
   * @param previousMask -1 for the differences from {@code previous}, or 0 for the values
   */
  public static long encodeValues(
      long values, int count, long previous, long previousMask, long target) {
    long data = target + getDataOffset(count);
    long widths = 0;
    for (int index = 0; index < count; index++) {
      long value = getLong(values, index);
      long difference = value - (getLong(previous, index) & previousMask);
      long code = difference << 1 ^ difference >> 63;
      long width = (Long.SIZE + 7L - Long.numberOfLeadingZeros(code)) >>> 3;
      setLong(previous, index, value);
      setLong(data, 0, code);
      data += width;
      widths = widths >>> WIDTH_BITS | width << (Long.SIZE - WIDTH_BITS);
      setLong(target, index >>> 4, widths);
    }
    finishColumn(target, count);
    return data - target;
  }

  /** Writes the offset of every 16th value of {@code column}, for {@link #copyValues}. */
  public static void buildIndex(long column, int count, long target) {
    int wordCount = Math.ceilDiv(count, WORD_LENGTH);
    int offset = wordCount * Long.BYTES;
    for (int word = 0; word < wordCount; word++) {
      setInt(target, word, offset);
      offset += sumWidths(getLong(column, word));
    }
  }

  /**
   * Sets the values {@code [start, end)} of {@code target}, whose earlier values are set and end at
   * {@code targetData}, and returns the new end. {@link #finishColumn} follows the last call.
   *
   * @param positions per target value, an int32: {@code firstPosition} plus its index in {@code
   *     column}
   */
  public static long copyValues(
      long column,
      long columnIndex,
      long positions,
      int firstPosition,
      int start,
      int end,
      long target,
      long targetData) {
    long data = targetData;
    long widths = getLong(target, start >>> 4);
    for (int index = start; index < end; index++) {
      int position = getInt(positions, index) - firstPosition;
      long word = getLong(column, position >>> 4);
      int shift = position * WIDTH_BITS;
      int offset = getInt(columnIndex, position >>> 4) + sumWidths(word & ~(-1L << shift));
      long width = word >>> shift & WIDTH_MASK;
      setLong(data, 0, getLong(column + offset, 0));
      data += width;
      widths = widths >>> WIDTH_BITS | width << (Long.SIZE - WIDTH_BITS);
      setLong(target, index >>> 4, widths);
    }
    return data;
  }

  /** Aligns the byte counts of an incomplete last word, which were shifted in from the top. */
  public static void finishColumn(long column, int count) {
    if (count % WORD_LENGTH != 0) {
      int word = count / WORD_LENGTH;
      setLong(column, word, getLong(column, word) >>> -count * WIDTH_BITS);
    }
  }

  /** Writes the {@code count} differences or values of {@code column} to {@code target}. */
  public static void decodeValues(long column, int count, long target) {
    long data = column + getDataOffset(count);
    for (int index = 0; index < count; index++) {
      int width = (int) (getLong(column, index >>> 4) >>> index * WIDTH_BITS) & WIDTH_MASK;
      // Two shifts, because one of 64 bits would shift by 0.
      long code = getLong(data, 0) & ~(-1L << width * 4 << width * 4);
      data += width;
      setLong(target, index, code >>> 1 ^ -(code & 1));
    }
  }

  /** Exchanges 0 and {@code frequentValue}, so that the latter encodes in no bytes. */
  public static void swapWithZero(long values, int count, long frequentValue) {
    for (int index = 0; index < count; index++) {
      long value = getLong(values, index);
      long swapped = value ^ frequentValue;
      long keepMask = ((value | -value) & (swapped | -swapped)) >> 63;
      setLong(values, index, swapped ^ (frequentValue & keepMask));
    }
  }

  private static int sumWidths(long widths) {
    long pairs = (widths & LOW_WIDTHS) + (widths >>> WIDTH_BITS & LOW_WIDTHS);
    return (int) (pairs * 0x0101_0101_0101_0101L >>> 56);
  }
}
