package org.lorvik.engine.preparation.order;

import java.io.IOException;
import java.util.Set;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordBuffer;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.proto.ClusteringState;
import org.lorvik.formats.generator.SplitMix;

/**
 * Gives each of a chunk's ids a <i>vote</i>: a priority and a partition. The smallest vote of all
 * chunks wins. A source has the priority 0, and a vertex without out-edges so joins a random one of
 * the partitions with an edge to it. No two partitions may share a number of the chunk.
 */
public final class PartitionVotes implements AutoCloseable {
  private static final int PARTITION_BITS = 20;
  private static final int PARTITION_MASK = (1 << PARTITION_BITS) - 1;
  private static final int PRIORITY_BITS = 11;

  /** The priority of an id without an edge. */
  private static final int MAX_PRIORITY = (1 << PRIORITY_BITS) - 1;

  private static final long NO_VOTE = (long) MAX_PRIORITY << PARTITION_BITS;

  // The uses of a number.
  private static final long SOURCE = 1L << 2 * PARTITION_BITS;
  private static final long TARGET = 2 * SOURCE;
  private static final long NO_EDGE = 0;

  private final Set<Integer> emptyPartitions;

  /** For each number: its use, its partition's {@link #emptyCount}, and its partition. */
  private final LongArray usesByNumber;

  private int numberCount;
  private int partition;

  /** The partitions without edges before this one. A hub leaves them, and its targets fill them. */
  private int emptyCount;

  public PartitionVotes(BufferManager manager, ClusteringState state) {
    emptyPartitions = Set.copyOf(state.getEmptyPartitionsList());
    usesByNumber = new LongArray(manager, 0);
  }

  /** Returns the amount that makes the values of a chunk's run of ids name their chunk. */
  public static long getValueBase(int chunk) {
    return (long) chunk << Integer.SIZE;
  }

  static int getChunk(long value) {
    return (int) (value >>> Integer.SIZE);
  }

  static int decodeVote(long value) {
    return ((int) value & MAX_PRIORITY) << PARTITION_BITS | (int) value >>> PRIORITY_BITS;
  }

  /** Returns the partition of the vertex {@code id}, whose smallest vote is {@code vote}. */
  static int getPartition(int vote, long id, int partitionCount) {
    return vote == NO_VOTE
        ? (int) Math.unsignedMultiplyHigh(VertexKeys.hashId(id), partitionCount)
        : vote & PARTITION_MASK;
  }

  public void startPartition(int newPartition) {
    partition = newPartition;
    emptyCount = 0;
    while (!emptyPartitions.contains(partition)
        && emptyPartitions.contains(partition - emptyCount - 1)) {
      emptyCount++;
    }
  }

  /**
   * Declares the new numbers below {@code newNumberCount} to be targets, and then the first {@code
   * count} of {@code sources} to be sources.
   */
  public void addEdges(long[] sources, int count, int newNumberCount) {
    addNumbers(newNumberCount, TARGET | (long) emptyCount << PARTITION_BITS | partition);
    for (int index = 0; index < count; index++) {
      usesByNumber.setValue((int) sources[index], SOURCE | partition);
    }
  }

  /** Declares the new numbers below {@code newNumberCount} to have no edge. */
  public void addVertices(int newNumberCount) {
    addNumbers(newNumberCount, NO_EDGE);
  }

  /** Scans records (id, encoded vote) for sorted records (id, number), and starts a new chunk. */
  public void scanVotes(RecordBuffer ids, BatchSink sink) throws IOException {
    RecordBatch sorted = new RecordBatch();
    RecordBatch distinct = new RecordBatch();
    long id = ids.getKey(0);
    long vote = NO_VOTE;
    for (int first = 0; first < ids.getCount(); first += RecordBatch.CAPACITY) {
      sorted.count = Math.min(RecordBatch.CAPACITY, ids.getCount() - first);
      ids.getRecords(first, sorted);
      usesByNumber.gatherValues(sorted.values, sorted.count);
      convertUsesToVotes(sorted);
      for (int index = 0; index < sorted.count; index++) {
        if (sorted.keys[index] != id) {
          distinct.addRecord(id, encodeVote(vote), RecordSink.UNIT_WEIGHT, sink);
          id = sorted.keys[index];
          vote = NO_VOTE;
        }
        vote = Math.min(vote, sorted.values[index]);
      }
    }
    distinct.addRecord(id, encodeVote(vote), RecordSink.UNIT_WEIGHT, sink);
    distinct.flushRecords(sink);
    numberCount = 0;
  }

  @Override
  public void close() {
    usesByNumber.close();
  }

  /** A chunk has few partitions, so they take few bits of a run if they come first. */
  private static long encodeVote(long vote) {
    return (vote & PARTITION_MASK) << PRIORITY_BITS | vote >>> PARTITION_BITS;
  }

  private static void convertUsesToVotes(RecordBatch batch) {
    for (int index = 0; index < batch.count; index++) {
      long use = batch.values[index];
      long partition = use & PARTITION_MASK;
      long hash = SplitMix.mixBits(VertexKeys.hashId(batch.keys[index]) + partition);
      long priority = 1 + ((hash >>> Integer.SIZE) * (MAX_PRIORITY - 1) >>> Integer.SIZE);
      long choiceCount = (use >>> PARTITION_BITS & PARTITION_MASK) + 1;
      long distance = Integer.toUnsignedLong((int) hash) * choiceCount >>> Integer.SIZE;
      long vote = priority * (use / TARGET) << PARTITION_BITS | (partition - distance);
      batch.values[index] = use == NO_EDGE ? NO_VOTE : vote;
    }
  }

  private void addNumbers(int newNumberCount, long use) {
    usesByNumber.reserveLength(newNumberCount);
    usesByNumber.fillValues(numberCount, newNumberCount - numberCount, use);
    numberCount = newNumberCount;
  }
}
