package org.lorvik.engine.preparation.adjacency;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.graph.Adjacency;
import org.lorvik.engine.preparation.layout.ExportWriter;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.task.EdgeFilter;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.preparation.task.SectionWriter;

/** Sorts records (source index, target index) one partition at a time, and writes the adjacency. */
final class AdjacencySorter implements PartitionSplitter.Sink, AutoCloseable {
  private final long[] firstIndexes;
  private final RecordSorter edges;
  private final AdjacencyWriter adjacency;
  private final EdgeFilter filter;
  private final @Nullable ExportWriter exports;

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
    edges = new RecordSorter(task, exports == null ? 10 : 5);
    adjacency =
        new AdjacencyWriter(
            task.getBufferManager(),
            writer,
            Adjacency.getTargetBitCount(firstIndexes[firstIndexes.length - 1]),
            weighted);
  }

  @Override
  public void addRange(int partition, RecordBatch batch, int start, int end) throws IOException {
    edges.addRecords(batch, start, end);
  }

  @Override
  public void finishPartition(int partition) throws IOException {
    SectionWriter.checkElementCount(edges.getRecordCount());
    long firstIndex = firstIndexes[partition];
    adjacency.startPartition((int) (firstIndexes[partition + 1] - firstIndex));
    filter.scanEdges(
        edges,
        batch -> {
          adjacency.addEdges(batch, 0, batch.count, index -> (int) (index - firstIndex));
          if (exports != null) {
            exports.addBatch(partition, batch);
          }
        });
    edges.clearRecords();
    adjacency.finishPartition(partition);
    if (exports != null) {
      exports.finishPartition(partition);
    }
  }

  @Override
  public void close() {
    edges.close();
    adjacency.close();
  }
}
