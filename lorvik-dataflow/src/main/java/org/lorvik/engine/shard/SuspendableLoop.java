package org.lorvik.engine.shard;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.lorvik.engine.job.ParallelExecutor;

/**
 * A parallel loop over some of a shard's partitions that can stop between them and continue later.
 */
final class SuspendableLoop {
  private static final int MAX_SHORT_LOOP_PERCENT = 25;

  private final JobContext context;
  private final int[] indexes;
  private final boolean isShort;
  private final AtomicInteger startedCount = new AtomicInteger();

  /** Creates a loop over {@code indexes} of a shard with {@code partitionCount} partitions. */
  SuspendableLoop(JobContext context, int[] indexes, int partitionCount) {
    this.context = context;
    this.indexes = indexes;
    this.isShort = 100L * indexes.length < (long) MAX_SHORT_LOOP_PERCENT * partitionCount;
  }

  /** Runs {@code body} on the next index, and on more until {@code shouldSuspend} is true. */
  void continueLoop(BooleanSupplier shouldSuspend, ParallelExecutor.LoopBody body) {
    ParallelExecutor.LoopBody runNext =
        (threadIndex, iteration) -> {
          if (iteration == 0 || !shouldSuspend.getAsBoolean()) {
            body.runIteration(threadIndex, indexes[startedCount.getAndIncrement()]);
          }
        };
    int remainingCount = indexes.length - startedCount.get();
    if (isShort) {
      context.executor.runShortLoop(remainingCount, runNext);
    } else {
      context.runLoop(remainingCount, runNext);
    }
  }

  /** Returns up to {@code maxCount} of the indexes that follow {@code index}. */
  int[] listLaterIndexes(int index, int maxCount) {
    int start = Arrays.binarySearch(indexes, index) + 1;
    return Arrays.copyOfRange(indexes, start, Math.min(indexes.length, start + maxCount));
  }

  boolean isComplete() {
    return startedCount.get() == indexes.length;
  }
}
