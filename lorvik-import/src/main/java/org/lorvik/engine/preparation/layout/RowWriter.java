package org.lorvik.engine.preparation.layout;

import static org.lorvik.engine.memory.NativeMemory.getInt;
import static org.lorvik.engine.memory.NativeMemory.setInt;

import org.lorvik.engine.graph.PlainRows;
import org.lorvik.engine.graph.SectionPacker;
import org.lorvik.engine.graph.SlicedRows;
import org.lorvik.engine.graph.SlicedRowsEncoder;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.preparation.task.IntArray;
import org.lorvik.engine.preparation.task.SectionWriter;
import org.lorvik.engine.proto.LayoutKey;

/** Appends {@link SlicedRows} or {@link PlainRows} to a section. */
final class RowWriter {
  private RowWriter() {}

  /** Appends the rows of {@code entries}, whose values ascend. */
  static void appendRows(SectionPacker section, LayoutKey key, EntryList entries, int rowCount) {
    if (key.getCombined()) {
      appendSlicedRows(section, key.getWeighted(), entries, rowCount);
    } else {
      appendPlainRows(section, key.getWeighted(), entries, rowCount);
    }
  }

  private static void appendSlicedRows(
      SectionPacker section, boolean isWeighted, EntryList entries, int rowCount) {
    long count = entries.getCount();
    BufferManager manager = section.getManager();
    try (IntArray offsets = new IntArray(manager, rowCount + 1);
        NativeBuffer indexes = manager.allocateBuffer(count * Integer.BYTES);
        NativeBuffer weights = manager.allocateBuffer(isWeighted ? count * Double.BYTES : 0)) {
      var rows =
          new SlicedRowsEncoder.Rows(
              rowCount,
              offsets.getAddress(),
              indexes.getAddress(),
              isWeighted ? weights.getAddress() : 0);
      sortEntries(
          entries, rowCount, rows.offsets(), rows.indexes(), /* isWide= */ true, rows.weights());
      SlicedRowsEncoder.encodeRows(manager, rows, section::appendBytes);
    }
  }

  private static void appendPlainRows(
      SectionPacker section, boolean isWeighted, EntryList entries, int rowCount) {
    int count = entries.getCount();
    boolean isWide = count > 0 && entries.getColumns().getValue(count - 1) > Character.MAX_VALUE;
    int entryBytes = isWide ? Integer.BYTES : Character.BYTES;
    int paddedCount = SectionWriter.checkElementCount((long) count + PlainRows.PADDING_ENTRY_COUNT);
    long weightBytes = isWeighted ? (long) count * Double.BYTES : 0;
    long paddingBytes = 64;
    section.reserveBytes(
        (long) rowCount * Integer.BYTES
            + (long) paddedCount * entryBytes
            + weightBytes
            + paddingBytes);
    section.appendInts(rowCount, entryBytes);
    long offsets = section.appendNumbers(rowCount + 1, Integer.BYTES, 1);
    long indexes = section.appendNumbers(paddedCount, entryBytes, 1);
    long weights = isWeighted ? section.appendBytes(weightBytes) : 0;
    sortEntries(entries, rowCount, offsets, indexes, isWide, weights);
  }

  /**
   * Sorts {@code entries} stably by row. {@code offsets} are zeros, and {@code weights} may be 0.
   */
  private static void sortEntries(
      EntryList entries, int rowCount, long offsets, long indexes, boolean isWide, long weights) {
    long cursors = offsets + Integer.BYTES;
    countEntries(entries, cursors);
    for (int row = 0, start = 0; row < rowCount; row++) {
      int length = getInt(cursors, row);
      setInt(cursors, row, start);
      start += length;
    }
    scatterEntries(entries, cursors, indexes, isWide, weights);
  }

  private static void countEntries(EntryList entries, long counts) {
    EntryList.Columns columns = entries.getColumns();
    for (int index = 0, end = entries.getCount(); index < end; index++) {
      int row = columns.getRow(index);
      setInt(counts, row, getInt(counts, row) + 1);
    }
  }

  private static void scatterEntries(
      EntryList entries, long cursors, long indexes, boolean isWide, long weights) {
    EntryList.Columns columns = entries.getColumns();
    for (int index = 0, end = entries.getCount(); index < end; index++) {
      int row = columns.getRow(index);
      int position = getInt(cursors, row);
      setInt(cursors, row, position + 1);
      int entry = (int) columns.getValue(index);
      if (isWide) {
        setInt(indexes, position, entry);
      } else {
        NativeMemory.setUnsignedShort(indexes, position, entry);
      }
      if (weights != 0) {
        NativeMemory.setLong(weights, position, columns.getWeight(index));
      }
    }
  }
}
