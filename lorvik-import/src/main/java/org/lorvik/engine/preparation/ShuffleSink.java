package org.lorvik.engine.preparation;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.formats.EdgeSink;

/** Collects the edges of an input with integer ids into batches of records (source, target). */
abstract class ShuffleSink implements EdgeSink, BatchSink, AutoCloseable {
  private final RecordBatch pending = new RecordBatch();
  private final RecordBatch pendingVertices = new RecordBatch();
  private final BatchSink vertexSink = this::addVertexBatch;

  /**
   * Passes {@code edges} to {@code sink}, which must not change them, and if the input is
   * undirected also their reverses.
   */
  static void addDirections(PreparationTask task, RecordBatch edges, BatchSink sink)
      throws IOException {
    sink.addBatch(edges);
    if (InputStage.getInput(task.getContext().spec()).getUndirected()) {
      edges.swapKeysAndValues();
      sink.addBatch(edges);
      edges.swapKeysAndValues();
    }
  }

  @Override
  public final void addEdge(long source, long target, double weight) {
    try {
      // This conversion maps every NaN to one value, which is not SlicedRows.NO_WEIGHT_BITS.
      pending.addRecord(source, target, Double.doubleToLongBits(weight), this);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public final void addVertex(long id) {
    try {
      pendingVertices.addRecord(id, 0, RecordSink.UNIT_WEIGHT, vertexSink);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Adds the keys as vertices. */
  abstract void addVertexBatch(RecordBatch batch) throws IOException;

  final void finishInput() throws IOException {
    pending.flushRecords(this);
    pendingVertices.flushRecords(vertexSink);
    finishRuns();
  }

  /** Writes the buffered edges and ids, and adds their runs to the task's result. */
  abstract void finishRuns() throws IOException;

  @Override
  public abstract void close() throws IOException;
}
