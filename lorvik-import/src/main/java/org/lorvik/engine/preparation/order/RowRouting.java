package org.lorvik.engine.preparation.order;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.sort.ShuffleReader;
import org.lorvik.engine.preparation.sort.SortContext;
import org.lorvik.engine.proto.ClusteringState;
import org.lorvik.engine.proto.RunKind;
import org.lorvik.engine.proto.SortedRun;
import org.lorvik.formats.generator.SplitMix;

/**
 * The steps that cut the sources, ordered by sort key and then by key, into partitions with equal
 * sums of out-edges and sources, and that send each row to its source's partition. A large cluster
 * spans several partitions.
 */
final class RowRouting {
  static final int PARTITION_BITS = 20;
  static final long PARTITION_MASK = (1 << PARTITION_BITS) - 1;

  private static final int KEY_FIELD_COUNT = 3;
  private static final long SAMPLES_PER_PARTITION = 64;
  private static final int MIN_SAMPLE_COUNT = 1 << 16;
  private static final int MAX_SAMPLE_COUNT = 1 << 22;

  private RowRouting() {}

  static long encodeOrigin(int run, long rowNumber) {
    return (long) run << Integer.SIZE | Math.toIntExact(rowNumber);
  }

  /** Samples each source's sort key in proportion to its cost, so a hub may have many samples. */
  static void sampleKeys(ClusteringTask task, SortKeys sortKeys) throws IOException {
    ClusteringState state = task.getState();
    double sampleCount =
        Math.clamp(
            state.getPartitionCount() * SAMPLES_PER_PARTITION, MIN_SAMPLE_COUNT, MAX_SAMPLE_COUNT);
    double rate =
        Math.min(1, sampleCount / (double) (state.getEdgeCount() + state.getVertexCount() + 1));
    try (LongArray degrees = task.readArray(RunKind.OUT_DEGREES);
        LongArray keys = task.readArray(RunKind.SOURCE_KEYS)) {
      task.shuffleRecords(
          RunKind.SHUFFLE,
          samples -> {
            for (int source = 0; source < degrees.getLength(); source++) {
              long key = keys.getValue(source);
              double fraction = (double) (SplitMix.mixBits(key + Long.MIN_VALUE) >>> 11) * 0x1p-53;
              int copyCount = (int) ((double) (degrees.getValue(source) + 1) * rate + fraction);
              for (int copy = 0; copy < copyCount; copy++) {
                samples.addRecord(sortKeys.getHighBits(source), sortKeys.getLowBits(source), key);
              }
            }
          });
    }
  }

  /** Sets the partitions' first keys to quantiles of {@code sampleRuns}. */
  static void chooseBounds(
      SortContext planner, List<SortedRun> sampleRuns, ClusteringState.Builder state)
      throws IOException {
    try (RecordSorter samples = new RecordSorter(planner, 12)) {
      try (ShuffleReader reader = new ShuffleReader(planner, sampleRuns)) {
        reader.readBatches(0, samples);
      }
      long sampleCount = samples.getRecordCount();
      long[] position = {0};
      samples.scanRecords(
          (highBits, lowBits, key) -> {
            long partition = position[0]++ * state.getPartitionCount() / sampleCount;
            while (state.getFirstKeysCount() < partition * KEY_FIELD_COUNT) {
              state.addFirstKeys(highBits).addFirstKeys(lowBits).addFirstKeys(key);
            }
          });
    }
  }

  /** Responds to each sampled row with a record (run, row number and partition). */
  static void assignSources(ClusteringTask task) throws IOException {
    long[] bounds =
        task.getState().getFirstKeysList().stream().mapToLong(Long::longValue).toArray();
    try (LongArray partitions = task.readArray(RunKind.SOURCE_KEYS)) {
      try (SortKeys keys = new SortKeys(task)) {
        for (int source = 0; source < partitions.getLength(); source++) {
          partitions.setValue(
              source,
              findPartition(
                  bounds,
                  keys.getHighBits(source),
                  keys.getLowBits(source),
                  partitions.getValue(source)));
        }
      }
      task.shuffleRecords(
          RunKind.SHUFFLE,
          sorter ->
              task.readRecords(
                  RunKind.ORIGINS,
                  task.getFirstRank(),
                  1,
                  batch -> {
                    for (int index = 0; index < batch.count; index++) {
                      long origin = batch.values[index];
                      long partition = partitions.getValue((int) batch.weights[index]);
                      batch.setRecord(
                          index,
                          origin >>> Integer.SIZE,
                          (long) (int) origin << PARTITION_BITS | partition,
                          RecordSink.UNIT_WEIGHT);
                    }
                    sorter.addBatch(batch);
                  }));
    }
  }

