package org.lorvik.engine.preparation;

import java.io.IOException;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.preparation.sort.RunWriter;
import org.lorvik.engine.proto.InputChunk;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.SortedRun;

/** Writes the files that chunks of integer and of string ids share, one chunk at a time. */
final class ChunkWriter implements BatchSink, AutoCloseable {
  /** One task numbers a chunk's edges, so a large file must yield several chunks. */
  private static final long MAX_EDGE_COUNT = 48 << 20;

  private final PreparationTask task;
  private final PreparationResult.Builder result;
  private @Nullable RunWriter edges;
  private long edgeCount;

  ChunkWriter(PreparationTask task, PreparationResult.Builder result) {
    this.task = task;
    this.result = result;
  }

  long getEdgeCount() {
    return edgeCount;
  }

  /** Returns whether the chunk, which has {@code idCount} ids, cannot take another batch. */
  boolean isFull(int idCount) {
    return edgeCount >= MAX_EDGE_COUNT
        || idCount + 2 * RecordBatch.CAPACITY > IdPositions.MAX_CHUNK_ID_COUNT;
  }

  /** Adds records (source number, target number). */
  @Override
  public void addBatch(RecordBatch batch) throws IOException {
    task.checkCancellation();
    if (edges == null) {
      edges = new RunWriter(task, task.getMemoryBytes(16));
    }
    edges.addBatch(batch);
    edgeCount += batch.count;
  }

  /** Adds the chunk to the task's result, and returns it. */
  InputChunk.Builder finishChunk(int idCount, IntToLongFunction numberOfRank) throws IOException {
    InputChunk.Builder chunk =
        result
            .addInputChunksBuilder()
            .setTaskIndex(task.getTaskIndex())
            .setIdCount(idCount)
            .setEdgeCount(edgeCount)
            .setNumberRun(writeRun(idCount, rank -> rank, numberOfRank));
    try (RunWriter finishedEdges = edges) {
      edges = null;
      edgeCount = 0;
      if (finishedEdges != null) {
        chunk.addEdgeRuns(finishedEdges.commitRun());
        result.setWeighted(result.getWeighted() || chunk.getEdgeRuns(0).getWeighted());
      }
    }
    return chunk;
  }

  /** Writes one record per id. The keys must ascend with the rank. */
  SortedRun writeRun(int idCount, IntToLongFunction keyOfRank, IntToLongFunction valueOfRank)
      throws IOException {
    RecordBatch batch = new RecordBatch();
    return RunWriter.writeRun(
        task,
        Math.min(task.getMemoryBytes(16), 32L * idCount),
        sink -> {
          for (int rank = 0; rank < idCount; rank++) {
            batch.addRecord(
                keyOfRank.applyAsLong(rank),
                valueOfRank.applyAsLong(rank),
                RecordSink.UNIT_WEIGHT,
                sink);
          }
          batch.flushRecords(sink);
        });
  }

  @Override
  public void close() throws IOException {
    if (edges != null) {
      edges.close();
    }
  }
}
