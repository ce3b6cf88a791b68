package org.lorvik.engine.preparation.order;

import java.io.IOException;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.proto.ClusteringState;
import org.lorvik.engine.proto.RunKind;
import org.lorvik.formats.generator.SplitMix;

/**
 * Tells the task of each of a chunk's ids which partition it may have. A <i>vote</i> is a priority
 * followed by a partition, and the smallest one wins. A source has the priority 0. A vertex without
 * out-edges so follows a random in-neighbor, whatever the duplicates among the edges.
 */
final class PartitionVotes implements BatchSink {
  private static final int PRIORITY_BITS = 12;

  /** The vote for an id without an edge. */
  static final long NO_VOTE = 1L << (1 + PRIORITY_BITS + RowRouting.PARTITION_BITS);

  private final ClusteringState state;
  private LongArray votes;
  private int partition;
  private long remainingEdgeCount;
  // The partitions without edges before this one. A hub leaves them, and its targets fill them.
  private int emptyCount;

  private PartitionVotes(ClusteringTask task, int firstPartition) {
    votes = new LongArray(task.getBufferManager(), 0);
    state = task.getState();
    partition = firstPartition - 1;
  }

  /** Writes records (rank, chunk, vote). The task's chunks have its partitions' edges in order. */
  static void writeVotes(ClusteringTask task, ImportTask input) throws IOException {
    PartitionVotes scanner = new PartitionVotes(task, input.getFirstItem());
    scanner.votes.close();
    for (int chunk : input.getChunks()) {
      try (LongArray ranks = new LongArray(input.readRanks(chunk));
          LongArray votes = new LongArray(task.getBufferManager(), ranks.getLength(), NO_VOTE)) {
        scanner.votes = votes;
        try (LongArray endpoints = new LongArray(task.getBufferManager(), ranks.getLength())) {
          encodeEndpoints(ranks, endpoints);
          input.scanChunk(chunk, endpoints.getBuffer(), scanner);
        }
        task.writeRun(
            RunKind.VOTES,
            sink ->
                ranks.scanRecords(
                    0,
                    batch -> {
                      for (int index = 0; index < batch.count; index++) {
                        batch.setRecord(
                            index,
                            batch.values[index],
                            chunk,
                            votes.getValue((int) batch.keys[index]));
                      }
                      sink.addBatch(batch);
                    }));
      }
    }
  }

  /** Receives edges whose endpoints are a hash of the rank, followed by the index in the chunk. */
  @Override
  public void addBatch(RecordBatch edges) {
    for (int start = 0, end; start < edges.count; start = end) {
      if (remainingEdgeCount == 0) {
        startPartition();
      }
      end = (int) Math.min(edges.count, start + remainingEdgeCount);
      remainingEdgeCount -= end - start;
      addVotes(edges, start, end);
    }
  }

  private static void encodeEndpoints(LongArray ranks, LongArray endpoints) {
    for (int index = 0; index < ranks.getLength(); index++) {
      endpoints.setValue(index, SplitMix.mixBits(ranks.getValue(index)) << Integer.SIZE | index);
    }
  }

  private void startPartition() {
    while (remainingEdgeCount == 0) {
      remainingEdgeCount = state.getPartitionEdgeCounts(++partition);
    }
    emptyCount = 0;
    while (emptyCount < partition
        && state.getPartitionEdgeCounts(partition - emptyCount - 1) == 0) {
      emptyCount++;
    }
  }

  private void addVotes(RecordBatch edges, int start, int end) {
    for (int index = start; index < end; index++) {
      long sourceHash = edges.keys[index] >>> Integer.SIZE;
      long targetHash = edges.values[index] >>> Integer.SIZE;
      long priority =
          1 + ((sourceHash ^ targetHash) * SplitMix.INCREMENT >>> (Long.SIZE - PRIORITY_BITS));
      long vote =
          priority << RowRouting.PARTITION_BITS
              | (partition - (targetHash * (emptyCount + 1) >>> Integer.SIZE));
      int target = (int) edges.values[index];
      votes.setValue(target, Math.min(vote, votes.getValue(target)));
      votes.setValue((int) edges.keys[index], partition);
    }
  }
}
