package org.lorvik.engine.coordinator.stage;

import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Predicts when each worker would complete further tasks, in milliseconds from now. See
 * journal/stage-scheduling.md.
 */
final class StageForecast {
  /** A worker also gets a task that it completes later than the stage's end by this factor. */
  private static final double END_TOLERANCE_FACTOR = 1.1;

  private static final int BISECTION_COUNT = 20;

  /** An attempt that occupies a thread. {@code transferMillis} is the time to fetch its input. */
  record RunningAttempt(long incarnation, long elapsedMillis, long transferMillis) {}

  private static final class Threads {
    /** When each thread becomes free, in ascending order. */
    final double[] freeMillis;

    double taskMillis;

    Threads(int threadCount, double taskMillis) {
      freeMillis = new double[threadCount];
      this.taskMillis = taskMillis;
    }

    void occupyThread(double millis) {
      freeMillis[0] += millis;
      Arrays.sort(freeMillis);
    }

    double predictCompletionMillis(int position) {
      int waveCount = position / freeMillis.length + 1;
      return freeMillis[position % freeMillis.length] + waveCount * taskMillis;
    }

    long countCompletions(double endMillis) {
      long count = 0;
      for (double millis : freeMillis) {
        count += (long) (Math.max(0, endMillis - millis) / taskMillis);
      }
      return count;
    }
  }

  private final Map<Long, Threads> threadsByIncarnation = new HashMap<>();
  private final double endMillis;

  /** {@code threadCounts} has the workers that may run tasks, and is not empty. */
  StageForecast(
      TaskDurations durations,
      Map<Long, Integer> threadCounts,
      List<RunningAttempt> attempts,
      int waitingTaskCount) {
    double baseMillis =
        Math.max(
            1,
            durations.estimateBaseMillis().orElseGet(() -> guessBaseMillis(durations, attempts)));
    threadCounts.forEach(
        (incarnation, count) ->
            threadsByIncarnation.put(
                incarnation,
                new Threads(count, baseMillis * durations.estimateSlowdown(incarnation))));
    for (RunningAttempt attempt : attempts) {
      Threads threads = threadsByIncarnation.get(attempt.incarnation);
      if (threads != null) {
        long computeMillis = attempt.elapsedMillis - attempt.transferMillis;
        double expectedMillis = baseMillis * durations.estimateSlowdown(attempt.incarnation);
        // An overdue attempt is assumed to continue for as long as it is overdue.
        threads.occupyThread(Math.abs(expectedMillis - computeMillis));
        threads.taskMillis = Math.max(threads.taskMillis, (double) computeMillis);
      }
    }
    endMillis = predictEndMillis(threadsByIncarnation.values(), Math.max(1, waitingTaskCount));
  }

  /** Returns the duration of a task on a worker, which is infinite if it may run none. */
  double getTaskMillis(long incarnation) {
    Threads threads = threadsByIncarnation.get(incarnation);
    return threads == null ? Double.POSITIVE_INFINITY : threads.taskMillis;
  }

  /** Returns when a worker would complete its waiting task at {@code position}, from 0. */
  double predictCompletionMillis(long incarnation, int position) {
    Threads threads = threadsByIncarnation.get(incarnation);
    return threads == null ? Double.POSITIVE_INFINITY : threads.predictCompletionMillis(position);
  }

  /**
   * Returns whether a task that a worker starts now would end after the waiting tasks otherwise do,
   * if another worker needs {@code transferMillis} more for it. That is false for the fastest one.
   */
  boolean delaysStage(long incarnation, long transferMillis) {
    return getTaskMillis(incarnation) > END_TOLERANCE_FACTOR * endMillis + transferMillis;
  }

  void recordStart(long incarnation) {
    Threads threads = threadsByIncarnation.get(incarnation);
    if (threads != null) {
      threads.occupyThread(threads.taskMillis);
    }
  }

  /** Until a task has completed, assumes that the oldest attempt is half done. */
  private static double guessBaseMillis(TaskDurations durations, List<RunningAttempt> attempts) {
    return attempts.stream()
        .mapToDouble(
            attempt ->
                2
                    * (attempt.elapsedMillis - attempt.transferMillis)
                    / durations.estimateSlowdown(attempt.incarnation))
        .max()
        .orElse(0);
  }

  /** Returns the earliest time by which {@code workers} can complete {@code taskCount} tasks. */
  private static double predictEndMillis(Collection<Threads> workers, int taskCount) {
    double lowMillis = 0;
    double highMillis =
        workers.stream()
            .mapToDouble(threads -> threads.predictCompletionMillis(taskCount - 1))
            .min()
            .orElseThrow();
    for (int step = 0; step < BISECTION_COUNT; step++) {
      double middleMillis = (lowMillis + highMillis) / 2;
      long count = 0;
      for (Threads threads : workers) {
        count += threads.countCompletions(middleMillis);
      }
      if (count >= taskCount) {
        highMillis = middleMillis;
      } else {
        lowMillis = middleMillis;
      }
    }
    return highMillis;
  }
}
