package org.lorvik.engine.preparation;

import java.io.IOException;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.proto.PreparationResult;

/** Samples edges between any 64-bit ids, and divides them into chunks. */
final class LargeIdSink extends ShuffleSink {
  private final PreparationTask task;
  private final PartitionSampler sampler;
  private final IdChunkBuilder chunks;

  LargeIdSink(PreparationTask task, PartitionSampler sampler, PreparationResult.Builder result) {
    this.task = task;
    this.sampler = sampler;
    chunks = new IdChunkBuilder(task, result, ids -> sampler.addVertices(ids.keys, ids.count));
  }

  @Override
  public void addBatch(RecordBatch batch) throws IOException {
    addDirections(task, batch, sampler::addEdges);
    chunks.addBatch(batch);
  }

  @Override
  void addVertexBatch(RecordBatch batch) throws IOException {
    chunks.addVertexBatch(batch);
  }

  @Override
  void finishRuns() throws IOException {
    chunks.finishChunk();
  }

  @Override
  public void close() throws IOException {
    chunks.close();
  }
}
