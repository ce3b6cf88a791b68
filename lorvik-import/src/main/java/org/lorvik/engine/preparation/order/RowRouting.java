package org.lorvik.engine.preparation.order;

import java.io.IOException;
import java.util.stream.LongStream;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.sort.RowBatch;
import org.lorvik.engine.preparation.sort.ShuffleReader;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.proto.RunKind;

/** Sends each row to the partition of its source. */
final class RowRouting implements AutoCloseable {
  private final PartitionBounds bounds;
  private final RowShuffle rows;

  /** The ids of the dropped self-loops, whose vertices may have no other edge. */
  private final RecordSorter loopVertices;

  /** By row of the current run, its key in the {@link RowShuffle}. */
  private final LongArray rowKeys;

  private int rowCount;
  private long source;
  private long rowKey;
  private long selfLoopCount;

  private RowRouting(ClusteringTask task) {
    PreparationTask context = task.getContext();
    bounds = new PartitionBounds(task.getState());
    rows =
        new RowShuffle(
            context,
            task.getState().getPartitionCount(),
            context.getState().getManifest().getProperties().getWeighted(),
            8);
    loopVertices = RecordSorter.createForShuffle(context, 1);
    rowKeys = new LongArray(task.getBufferManager(), 0);
  }

  /**
   * Sends a record (run, high bits, low bits) for each row, and the samples for the partitions'
   * bounds.
   */
  static void sendSortKeys(ClusteringTask task, SortKeys sortKeys) throws IOException {
    task.writeRun(
        RunKind.RESPONSES,
        sink ->
            task.readOwnRecords(
                RunKind.ORIGINS,
                batch -> {
                  sortKeys.gatherKeys(batch);
                  sink.addBatch(batch);
                }));
    task.shuffleRecords(
        RunKind.SHUFFLE,
        samples ->
            task.readOwnRecords(
                RunKind.COST_SAMPLES,
                batch -> {
                  sortKeys.gatherKeys(batch);
                  for (int index = 0; index < batch.count; index++) {
                    samples.addRecord(
                        batch.values[index], batch.weights[index], RecordSink.UNIT_WEIGHT);
                  }
                }));
  }

  /** Shuffles the rows of the task's runs by partition. */
  static void routeRows(ClusteringTask task) throws IOException {
    PreparationTask context = task.getContext();
    long[] firstRuns = LongStream.rangeClosed(0, context.getEndItem()).toArray();

    try (ShuffleReader responses =
            task.openRuns(
                RunKind.RESPONSES, firstRuns, context.getFirstItem(), context.getEndItem());
        RowRouting routing = new RowRouting(task)) {
      context.forEachItem(
          run -> {
            routing.rowCount = 0;
            responses.readBatches(run, routing::addSortKeys);
            routing.rowCount = 0;
            task.scanEdgeRun(run, routing::addSelfLoop, routing::addEdges);
          });
      task.addRuns(RunKind.ROUTED_ROWS, routing.rows.finishRuns());
      task.getResult()
          .addAllIdRuns(routing.loopVertices.finishRuns())
          .addSelfLoopCounts(routing.selfLoopCount);
    }
  }

  @Override
  public void close() {
    rows.close();
    loopVertices.close();
    rowKeys.close();
  }

  private void addSortKeys(RecordBatch batch) {
    bounds.findPartitions(batch);
    for (int index = 0; index < batch.count; index++) {
      batch.keys[index] =
          batch.keys[index] << RowShuffle.GROUP_BITS
              | SortKeys.getClusterCode(batch.values[index], RowShuffle.GROUP_BITS);
    }
    rowKeys.reserveLength(rowCount + batch.count);
    rowKeys.setValues(rowCount, batch.keys, 0, batch.count);
    rowCount += batch.count;
  }

  private void addSelfLoop(long id, long value, long weightBits) throws IOException {
    loopVertices.addRecord(id, value, weightBits);
    selfLoopCount++;
  }

  private void addEdges(RowBatch edges) throws IOException {
    for (int row = 0, end; row < edges.rowCount; row = end) {
      if (rowCount == 0 || edges.keys[row] != source) {
        source = edges.keys[row];
        rowKey = rowKeys.getValue(rowCount++);
      }
      end = row + 1;
      while (end < edges.rowCount && edges.keys[end] == source) {
        end++;
      }
      rows.addRows(rowKey, edges, row, end);
    }
  }
}
