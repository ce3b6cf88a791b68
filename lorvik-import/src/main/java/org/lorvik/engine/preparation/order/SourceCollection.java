package org.lorvik.engine.preparation.order;

import java.io.IOException;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.sort.ShuffleReader;
import org.lorvik.engine.proto.ClusteringState;
import org.lorvik.engine.proto.RunKind;

/**
 * Numbers the sources in a task's range of ids, and merges the samples of their <i>rows</i>. A row
 * is the edges of one source in one run. A source is also in its own sample.
 */
final class SourceCollection implements AutoCloseable {
  private static final int STRIDE = NeighborSample.MAX_SIZE;

  /** Stands for the source itself among the labels of its sampled edges. */
  private static final long SAMPLED_SOURCE = -1;

  private final ClusteringTask task;
  private final long sampleLimit;
  private final KeyMap numbers;
  private final LongArray idHashes;
  private final LongArray samples;

  /** Records (source number, label) of the uniform sample. */
  private final RecordSorter costSamples;

  private final NeighborSample sample = new NeighborSample();
  private final RecordBatch origins = new RecordBatch();
  private final long[] hashes = new long[RecordBatch.CAPACITY];
  private final int[] ends = new int[RecordBatch.CAPACITY];
  private long previousHash;
  private long previousRun = -1;

  private SourceCollection(ClusteringTask task) {
    this.task = task;
    sampleLimit = PartitionBounds.getSampleLimit(task.getState());
    numbers = new KeyMap(task.getBufferManager(), 0, 1);
    idHashes = new LongArray(task.getBufferManager(), 0);
    samples = new LongArray(task.getBufferManager(), 0);
    costSamples = new RecordSorter(task.getContext(), 1);
  }

  static void collectSources(ClusteringTask task) throws IOException {
    try (SourceCollection sources = new SourceCollection(task)) {
      ClusteringState state = task.getState();
      // The ranges come from a sample.
      int expectedCount = Math.toIntExact(state.getSourceCount() / state.getRangeCount() * 9 / 8);
      sources.numbers.reserveEntries(expectedCount);
      sources.reserveSources(expectedCount);
      task.writeOwnRun(RunKind.ORIGINS, sources::readRows);
      task.writeOwnRun(RunKind.COST_SAMPLES, sources::scanCostSamples);
      sources.writeRequests();
    }
  }

  @Override
  public void close() {
    numbers.close();
    idHashes.close();
    samples.close();
    costSamples.close();
  }

  private void reserveSources(int count) {
    idHashes.reserveLength(count);
    samples.reserveLength(Math.multiplyExact(count, STRIDE));
  }

  /** Passes a record (run, source number) for each row to {@code originSink}. */
  private void readRows(BatchSink originSink) throws IOException {
    long[] firstIds =
        task.getState().getFirstSourceIdsList().stream().mapToLong(Long::longValue).toArray();
    int range = task.getIndex();
    try (ShuffleReader reader = task.openRuns(RunKind.NEIGHBORS, firstIds, range, range + 1)) {
      reader.readBatches(range, records -> addRecords(records, originSink));
    }
    origins.flushRecords(originSink);
  }

  private void addRecords(RecordBatch records, BatchSink originSink) throws IOException {
    task.getContext().checkCancellation();
    int rowCount = findRows(records);
    numbers.prefetchKeys(hashes, rowCount);
    for (int row = 0, start = 0; row < rowCount; start = ends[row++]) {
      int source = addRow(records, start, ends[row], hashes[row]);
      // A row may continue in the next batch.
      if (hashes[row] != previousHash || records.weights[start] != previousRun) {
        previousHash = hashes[row];
        previousRun = records.weights[start];
        origins.addRecord(previousRun, source, RecordSink.UNIT_WEIGHT, originSink);
      }
    }
  }

  /** Stores the end and the source's hash of each row in the batch, and returns their count. */
  private int findRows(RecordBatch records) {
    int row = 0;
    for (int index = 1; index < records.count; index++) {
      long difference =
          (records.keys[index] ^ records.keys[index - 1])
              | (records.weights[index] ^ records.weights[index - 1]);
      ends[row] = index;
      row += (int) ((difference | -difference) >>> 63);
    }
    ends[row] = records.count;
    for (int index = 0; index <= row; index++) {
      hashes[index] = VertexKeys.hashId(records.keys[ends[index] - 1]);
    }
    return row + 1;
  }

  /** Returns the number of the row's source. */
  private int addRow(RecordBatch records, int start, int end, long idHash) throws IOException {
    int newSource = numbers.getSize();
    int source = (int) numbers.putIfAbsent(idHash, newSource);
    if (source == newSource) {
      reserveSources(newSource + 1);
      idHashes.setValue(source, idHash);
      sample.clearLabels();
      sample.addLabel(VertexKeys.createLabel(records.keys[start]));
      if (VertexKeys.isSampled(idHash, sampleLimit)) {
        costSamples.addRecord(source, SAMPLED_SOURCE, RecordSink.UNIT_WEIGHT);
      }
    } else {
      samples.getValues(source * STRIDE, sample.labels, 0, STRIDE);
    }
    for (int index = start; index < end; index++) {
      sample.addLabel(records.values[index] & VertexKeys.MASK);
      if (records.values[index] >= NeighborSampling.SAMPLED_EDGE) {
        costSamples.addRecord(source, records.values[index], RecordSink.UNIT_WEIGHT);
      }
    }
    samples.setValues(source * STRIDE, sample.labels, 0, STRIDE);
    return source;
  }

  /** Scans a record (0, source number) for each sampled edge and source. */
  private void scanCostSamples(BatchSink sink) throws IOException {
    RecordBatch batch = new RecordBatch();
    (task.createEdgeFilter().dropsDuplicates ? costSamples.omitDuplicates() : costSamples)
        .scanRecords((source, _, _) -> batch.addRecord(0, source, RecordSink.UNIT_WEIGHT, sink));
    batch.flushRecords(sink);
  }

  /** Turns the samples into {@link SourceLabels}. */
  private void writeRequests() throws IOException {
    int sourceCount = numbers.getSize();
    task.getResult().addSourceCounts(sourceCount);
    numbers.close();
    try (SortKeys sortKeys = new SortKeys(task.getBufferManager(), sourceCount)) {
      int labelCount = 0;
      for (int source = 0; source < sourceCount; source++) {
        labelCount = appendLabels(source, labelCount, sortKeys);
      }
      idHashes.close();
      samples.truncateLength(labelCount);
      SourceLabels.writeRequests(task, samples, sortKeys, /* isMerging= */ false);
    }
  }

  private int appendLabels(int source, int start, SortKeys sortKeys) {
    samples.getValues(source * STRIDE, sample.labels, 0, STRIDE);
    int size = sample.selectLabels();
    sortKeys.initializeKey(source, idHashes.getValue(source), sample.labels[0]);
    for (int index = 0; index < STRIDE; index++) {
      samples.setValue(start + index, SourceLabels.createEntry(sample.labels[index], 1));
    }
    samples.addValue(start + size - 1, SourceLabels.LAST);
    return start + size;
  }
}
