package org.lorvik.engine.memory;

import static org.lorvik.engine.memory.NativeMemory.getInt;
import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setInt;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.util.Objects;
import org.lorvik.engine.job.JobFailedException;

/**
 * Losslessly packs a column of 64-bit values as differences from a constant.
 *
 * <p>Each block of 64 values has a 20-byte header: the offset of its data, a mask of the non-zero
 * differences, and their minimum. The headers are followed by the total size, and then by the data:
 * each non-zero difference less the minimum, in the fewest bytes that hold the block's largest. The
 * width is not stored, as it follows from the next offset. Encoding and decoding may access {@link
 * NativeAllocator#PADDING_BYTES} past the end.
 */
public final class ColumnCodec {
  public static final int BLOCK_LENGTH = 64;
  private static final int HEADER_BYTES = 20;
  // Offsets are int32, so an encoded column is below 2 GiB.
  private static final int MAX_COUNT = 250_000_000;

  /** An encoded column that need not be in memory. */
  public interface EncodedBytes {
    /** Throws IndexOutOfBoundsException for a range that does not exist. */
    void copyBytes(long offset, long size, long target);
  }

  private ColumnCodec() {}

  /** Returns the offset of the int32 that is the size of a column with {@code count} values. */
  public static long getSizeOffset(int count) {
    return getDataOffset(count) - Integer.BYTES;
  }

  /**
   * Copies the values {@code [start, start + count)} of {@code source} to {@code target}, as a
   * column that {@link #checkColumn} has accepted. {@code start} is a multiple of {@link
   * #BLOCK_LENGTH}, and so is {@code count} unless the range is the last.
   */
  public static void copyRange(EncodedBytes source, int start, int count, long target) {
    long dataOffset = getDataOffset(count);
    long maxSize = getMaxEncodedSize(count);
    source.copyBytes(getSizeOffset(start), dataOffset, target);
    int firstOffset = getInt(target, 0);
    for (long header = target; header < target + dataOffset; header += HEADER_BYTES) {
      setInt(header, 0, (int) (getInt(header, 0) - firstOffset + dataOffset));
    }
    source.copyBytes(
        firstOffset, checkColumn(target, count, maxSize) - dataOffset, target + dataOffset);
  }

  /** Returns the capacity that encoding needs, or fails the job if {@code count} is too large. */
  public static long getMaxEncodedSize(int count) {
    return getDataOffset(checkCount(count)) + (long) count * Long.BYTES;
  }

  /**
   * Returns the size of a column that no checksum has verified.
   *
   * @throws IndexOutOfBoundsException if decoding would exceed {@code maxSize} bytes or {@code
   *     count} values
   */
  public static int checkColumn(long source, int count, long maxSize) {
    long offset =
        Objects.checkIndex(getDataOffset(Objects.checkIndex(count, MAX_COUNT + 1)), maxSize + 1);
    long header = source;
    for (int start = 0; start < count; start += BLOCK_LENGTH, header += HEADER_BYTES) {
      Objects.checkFromToIndex(offset, getInt(header, 0), maxSize);
      offset = getInt(header, 0);
      int maskLength = Long.SIZE - Long.numberOfLeadingZeros(getLong(header + Integer.BYTES, 0));
      Objects.checkFromIndexSize(start, maskLength, count);
    }
    Objects.checkFromToIndex(offset, getInt(header, 0), maxSize);
    return getInt(header, 0);
  }

  /** Reverses {@link #encodeColumn}, and returns the encoded size. */
  public static int decodeColumn(long source, int count, long baseValue, long values) {
    long header = source;
    for (int start = 0; start < count; start += BLOCK_LENGTH, header += HEADER_BYTES) {
      long block = values + (long) start * Long.BYTES;
      long mask = getLong(header + Integer.BYTES, 0);
      if (mask != -1) {
        NativeMemory.fillLongs(block, Math.min(BLOCK_LENGTH, count - start), baseValue);
      }
      if (mask != 0) {
        long first = baseValue + getLong(header + Integer.BYTES, 1);
        int width = getWidth(header, mask);
        long widthMask = getWidthMask(width);
        for (long data = source + getInt(header, 0); mask != 0; mask &= mask - 1, data += width) {
          setLong(block, Long.numberOfTrailingZeros(mask), first + (getLong(data, 0) & widthMask));
        }
      }
    }
    return getInt(header, 0);
  }

  /** Encodes differences from {@code baseValue}, and returns the encoded size. */
  public static int encodeColumn(long values, int count, long baseValue, long target) {
    long header = target;
    long data = target + getDataOffset(count);
    long[] differences = new long[BLOCK_LENGTH];
    for (int start = 0; start < count; start += BLOCK_LENGTH, header += HEADER_BYTES) {
      int length = Math.min(BLOCK_LENGTH, count - start);
      long mask = 0;
      int storedCount = 0;
      // A constant column, such as an unused property, needs only this loop.
      int firstChanged = 0;
      while (firstChanged < length && getLong(values, start + firstChanged) == baseValue) {
        firstChanged++;
      }
      for (int index = firstChanged; index < length; index++) {
        long difference = getLong(values, start + index) - baseValue;
        long nonZero = (difference | -difference) >>> 63;
        differences[storedCount & (BLOCK_LENGTH - 1)] = difference;
        storedCount += (int) nonZero;
        mask |= nonZero << index;
      }
      long min = Long.MAX_VALUE;
      long max = Long.MIN_VALUE;
      for (int index = 0; index < storedCount; index++) {
        min = Math.min(min, differences[index]);
        max = Math.max(max, differences[index]);
      }
      setInt(header, 0, Math.toIntExact(data - target));
      setLong(header + Integer.BYTES, 0, mask);
      setLong(header + Integer.BYTES, 1, min);
      int width = (Long.SIZE + 7 - Long.numberOfLeadingZeros(max - min)) / Byte.SIZE;
      for (int index = 0; index < storedCount; index++, data += width) {
        setLong(data, 0, differences[index] - min);
      }
    }
    int size = Math.toIntExact(data - target);
    setInt(header, 0, size);
    return size;
  }

  static int checkCount(int count) {
    if (count > MAX_COUNT) {
      throw new JobFailedException(
          "a partition has %d vertices or export slots, but the limit is %d; import with more --partitions"
              .formatted(count, MAX_COUNT));
    }
    return count;
  }

  private static long getDataOffset(int count) {
    return (long) Math.ceilDiv(count, BLOCK_LENGTH) * HEADER_BYTES + Integer.BYTES;
  }

  private static int getWidth(long header, long mask) {
    return (getInt(header + HEADER_BYTES, 0) - getInt(header, 0)) / Long.bitCount(mask);
  }

  private static long getWidthMask(int width) {
    return width == Long.BYTES ? -1 : (1L << width * Byte.SIZE) - 1;
  }
}
