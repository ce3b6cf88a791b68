package org.lorvik.engine.coordinator.stage;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;

/** Decides which tasks of a stage get a second attempt while the first one still runs. */
final class StragglerDetector {
  // An attempt is slow if it exceeds the median duration by both this factor and this time.
  private static final long MIN_SLOWDOWN = 2;
  private static final long MIN_DELAY_MILLIS = 2000;

  private final List<Long> sortedDurationsMillis = new ArrayList<>();
  private final Set<Integer> duplicatedTasks = new HashSet<>();

  void recordCompletion(long durationMillis) {
    int index = Collections.binarySearch(sortedDurationsMillis, durationMillis);
    sortedDurationsMillis.add(index < 0 ? ~index : index, durationMillis);
  }

  /** Returns the completed tasks' durations as fields of a log line. */
  String describeDurations() {
    LongSummaryStatistics millis =
        sortedDurationsMillis.stream().mapToLong(Long::longValue).summaryStatistics();
    return "mean_task_ms=%d max_task_ms=%d"
        .formatted((long) millis.getAverage(), Math.max(0, millis.getMax()));
  }

  boolean needsSecondAttempt(int taskIndex, long elapsedMillis, int taskCount) {
    if (taskIndex < 0
        || 2 * sortedDurationsMillis.size() < taskCount
        || duplicatedTasks.contains(taskIndex)) {
      return false;
    }
    long medianMillis = sortedDurationsMillis.get(sortedDurationsMillis.size() / 2);
    return elapsedMillis > Math.max(MIN_SLOWDOWN * medianMillis, medianMillis + MIN_DELAY_MILLIS);
  }

  void recordSecondAttempt(int taskIndex) {
    duplicatedTasks.add(taskIndex);
  }
}
