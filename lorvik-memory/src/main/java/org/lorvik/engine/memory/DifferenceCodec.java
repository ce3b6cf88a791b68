package org.lorvik.engine.memory;

import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.getLongAtOffset;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.util.Objects;

/**
 * Losslessly packs signed 64-bit differences, in blocks of 16 with one bit width. {@link
 * DifferenceWriter} encodes them. See journal/message-precision.md.
 *
 * <p>A block starts with a byte: its width, and {@link #SPARSE_FLAG}. With that flag, a uint16 then
 * marks the values that are not 0, and only those follow. The last block is padded with zeros.
 * Every method may access {@link NativeAllocator#PADDING_BYTES} past the end.
 */
public final class DifferenceCodec {
  static final int BLOCK_LENGTH = 16;
  static final int SPARSE_FLAG = 0x80;

  /** One 64-bit access holds a field of this width at any bit offset. Wider fields have 64 bits. */
  static final int MAX_UNALIGNED_WIDTH = 56;

  private static final int SPARSE_HEADER_BYTES = 1 + Character.BYTES;

  private DifferenceCodec() {}

  /** Returns the capacity that {@code count} values need. */
  public static long getMaxEncodedSize(int count) {
    return (1L + BLOCK_LENGTH * Long.BYTES)
        * Math.ceilDiv(ColumnCodec.checkCount(count), BLOCK_LENGTH);
  }

  /**
   * Writes the differences of {@code values} to {@code target}, and copies the values to {@code
   * previous}. Any two of these may be the same array, which then ends with the later content.
   *
   * @param previousMask -1 for the differences from {@code previous}, or 0 for the values
   * @param shift the number of low bits to omit, which are 0 in every value
   */
  public static void computeDifferences(
      long values, int count, long previous, long previousMask, int shift, long target) {
    for (int index = 0; index < count; index++) {
      long value = getLong(values, index);
      long difference = value - (getLong(previous, index) & previousMask);
      setLong(previous, index, value);
      setLong(target, index, difference >> shift);
    }
  }

  /** Encodes {@code count} values, and returns their size. */
  public static long encodeValues(long values, int count, long target) {
    DifferenceWriter writer = new DifferenceWriter();
    writer.startColumn(target);
    writer.appendValues(values, count);
    return writer.finishColumn();
  }

  /**
   * Throws IndexOutOfBoundsException unless a column of {@code count} values has {@code maxSize}
   * bytes or fewer.
   */
  public static void checkColumn(long column, int count, long maxSize) {
    long size = 0;
    for (int block = Math.ceilDiv(count, BLOCK_LENGTH); block > 0; block--) {
      size += getBlockSize((int) getLongAtOffset(column, Objects.checkIndex(size, maxSize)));
    }
    Objects.checkFromIndexSize(0, size, maxSize);
  }

  /** Writes the {@code count} values of {@code column}, shifted left, to {@code target}. */
  public static void decodeValues(long column, int count, int shift, long target) {
    long source = column;
    for (int start = 0; start < count; ) {
      long word = getLongAtOffset(source, 0);
      int header = (int) word;
      int width = header & (SPARSE_FLAG - 1);
      long values = target + (long) start * Long.BYTES;
      // A block of zeros is one zero byte.
      int zeroBlockCount = Long.numberOfTrailingZeros(word) / Byte.SIZE;
      if (zeroBlockCount > 0) {
        int zeroCount = Math.min(zeroBlockCount * BLOCK_LENGTH, count - start);
        NativeMemory.fillLongs(values, zeroCount, 0);
        source += zeroBlockCount;
        start += zeroCount;
        continue;
      }
      if ((header & SPARSE_FLAG) == 0 && count - start >= BLOCK_LENGTH) {
        decodeFullBlock(source + 1, width, shift, values);
      } else {
        decodeOtherBlock(source, header, Math.min(BLOCK_LENGTH, count - start), shift, values);
      }
      source += getBlockSize(header);
      start += BLOCK_LENGTH;
    }
  }

  /** Exchanges 0 and {@code frequentValue}, so that the latter encodes in one bit. */
  public static void swapWithZero(long values, int count, long frequentValue) {
    for (int index = 0; index < count; index++) {
      long value = getLong(values, index);
      long swapped = value ^ frequentValue;
      long keepMask = ((value | -value) & (swapped | -swapped)) >> 63;
      setLong(values, index, swapped ^ (frequentValue & keepMask));
    }
  }

  /** Takes the first bytes of a block. */
  private static int getBlockSize(int header) {
    int width = header & (SPARSE_FLAG - 1);
    return (header & SPARSE_FLAG) == 0
        ? 1 + width * BLOCK_LENGTH / Byte.SIZE
        : SPARSE_HEADER_BYTES + Math.ceilDiv(width * Integer.bitCount(getMask(header)), Byte.SIZE);
  }

  private static int getMask(int header) {
    return (char) (header >>> Byte.SIZE);
  }

  /** The fields of both halves have the same bit offsets. */
  private static void decodeFullBlock(long fields, int width, int shift, long values) {
    long secondFields = fields + width;
    for (int index = 0, bit = 0; index < BLOCK_LENGTH / 2; index++, bit += width) {
      setLong(values, index, readField(fields, bit, width) << shift);
      setLong(values, index + BLOCK_LENGTH / 2, readField(secondFields, bit, width) << shift);
    }
  }

  private static void decodeOtherBlock(long block, int header, int count, int shift, long values) {
    boolean isSparse = (header & SPARSE_FLAG) != 0;
    int width = header & (SPARSE_FLAG - 1);
    long fields = block + (isSparse ? SPARSE_HEADER_BYTES : 1);
    int mask = (isSparse ? getMask(header) : -1) & ((1 << count) - 1);
    for (int index = 0; index < count; index++) {
      setLong(values, index, 0);
    }
    for (int bit = 0; mask != 0; mask &= mask - 1, bit += width) {
      setLong(values, Integer.numberOfTrailingZeros(mask), readField(fields, bit, width) << shift);
    }
  }

  private static long readField(long fields, int bit, int width) {
    return getLongAtOffset(fields, bit >>> 3) << (-width - (bit & 7)) >> -width;
  }
}
