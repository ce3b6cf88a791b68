package org.lorvik.engine.preparation.order;

import java.io.IOException;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.proto.RunKind;

/**
 * The steps that read the labels of each source's sample. A <i>label</i> is a priority, and the
 * sources with one label are a <i>cluster</i>. A target without out-edges has no label.
 */
final class LabelPropagation {
  /** The first round only sends the first labels. */
  static final int ROUND_COUNT = 3;

  private static final int SAMPLE_SIZE = NeighborSampling.SAMPLE_SIZE;
  private static final int LABEL_CODE_BITS = 16;
  private static final int COUNTER_COUNT = 1 << 12;

  /** Stands for no label in a response, where NONE would widen its frame. */
  private static final long NO_LABEL = -1;

  private interface SampleSink {
    /** Receives the labels of a sample, with NONE for a missing one. */
    void addSample(int source, long[] labels, int start, int end) throws IOException;
  }

  private LabelPropagation() {}

  /** Gives each source the most frequent label among itself and its sample, and sends it. */
  static void propagateLabels(ClusteringTask task) throws IOException {
    try (LongArray labels = task.readArray(RunKind.LABELS)) {
      if (task.getState().getIteration() == 0) {
        resolveRequests(task, labels);
        return;
      }
      byte[] counters = new byte[COUNTER_COUNT];
      try (SortKeys keys = new SortKeys(task)) {
        scanSamples(
            task,
            (source, sample, start, end) -> {
              long label = labels.getValue(source);
              keys.prependBits(source, SortKeys.getCode(label, LABEL_CODE_BITS), LABEL_CODE_BITS);
              labels.setValue(source, findMode(label, sample, start, end, counters));
            });
        keys.writeKeys(task);
      }
      sendLabels(task, labels);
    }
  }

  /** Stores the labels, and responds to the resolved requests with them. */
  static void sendLabels(ClusteringTask task, LongArray labels) throws IOException {
    task.writeArray(RunKind.LABELS, labels);
    task.writeRun(
        RunKind.RESPONSES,
        sink ->
            task.readRecords(
                RunKind.RESOLVED_REQUESTS,
                task.getFirstRank(),
                task.getState().getRangeCount(),
                batch -> {
                  batch.addToColumn(batch.keys, -task.getFirstRank());
                  respondWithLabels(batch, labels, sink);
                }));
  }

  /** Shuffles to each source's cluster a row with the other clusters in its sample, as keys. */
  static void linkClusters(ClusteringTask task) throws IOException {
    try (LongArray labels = task.readArray(RunKind.LABELS)) {
      try (RowShuffle links = task.createBucketShuffle(4)) {
        Row row = new Row();
        scanSamples(
            task,
            (source, sample, start, end) -> {
              collectLinks(labels.getValue(source), sample, start, end, row);
              if (row.count > 0) {
                links.addRow(task.getBucket(row.id), row);
              }
            });
        task.addRuns(RunKind.SHUFFLE, links.finishRuns());
      }
      KeyLookup.writeRequests(task, RunKind.LABEL_REQUESTS, labels);
      task.writeArray(RunKind.LABEL_SLOTS, labels);
    }
  }

  /** Stores each request as (requester, source number or -1), and responds to it. */
  private static void resolveRequests(ClusteringTask task, LongArray labels) throws IOException {
    try (KeyMap numbers = task.createKeyMap(labels.getLength())) {
      task.readRecords(
          RunKind.SOURCE_KEYS,
          batch -> {
            for (int index = 0; index < batch.count; index++) {
              numbers.putIfAbsent(batch.values[index], batch.keys[index] - task.getFirstRank());
            }
          });
      task.writeRun(
          RunKind.RESPONSES,
          responses ->
              task.writeRun(
                  RunKind.RESOLVED_REQUESTS,
                  resolved ->
                      KeyLookup.scanRequests(
                          task,
                          RunKind.NEIGHBOR_REQUESTS,
                          batch -> {
                            for (int index = 0; index < batch.count; index++) {
                              batch.values[index] = numbers.getOrDefault(batch.values[index], -1);
                            }
                            batch.addToColumn(batch.keys, task.getFirstRank());
                            resolved.addBatch(batch);
                            batch.addToColumn(batch.keys, -task.getFirstRank());
                            respondWithLabels(batch, labels, responses);
                          })));
    }
  }

