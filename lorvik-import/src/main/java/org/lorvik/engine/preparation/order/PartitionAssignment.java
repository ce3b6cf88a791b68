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
 * The steps that cut the vertices, ordered by sort key and then by rank, into partitions with equal
 * sums of out-edges and vertices. A large cluster spans several partitions.
 */
final class PartitionAssignment {
  private static final int KEY_FIELD_COUNT = 3;
  private static final long SAMPLES_PER_PARTITION = 64;
  private static final int MIN_SAMPLE_COUNT = 1 << 16;
  private static final int MAX_SAMPLE_COUNT = 1 << 22;

  /** The id ranges that start among a task's ranks, and the ranks of their ids. */
  private record IdRanges(int first, int end, long[] firstRanks) {
    static IdRanges selectRanges(ClusteringTask task, ImportTask input) {
      long[] firstRanks = input.getFirstRanks();
      return new IdRanges(
          countRangesBefore(firstRanks, task.getFirstRank()),
          countRangesBefore(firstRanks, task.getFirstRank() + task.getRankCount()),
          firstRanks);
    }

    long getFirstRank() {
      return firstRanks[first];
    }

    /** Returns the number of ids in the selected ranges before {@code idRange}. */
    int getOffset(int idRange) {
      return Math.toIntExact(firstRanks[idRange] - getFirstRank());
    }

    private static int countRangesBefore(long[] firstRanks, long rank) {
      int rangeCount = firstRanks.length - 1;
      // The last task also has the empty ranges at the end.
      return rank == firstRanks[rangeCount]
          ? rangeCount
          : (int) Arrays.stream(firstRanks).filter(firstRank -> firstRank < rank).count();
    }
  }

  private PartitionAssignment() {}

