package org.lorvik.engine.preparation.chunk;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.preparation.ids.IdPositions;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSource;
import org.lorvik.engine.preparation.sort.RowBatch;
import org.lorvik.engine.preparation.sort.RowSink;
import org.lorvik.engine.preparation.sort.RunWriter;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.proto.InputChunk;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.SortedRun;

/** Writes the files that chunks of integer and of string ids share, one chunk at a time. */
final class ChunkWriter implements RowSink, AutoCloseable {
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

  /** Returns whether the chunk, which has {@code idCount} ids, cannot take another batch. */
  boolean isFull(int idCount) {
    return edgeCount >= MAX_EDGE_COUNT
        || idCount + 2 * RecordBatch.CAPACITY > IdPositions.MAX_CHUNK_ID_COUNT;
  }

  /** Adds records (source number, target number). */
  @Override
  public void addRows(RowBatch rows) throws IOException {
    task.checkCancellation();
    if (edges == null) {
      edges = RunWriter.createForLocalReader(task, task.getMemoryBytes(16));
    }
    edges.addRows(rows);
    edgeCount += rows.count;
  }

  /** Adds the chunk to the task's result, given its ascending records (rank, number). */
  InputChunk.Builder finishChunk(int numberCount, RecordSource numbers) throws IOException {
    SortedRun numberRun = RunWriter.writeRun(task, getRunMemoryBytes(numberCount), numbers);
    InputChunk.Builder chunk =
        result
            .addInputChunksBuilder()
            .setTaskIndex(task.getTaskIndex())
            .setIdCount((int) numberRun.getMaxKey() + 1)
            .setNumberCount(numberCount)
            .setEdgeCount(edgeCount)
            .setNumberRun(numberRun);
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

  /** Returns the sort memory whose block size suits a run of {@code recordCount} records. */
  long getRunMemoryBytes(int recordCount) {
    return Math.min(task.getMemoryBytes(16), 32L * recordCount);
  }

  @Override
  public void close() throws IOException {
    if (edges != null) {
      edges.close();
    }
  }
}
