package org.lorvik.engine.memory;

import static org.lorvik.engine.memory.DifferenceCodec.BLOCK_LENGTH;
import static org.lorvik.engine.memory.DifferenceCodec.MAX_UNALIGNED_WIDTH;
import static org.lorvik.engine.memory.DifferenceCodec.SPARSE_FLAG;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;

/** Encodes one {@link DifferenceCodec} column at a time. */
public final class DifferenceWriter {
  private static final int BUFFER_LENGTH = 16 * BLOCK_LENGTH;

  // Narrower zeros save too little to be worth counting.
  private static final int MIN_SPARSE_WIDTH = 8;

  private final long[] buffer = new long[BUFFER_LENGTH];
  private int bufferedCount;
  private long column;
  private long address;

  /** Starts a column at {@code target}, which must be pinned during every later call. */
  public void startColumn(long target) {
    column = target;
    address = target;
    bufferedCount = 0;
  }

  /**
   * Appends the {@code values} that the positions {@code [start, end)} select.
   *
   * @param positions per appended value, a uint16: {@code firstPosition} plus its index
   */
  public void appendSelection(long values, long positions, int firstPosition, int start, int end) {
    for (int index = start; index < end; ) {
      int count = Math.min(end - index, BUFFER_LENGTH - bufferedCount);
      gatherValues(values, positions + (long) index * Character.BYTES, firstPosition, count);
      addBufferedValues(count);
      index += count;
    }
  }

  /** Ends the column and returns its size. */
  public long finishColumn() {
    int end = Math.ceilDiv(bufferedCount, BLOCK_LENGTH) * BLOCK_LENGTH;
    Arrays.fill(buffer, bufferedCount, end, 0);
    packBlocks(end);
    return address - column;
  }

  void appendValues(long values, int valueCount) {
    MemorySegment source = NativeMemory.getSegment(values, (long) valueCount * Long.BYTES);
    for (int index = 0; index < valueCount; ) {
      int count = Math.min(valueCount - index, BUFFER_LENGTH - bufferedCount);
      MemorySegment.copy(
          source,
          ValueLayout.JAVA_LONG_UNALIGNED,
          (long) index * Long.BYTES,
          buffer,
          bufferedCount,
          count);
      addBufferedValues(count);
      index += count;
    }
  }

  private void gatherValues(long values, long positions, int firstPosition, int count) {
    long[] target = buffer;
    int offset = bufferedCount;
    for (int index = 0; index < count; index++) {
      target[offset + index] =
          NativeMemory.getLong(
              values, (long) NativeMemory.getUnsignedShort(positions, index) - firstPosition);
    }
  }

  private void addBufferedValues(int count) {
    bufferedCount += count;
    if (bufferedCount == BUFFER_LENGTH) {
      CompilationBarrier.runSeparately(() -> packBlocks(BUFFER_LENGTH));
    }
  }

  private void packBlocks(int end) {
    long[] values = buffer;
    long target = address;
    for (int start = 0; start < end; start += BLOCK_LENGTH) {
      int width = computeWidth(values, start);
      if (width == 0) {
        NativeMemory.setByte(target++, 0, (byte) 0);
      } else if (width >= MIN_SPARSE_WIDTH && hasManyZeros(values, start)) {
        target = packSparseBlock(values, start, width, target);
      } else {
        NativeMemory.setByte(target, 0, (byte) width);
        target = packFullBlock(values, start, width, target + 1);
      }
    }
    address = target;
    bufferedCount = 0;
  }

  private static int computeWidth(long[] values, int start) {
    long usedBits = 0;
    for (int index = 0; index < BLOCK_LENGTH; index++) {
      long value = values[start + index];
      usedBits |= value ^ value << 1;
    }
    int width = Long.SIZE - Long.numberOfLeadingZeros(usedBits);
    return width > MAX_UNALIGNED_WIDTH ? Long.SIZE : width;
  }

  /** Tests four values. Two zeros among them repay the mask. */
  private static boolean hasManyZeros(long[] values, int start) {
    long nonZeroCount = 0;
    for (int index = 0; index < BLOCK_LENGTH; index += 4) {
      nonZeroCount += (values[start + index] | -values[start + index]) >>> 63;
    }
    return nonZeroCount <= 2;
  }

  /** Each half of a block starts at a byte. Narrow values are joined, and stored without a loop. */
  private static long packFullBlock(long[] values, int start, int width, long target) {
    if (4 * width <= MAX_UNALIGNED_WIDTH) {
      packQuads(values, start, width, target);
      packQuads(values, start + BLOCK_LENGTH / 2, width, target + width);
    } else if (2 * width <= MAX_UNALIGNED_WIDTH) {
      packPairs(values, start, width, target);
      packPairs(values, start + BLOCK_LENGTH / 2, width, target + width);
    } else {
      packFields(values, start, BLOCK_LENGTH, width, target);
    }
    return target + 2L * width;
  }

  private static void packQuads(long[] values, int start, int width, long target) {
    long first = joinPair(values, start, width) | joinPair(values, start + 2, width) << 2 * width;
    long second =
        joinPair(values, start + 4, width) | joinPair(values, start + 6, width) << 2 * width;
    NativeMemory.setLongAtOffset(target, 0, first);
    NativeMemory.setLongAtOffset(target, 4 * width >>> 3, alignField(first, second, 1, 4 * width));
  }

  private static void packPairs(long[] values, int start, int width, long target) {
    long first = joinPair(values, start, width);
    long second = joinPair(values, start + 2, width);
    long third = joinPair(values, start + 4, width);
    long fourth = joinPair(values, start + 6, width);
    NativeMemory.setLongAtOffset(target, 0, first);
    NativeMemory.setLongAtOffset(target, 2 * width >>> 3, alignField(first, second, 1, 2 * width));
    NativeMemory.setLongAtOffset(target, 4 * width >>> 3, alignField(second, third, 2, 2 * width));
    NativeMemory.setLongAtOffset(target, 6 * width >>> 3, alignField(third, fourth, 3, 2 * width));
  }

  private static long joinPair(long[] values, int index, int width) {
    long mask = -1L >>> -width;
    return (values[index] & mask) | (values[index + 1] & mask) << width;
  }

  /**
   * Returns the word at the first byte of field {@code index}, with the end of the previous one.
   */
  private static long alignField(long previous, long field, int index, int width) {
    int bit = index * width & 7;
    return field << bit | previous >>> (width - bit);
  }

  private static long packSparseBlock(long[] values, int start, int width, long target) {
    int mask = 0;
    int count = 0;
    for (int index = 0; index < BLOCK_LENGTH; index++) {
      long value = values[start + index];
      int isPresent = (int) ((value | -value) >>> 63);
      values[start + count] = value;
      mask |= isPresent << index;
      count += isPresent;
    }
    NativeMemory.setLongAtOffset(target, 0, width | SPARSE_FLAG | mask << Byte.SIZE);
    return packFields(values, start, count, width, target + 1 + Character.BYTES);
  }

  /** Returns the address after the fields. */
  private static long packFields(long[] values, int start, int count, int width, long target) {
    // A shift by 64 would keep the written bits.
    long keepMask = width == Long.SIZE ? 0 : -1;
    long mask = -1L >>> -width;
    long pendingBits = 0;
    int bit = 0;
    for (int index = 0; index < count; index++) {
      pendingBits |= (values[start + index] & mask) << (bit & 7);
      NativeMemory.setLongAtOffset(target, bit >>> 3, pendingBits);
      pendingBits = pendingBits >>> (((bit & 7) + width) & -8) & keepMask;
      bit += width;
    }
    return target + ((bit + 7) >>> 3);
  }
}
