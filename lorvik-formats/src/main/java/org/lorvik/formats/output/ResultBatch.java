package org.lorvik.formats.output;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Consecutive rows of a result column, with their strings if it has any. */
final class ResultBatch {
  /** Receives the same rows of two columns. */
  interface Consumer {
    void writeBatch(ResultBatch ids, ResultBatch values) throws IOException;
  }

  private static final int MAX_ROW_COUNT = 1 << 14;
  private static final int MAX_TEXT_BYTES = 8 << 20;
  private static final ValueLayout.OfLong VALUE =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  final long[] values;
  final boolean isDouble;
  final boolean isUnsigned;
  byte @Nullable [][] strings;

  private ResultBatch(ResultColumn column, long firstRow, int rowCount) {
    values = new long[rowCount];
    // The batch's row at which the segment starts.
    long segmentRow = -firstRow;
    for (MemorySegment segment : column.segments()) {
      int start = Math.clamp(segmentRow, 0, rowCount);
      int end = Math.clamp(segmentRow + segment.byteSize() / Long.BYTES, 0, rowCount);
      if (start < end) {
        MemorySegment.copy(
            segment, VALUE, (start - segmentRow) * Long.BYTES, values, start, end - start);
      }
      segmentRow += segment.byteSize() / Long.BYTES;
    }
    isDouble = column instanceof ResultColumn.Doubles;
    isUnsigned = column instanceof ResultColumn.UnsignedLongs;
    for (int row = 0; isUnsigned && row < values.length; row++) {
      values[row] ^= Long.MIN_VALUE;
    }
  }

  private void decodeStrings(ResultColumn column) throws IOException {
    if (column instanceof ResultColumn.Strings text) {
      strings = text.decoder().readStrings(values);
    }
  }

  /** Labels are mostly ids of nearby rows, so one call reads their strings once. */
  private static void decodeTogether(
      ResultColumn.StringDecoder decoder, ResultBatch ids, ResultBatch labels) throws IOException {
    int rowCount = ids.values.length;
    long[] numbers = Arrays.copyOf(ids.values, 2 * rowCount);
    System.arraycopy(labels.values, 0, numbers, rowCount, rowCount);
    byte[][] decoded = decoder.readStrings(numbers);
    ids.strings = Arrays.copyOf(decoded, rowCount);
    labels.strings = Arrays.copyOfRange(decoded, rowCount, 2 * rowCount);
  }

  private static int getMaxRowCount(ResultColumn column) {
    return column instanceof ResultColumn.Strings text && text.maxStringBytes() > 0
        ? Math.clamp(MAX_TEXT_BYTES / text.maxStringBytes(), 1, MAX_ROW_COUNT)
        : MAX_ROW_COUNT;
  }

  /** The batches ignore the segments' bounds, which depend on the placement. */
  static void forEachBatch(ResultColumn ids, ResultColumn values, Consumer consumer)
      throws IOException {
    int maxRowCount = Math.min(getMaxRowCount(ids), getMaxRowCount(values));
    long totalCount = ids.segments().stream().mapToLong(MemorySegment::byteSize).sum() / Long.BYTES;
    for (long row = 0; row < totalCount; row += maxRowCount) {
      int rowCount = (int) Math.min(maxRowCount, totalCount - row);
      ResultBatch idBatch = new ResultBatch(ids, row, rowCount);
      ResultBatch valueBatch = new ResultBatch(values, row, rowCount);
      if (ids instanceof ResultColumn.Strings idText
          && values instanceof ResultColumn.Strings valueText
          && idText.decoder().equals(valueText.decoder())) {
        decodeTogether(idText.decoder(), idBatch, valueBatch);
      } else {
        idBatch.decodeStrings(ids);
        valueBatch.decodeStrings(values);
      }
      consumer.writeBatch(idBatch, valueBatch);
    }
  }
}
