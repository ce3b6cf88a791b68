package org.lorvik.engine.preparation.layout;

import static org.lorvik.engine.memory.NativeMemory.getInt;
import static org.lorvik.engine.memory.NativeMemory.setInt;

import org.jspecify.annotations.Nullable;
import org.lorvik.engine.graph.PlainRows;
import org.lorvik.engine.graph.RowFactorizer;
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
  /**
   * The rows that are being filled.
   *
   * @param cursors an int32 per row: the position of its next entry
   * @param isWide whether {@code indexes} are int32 instead of uint16
   * @param weights 0 in a layout without weights
   */
  record Output(long cursors, long indexes, boolean isWide, long weights) {
    /** Returns a new record, whose fields the JIT compiler keeps in registers. */
    Output copyFields() {
      return new Output(cursors, indexes, isWide, weights);
    }

    void appendEntry(int row, int entry, long weightBits) {
      int position = getInt(cursors, row);
      setInt(cursors, row, position + 1);
      if (isWide) {
        setInt(indexes, position, entry);
      } else {
        NativeMemory.setUnsignedShort(indexes, position, entry);
      }
      if (weights != 0) {
        NativeMemory.setLong(weights, position, weightBits);
      }
    }
  }

  private final @Nullable LocalEdges localEdges;
  private final EntryList entries;
  private final int rowCount;
  private final int entryCount;

  /**
   * Takes the rows' first entries, if any, and then {@code entries}, whose larger values ascend.
   */
  RowWriter(@Nullable LocalEdges localEdges, EntryList entries, int rowCount) {
    this.localEdges = localEdges;
    this.entries = entries;
    this.rowCount = rowCount;
    entryCount =
        SectionWriter.checkElementCount(
            (long) entries.getCount() + (localEdges == null ? 0 : localEdges.getEdgeCount()));
  }

  int getEntryCount() {
    return entryCount;
  }

  void appendRows(SectionPacker section, LayoutKey key) {
    if (key.getCombined()) {
      appendSlicedRows(section, key);
    } else {
      appendPlainRows(section, key.getWeighted());
    }
  }

  /** Adds the length of each row of {@code entries} to its int32 in {@code counts}. */
  static void countEntries(EntryList entries, long counts) {
    EntryList.Columns columns = entries.getColumns();
    for (int index = 0, end = entries.getCount(); index < end; index++) {
      int row = columns.getRow(index);
      setInt(counts, row, getInt(counts, row) + 1);
    }
  }

  static void convertCountsToStarts(long counts, int rowCount) {
    for (int row = 0, start = 0; row < rowCount; row++) {
      int length = getInt(counts, row);
      setInt(counts, row, start);
      start += length;
    }
  }

  private void appendSlicedRows(SectionPacker section, LayoutKey key) {
    boolean isWeighted = key.getWeighted();
    long count = entryCount;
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
      sortEntries(rows.offsets(), rows.indexes(), /* isWide= */ true, rows.weights());
      if (key.getFactored()) {
        RowFactorizer.encodeRows(manager, rows, section::appendBytes);
      } else {
        SlicedRowsEncoder.encodeRows(manager, rows, section::appendBytes);
      }
    }
  }

  private void appendPlainRows(SectionPacker section, boolean isWeighted) {
    long maxEntry =
        entries.getCount() > 0
            ? entries.getColumns().getValue(entries.getCount() - 1)
            : localEdges == null ? 0 : localEdges.getMaxEntry();
    boolean isWide = maxEntry > Character.MAX_VALUE;
    int entryBytes = isWide ? Integer.BYTES : Character.BYTES;
    int paddedCount =
        SectionWriter.checkElementCount((long) entryCount + PlainRows.PADDING_ENTRY_COUNT);
    long weightBytes = isWeighted ? (long) entryCount * Double.BYTES : 0;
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
    sortEntries(offsets, indexes, isWide, weights);
  }

  /** Sorts the entries stably by row. {@code offsets} are zeros, and {@code weights} may be 0. */
  private void sortEntries(long offsets, long indexes, boolean isWide, long weights) {
    Output output = new Output(offsets + Integer.BYTES, indexes, isWide, weights);
    countEntries(entries, output.cursors);
    if (localEdges != null) {
      localEdges.countEntries(output.cursors);
    }
    convertCountsToStarts(output.cursors, rowCount);
    if (localEdges != null) {
      localEdges.scatterEntries(output);
    }
    scatterEntries(output);
  }

  private void scatterEntries(Output output) {
    EntryList.Columns columns = entries.getColumns();
    Output target = output.copyFields();
    for (int index = 0, end = entries.getCount(); index < end; index++) {
      target.appendEntry(
          columns.getRow(index), (int) columns.getValue(index), columns.getWeight(index));
    }
  }
}
