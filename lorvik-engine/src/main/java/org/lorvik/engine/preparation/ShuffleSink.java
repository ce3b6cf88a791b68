package org.lorvik.engine.preparation;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.lorvik.formats.EdgeSink;

/** Samples the input's edges and ids, and passes them to the sorters of {@link InputStage}. */
final class ShuffleSink implements EdgeSink, AutoCloseable {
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
    // This conversion maps every NaN to one value, which is not SlicedRows.NO_WEIGHT_BITS.
    long weightBits = Double.doubleToLongBits(weight);
    addDirectedEdge(source, target, weightBits);
    if (undirected) {
      addDirectedEdge(/* source= */ target, /* target= */ source, weightBits);
    } else {
      addVertex(source);
    }
  }

  @Override
  public void addVertex(long id) {
    if (smallIdLimit > 0) {
      addSmallId(id);
    } else if (!hasPreviousId || id != previousId) {
      hasPreviousId = true;
      previousId = id;
      shuffleId(id);
    }
  }

  /** Passes on the small ids. */
  void finishIds() {
    smallIds.forEachId(this::shuffleId);
  }

  @Override
  public void close() {
    smallIds.close();
  }

  private void addDirectedEdge(long source, long target, long weightBits) {
    try {
      sampler.addEdge(source, target);
      if (smallIdLimit > 0) {
        addSmallId(target);
        edges.addRecord(source, target, weightBits);
      } else {
        sampler.addVertex(target);
        edges.addRecord(target, source, weightBits);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void addSmallId(long id) {
    if (id < 0 || id >= smallIdLimit) {
      throw new LargeIdException();
    }
    smallIds.addId(id);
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
