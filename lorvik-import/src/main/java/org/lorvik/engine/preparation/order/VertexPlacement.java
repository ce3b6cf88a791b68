package org.lorvik.engine.preparation.order;

import java.io.IOException;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.preparation.sort.ShuffleReader;
import org.lorvik.engine.proto.RunKind;

/**
 * The steps that give each vertex the partition that {@link PartitionVotes} elect, and an index. A
 * <i>rank</i> is a position among the graph's sorted ids.
 */
final class VertexPlacement {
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

  private VertexPlacement() {}

  /** Writes each vertex's partition, and shuffles records (partition, id, task). */
  static void placeVertices(ClusteringTask task, ImportTask input) throws IOException {
    IdRanges ranges = IdRanges.selectRanges(task, input);
    int vertexCount = ranges.getOffset(ranges.end());
    int[] offsets = new int[task.getState().getPartitionCount() + 1];
    try (LongArray partitions =
        new LongArray(task.getBufferManager(), vertexCount, PartitionVotes.NO_VOTE)) {
      task.readRecords(
          RunKind.VOTES,
          ranges.getFirstRank(),
          vertexCount,
          votes -> addVotes(votes, ranges.getFirstRank(), partitions));
      electPartitions(ranges.getFirstRank(), partitions, offsets);
      task.writeArray(RunKind.PARTITIONS, ranges.getFirstRank(), partitions);
      try (LongArray sortedIds = new LongArray(task.getBufferManager(), vertexCount, 0)) {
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
      task.writeRun(
          RunKind.RESPONSES,
          sink ->
              task.readRecords(
                  RunKind.VOTES,
                  ranges.getFirstRank(),
                  indexes.getLength(),
                  batch -> {
                    for (int index = 0; index < batch.count; index++) {
                      long vertexIndex =
                          indexes.getValue((int) (batch.keys[index] - ranges.getFirstRank()));
                      batch.setRecord(
                          index, batch.values[index], vertexIndex, RecordSink.UNIT_WEIGHT);
                    }
                    sink.addBatch(batch);
                  }));
    }
  }

  private static void addVotes(RecordBatch votes, long firstRank, LongArray bestVotes) {
    for (int index = 0; index < votes.count; index++) {
      int vertex = (int) (votes.keys[index] - firstRank);
      bestVotes.setValue(vertex, Math.min(bestVotes.getValue(vertex), votes.weights[index]));
    }
  }

  /** Replaces each vote by its partition, and sets each partition's offset among the vertices. */
  private static void electPartitions(long firstRank, LongArray votes, int[] offsets) {
    for (int vertex = 0; vertex < votes.getLength(); vertex++) {
      long vote = votes.getValue(vertex);
      int partition =
          (int)
              (vote == PartitionVotes.NO_VOTE
                  ? (firstRank + vertex) % (offsets.length - 1)
                  : vote & RowRouting.PARTITION_MASK);
      votes.setValue(vertex, partition);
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
