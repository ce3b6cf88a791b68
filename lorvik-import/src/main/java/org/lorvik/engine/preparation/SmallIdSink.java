package org.lorvik.engine.preparation;

import java.io.IOException;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.proto.PreparationResult;

/** Samples and shuffles (source id, target id), and the ids as the words of a bitmap. */
final class SmallIdSink extends ShuffleSink {
  /** Ends a task at an id that is not small. */
  static final class LargeIdException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final PreparationTask task;
  private final PartitionSampler sampler;
  private final PreparationResult.Builder result;
  private final RecordSorter edges;
  private final IdBitmap ids = new IdBitmap();

  SmallIdSink(PreparationTask task, PartitionSampler sampler, PreparationResult.Builder result) {
    this.task = task;
    this.sampler = sampler;
    this.result = result;
    edges = RecordSorter.createForShuffle(task, 10);
  }

  @Override
  public void addBatch(RecordBatch batch) throws IOException {
    addIds(batch.keys, batch.count);
    addIds(batch.values, batch.count);
    addDirections(task, batch, sampler::addEdges);
    addDirections(task, batch, edges);
  }

  @Override
  void addVertexBatch(RecordBatch batch) {
    addIds(batch.keys, batch.count);
  }

  @Override
  void finishRuns() throws IOException {
    ids.forEachId(0, task.getState().getSmallIdLimit(), sampler::addVertex);
    try (RecordSorter words = new RecordSorter(task, 2)) {
      ids.scanWords(words);
      result.addAllEdgeRuns(edges.finishRuns()).addAllIdRuns(words.finishRuns());
    }
  }

  @Override
  public void close() {
    edges.close();
    ids.close();
  }

  private void addIds(long[] column, int count) {
    if (!ids.tryAddIds(column, count, task.getState().getSmallIdLimit())) {
      throw new LargeIdException();
    }
  }
}
