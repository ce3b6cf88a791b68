package org.lorvik.engine.preparation.sort;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.stream.IntStream;
import org.lorvik.engine.graph.BitPacking;
import org.lorvik.engine.graph.SectionBuilder;
import org.lorvik.engine.memory.NativeMemory;

/**
 * Codes one frame's values by rows. A value is its zigzag difference from the successor of the
 * row's last near value, which is the key at first. The differences' byte counts come first, in
 * four bits each, and then their bytes.
 */
final class RowDeltas {
  /** A value with a longer difference, such as a link to another host, predicts nothing. */
  private static final int MAX_NEAR_BYTES = 3;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** By byte count. */
  private static final long[] BYTE_MASKS =
      IntStream.range(0, 16)
          .mapToLong(count -> count >= 8 ? -1 : (1L << Byte.SIZE * count) - 1)
          .toArray();

  private final byte[] lengths = new byte[PackedColumn.MAX_VALUE_COUNT + Long.BYTES];
  private final byte[] differences = new byte[(PackedColumn.MAX_VALUE_COUNT + 1) * Long.BYTES];
  private int valueCount;
  private int size;

  /** Returns the bytes that {@link #encodeRow} may write. */
  static int getMaxRowBytes(int count) {
    return count * (1 + Long.BYTES) + Long.BYTES;
  }

  /**
   * Writes one length byte for each of {@code values[start, end)}, and then their differences.
   * Returns the size of the differences.
   */
  static int encodeRow(long key, long[] values, int start, int end, long address) {
    int count = end - start;
    int position = count;
    long prediction = key + 1;
    for (int index = 0; index < count; index++) {
      long value = values[start + index];
      long difference = value - prediction;
      long code = (difference << 1) ^ (difference >> 63);
      int length = (71 - Long.numberOfLeadingZeros(code)) >>> 3;
      prediction += (difference + 1) & getNearMask(length);
      NativeMemory.setLongAtOffset(address, position, code);
      NativeMemory.setByte(address, index, (byte) length);
      position += length;
    }
    return position - count;
  }

  /** Adds a result of {@link #encodeRow}. */
  void addRow(long address, int count, int differenceBytes) {
    copyWords(address, lengths, valueCount, count);
    copyWords(address + count, differences, size, differenceBytes);
    valueCount += count;
    size += differenceBytes;
  }

  /**
   * Adds {@code rows}, unless they would not be compact. It writes after the end of {@code
   * scratch}.
   */
  boolean tryEncodeValues(RowBatch rows, SectionBuilder scratch) {
    long address = scratch.reserveBytes(getMaxRowBytes(rows.count));
    for (int row = 0, start = 0; row < rows.rowCount; start = rows.ends[row++]) {
      int end = rows.ends[row];
      addRow(address, end - start, encodeRow(rows.keys[row], rows.values, start, end, address));
    }
    if (!isCompact(rows.values, rows.count)) {
      valueCount = 0;
      size = 0;
    }
    return valueCount > 0;
  }

  /** Appends the rows as a {@link PackedColumn}, and removes them. */
  void appendColumn(SectionBuilder section) {
    ColumnEncoder.appendHeader(0, PackedColumn.ROW_DELTAS, 0, section);
    int lengthBytes = getLengthBytes(valueCount);
    long address = section.reserveBytes(lengthBytes + size + Integer.BYTES);
    WORDS.set(lengths, valueCount, 0L);
    for (int word = 0; word * Long.BYTES < valueCount; word++) {
      long bytes = (long) WORDS.get(lengths, word * Long.BYTES);
      NativeMemory.setInt(address, word, (int) Long.compress(bytes, 0x0f0f0f0f0f0f0f0fL));
    }
    MemorySegment.copy(
        differences,
        0,
        NativeMemory.getSegment(address + lengthBytes, size),
        ValueLayout.JAVA_BYTE,
        0,
        size);
    section.appendReservedBytes(address + lengthBytes + size);
    valueCount = 0;
    size = 0;
  }

  /** Decodes a column without its header, and returns its size. */
  static int decodeValues(long address, RowBatch frame) {
    long[] values = frame.values;
    int count = frame.count;
    int size = getLengthBytes(count);
    long prediction = 0;
    for (int index = 0, row = 0, rowEnd = 0; index < count; index++) {
      if (index == rowEnd) {
        prediction = frame.keys[row] + 1;
        rowEnd = frame.ends[row++];
      }
      int length = NativeMemory.getByte(address, index >>> 1) >>> ((index & 1) << 2) & 15;
      long code = NativeMemory.getLongAtOffset(address, size) & BYTE_MASKS[length];
      size += length;
      long difference = (code >>> 1) ^ -(code & 1);
      values[index] = prediction + difference;
      prediction += (difference + 1) & getNearMask(length);
    }
    return size;
  }

  /** Returns whether the differences save an eighth of the bit-packed values. */
  private boolean isCompact(long[] values, int count) {
    int plainBitCount =
        BitPacking.countBits(
            RecordBatch.findMax(values, 0, count, Long.MIN_VALUE)
                - RecordBatch.findMin(values, 0, count, Long.MAX_VALUE));
    return (getLengthBytes(count) + size) * Byte.SIZE <= count * plainBitCount / 8 * 7;
  }

  /** Copies up to seven more bytes than {@code byteCount}. */
  private static void copyWords(long address, byte[] target, int start, int byteCount) {
    for (int offset = 0; offset < byteCount; offset += Long.BYTES) {
      WORDS.set(target, start + offset, NativeMemory.getLongAtOffset(address, offset));
    }
  }

  private static int getLengthBytes(int count) {
    return (count + 1) >>> 1;
  }

  private static long getNearMask(int length) {
    return (length - MAX_NEAR_BYTES - 1L) >> 63;
  }
}
