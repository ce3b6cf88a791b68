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
 * chunks wins. A source has the priority 0, and a vertex without out-edges so follows a random
 * in-neighbor, whatever the duplicates among the edges.
 */
public final class PartitionVotes implements AutoCloseable {
  private static final int PARTITION_BITS = 20;
  private static final int PARTITION_MASK = (1 << PARTITION_BITS) - 1;
  private static final int PRIORITY_BITS = 11;

  /** The priority of an id without an edge. */
  private static final int MAX_PRIORITY = (1 << PRIORITY_BITS) - 1;

  private static final long NO_VOTE = (long) MAX_PRIORITY << PARTITION_BITS;

  private final Set<Integer> emptyPartitions;
  private final LongArray votesByNumber;
  private final long[] targetVotes = new long[RecordBatch.CAPACITY];
  private int numberCount;
  private int partition;

  /** The partitions without edges before this one. A hub leaves them, and its targets fill them. */
  private int emptyCount;

  public PartitionVotes(BufferManager manager, ClusteringState state) {
    emptyPartitions = Set.copyOf(state.getEmptyPartitionsList());
    votesByNumber = new LongArray(manager, 0);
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

  /** Computes the votes for the targets of records (source id, target id). */
  public void prepareVotes(RecordBatch edges) {
    long[] sources = edges.keys;
    long[] targets = edges.values;
    for (int index = 0; index < edges.count; index++) {
      long targetHash = VertexKeys.hashId(targets[index]);
      long edgeHash = (targetHash ^ sources[index]) * SplitMix.INCREMENT;
      long priority = 1 + ((edgeHash >>> Integer.SIZE) * (MAX_PRIORITY - 1) >>> Integer.SIZE);
      targetVotes[index] =
          priority << PARTITION_BITS
              | (partition - ((targetHash >>> Integer.SIZE) * (emptyCount + 1) >>> Integer.SIZE));
    }
  }

  /** Casts the prepared votes, once the edges' ids are numbers below {@code newNumberCount}. */
  public void castVotes(RecordBatch edges, int newNumberCount) {
    addNumbers(newNumberCount);
    for (int index = 0; index < edges.count; index++) {
      int target = (int) edges.values[index];
      votesByNumber.setValue(target, Math.min(targetVotes[index], votesByNumber.getValue(target)));
      votesByNumber.setValue((int) edges.keys[index], partition);
    }
  }

  /** Scans records (id, encoded vote) for sorted records (id, number), and starts a new chunk. */
  public void scanVotes(RecordBuffer ids, BatchSink sink) throws IOException {
    addNumbers(ids.getCount());
    RecordBatch sorted = new RecordBatch();
    RecordBatch distinct = new RecordBatch();
    long id = ids.getKey(0);
    long vote = NO_VOTE;
    for (int first = 0; first < ids.getCount(); first += RecordBatch.CAPACITY) {
      sorted.count = Math.min(RecordBatch.CAPACITY, ids.getCount() - first);
      ids.getRecords(first, sorted);
      votesByNumber.gatherValues(sorted.values, sorted.count);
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
    votesByNumber.close();
  }

  /** A chunk has few partitions, so they take few bits of a run if they come first. */
  private static long encodeVote(long vote) {
    return (vote & PARTITION_MASK) << PRIORITY_BITS | vote >>> PARTITION_BITS;
  }

  private void addNumbers(int newNumberCount) {
    votesByNumber.reserveLength(newNumberCount);
    votesByNumber.fillValues(numberCount, newNumberCount - numberCount, NO_VOTE);
    numberCount = newNumberCount;
  }
}
