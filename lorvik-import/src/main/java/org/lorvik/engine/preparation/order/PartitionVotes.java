package org.lorvik.engine.preparation.order;

import java.io.IOException;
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
public final class PartitionVotes {
  private static final int PARTITION_BITS = 20;
  private static final int PARTITION_MASK = (1 << PARTITION_BITS) - 1;
  private static final int PRIORITY_BITS = 11;

  /** The priority of an id without an edge. */
  private static final int MAX_PRIORITY = (1 << PRIORITY_BITS) - 1;

  private static final long NO_VOTE = (long) MAX_PRIORITY << PARTITION_BITS;

  // A use is in the high half of a number: a partition, and these flags.
  public static final long NO_EDGE = 0;
  private static final long HAS_EDGE = 1L << (Integer.SIZE + PARTITION_BITS);
  private static final long IS_SOURCE = 2 * HAS_EDGE;

  /**
   * By partition, the partitions without edges directly before it. A hub leaves them, and its
   * targets fill them.
   */
  private final int[] emptyCounts;

  private final long[] votes = new long[RecordBatch.CAPACITY];
  private final RecordBatch distinct = new RecordBatch();

  // The last id, whose numbers may continue in the next batch, and its smallest vote or -1.
  private long lastId;
  private long lastVote = -1;

  public PartitionVotes(ClusteringState state) {
    emptyCounts = new int[state.getPartitionCount()];
    // The list ascends, and never has the last partition.
    for (int partition : state.getEmptyPartitionsList()) {
      emptyCounts[partition + 1] = emptyCounts[partition] + 1;
      emptyCounts[partition] = 0;
    }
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

  /** Returns the use of a target of an edge of {@code partition}. */
  public static long getTargetUse(int partition) {
    return HAS_EDGE | (long) partition << Integer.SIZE;
  }

  /**
   * Turns the first {@code count} of {@code numbers}, which index {@code ids}, from targets into
   * sources.
   */
  public static void markSources(long[] numbers, int count, RecordBuffer ids) {
    for (int index = 0; index < count; index++) {
      int number = (int) numbers[index];
      ids.setValue(number, ids.getValue(number) | IS_SOURCE);
    }
  }

  /**
   * Removes the uses from the next sorted records (id, use and number), and passes a record (id,
   * encoded vote) for each distinct id but the last to {@code sink}.
   */
  public void extractVotes(RecordBatch sorted, BatchSink sink) throws IOException {
    convertUsesToVotes(sorted);
    if (lastVote < 0) {
      lastId = sorted.keys[0];
      lastVote = NO_VOTE;
    }
    combineVotes(sorted.keys, sorted.count);
    distinct.flushRecords(sink);
  }

  /** Passes the last id's record to {@code sink}. */
  public void finishChunk(BatchSink sink) throws IOException {
    distinct.addRecord(lastId, encodeVote(lastVote), RecordSink.UNIT_WEIGHT, sink);
    distinct.flushRecords(sink);
    lastVote = -1;
  }

  /** A chunk has few partitions, so they take few bits of a run if they come first. */
  private static long encodeVote(long vote) {
    return (vote & PARTITION_MASK) << PRIORITY_BITS | vote >>> PARTITION_BITS;
  }

  private void convertUsesToVotes(RecordBatch batch) {
    for (int index = 0; index < batch.count; index++) {
      long use = batch.values[index];
      int partition = (int) (use >>> Integer.SIZE) & PARTITION_MASK;
      long hash = SplitMix.mixBits(VertexKeys.hashId(batch.keys[index]) + partition);
      long priority = 1 + ((hash >>> Integer.SIZE) * (MAX_PRIORITY - 1) >>> Integer.SIZE);
      long distance =
          Integer.toUnsignedLong((int) hash) * (emptyCounts[partition] + 1) >>> Integer.SIZE;
      long targetMask = (use - IS_SOURCE) >> 63;
      long vote = (priority & targetMask) << PARTITION_BITS | (partition - (distance & targetMask));
      votes[index] = use < HAS_EDGE ? NO_VOTE : vote;
      batch.values[index] = (int) use;
    }
  }

  /** Has no branch, because repeated ids are unpredictable. */
  private void combineVotes(long[] ids, int count) {
    long id = lastId;
    long vote = lastVote;
    int distinctCount = 0;
    for (int index = 0; index < count; index++) {
      distinct.setRecord(distinctCount, id, encodeVote(vote), RecordSink.UNIT_WEIGHT);
      long difference = ids[index] ^ id;
      long newMask = (difference | -difference) >> 63;
      distinctCount -= (int) newMask;
      id = ids[index];
      long change = votes[index] - vote;
      vote += change & (newMask | change >> 63);
    }
    distinct.count = distinctCount;
    lastId = id;
    lastVote = vote;
  }
}
