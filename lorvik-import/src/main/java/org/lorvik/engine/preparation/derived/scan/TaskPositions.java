package org.lorvik.engine.preparation.derived.scan;

import org.lorvik.engine.graph.RangeBounds;
import org.lorvik.engine.proto.DerivationStageState;
import org.lorvik.engine.proto.DerivationStageStateOrBuilder;

/**
 * Numbers the items of a merge before the earlier tasks' counts are known. A <i>position</i> is a
 * task's index and a number within that task, and a <i>rank</i> counts the items of all tasks.
 */
public final class TaskPositions {
  private static final int NUMBER_BITS = 40;

  private final long[] firstRanks;

  public TaskPositions(DerivationStageStateOrBuilder stage) {
    firstRanks = stage.getFirstPositionsList().stream().mapToLong(Long::longValue).toArray();
  }

  public static long getFirstPosition(int taskIndex) {
    return (long) taskIndex << NUMBER_BITS;
  }

  /** Replaces the tasks' counts in {@code stage} by their prefix sums, and returns the total. */
  public static long sumCounts(DerivationStageState.Builder stage) {
    long total = 0;
    for (long count : stage.getData().getPositionCountsList()) {
      stage.addFirstPositions(total);
      total += count;
    }
    stage.addFirstPositions(total).getDataBuilder().clearPositionCounts();
    return total;
  }

  public long getRank(long position) {
    return firstRanks[(int) (position >>> NUMBER_BITS)] + (position & ((1L << NUMBER_BITS) - 1));
  }

  public void convertToRanks(long[] column, int count) {
    for (int index = 0; index < count; index++) {
      column[index] = getRank(column[index]);
    }
  }

  public long getPosition(long rank) {
    int taskIndex = RangeBounds.findRange(firstRanks, 0, firstRanks.length, rank);
    return getFirstPosition(taskIndex) + rank - firstRanks[taskIndex];
  }
}
