package org.lorvik.engine.preparation.sort;

import java.util.Arrays;
import org.lorvik.engine.graph.BitPacking;
import org.lorvik.engine.graph.SectionBuilder;
import org.lorvik.engine.memory.NativeMemory;

/**
 * A view of one column of a run's frame: the int64 minimum, a byte each for a shift and a bit
 * count, and each record's distance from the minimum, shifted right and bit-packed.
 */
final class PackedColumn {
  private static final int HEADER_BYTES = Long.BYTES + 2;

  private long address;
  private long min;
  private int shift;
  private int bitCount;

  /** Appends {@code column[start, end)} to {@code section}, and overwrites those elements. */
  static void appendColumn(long[] column, int start, int end, SectionBuilder section) {
    long min = RecordBatch.findMin(column, start, end, Long.MAX_VALUE);
    long usedBits = subtractMin(column, start, end, min);
    int shift = Long.numberOfTrailingZeros(usedBits) % Long.SIZE;
    int bitCount = BitPacking.countBits(usedBits >>> shift);
    bitCount = bitCount > BitPacking.MAX_UNALIGNED_BITS ? Long.SIZE : bitCount;
    section.appendBytes(min, Long.BYTES);
    section.appendBytes(bitCount << Byte.SIZE | shift, 2);
    if (shift > 0) {
      shiftRight(column, start, end, shift);
    }
    if (bitCount > 0) {
      int byteCount = countBytes(end - start, bitCount);
      long address = section.reserveBytes(byteCount);
      BitPacking.packValues(column, start, end, address, 0, bitCount);
      section.appendReservedBytes(address + byteCount);
    }
  }

  /** Views the column of {@code count} records at {@code headerAddress}, and returns its end. */
  long openColumn(long headerAddress, int count) {
    min = NativeMemory.getLong(headerAddress, 0);
    int widths = NativeMemory.getUnsignedShort(headerAddress + Long.BYTES, 0);
    shift = widths & 255;
    bitCount = widths >>> Byte.SIZE;
    address = headerAddress + HEADER_BYTES;
    return address + countBytes(count, bitCount);
  }

  long getValue(int position) {
    return min + (BitPacking.getValue(address, (long) position * bitCount, bitCount) << shift);
  }

  /** Fills {@code column[start, end)} with the values from {@code position} on. */
  void getValues(int position, long[] column, int start, int end) {
    if (bitCount == 0) {
      Arrays.fill(column, start, end, min);
    } else {
      BitPacking.unpackValues(address, (long) position * bitCount, bitCount, column, start, end);
      restoreValues(column, start, end);
    }
  }

  private void restoreValues(long[] column, int start, int end) {
    for (int index = start; index < end; index++) {
      column[index] = min + (column[index] << shift);
    }
  }

  /** Returns the union of the differences' bits. */
  private static long subtractMin(long[] column, int start, int end, long min) {
    long usedBits = 0;
    for (int index = start; index < end; index++) {
      column[index] -= min;
      usedBits |= column[index];
    }
    return usedBits;
  }

  private static void shiftRight(long[] column, int start, int end, int shift) {
    for (int index = start; index < end; index++) {
      column[index] >>>= shift;
    }
  }

  private static int countBytes(int count, int bitCount) {
    return (count * bitCount + 7) >>> 3;
  }
}