  /** Samples each vertex's key in proportion to its cost, so a hub may have many samples. */
  static void sampleKeys(ClusteringTask task, SortKeys keys) throws IOException {
    ClusteringState state = task.getState();
    double sampleCount =
        Math.clamp(
            state.getPartitionCount() * SAMPLES_PER_PARTITION, MIN_SAMPLE_COUNT, MAX_SAMPLE_COUNT);
    double rate =
        Math.min(1, sampleCount / (double) (state.getEdgeCount() + state.getVertexCount()));
    try (LongArray degrees = task.readArray(RunKind.OUT_DEGREES)) {
      task.shuffleRecords(
          RunKind.SHUFFLE,
          samples -> {
            for (int vertex = 0; vertex < degrees.getLength(); vertex++) {
              long rank = task.getFirstRank() + vertex;
              double fraction = (double) (SplitMix.mixBits(rank + Long.MIN_VALUE) >>> 11) * 0x1p-53;
              int copyCount = (int) ((double) (degrees.getValue(vertex) + 1) * rate + fraction);
              for (int copy = 0; copy < copyCount; copy++) {
                samples.addRecord(keys.getHighBits(vertex), keys.getLowBits(vertex), rank);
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
          (highBits, lowBits, rank) -> {
            long partition = position[0]++ * state.getPartitionCount() / sampleCount;
            while (state.getFirstKeysCount() < partition * KEY_FIELD_COUNT) {
              state.addFirstKeys(highBits).addFirstKeys(lowBits).addFirstKeys(rank);
            }
          });
    }
  }

  /** Writes each vertex's partition, and shuffles records (partition, id, task). */
  static void assignPartitions(ClusteringTask task, ImportTask input) throws IOException {
    IdRanges ranges = IdRanges.selectRanges(task, input);
    int vertexCount = ranges.getOffset(ranges.end());
    long[] bounds =
        task.getState().getFirstKeysList().stream().mapToLong(Long::longValue).toArray();
    int[] offsets = new int[task.getState().getPartitionCount() + 1];
    try (LongArray partitions = new LongArray(vertexCount, 0)) {
      try (SortKeys keys = new SortKeys(task, ranges.getFirstRank(), vertexCount)) {
        findPartitions(bounds, keys, ranges.getFirstRank(), partitions, offsets);
      }
      task.writeArray(RunKind.PARTITIONS, ranges.getFirstRank(), partitions);
      try (LongArray sortedIds = new LongArray(vertexCount, 0)) {
        for (int range = ranges.first(); range < ranges.end(); range++) {
          try (LongArray ids = new LongArray(input.readIds(range))) {
            scatterIds(ids, partitions, ranges.getOffset(range), offsets, sortedIds);
          }
        }
        task.writeRun(RunKind.SHUFFLE, sink -> scanIds(sortedIds, offsets, task.getIndex(), sink));
      }
    }
  }

  /** Stores the partitions' ids, and tells each task where its ids start in each partition. */
  static void writePartitionIds(ClusteringTask task, ImportTask input) throws IOException {
    long partitionCount = task.getState().getPartitionCount();
    int taskCount = task.getContext().getTaskCount();
    int first = (int) (partitionCount * task.getIndex() / taskCount);
    int end = (int) (partitionCount * (task.getIndex() + 1) / taskCount);
    long[] firstKeys = LongStream.range(0, partitionCount).toArray();
    try (ShuffleReader reader = task.openRuns(RunKind.SHUFFLE, firstKeys, first, end)) {
      task.shuffleRecords(
          RunKind.SHUFFLE,
          offsets -> {
            for (int index = first; index < end; index++) {
              int partition = index;
              input.writePartitionIds(partition, sink -> readIds(reader, partition, offsets, sink));
            }
          });
    }
  }

  /** Stores each vertex's index, and responds to the chunks with it. */
  static void writeIndexes(ClusteringTask task, ImportTask input) throws IOException {
    IdRanges ranges = IdRanges.selectRanges(task, input);
    long[] nextIndexes = input.getFirstIndexes();
    task.readRecords(
        RunKind.SHUFFLE,
        task.getIndex(),
        1,
        batch -> {
          for (int index = 0; index < batch.count; index++) {
            nextIndexes[(int) batch.values[index]] += batch.weights[index];
          }
        });
    try (LongArray indexes =
        task.readArray(RunKind.PARTITIONS, ranges.getFirstRank(), ranges.getOffset(ranges.end()))) {
      for (int range = ranges.first(); range < ranges.end(); range++) {
        int first = ranges.getOffset(range);
        int end = ranges.getOffset(range + 1);
        numberVertices(indexes, first, end, nextIndexes);
        long address = indexes.getBuffer().getAddress() + (long) first * Long.BYTES;
        input.writeIndexes(range, address, end - first);
      }
      RankLookup.writeResponses(task, RunKind.CHUNK_REQUESTS, ranges.getFirstRank(), indexes);
    }
  }

  /** Fills {@code partitions}, and sets each partition's offset among the vertices sorted by it. */
  private static void findPartitions(
      long[] bounds, SortKeys keys, long firstRank, LongArray partitions, int[] offsets) {
    for (int vertex = 0; vertex < partitions.getLength(); vertex++) {
      int partition =
          findPartition(
              bounds, keys.getHighBits(vertex), keys.getLowBits(vertex), firstRank + vertex);
      partitions.setValue(vertex, partition);
      offsets[partition + 1]++;
    }
    Arrays.parallelPrefix(offsets, Integer::sum);
  }

  private static void scatterIds(
      LongArray ids, LongArray partitions, int firstVertex, int[] offsets, LongArray sortedIds) {
    for (int index = 0; index < ids.getLength(); index++) {
      int partition = (int) partitions.getValue(firstVertex + index);
      sortedIds.setValue(offsets[partition]++, ids.getValue(index));
    }
  }

  /** Replaces the partition of each vertex from {@code first} up to {@code end} by its index. */
  private static void numberVertices(LongArray partitions, int first, int end, long[] nextIndexes) {
    for (int vertex = first; vertex < end; vertex++) {
      partitions.setValue(vertex, nextIndexes[(int) partitions.getValue(vertex)]++);
    }
  }

  /** Returns the number of {@code bounds} that are at most the given key. */
  private static int findPartition(long[] bounds, long highBits, long lowBits, long rank) {
    int partition = 0;
    for (int length = bounds.length / KEY_FIELD_COUNT + 1; length > 1; ) {
      int half = length >>> 1;
      int bound = (partition + half - 1) * KEY_FIELD_COUNT;
      long boundField = bounds[bound];
      long field = highBits;
      if (boundField == field) {
        boolean hasEqualKey = bounds[bound + 1] == lowBits;
        boundField = bounds[hasEqualKey ? bound + 2 : bound + 1];
        field = hasEqualKey ? rank : lowBits;
      }
      partition += boundField <= field ? half : 0;
      length -= half;
    }
    return partition;
  }

  private static void scanIds(LongArray ids, int[] endOffsets, int taskIndex, BatchSink sink)
      throws IOException {
    RecordBatch batch = new RecordBatch();
    for (int index = 0, partition = 0; index < ids.getLength(); partition++) {
      for (; index < endOffsets[partition]; index++) {
        batch.addRecord(partition, ids.getValue(index), taskIndex, sink);
      }
    }
    batch.flushRecords(sink);
  }

  /** Reads a partition's ids, and adds a record (task, partition, offset) for each task. */
  private static void readIds(
      ShuffleReader reader, int partition, RecordSink offsets, BatchSink sink) throws IOException {
    long[] previousTask = {-1};
    long[] offset = {0};
    reader.readBatches(
        partition,
        batch -> {
          for (int index = 0; index < batch.count; index++) {
            if (batch.weights[index] != previousTask[0]) {
              previousTask[0] = batch.weights[index];
              offsets.addRecord(previousTask[0], partition, offset[0] + index);
            }
          }
          offset[0] += batch.count;
          sink.addBatch(batch);
        });
  }
}
