package org.lorvik.engine.preparation;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.formats.EdgeSink;

/** Samples the input's edges and ids, and passes them to the sorters of {@link InputStage}. */
final class ShuffleSink implements EdgeSink, BatchSink, AutoCloseable {
  /** Ends a task that assumed small ids. */
  static final class LargeIdException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final RecordSorter edges;
  private final RecordSorter ids;
  private final PartitionSampler sampler;
  private final boolean undirected;
  private final long smallIdLimit;
  private final IdBitmap smallIds = new IdBitmap();
  private final RecordBatch pending = new RecordBatch();
  private boolean hasPreviousId;
  private long previousId;

  /** Creates a sink for ids below {@code smallIdLimit}, or for any ids if that is 0. */
  ShuffleSink(
      RecordSorter edges,
      RecordSorter ids,
      PartitionSampler sampler,
      boolean undirected,
      long smallIdLimit) {
    this.edges = edges;
    this.ids = ids;
    this.sampler = sampler;
    this.undirected = undirected;
    this.smallIdLimit = smallIdLimit;
  }

  @Override
  public void addEdge(long source, long target, double weight) {
    try {
      // This conversion maps every NaN to one value, which is not SlicedRows.NO_WEIGHT_BITS.
      pending.addRecord(source, target, Double.doubleToLongBits(weight), this);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Adds records (source, target). */
  @Override
  public void addBatch(RecordBatch batch) throws IOException {
    if (smallIdLimit > 0) {
      addSmallIds(batch.keys, batch.count);
      addSmallIds(batch.values, batch.count);
    } else if (!undirected) {
      for (int index = 0; index < batch.count; index++) {
        addVertex(batch.keys[index]);
      }
    }
    addAndReverseEdges(batch);
    if (undirected) {
      addAndReverseEdges(batch);
    }
  }

  @Override
  public void addVertex(long id) {
    if (smallIdLimit > 0) {
      addSmallIds(new long[] {id}, 1);
    } else if (!hasPreviousId || id != previousId) {
      hasPreviousId = true;
      previousId = id;
      shuffleId(id);
    }
  }

  /** Passes on the last edges, and the small ids as the words of their bitmap. */
  void finishInput() throws IOException {
    pending.flushRecords(this);
    smallIds.forEachId(0, smallIdLimit, sampler::addVertex);
    smallIds.scanWords(ids);
  }

  @Override
  public void close() {
    smallIds.close();
  }

  private void addAndReverseEdges(RecordBatch batch) throws IOException {
    sampler.addEdges(batch);
    if (smallIdLimit > 0) {
      edges.addBatch(batch);
      batch.swapKeysAndValues();
    } else {
      batch.swapKeysAndValues();
      for (int index = 0; index < batch.count; index++) {
        sampler.addVertex(batch.keys[index]);
      }
      edges.addBatch(batch);
    }
  }

  private void addSmallIds(long[] column, int count) {
    if (!smallIds.tryAddIds(column, count, smallIdLimit)) {
      throw new LargeIdException();
    }
  }

  private void shuffleId(long id) {
    sampler.addVertex(id);
    try {
      ids.addRecord(id, 0, RecordSink.UNIT_WEIGHT);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
