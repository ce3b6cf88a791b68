package org.lorvik.engine.preparation.order;

import java.io.IOException;
import java.util.stream.LongStream;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.sort.ShuffleReader;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.proto.RunKind;

/** Sends each row to the partition of its source. */
final class RowRouting implements AutoCloseable {
  private final PartitionBounds bounds;
  private final RowShuffle rows;

  /** The ids of the dropped self-loops, whose vertices may have no other edge. */
  private final RecordSorter loopVertices;

  /** By row of the current run. */
  private final LongArray partitions;

  private int rowCount;
  private long source;
  private int partition;
  private long selfLoopCount;

  private RowRouting(ClusteringTask task) {
    PreparationTask context = task.getContext();
    bounds = new PartitionBounds(task.getState());
    rows = new RowShuffle(context, task.getState().getPartitionCount(), isWeighted(context), 8);
    loopVertices = RecordSorter.createForShuffle(context, 1);
    partitions = new LongArray(task.getBufferManager(), 0);
  }

  static boolean isWeighted(PreparationTask task) {
    return task.getState().getManifest().getProperties().getWeighted();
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
    boolean dropsSelfLoops = task.createEdgeFilter().dropsSelfLoops;
    try (ShuffleReader responses =
            task.openRuns(
                RunKind.RESPONSES, firstRuns, context.getFirstItem(), context.getEndItem());
        RowRouting routing = new RowRouting(task)) {
      context.forEachItem(
          run -> {
            routing.rowCount = 0;
            responses.readBatches(run, routing::addSortKeys);
            routing.rowCount = 0;
            task.scanEdgeRun(
                run,
                edges -> {
                  if (dropsSelfLoops) {
                    routing.dropSelfLoops(edges);
                  }
                  routing.addEdges(edges);
                });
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
    partitions.close();
  }

  private void addSortKeys(RecordBatch batch) {
    bounds.findPartitions(batch);
    partitions.reserveLength(rowCount + batch.count);
    partitions.setValues(rowCount, batch.keys, 0, batch.count);
    rowCount += batch.count;
  }

  private void dropSelfLoops(RecordBatch edges) throws IOException {
    int count = 0;
    for (int index = 0; index < edges.count; index++) {
      if (edges.keys[index] == edges.values[index]) {
        loopVertices.addRecord(edges.keys[index], 0, RecordSink.UNIT_WEIGHT);
      } else {
        edges.setRecord(count++, edges.keys[index], edges.values[index], edges.weights[index]);
      }
    }
    selfLoopCount += edges.count - count;
    edges.count = count;
  }

  private void addEdges(RecordBatch edges) throws IOException {
    for (int start = 0, end; start < edges.count; start = end) {
      if (rowCount == 0 || edges.keys[start] != source) {
        source = edges.keys[start];
        partition = (int) partitions.getValue(rowCount++);
      }
      end = edges.findKeyEnd(start, edges.count);
      rows.addRow(partition, edges, start, end);
    }
  }
}
