package org.lorvik.formats.output;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** Consecutive rows of a result column, with their strings if it has any. */
final class ResultBatch {
  /** Receives the same rows of two columns. */
  interface Consumer {
    void writeBatch(ResultBatch ids, ResultBatch values) throws IOException;
  }

  private static final long MAX_BYTES = Long.BYTES << 14;
  private static final ValueLayout.OfLong VALUE =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  final long[] values;
  final boolean isDouble;
  final boolean isUnsigned;
  final byte @Nullable [][] strings;

  private ResultBatch(ResultColumn column, int segmentIndex, long offset) throws IOException {
    MemorySegment segment = column.segments().get(segmentIndex);
    values =
        segment.asSlice(offset, Math.min(MAX_BYTES, segment.byteSize() - offset)).toArray(VALUE);
    isDouble = column instanceof ResultColumn.Doubles;
    isUnsigned = column instanceof ResultColumn.UnsignedLongs;
    for (int row = 0; isUnsigned && row < values.length; row++) {
      values[row] ^= Long.MIN_VALUE;
    }
    strings =
        column instanceof ResultColumn.Strings text ? text.decoder().readStrings(values) : null;
  }

  static void forEachBatch(ResultColumn ids, ResultColumn values, Consumer consumer)
      throws IOException {
    for (int index = 0; index < ids.segments().size(); index++) {
      for (long offset = 0; offset < ids.segments().get(index).byteSize(); offset += MAX_BYTES) {
        consumer.writeBatch(
            new ResultBatch(ids, index, offset), new ResultBatch(values, index, offset));
      }
    }
  }
}
