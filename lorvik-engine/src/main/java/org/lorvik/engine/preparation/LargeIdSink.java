package org.lorvik.engine.preparation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.proto.PreparationResult;

/** Samples edges between any 64-bit ids, and divides them into chunks. */
final class LargeIdSink extends ShuffleSink {
  // A larger table costs page faults and cache misses. It pays where many tasks read each chunk,
  // or where ids repeat often.
  private static final long MIN_USEFUL_ID_COUNT = 3 << 19;
  private static final long MIN_USEFUL_REMOTE_ID_COUNT = 3 << 21;
  private static final long USEFUL_IDS_PER_TASK = 24 << 10;
  private static final long MIN_USEFUL_EDGES_PER_ID = 4;

  private final PreparationTask task;
  private final PartitionSampler sampler;
  private final PreparationResult.Builder result;
  private final ChunkWriter chunks;
  private final IdTable ids = new IdTable();
  private final long[] groupSources = new long[RecordBatch.CAPACITY];
  private final int[] groupEnds = new int[RecordBatch.CAPACITY];

  LargeIdSink(PreparationTask task, PartitionSampler sampler, PreparationResult.Builder result) {
    this.task = task;
    this.sampler = sampler;
    this.result = result;
    chunks = new ChunkWriter(task, result);
  }

  @Override
  public void addBatch(RecordBatch batch) throws IOException {
    addDirections(task, batch, sampler::addEdges);
    finishChunkIfFull(2 * batch.count);
    convertSources(batch);
    ids.convertIdsToNumbers(batch.values, batch.count);
    chunks.addBatch(batch);
  }

  @Override
  public void addVertex(long id) {
    try {
      finishChunkIfFull(1);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    ids.convertIdsToNumbers(new long[] {id}, 1);
  }

  @Override
  void finishRuns() throws IOException {
    int idCount = ids.getIdCount();
    if (idCount > 0) {
      ids.sortIds();
      for (int rank = 0; rank < idCount; rank++) {
        sampler.addVertex(ids.getId(rank));
      }
      result.addIdRuns(chunks.writeRun(idCount, ids::getId, rank -> rank));
      chunks.finishChunk(idCount, ids::getNumber);
    }
  }

  @Override
  public void close() throws IOException {
    ids.close();
    chunks.close();
  }

  /** Looks up the source of consecutive edges once. */
  private void convertSources(RecordBatch batch) {
    int groupCount = 0;
    for (int start = 0; start < batch.count; start = groupEnds[groupCount++]) {
      groupSources[groupCount] = batch.keys[start];
      groupEnds[groupCount] = batch.findKeyEnd(start, batch.count);
    }
    ids.convertIdsToNumbers(groupSources, groupCount);
    for (int group = 0, start = 0; group < groupCount; start = groupEnds[group++]) {
      Arrays.fill(batch.keys, start, groupEnds[group], groupSources[group]);
    }
  }

  private void finishChunkIfFull(int newIdCount) throws IOException {
    if (chunks.isFull(ids.getIdCount()) || (ids.requiresGrowth(newIdCount) && !shouldGrowTable())) {
      finishRuns();
      ids.clearIds();
    }
  }

  private boolean shouldGrowTable() {
    long usefulIdCount =
        Math.max(
            task.getRequestConcurrency() > 1 ? MIN_USEFUL_REMOTE_ID_COUNT : MIN_USEFUL_ID_COUNT,
            Math.max(
                USEFUL_IDS_PER_TASK * task.getTaskCount(),
                chunks.getEdgeCount() / MIN_USEFUL_EDGES_PER_ID));
    return ids.getIdCount() < usefulIdCount && ids.getGrowthBytes() <= task.getMemoryBytes(13);
  }
}