  private static void respondWithLabels(RecordBatch requests, LongArray labels, BatchSink sink)
      throws IOException {
    // Whether a target has out-edges is unpredictable.
    for (int index = 0; labels.getLength() > 0 && index < requests.count; index++) {
      long isMissingMask = requests.values[index] >> 63;
      requests.values[index] =
          labels.getValue((int) (requests.values[index] & ~isMissingMask))
              | (isMissingMask & NO_LABEL);
    }
    sink.addBatch(requests);
  }

  private static void collectLinks(long label, long[] sample, int start, int end, Row row) {
    int count = 0;
    for (int index = start; index < end; index++) {
      row.values[count] = VertexKeys.getKey(sample[index]);
      count +=
          countDifference(sample[index], label) & countDifference(sample[index], VertexKeys.NONE);
    }
    row.id = VertexKeys.getKey(label);
    row.count = count;
  }

  /**
   * Returns the most frequent label, or the smallest one in a tie. Two labels rarely share one of
   * the {@code counters}, which are zero before and afterwards.
   */
  private static long findMode(long ownLabel, long[] sample, int start, int end, byte[] counters) {
    counters[getCounter(ownLabel)] = -1;
    for (int index = start; index < end; index++) {
      counters[getCounter(sample[index])] -= (byte) countDifference(sample[index], VertexKeys.NONE);
    }
    long best = scoreLabel(ownLabel, counters);
    for (int index = start; index < end; index++) {
      best = Math.min(best, scoreLabel(sample[index], counters));
    }
    counters[getCounter(ownLabel)] = 0;
    for (int index = start; index < end; index++) {
      counters[getCounter(sample[index])] = 0;
    }
    return best & ((1L << VertexKeys.BIT_COUNT) - 1);
  }

  /** Prepends a number that falls with the label's frequency. NONE stays unchanged. */
  private static long scoreLabel(long label, byte[] counters) {
    return (counters[getCounter(label)] & 0xffL) << VertexKeys.BIT_COUNT | label;
  }

  private static int getCounter(long label) {
    return (int) label & (COUNTER_COUNT - 1);
  }

  /** Returns 1 if two values that are not negative differ, and otherwise 0. */
  private static int countDifference(long left, long right) {
    return (int) (-(left ^ right) >>> (Long.SIZE - 1));
  }

  private static void scanSamples(ClusteringTask task, SampleSink sink) throws IOException {
    try (LongArray labelsBySlot =
        new LongArray(
            task.getBufferManager(), task.getState().getNeighborSlotCounts(task.getIndex()))) {
      KeyLookup.readResponses(task, labelsBySlot, null);
      task.readRecords(
          RunKind.NEIGHBOR_SLOTS,
          task.getFirstRank() * SAMPLE_SIZE,
          (long) task.getRankCount() * SAMPLE_SIZE,
          new BatchSink() {
            // A batch may end within a sample.
            private final long[] labels = new long[RecordBatch.CAPACITY + SAMPLE_SIZE];
            private final int[] ends = new int[RecordBatch.CAPACITY];
            private int count;
            private int source;

            @Override
            public void addBatch(RecordBatch slots) throws IOException {
              int sampleCount = 0;
              for (int index = 0; index < slots.count; index++) {
                long isLastMask = slots.values[index] >> 63;
                // This turns NO_LABEL into NONE.
                labels[count + index] =
                    labelsBySlot.getValue((int) (slots.values[index] ^ isLastMask))
                        & Long.MAX_VALUE;
                ends[sampleCount] = count + index + 1;
                sampleCount -= (int) isLastMask;
              }
              int start = 0;
              for (int sample = 0; sample < sampleCount; start = ends[sample++]) {
                sink.addSample(source++, labels, start, ends[sample]);
              }
              count += slots.count - start;
              System.arraycopy(labels, start, labels, 0, count);
            }
          });
    }
  }
}
