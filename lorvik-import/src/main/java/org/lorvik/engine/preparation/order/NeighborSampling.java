package org.lorvik.engine.preparation.order;

import java.io.IOException;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.preparation.sort.RowBatch;
import org.lorvik.engine.preparation.sort.RowSink;
import org.lorvik.engine.proto.ClusteringState;
import org.lorvik.engine.proto.RunKind;

/**
 * Reduces each run of edges, on the worker that has it, to a run of records (source id, target's
 * label, run). They hold each source's {@link NeighborSample}, and a uniform sample of the edges.
 */
final class NeighborSampling implements RowSink {
  /** The flag of a label whose edge is in the uniform sample. */
  static final long SAMPLED_EDGE = 1L << VertexKeys.BIT_COUNT;

  /** With one edge per source, the sample of the sources has this many for each thread. */
  private static final long SAMPLED_SOURCES_PER_THREAD = 16_384;

  private final long edgeLimit;
  private final long sourceLimit;
  private final RecordSink sampledSources;
  private final BatchSink sink;
  private final int run;
  private final NeighborSample sample = new NeighborSample();
  private final RecordBatch records = new RecordBatch();
  private long source;

  private NeighborSampling(
      ClusteringState state, int run, RecordSink sampledSources, BatchSink sink) {
    this.run = run;
    this.sampledSources = sampledSources;
    this.sink = sink;
    edgeLimit = PartitionBounds.getSampleLimit(state);
    sourceLimit = getSourceLimit(state);
  }

  static void sampleNeighbors(ClusteringTask task) throws IOException {

    task.shuffleRecords(
        RunKind.SHUFFLE,
        sampledSources ->
            task.getContext()
                .forEachItem(
                    run ->
                        task.writeRun(
                            RunKind.NEIGHBORS,
                            sink -> {
                              var sampling =
                                  new NeighborSampling(task.getState(), run, sampledSources, sink);
                              task.scanEdgeRun(run, (_, _, _) -> {}, sampling);
                              sampling.finishRow();
                              sampling.records.flushRecords(sink);
                            })));
  }

  /** Returns the limit of the sample of the sources, from which their ranges are chosen. */
  static long getSourceLimit(ClusteringState state) {
    return VertexKeys.getLimit(
        SAMPLED_SOURCES_PER_THREAD * state.getMinTaskCount(), state.getEdgeCount());
  }

  @Override
  public void addRows(RowBatch rows) throws IOException {
    convertIdsToLabels(rows.values, rows.count);
    for (int row = 0, start = 0; row < rows.rowCount; start = rows.ends[row++]) {
      if (rows.keys[row] != source) {
        finishRow();
        source = rows.keys[row];
      }
      addLabels(rows.values, start, rows.ends[row]);
    }
  }

  private static void convertIdsToLabels(long[] column, int count) {
    for (int index = 0; index < count; index++) {
      column[index] = VertexKeys.createLabel(column[index]);
    }
  }

  private void addLabels(long[] labels, int start, int end) throws IOException {
    long sourceHash = VertexKeys.hashId(source);
    for (int index = start; index < end; index++) {
      sample.addLabel(labels[index]);
      if (VertexKeys.isSampled(sourceHash + labels[index] + 1, edgeLimit)) {
        records.addRecord(source, SAMPLED_EDGE | labels[index], run, sink);
      }
    }
  }

  private void finishRow() throws IOException {
    int size = sample.selectLabels();
    for (int index = 0; index < size; index++) {
      records.addRecord(source, sample.labels[index], run, sink);
    }
    if (size > 0 && VertexKeys.isSampled(VertexKeys.hashId(source), sourceLimit)) {
      sampledSources.addRecord(source, 0, RecordSink.UNIT_WEIGHT);
    }
    sample.clearLabels();
  }
}
