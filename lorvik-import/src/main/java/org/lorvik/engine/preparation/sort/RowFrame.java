package org.lorvik.engine.preparation.sort;

import java.io.IOException;
import java.util.Arrays;
import org.lorvik.engine.memory.NativeMemory;

/** Collects the encoded rows of one frame of a run. */
final class RowFrame {
  // By row: its key, and the index of its last record.
  final long[] keys = new long[PackedColumn.MAX_VALUE_COUNT];
  final long[] lastIndexes = new long[PackedColumn.MAX_VALUE_COUNT];
  final RowDeltas deltas = new RowDeltas();

  /** By record, and valid only if {@code isWeighted}. */
  final long[] weights = new long[PackedColumn.MAX_VALUE_COUNT];

  int rowCount;
  int recordCount;
  boolean isWeighted;

  /** A decoder finds the start of a row by its new key. */
  boolean canAddRow(long key, int count, int capacity) {
    return rowCount == 0 || (recordCount + count <= capacity && key != keys[rowCount - 1]);
  }

  /** Adds a result of {@link RowDeltas#encodeRow}, after which any weights follow. */
  void addRow(long key, long address, int count, int differenceBytes, boolean hasWeights) {
    deltas.addRow(address, count, differenceBytes);
    if (hasWeights) {
      if (!isWeighted) {
        isWeighted = true;
        Arrays.fill(weights, RecordSink.UNIT_WEIGHT);
      }
      long weightsAddress = address + count + differenceBytes;
      for (int index = 0; index < count; index++) {
        weights[recordCount + index] = NativeMemory.getLong(weightsAddress, index);
      }
    }
    recordCount += count;
    keys[rowCount] = key;
    lastIndexes[rowCount++] = recordCount - 1L;
  }

  /** Writes the frame, unless it is empty, and removes its rows. */
  void flushRows(RunWriter writer) throws IOException {
    if (rowCount > 0) {
      writer.addFrame(this);
      rowCount = 0;
      recordCount = 0;
      isWeighted = false;
    }
  }
}
