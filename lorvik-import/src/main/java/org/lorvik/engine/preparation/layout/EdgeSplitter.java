package org.lorvik.engine.preparation.layout;

import java.util.Arrays;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RowBatch;

/** Divides a partition's edges into local and remote ones. No branch depends on a target. */
final class EdgeSplitter {
  /** The last batch's rows (source index, local target) that have a local edge. */
  final RowBatch localRows = new RowBatch(RecordBatch.CAPACITY);

  // By remote edge of the batch: its index, and its source if it is the first one of a row.
  private final int[] remoteIndexes = new int[RecordBatch.CAPACITY];
  private final int[] remoteSources = new int[RecordBatch.CAPACITY + 1];

  /** By edge of the batch: the number of remote edges up to and including it. */
  private final int[] remoteCounts = new int[RecordBatch.CAPACITY];

  /**
   * Sets {@link #localRows}, and appends (local source, target index) to {@code remoteEdges}.
   *
   * @param rows between vertex indexes, whose sources are in {@code [firstIndex, endIndex)}
   */
  void splitRows(RowBatch rows, long firstIndex, long endIndex, EntryList remoteEdges) {
    int remoteCount = splitTargets(rows.values, rows.count, firstIndex, endIndex - firstIndex - 1);
    localRows.count = rows.count - remoteCount;
    Arrays.fill(remoteSources, 0, remoteCount, -1);
    splitSources(rows, firstIndex);
    addRemoteEdges(rows, remoteCount, remoteEdges);
    localRows.setWeighted(rows.isWeighted && remoteEdges.isWeighted());
    if (localRows.isWeighted) {
      copyLocalWeights(rows, remoteCount);
    }
  }

  private int splitTargets(long[] targets, int count, long firstIndex, long maxVertex) {
    long[] localTargets = localRows.values;
    int[] indexes = remoteIndexes;
    int[] counts = remoteCounts;
    int remoteCount = 0;
    for (int index = 0; index < count; index++) {
      long vertex = targets[index] - firstIndex;
      localTargets[index - remoteCount] = vertex;
      indexes[remoteCount] = index;
      remoteCount += (int) ((vertex | (maxVertex - vertex)) >>> 63);
      counts[index] = remoteCount;
    }
    return remoteCount;
  }

  private void splitSources(RowBatch rows, long firstIndex) {
    int localRowCount = 0;
    int localStart = 0;
    int remoteStart = 0;
    for (int row = 0; row < rows.rowCount; row++) {
      // The next row replaces this source unless it has a remote edge.
      remoteSources[remoteStart] = (int) (rows.keys[row] - firstIndex);
      remoteStart = remoteCounts[rows.ends[row] - 1];
      int localEnd = rows.ends[row] - remoteStart;
      localRows.keys[localRowCount] = rows.keys[row];
      localRows.ends[localRowCount] = localEnd;
      localRowCount += (localStart - localEnd) >>> 31;
      localStart = localEnd;
    }
    localRows.rowCount = localRowCount;
  }

  private void addRemoteEdges(RowBatch rows, int remoteCount, EntryList remoteEdges) {
    int start = remoteEdges.getCount();
    remoteEdges.setCount((long) start + remoteCount);
    EntryList.Columns columns = remoteEdges.getColumns().skipEntries(start);
    for (int position = 0, source = 0; position < remoteCount; position++) {
      int newSource = remoteSources[position];
      source = newSource ^ ((newSource ^ source) & newSource >> 31);
      int index = remoteIndexes[position];
      columns.setEntry(position, source, rows.values[index], rows.getWeight(index));
    }
  }

  private void copyLocalWeights(RowBatch rows, int remoteCount) {
    for (int position = 0, start = 0; position <= remoteCount; position++) {
      int end = position < remoteCount ? remoteIndexes[position] : rows.count;
      System.arraycopy(rows.weights, start, localRows.weights, start - position, end - start);
      start = end + 1;
    }
  }
}
