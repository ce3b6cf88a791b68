package org.lorvik.engine.graph;

import org.lorvik.engine.memory.NativeMemory;

/**
 * Converts between a long[] and off-heap fields of equal width, least significant bit first. A
 * field has at most {@link #MAX_UNALIGNED_BITS} bits, or 64.
 */
public final class BitPacking {
  public static final int MAX_UNALIGNED_BITS = 56;

  private BitPacking() {}

  /**
   * Writes {@code values[start, end)} from {@code bitOffset} on. Keeps the earlier bits, and clears
   * up to 8 bytes after the last field.
   */
  public static void packValues(
      long[] values, int start, int end, long address, long bitOffset, int bitCount) {
    // An int offset needs no bounds check, and a batch of fields has far fewer bytes.
    long first = address + (bitOffset >>> 3);
    int position = 0;
    int pendingCount = (int) bitOffset & 7;
    long pending = NativeMemory.getByte(first, 0) & ((1L << pendingCount) - 1);
    long carryMask = bitCount == Long.SIZE ? 0 : -1;
    int pairCount = countPairs(end - start, bitCount);
    for (int pair = 0; pair < pairCount; pair++) {
      pending |=
          (values[start + 2 * pair] | values[start + 2 * pair + 1] << bitCount) << pendingCount;
      pendingCount += 2 * bitCount;
      NativeMemory.setLongAtOffset(first, position, pending);
      position += pendingCount >>> 3;
      pending >>>= pendingCount & ~7;
      pendingCount &= 7;
    }
    for (int index = start + 2 * pairCount; index < end; index++) {
      pending |= values[index] << pendingCount;
      pendingCount += bitCount;
      NativeMemory.setLongAtOffset(first, position, pending);
      position += pendingCount >>> 3;
      pending = pending >>> (pendingCount & ~7) & carryMask;
      pendingCount &= 7;
    }
  }

  /** Reads the fields from {@code bitOffset} on into {@code values[start, end)}. */
  public static void unpackValues(
      long address, long bitOffset, int bitCount, long[] values, int start, int end) {
    long first = address + (bitOffset >>> 3);
    long mask = getMask(bitCount);
    int offset = (int) bitOffset & 7;
    int pairCount = countPairs(end - start, bitCount);
    for (int pair = 0; pair < pairCount; pair++, offset += 2 * bitCount) {
      long bits = NativeMemory.getLongAtOffset(first, offset >>> 3) >>> (offset & 7);
      values[start + 2 * pair] = bits & mask;
      values[start + 2 * pair + 1] = bits >>> bitCount & mask;
    }
    for (int index = start + 2 * pairCount; index < end; index++, offset += bitCount) {
      values[index] = NativeMemory.getLongAtOffset(first, offset >>> 3) >>> (offset & 7) & mask;
    }
  }

  /** Reads one field. */
  public static long getValue(long address, long bitOffset, int bitCount) {
    return getBits(address, bitOffset) & getMask(bitCount);
  }

  /** Returns the width of an unsigned value. */
  public static int countBits(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  /** Returns how many pairs of fields can each be accessed as one field. */
  private static int countPairs(int count, int bitCount) {
    return 2 * bitCount <= MAX_UNALIGNED_BITS ? count / 2 : 0;
  }

  private static long getBits(long address, long bitOffset) {
    return NativeMemory.getLongAtOffset(address, bitOffset >>> 3) >>> (bitOffset & 7);
  }

  private static long getMask(int bitCount) {
    return bitCount == Long.SIZE ? -1 : (1L << bitCount) - 1;
  }
}
