package org.lorvik.engine.preparation.order;

import java.io.IOException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.proto.ClusteringState;
import org.lorvik.engine.proto.RunKind;

/** Numbers the sources of a task's buckets, and merges the samples and degrees of their rows. */
final class SourceCollection implements AutoCloseable {
  private static final int SAMPLE_SIZE = NeighborSampling.SAMPLE_SIZE;

  private final ClusteringTask task;
  private final KeyMap numbers;
  private final LongArray keys;
  private final LongArray degrees;
  private final LongArray labels;
  private final LongArray sampleEnds;
  private final LongArray samples;
  // The samples of one bucket, each in SAMPLE_SIZE elements. Meanwhile sampleEnds has their sizes.
  private final LongArray bucketSamples;
  // Records (source number, target's priority) of one bucket, if the graph drops duplicate edges.
  private final @Nullable RecordSorter edges;
  private final RecordBatch origins = new RecordBatch();
  private int firstBucketSource;
  private int sourceCount;
  private int sampleCount;

  private SourceCollection(ClusteringTask task) {
    keys = new LongArray(task.getBufferManager(), 0);
    degrees = new LongArray(task.getBufferManager(), 0);
    labels = new LongArray(task.getBufferManager(), 0);
    sampleEnds = new LongArray(task.getBufferManager(), 0);
    samples = new LongArray(task.getBufferManager(), 0);
    bucketSamples = new LongArray(task.getBufferManager(), 0);
    this.task = task;
    numbers = task.createKeyMap();
    edges = task.getState().getDropsDuplicates() ? new RecordSorter(task.getContext(), 3) : null;
  }

  static void collectSources(ClusteringTask task) throws IOException {
    try (SourceCollection sources = new SourceCollection(task)) {
      ClusteringState state = task.getState();
      int expectedCount = Math.toIntExact(state.getVertexCount() / state.getRangeCount());
      sources.reserveSources(expectedCount);
      sources.samples.reserveLength(Math.multiplyExact(expectedCount, state.getMeanSampleSize()));
      task.writeRun(RunKind.ORIGINS, sources::readBuckets);
      sources.writeSources();
    }
  }

  @Override
  public void close() {
    numbers.close();
    keys.close();
    degrees.close();
    labels.close();
    sampleEnds.close();
    samples.close();
    bucketSamples.close();
    if (edges != null) {
      edges.close();
    }
  }

  private void reserveSources(int count) {
    keys.reserveLength(count);
    degrees.reserveLength(count);
    labels.reserveLength(count);
    sampleEnds.reserveLength(count);
  }

  /**
   * Passes a record (task, run and row number, source number) for each row to {@code originSink}.
   */
  private void readBuckets(BatchSink originSink) throws IOException {
    BatchSink decoder = RowShuffle.createDecoder(false, row -> addRow(row, originSink));
    task.forEachBucket(
        (bucket, rows) -> {
          numbers.resetBuckets(bucket, bucket + 1, numbers.getSize());
          rows.scanBatches(decoder);
          if (edges != null) {
            edges
                .omitDuplicates()
                .scanRecords((source, priority, _) -> addDistinctEdge((int) source, priority));
            edges.clearRecords();
          }
          finishBucket();
        });
    origins.flushRecords(originSink);
  }

  private void addRow(Row row, BatchSink originSink) throws IOException {
    int source = (int) numbers.putIfAbsent(row.id, sourceCount);
    if (source == sourceCount) {
      reserveSources(++sourceCount);
      bucketSamples.reserveLength(getSampleStart(sourceCount));
      keys.setValue(source, row.id);
      degrees.setValue(source, 0);
      sampleEnds.setValue(source, 0);
    }
    int priorityCount = row.count - 1;
    long trailer = row.values[priorityCount];
    if (edges == null) {
      degrees.addValue(source, trailer & Row.MAX_COUNT);
      int oldSize = (int) sampleEnds.getValue(source);
      bucketSamples.getValues(getSampleStart(source), row.values, priorityCount, oldSize);
      int size = NeighborSampling.selectSample(row.values, priorityCount + oldSize);
      bucketSamples.setValues(getSampleStart(source), row.values, size);
      sampleEnds.setValue(source, size);
    } else {
      for (int index = 0; index < priorityCount; index++) {
        edges.addRecord(source, row.values[index], RecordSink.UNIT_WEIGHT);
      }
    }
    long origin = RowRouting.encodeOrigin((int) row.tag, trailer >>> Row.COUNT_BITS);
    origins.addRecord(task.getFirstRank(), origin, source, originSink);
  }

  /** A source's priorities arrive in ascending order. */
  private void addDistinctEdge(int source, long priority) {
    degrees.addValue(source, 1);
    int size = (int) sampleEnds.getValue(source);
    if (size < SAMPLE_SIZE) {
      bucketSamples.setValue(getSampleStart(source) + size, priority);
      sampleEnds.setValue(source, size + 1);
    }
  }

  private int getSampleStart(int source) {
    return Math.multiplyExact(source - firstBucketSource, SAMPLE_SIZE);
  }

  /** Appends the bucket's samples. A source's first label is its smallest priority. */
  private void finishBucket() {
    for (int source = firstBucketSource; source < sourceCount; source++) {
      int start = getSampleStart(source);
      int size = (int) sampleEnds.getValue(source);
      samples.reserveLength(sampleCount + size);
      long label = VertexKeys.NONE;
      for (int index = 0; index < size; index++) {
        long priority = bucketSamples.getValue(start + index);
        label = Math.min(label, priority);
        samples.setValue(sampleCount + index, priority);
      }
      sampleCount += size;
      labels.setValue(source, label);
      sampleEnds.setValue(source, sampleCount);
    }
    firstBucketSource = sourceCount;
  }

  private void writeSources() throws IOException {
    if (sourceCount > ClusteringTask.MAX_SOURCE_COUNT) {
      throw new JobFailedException(
          "a clustering task has %d sources, but the limit is %d; use --vertex-order id"
              .formatted(sourceCount, ClusteringTask.MAX_SOURCE_COUNT));
    }

    task.getResult()
        .addSourceCounts(sourceCount)
        .addDegreeSums(IntStream.range(0, sourceCount).mapToLong(degrees::getValue).sum());
    writeAndFree(RunKind.SOURCE_KEYS, keys);
    writeAndFree(RunKind.OUT_DEGREES, degrees);
    writeAndFree(RunKind.LABELS, labels);
    bucketSamples.close();
    samples.truncateLength(sampleCount);
    KeyLookup.writeRequests(task, RunKind.NEIGHBOR_REQUESTS, samples);
    for (int source = 0; source < sourceCount; source++) {
      int last = (int) sampleEnds.getValue(source) - 1;
      samples.setValue(last, ~samples.getValue(last));
    }
    task.writeArray(RunKind.NEIGHBOR_SLOTS, task.getFirstRank() * SAMPLE_SIZE, samples);
  }

  private void writeAndFree(RunKind kind, LongArray array) throws IOException {
    array.truncateLength(sourceCount);
    task.writeArray(kind, array);
    array.close();
  }
}
