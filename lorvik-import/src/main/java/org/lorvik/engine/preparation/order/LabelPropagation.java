package org.lorvik.engine.preparation.order;

import java.io.IOException;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.proto.RunKind;

/**
 * The steps that read the labels of each vertex's sample. A <i>label</i> is a rank, and the
 * vertices with one label are a <i>cluster</i>.
 */
final class LabelPropagation {
  static final int ROUND_COUNT = 4;

  private static final int SAMPLE_SIZE = SampleTable.SAMPLE_SIZE;
  private static final int LABEL_CODE_BITS = 16;

  private interface SampleSink {
    /** Receives the priorities of the labels of a sample. */
    void addSample(int vertex, long[] priorities, int start) throws IOException;
  }

  private LabelPropagation() {}

  /** Gives each vertex the most frequent label among itself and its sample, and sends it. */
  static void propagateLabels(ClusteringTask task) throws IOException {
    try (LongArray labels = task.readArray(RunKind.LABELS)) {
      // The labels of the first round were computed with the samples.
      if (task.getState().getIteration() > 0) {
        try (SortKeys keys = new SortKeys(task)) {
          scanSamples(
              task,
              (vertex, priorities, start) -> {
                long label = labels.getValue(vertex);
                keys.prependBits(vertex, SortKeys.getCode(label, LABEL_CODE_BITS), LABEL_CODE_BITS);
                labels.setValue(vertex, findMode(Priorities.getPriority(label), priorities, start));
              });
          keys.writeKeys(task);
        }
        task.writeArray(RunKind.LABELS, labels);
      }
      RankLookup.writeResponses(task, RunKind.NEIGHBOR_REQUESTS, task.getFirstRank(), labels);
    }
  }

  /** Shuffles a record (label, neighbor's label) for each sampled edge between two clusters. */
  static void linkClusters(ClusteringTask task) throws IOException {
    try (LongArray labels = task.readArray(RunKind.LABELS)) {
      task.shuffleRecords(
          RunKind.SHUFFLE,
          links ->
              scanSamples(
                  task,
                  (vertex, priorities, start) ->
                      addLinks(labels.getValue(vertex), priorities, start, links)));
      RankLookup.writeRequests(task, RunKind.LABEL_REQUESTS, labels);
      task.writeArray(RunKind.LABEL_SLOTS, labels);
    }
  }

  private static void addLinks(long label, long[] priorities, int start, RecordSorter links)
      throws IOException {
    for (int index = start; index < start + SAMPLE_SIZE; index++) {
      long neighborLabel = Priorities.getRank(priorities[index]);
      if (neighborLabel != label && priorities[index] != Priorities.NONE) {
        links.addRecord(label, neighborLabel, RecordSink.UNIT_WEIGHT);
      }
    }
  }

  /** Returns the rank of the most frequent priority, or of the smallest one in a tie. */
  private static long findMode(long ownPriority, long[] priorities, int start) {
    long best = scorePriority(ownPriority, ownPriority, priorities, start);
    // A label that fills more than half of the entries needs no further comparison.
    if (best >>> Priorities.BIT_COUNT > SAMPLE_SIZE / 2) {
      for (int index = 0; index < SAMPLE_SIZE; index++) {
        best =
            Math.min(
                best, scorePriority(priorities[start + index], ownPriority, priorities, start));
      }
    }
    return Priorities.getRank(best);
  }

  /** Prepends the number of entries that differ from {@code priority}. NONE stays unchanged. */
  private static long scorePriority(long priority, long ownPriority, long[] priorities, int start) {
    long otherCount = -(ownPriority ^ priority) >>> (Long.SIZE - 1);
    for (int index = 0; index < SAMPLE_SIZE; index++) {
      otherCount += -(priorities[start + index] ^ priority) >>> (Long.SIZE - 1);
    }
    return otherCount << Priorities.BIT_COUNT | priority;
  }

  private static void scanSamples(ClusteringTask task, SampleSink sink) throws IOException {
    int entryCount = task.getRankCount() * SAMPLE_SIZE;
    try (LongArray prioritiesBySlot = new LongArray(entryCount + 1)) {
      RankLookup.readPriorities(task, prioritiesBySlot);
      task.readRecords(
          RunKind.NEIGHBOR_SLOTS,
          task.getFirstRank() * SAMPLE_SIZE,
          entryCount,
          new BatchSink() {
            // A batch may end within a sample.
            private final long[] priorities = new long[RecordBatch.CAPACITY + SAMPLE_SIZE];
            private int count;
            private int vertex;

            @Override
            public void addBatch(RecordBatch slots) throws IOException {
              for (int index = 0; index < slots.count; index++) {
                priorities[count + index] = prioritiesBySlot.getValue((int) slots.values[index]);
              }
              int end = count + slots.count;
              count = end % SAMPLE_SIZE;
              for (int start = 0; start < end - count; start += SAMPLE_SIZE) {
                sink.addSample(vertex++, priorities, start);
              }
              System.arraycopy(priorities, end - count, priorities, 0, count);
            }
          });
    }
  }
}
