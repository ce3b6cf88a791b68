package org.lorvik.engine.preparation.layout;

import org.lorvik.engine.graph.SectionBuilder;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.preparation.sort.RowBatch;
import org.lorvik.engine.preparation.sort.RowSink;
import org.lorvik.engine.preparation.task.IntArray;
import org.lorvik.engine.preparation.task.SectionWriter;

/** One partition's local edges, as rows of targets that arrive in any order. Off-heap. */
final class LocalEdges implements RowSink, AutoCloseable {
  /** By row: (source, index of its first edge << 32 | the index after its last). */
  private final EntryList rows;

  private final BufferManager manager;
  private final EntrySorter sorter;
  private final boolean isWeighted;

  // An int32 and, in a weighted layout, an int64 per edge.
  private final SectionBuilder targets;
  private final SectionBuilder weights;

  private long firstIndex;
  private int vertexCount;
  private int edgeCount;

  LocalEdges(BufferManager manager, boolean isWeighted) {
    this.manager = manager;
    this.isWeighted = isWeighted;
    rows = new EntryList(manager, false);
    sorter = new EntrySorter(manager, false);
    targets = new SectionBuilder(manager);
    weights = new SectionBuilder(manager);
  }

  int getEdgeCount() {
    return edgeCount;
  }

  /** Returns the largest entry that {@link #scatterEntries} writes, or 0. */
  long getMaxEntry() {
    return edgeCount == 0 ? 0 : rows.getColumns().getRow(rows.getCount() - 1) + 1L;
  }

  /** Removes all edges. */
  void startPartition(long newFirstIndex, int newVertexCount) {
    firstIndex = newFirstIndex;
    vertexCount = newVertexCount;
    targets.appendReservedBytes(getAddress(targets, Integer.BYTES));
    weights.appendReservedBytes(getAddress(weights, isWeighted ? Long.BYTES : 0));
    rows.setCount(0);
    edgeCount = 0;
  }

  /** Adds each edge in the other direction too. The layout has no weights. */
  void addReversedEdges() {
    int firstEdge = edgeCount;
    long address = targets.reserveBytes((long) edgeCount * Integer.BYTES);
    try (IntArray cursors = new IntArray(manager, vertexCount)) {
      countEntries(cursors.getAddress());
      RowWriter.convertCountsToStarts(cursors.getAddress(), vertexCount);
      scatterSources(new RowWriter.Output(cursors.getAddress(), address, true, 0), 0);
      targets.appendReservedBytes(address + (long) edgeCount * Integer.BYTES);
      edgeCount = SectionWriter.checkElementCount(2L * edgeCount);
      int row = rows.getCount();
      rows.setCount((long) row + vertexCount);
      EntryList.Columns columns = rows.getColumns();
      for (int vertex = 0, start = firstEdge; vertex < vertexCount; vertex++) {
        int end = firstEdge + cursors.getValue(vertex);
        columns.setEntry(row, vertex, (long) start << Integer.SIZE | end, 0);
        row += (start - end) >>> 31;
        start = end;
      }
      rows.setCount(row);
    }
  }

  /** Is called after the last edge is added. */
  void sortRows() {
    sorter.sortByRow(rows, vertexCount);
  }

  /** Adds each vertex's number of local in-edges to its int32 in {@code counts}. */
  void countEntries(long counts) {
    long address = getAddress(targets, Integer.BYTES);
    for (int edge = 0, end = edgeCount; edge < end; edge++) {
      int target = NativeMemory.getInt(address, edge);
      NativeMemory.setInt(counts, target, NativeMemory.getInt(counts, target) + 1);
    }
  }

  /** Appends each edge's source plus 1 to its target's row, in the order of the sources. */
  void scatterEntries(RowWriter.Output output) {
    scatterSources(output, 1);
  }

  private void scatterSources(RowWriter.Output output, int firstEntry) {
    long targetsAddress = getAddress(targets, Integer.BYTES);
    long weightsAddress = isWeighted ? getAddress(weights, Long.BYTES) : 0;
    EntryList.Columns columns = rows.getColumns();
    RowWriter.Output target = output.copyFields();
    int entry = 0;
    for (int index = 0, count = edgeCount, row = 0, edge = 0, rowEnd = 0;
        index < count;
        index++, edge++) {
      if (edge == rowEnd) {
        entry = columns.getRow(row) + firstEntry;
        long range = columns.getValue(row++);
        edge = (int) (range >>> Integer.SIZE);
        rowEnd = (int) range;
      }
      target.appendEntry(
          NativeMemory.getInt(targetsAddress, edge),
          entry,
          weightsAddress == 0 ? 0 : NativeMemory.getLong(weightsAddress, edge));
    }
  }

  @Override
  public void close() {
    rows.close();
    sorter.close();
    targets.close();
    weights.close();
  }

  /** Adds rows (source index, local targets). */
  @Override
  public void addRows(RowBatch batch) {
    int firstRow = rows.getCount();
    rows.setCount((long) firstRow + batch.rowCount);
    EntryList.Columns columns = rows.getColumns().skipEntries(firstRow);
    for (int row = 0, start = edgeCount; row < batch.rowCount; row++) {
      int end = edgeCount + batch.ends[row];
      columns.setEntry(
          row, (int) (batch.keys[row] - firstIndex), (long) start << Integer.SIZE | end, 0);
      start = end;
    }
    int count = batch.count;
    long[] values = batch.values;
    long address = targets.reserveBytes((long) count * Integer.BYTES);
    for (int index = 0; index < count; index++) {
      NativeMemory.setInt(address, index, (int) values[index]);
    }
    targets.appendReservedBytes(address + (long) count * Integer.BYTES);
    for (int index = 0; isWeighted && index < count; index++) {
      weights.appendBytes(batch.getWeight(index), Long.BYTES);
    }
    edgeCount = SectionWriter.checkElementCount((long) edgeCount + count);
  }

  private long getAddress(SectionBuilder column, long elementBytes) {
    return column.reserveBytes(0) - edgeCount * elementBytes;
  }
}
