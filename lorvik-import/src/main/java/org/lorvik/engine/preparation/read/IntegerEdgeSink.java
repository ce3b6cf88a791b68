package org.lorvik.engine.preparation.read;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.lorvik.engine.preparation.ids.IdBitmap;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.formats.EdgeSink;

/**
 * Passes an input with integer ids to an {@link EdgeShuffle}, and samples its vertices. While every
 * id is small, it also collects them in a bitmap.
 */
final class IntegerEdgeSink implements EdgeSink, AutoCloseable {
  private final long smallIdLimit;

  /** Subtracts 2^63 from unsigned ids, so that signed comparisons order them correctly. */
  private final long idOffset;

  private final PreparationTask task;
  private final PartitionSampler sampler;
  private final EdgeShuffle edges;
  private final RecordSorter vertices;
  private final IdBitmap smallIds;
  private final RecordBatch pendingEdges = new RecordBatch();
  private final RecordBatch pendingVertices = new RecordBatch();
  private boolean hasLargeId;

  IntegerEdgeSink(PreparationTask task) {
    smallIds = new IdBitmap(task.getBufferManager());
    this.task = task;
    smallIdLimit = task.getState().getSmallIdLimit();
    idOffset = task.getState().getManifest().getProperties().getUnsignedIds() ? Long.MIN_VALUE : 0;
    sampler = new PartitionSampler(task);
    edges = new EdgeShuffle(task, sampler);
    vertices = RecordSorter.createForShuffle(task, 1);
  }

  @Override
  public void addEdge(long source, long target, double weight) {
    // This conversion maps every NaN to one value, which is not SlicedRows.NO_WEIGHT_BITS.
    pendingEdges.setRecord(pendingEdges.count++, source, target, Double.doubleToLongBits(weight));
    if (pendingEdges.count == RecordBatch.CAPACITY) {
      flushEdges();
    }
  }

  @Override
  public void addEdges(long[] sources, long[] targets, long[] weightBits, int count) {
    for (int start = 0; start < count; ) {
      int offset = pendingEdges.count;
      int length = Math.min(count - start, RecordBatch.CAPACITY - offset);
      System.arraycopy(sources, start, pendingEdges.keys, offset, length);
      System.arraycopy(targets, start, pendingEdges.values, offset, length);
      System.arraycopy(weightBits, start, pendingEdges.weights, offset, length);
      start += length;
      pendingEdges.count += length;
      if (pendingEdges.count == RecordBatch.CAPACITY) {
        flushEdges();
      }
    }
  }

  @Override
  public void addVertex(long id) {
    pendingVertices.setRecord(pendingVertices.count++, id, 0, RecordSink.UNIT_WEIGHT);
    if (pendingVertices.count == RecordBatch.CAPACITY) {
      flushVertices();
    }
  }

  /** Writes the buffered edges, ids and samples, and adds their runs to {@code result}. */
  void finishRuns(PreparationResult.Builder result) throws IOException {
    flushEdges();
    flushVertices();
    edges.finishRuns(result);
    result.addAllIdRuns(vertices.finishRuns()).setHasLargeId(hasLargeId);
    smallIds.forEachId(0, smallIdLimit, sampler::addVertex);
    if (!hasLargeId) {
      try (RecordSorter words = new RecordSorter(task, 1)) {
        smallIds.scanWords(words);
        result.addAllBitmapRuns(words.finishRuns());
      }
    }
    sampler.finishSamples(result);
  }

  @Override
  public void close() {
    sampler.close();
    edges.close();
    vertices.close();
    smallIds.close();
  }

  private void flushEdges() {
    addIds(pendingEdges, pendingEdges.keys);
    addIds(pendingEdges, pendingEdges.values);
    try {
      pendingEdges.flushRecords(edges);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void flushVertices() {
    addIds(pendingVertices, pendingVertices.keys);
    try {
      pendingVertices.flushRecords(vertices);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void addIds(RecordBatch batch, long[] column) {
    if (idOffset != 0) {
      batch.addToColumn(column, idOffset);
    }
    hasLargeId = hasLargeId || !smallIds.tryAddIds(column, batch.count, smallIdLimit);
    if (hasLargeId) {
      sampler.addVertices(column, batch.count);
    }
  }
}
