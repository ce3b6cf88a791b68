package org.lorvik.engine.preparation.read;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.sort.RunSorter;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.proto.PreparationResult;

/**
 * Samples records (source id, target id), and writes them as runs that are sorted by source. The
 * edges of an undirected input are written in both directions.
 */
public final class EdgeShuffle implements BatchSink, AutoCloseable {
  private final PartitionSampler sampler;
  private final PreparationTask task;
  private @Nullable RunSorter edges;

  /** Reversed edges do not arrive in rows, so they would make the other sorter slower. */
  private final @Nullable RecordSorter reversedEdges;

  public EdgeShuffle(PreparationTask task, PartitionSampler sampler) {
    this.sampler = sampler;
    this.task = task;
    reversedEdges = task.getInput().getUndirected() ? RecordSorter.createForShuffle(task, 6) : null;
  }

  /** Leaves {@code batch} unchanged. */
  @Override
  public void addBatch(RecordBatch batch) throws IOException {
    sampler.addEdges(batch);
    if (edges == null) {
      edges = RunSorter.create(task, reversedEdges == null ? 10 : 4, batch);
    }
    edges.addBatch(batch);
    if (reversedEdges != null) {
      batch.swapKeysAndValues();
      sampler.addEdges(batch);
      reversedEdges.addBatch(batch);
      batch.swapKeysAndValues();
    }
  }

  public void finishRuns(PreparationResult.Builder result) throws IOException {
    if (edges != null) {
      result.addAllEdgeRuns(edges.finishRuns());
    }
    if (reversedEdges != null) {
      result.addAllEdgeRuns(reversedEdges.finishRuns());
    }
  }

  @Override
  public void close() {
    if (edges != null) {
      edges.close();
    }
    if (reversedEdges != null) {
      reversedEdges.close();
    }
  }
}
