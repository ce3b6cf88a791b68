package org.lorvik.engine.preparation.adjacency;

import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.graph.Adjacency;
import org.lorvik.engine.preparation.layout.ExportWriter;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.sort.RowBatch;
import org.lorvik.engine.preparation.sort.RowSink;
import org.lorvik.engine.preparation.task.EdgeFilter;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.preparation.task.SectionWriter;
import org.lorvik.engine.proto.PreparationState;

/**
 * Writes the adjacency, and any exports, from rows (source index, target indexes) in partition
 * order. No batch has rows of two partitions.
 */
final class AdjacencySorter implements RowSink, AutoCloseable {
  private final long[] firstIndexes;
  private final int endPartition;
  private final RecordSorter edges;
  private final RowSink sortingSink;
  private final AdjacencyWriter adjacency;
  private final EdgeFilter filter;
  private final @Nullable ExportWriter exports;
  private final @Nullable BatchSink exportSink;

  /** The edges' order changes neither the degrees nor a layout without weights. */
  private final boolean sortsEdges;

  private int partition;

  AdjacencySorter(
      PreparationTask task,
      long[] firstIndexes,
      SectionWriter writer,
      boolean weighted,
      EdgeFilter filter,
      @Nullable ExportWriter exports) {
    this.exports = exports;
    this.filter = filter;
    this.firstIndexes = firstIndexes;
    PreparationState state = task.getState();
    boolean omitsEdgeLists = state.getManifest().getProperties().getOmitsEdgeLists();
    sortsEdges = !omitsEdgeLists || filter.dropsEdges() || state.getLayoutKey().getWeighted();
    exportSink = exports == null ? null : exports.groupRecords();
    edges = new RecordSorter(task, exports == null ? 10 : 5);
    sortingSink = RowSink.expandRows(edges);
    adjacency =
        omitsEdgeLists
            ? AdjacencyWriter.createForDegrees(task.getBufferManager(), writer)
            : new AdjacencyWriter(
                task.getBufferManager(),
                writer,
                Adjacency.getTargetBitCount(firstIndexes[firstIndexes.length - 1]),
                weighted);
    partition = task.getFirstItem();
    endPartition = task.getEndItem();
  }

  @Override
  public void addRows(RowBatch rows) throws IOException {
    finishPartitions(rows.keys[0]);
    if (sortsEdges) {
      sortingSink.addRows(rows);
    } else {
      adjacency.addDegrees(rows, firstIndexes[partition]);
      Objects.requireNonNull(exports).addRows(rows);
    }
  }

  /** Finishes the task's partitions whose indexes are all below {@code endIndex}. */
  void finishPartitions(long endIndex) throws IOException {
    while (partition < endPartition && firstIndexes[partition + 1] <= endIndex) {
      finishPartition();
      partition++;
      startPartition();
    }
  }

  @Override
  public void close() {
    edges.close();
    adjacency.close();
  }

  /** Is called once before the first rows. */
  void startPartition() {
    if (partition < endPartition) {
      adjacency.startPartition((int) (firstIndexes[partition + 1] - firstIndexes[partition]));
    }
  }

  private void finishPartition() throws IOException {
    SectionWriter.checkElementCount(edges.getRecordCount());
    long firstIndex = firstIndexes[partition];
    filter.scanEdges(
        edges,
        batch -> {
          adjacency.addEdges(batch, 0, batch.count, index -> (int) (index - firstIndex));
          if (exportSink != null) {
            exportSink.addBatch(batch);
          }
        });
    edges.clearRecords();
    adjacency.finishPartition(partition);
    if (exports != null) {
      exports.finishPartition();
    }
  }
}