  /**
   * Shuffles the rows of the task's runs by partition, and writes each partition's edge count. A
   * dropped self-loop has no partition if it is its source's only edge, so it is dropped here.
   */
  static void routeRows(ClusteringTask task, ImportTask input) throws IOException {
    int partitionCount = task.getState().getPartitionCount();
    long[] firstRuns = LongStream.rangeClosed(0, input.getEndItem()).toArray();
    try (ShuffleReader responses =
            task.openRuns(RunKind.SHUFFLE, firstRuns, input.getFirstItem(), input.getEndItem());
        RowShuffle rows = new RowShuffle(task.getContext(), partitionCount, input.isWeighted(), 8);
        RecordSorter loopVertices = RecordSorter.createForShuffle(task.getContext(), 1);
        LongArray edgeCounts = new LongArray(task.getBufferManager(), partitionCount, 0);
        LongArray partitions = new LongArray(task.getBufferManager(), 0)) {
      long[] selfLoopCount = {0};
      for (int run = input.getFirstItem(); run < input.getEndItem(); run++) {
        responses.readBatches(run, batch -> scatterPartitions(batch, partitions));
        int[] rowNumber = {0};
        EdgeRows.scanRows(
            input,
            run,
            row -> {
              selfLoopCount[0] += row.tag;
              if (row.count == 0) {
                loopVertices.addRecord(row.id, 0, RecordSink.UNIT_WEIGHT);
                return;
              }
              int partition = (int) partitions.getValue(rowNumber[0]++);
              edgeCounts.addValue(partition, row.count);
              rows.addRow(partition, row);
            });
      }
      task.addRuns(RunKind.ROUTED_ROWS, rows.finishRuns());
      task.writeArray(RunKind.SHUFFLE, 0, edgeCounts);
      task.getResult().addAllIdRuns(loopVertices.finishRuns()).addSelfLoopCounts(selfLoopCount[0]);
    }
  }

  /** Adds up the edge counts in {@code countRuns}. */
  static List<Long> countEdges(SortContext planner, List<SortedRun> countRuns, int partitionCount)
      throws IOException {
    long[] edgeCounts = new long[partitionCount];
    try (ShuffleReader reader = new ShuffleReader(planner, countRuns)) {
      reader.readRecords(0, (partition, count, _) -> edgeCounts[(int) partition] += count);
    }
    return Arrays.stream(edgeCounts).boxed().toList();
  }

  /** Scans the edges of the next {@code partition} of {@code reader}, which reads routed rows. */
  static void scanEdges(ShuffleReader reader, int partition, boolean isWeighted, BatchSink sink)
      throws IOException {
    RecordBatch edges = new RecordBatch();
    reader.readBatches(
        partition,
        RowShuffle.createDecoder(
            isWeighted,
            row -> {
              for (int start = 0, count; start < row.count; start += count) {
                count = Math.min(row.count - start, RecordBatch.CAPACITY - edges.count);
                Arrays.fill(edges.keys, edges.count, edges.count + count, row.id);
                System.arraycopy(row.values, start, edges.values, edges.count, count);
                if (isWeighted) {
                  System.arraycopy(row.weights, start, edges.weights, edges.count, count);
                } else {
                  Arrays.fill(
                      edges.weights, edges.count, edges.count + count, RecordSink.UNIT_WEIGHT);
                }
                edges.count += count;
                if (edges.count == RecordBatch.CAPACITY) {
                  edges.flushRecords(sink);
                }
              }
            }));
    edges.flushRecords(sink);
  }

  private static void scatterPartitions(RecordBatch responses, LongArray partitions) {
    for (int index = 0; index < responses.count; index++) {
      int rowNumber = (int) (responses.values[index] >>> PARTITION_BITS);
      partitions.reserveLength(rowNumber + 1);
      partitions.setValue(rowNumber, responses.values[index] & PARTITION_MASK);
    }
  }

  /** Returns the number of {@code bounds} that are at most the given sort key and key. */
  private static int findPartition(long[] bounds, long highBits, long lowBits, long key) {
    int partition = 0;
    for (int length = bounds.length / KEY_FIELD_COUNT + 1; length > 1; ) {
      int half = length >>> 1;
      int bound = (partition + half - 1) * KEY_FIELD_COUNT;
      long boundField = bounds[bound];
      long field = highBits;
      if (boundField == field) {
        boolean hasEqualKey = bounds[bound + 1] == lowBits;
        boundField = bounds[hasEqualKey ? bound + 2 : bound + 1];
        field = hasEqualKey ? key : lowBits;
      }
      partition += boundField <= field ? half : 0;
      length -= half;
    }
    return partition;
  }
}
