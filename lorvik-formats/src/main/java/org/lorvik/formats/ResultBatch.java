package org.lorvik.formats;

import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** Consecutive rows of a result column, with their strings if it has any. */
final class ResultBatch {
  static final int MAX_ROW_COUNT = 1 << 14;

  private static final ValueLayout.OfLong VALUE =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  final long[] values;
  final boolean isDouble;
  final byte @Nullable [][] strings;

  ResultBatch(ResultColumn column, long firstRow) throws IOException {
    long rowCount = Math.min(MAX_ROW_COUNT, countRows(column) - firstRow);
    values = column.values().asSlice(firstRow * Long.BYTES, rowCount * Long.BYTES).toArray(VALUE);
    isDouble = column instanceof ResultColumn.Doubles;
    strings =
        column instanceof ResultColumn.Strings text ? text.decoder().readStrings(values) : null;
  }

  static long countRows(ResultColumn column) {
    return column.values().byteSize() / Long.BYTES;
  }
}
