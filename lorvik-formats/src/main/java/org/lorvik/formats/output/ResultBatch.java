package org.lorvik.formats.output;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Consecutive rows of a result column, with their strings if it has any. */
final class ResultBatch {
  /** Receives the same rows of each column. */
  interface Consumer {
    void writeBatch(ResultBatch[] batches) throws IOException;
  }

  private static final int MAX_ROW_COUNT = 1 << 14;
  static final int MAX_TEXT_BYTES = 8 << 20;
  private static final ValueLayout.OfLong VALUE =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  final long[] values;
  final boolean isDouble;
  final boolean isUnsigned;
  byte @Nullable [][] strings;

  private ResultBatch(ResultColumn column, long[] values) {
    this.values = values;
    isDouble = column instanceof ResultColumn.Doubles;
    isUnsigned = column instanceof ResultColumn.UnsignedLongs;
    for (int row = 0; isUnsigned && row < values.length; row++) {
      values[row] ^= Long.MIN_VALUE;
    }
  }

  /** Fills {@code values} from the segments of {@code column}. */
  static void copyValues(ResultColumn column, long firstRow, long[] values) {
    int rowCount = values.length;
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
  }

  /** Labels are mostly ids of nearby rows, so one call per decoder reads their strings once. */
  private static void decodeStrings(List<ResultColumn> columns, ResultBatch[] batches)
      throws IOException {
    Map<ResultColumn.StringDecoder, List<ResultBatch>> batchesByDecoder = new LinkedHashMap<>();
    for (int column = 0; column < batches.length; column++) {
      if (columns.get(column) instanceof ResultColumn.Strings text) {
        batchesByDecoder
            .computeIfAbsent(text.decoder(), _ -> new ArrayList<>())
            .add(batches[column]);
      }
    }
    int rowCount = batches[0].values.length;
    for (var entry : batchesByDecoder.entrySet()) {
      List<ResultBatch> group = entry.getValue();
      long[] numbers = new long[group.size() * rowCount];
      for (int index = 0; index < group.size(); index++) {
        System.arraycopy(group.get(index).values, 0, numbers, index * rowCount, rowCount);
      }
      byte[][] decoded = entry.getKey().readStrings(numbers);
      for (int index = 0; index < group.size(); index++) {
        group.get(index).strings =
            Arrays.copyOfRange(decoded, index * rowCount, (index + 1) * rowCount);
      }
    }
  }

  private static int getMaxRowCount(ResultColumn column) {
    return column instanceof ResultColumn.Strings text && text.maxStringBytes() > 0
        ? Math.clamp(MAX_TEXT_BYTES / text.maxStringBytes(), 1, MAX_ROW_COUNT)
        : MAX_ROW_COUNT;
  }

  static void forEachBatch(ResultWriter.RowGroups groups, Consumer consumer) throws IOException {
    groups.scanGroups(
        (columns, rowCount, reader) -> forEachBatch(columns, rowCount, reader, consumer));
  }

  /** The batches ignore the segments' bounds, which depend on the placement. */
  private static void forEachBatch(
      List<ResultColumn> columns, long totalCount, ResultWriter.RowReader reader, Consumer consumer)
      throws IOException {
    int maxRowCount = columns.stream().mapToInt(ResultBatch::getMaxRowCount).min().orElseThrow();
    for (long row = 0; row < totalCount; row += maxRowCount) {
      int rowCount = (int) Math.min(maxRowCount, totalCount - row);
      long[][] valuesByColumn = new long[columns.size()][rowCount];
      reader.readRows(row, valuesByColumn);
      ResultBatch[] batches = new ResultBatch[columns.size()];
      for (int column = 0; column < batches.length; column++) {
        batches[column] = new ResultBatch(columns.get(column), valuesByColumn[column]);
      }
      decodeStrings(columns, batches);
      consumer.writeBatch(batches);
    }
  }
}
