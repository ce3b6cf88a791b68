package org.lorvik.engine.coordinator.failover;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.coordinator.context.LeaderContext;
import org.lorvik.engine.coordinator.context.Timeouts;
import org.lorvik.engine.coordinator.membership.WorkerExit;
import org.lorvik.engine.coordinator.membership.WorkerRegistry;
import org.lorvik.engine.coordinator.metadata.JobError;
import org.lorvik.engine.coordinator.metadata.ReplicatedJob;
import org.lorvik.engine.proto.ErrorCode;

/**
 * Delays the partitions or tasks whose workers keep exiting, and fails the job if they cause that.
 *
 * <p>An exit is attributed to the work if it follows its start promptly, however long that start
 * was delayed. A few exits fail a job if they are known to be internal. SIGKILL leaves no such
 * evidence, also if the program causes it, so many exits of any cause fail user code. See
 * journal/bugs/unknown-exits-never-fail.md.
 */
public final class RepeatedExitPolicy {
  /**
   * A partition or task of a worker.
   *
   * @param superstep the last one that it has completed
   * @param progressMillis the time of its start or its last report
   * @param hasReported whether the worker is known to have been alive after it got this work
   */
  public record Work(int index, int superstep, long progressMillis, boolean hasReported) {}

  private static final int MAX_ATTRIBUTED_EXIT_COUNT = 5;

  // The backoffs between these exits last at least 8 minutes.
  private static final int MAX_USER_CODE_EXIT_COUNT = 12;
  private static final int MAX_UNDELAYED_EXIT_COUNT = 2;
  // An exit is prompt within one backoff step, or within this fraction of the preceding backoff.
  private static final int PROMPT_EXIT_DIVISOR = 4;

  /** The consecutive exits with one partition or task. */
  private final class Series {
    final List<WorkerExit> attributedExits = new ArrayList<>();
    int exitCount;
    int superstep;
    long lastExitMillis;

    long countExits(WorkerExit.Cause cause) {
      return attributedExits.stream().filter(exit -> exit.getCause() == cause).count();
    }

    boolean isCausedByWork() {
      return countExits(WorkerExit.Cause.INTERNAL) >= MAX_ATTRIBUTED_EXIT_COUNT
          || (runsUserCode && attributedExits.size() >= MAX_USER_CODE_EXIT_COUNT);
    }

    /** Returns the number of attributed exits that are or may be internal. */
    long countSuspectedExits() {
      return attributedExits.size() - countExits(WorkerExit.Cause.EXTERNAL);
    }

    long getBackoffMillis() {
      long excessCount = countSuspectedExits() - MAX_ATTRIBUTED_EXIT_COUNT;
      return Math.max(
          getBaseBackoffMillis(),
          excessCount < 0 ? 0 : Timeouts.UNKNOWN_EXIT_BACKOFF.getDelay((int) excessCount));
    }

    long getBaseBackoffMillis() {
      long stepCount = Math.max(0, exitCount - MAX_UNDELAYED_EXIT_COUNT);
      return Timeouts.EXIT_BACKOFF_STEP_MILLIS * stepCount * (stepCount + 1) / 2;
    }

    void addExit(Work work, WorkerExit exit) {
      long promptMillis =
          Math.max(Timeouts.EXIT_BACKOFF_STEP_MILLIS, getBaseBackoffMillis() / PROMPT_EXIT_DIVISOR);
      if (exitCount == 0
          || work.superstep() != superstep
          || exit.timeMillis - work.progressMillis() > promptMillis) {
        attributedExits.clear();
        attributedExits.add(exit);
      } else if (work.hasReported() || getBaseBackoffMillis() > 0) {
        // Otherwise the worker may have been dead before it got the work.
        attributedExits.add(exit);
      }
      exitCount++;
      superstep = work.superstep();
      lastExitMillis = exit.timeMillis;
    }
  }

  private final ReplicatedJob job;
  private final LeaderContext context;
  private final WorkerRegistry workers;
  private final boolean runsUserCode;
  private final Consumer<JobError> onError;
  private final Map<Integer, Series> seriesByIndex = new TreeMap<>();
  private long lastExitNumber;
  private long lastExitMillis;
  private @Nullable Series blockingSeries;

  /** {@code runsUserCode} is whether the work can end its JVM, and so all workers at once. */
  RepeatedExitPolicy(
      ReplicatedJob job,
      LeaderContext context,
      WorkerRegistry workers,
      boolean runsUserCode,
      Consumer<JobError> onError) {
    this.job = job;
    this.context = context;
    this.workers = workers;
    this.runsUserCode = runsUserCode;
    this.onError = onError;
  }

  /** Counts the exits since the last call. {@code listWork} takes a worker's incarnation. */
  public void countExits(LongFunction<List<Work>> listWork) {
    for (WorkerExit exit : workers.listExitsAfter(lastExitNumber, job)) {
      lastExitNumber = exit.number;
      lastExitMillis = exit.timeMillis;
      List<Work> lostWork = listWork.apply(exit.worker.getIncarnation());
      if (lostWork.isEmpty()) {
        // An idle worker's exit shows that something else ends workers.
        clearExits();
      } else if (!runsUserCode) {
        discountMassFailure(lostWork);
      }
      for (Work work : lostWork) {
        seriesByIndex.computeIfAbsent(work.index(), _ -> new Series()).addExit(work, exit);
      }
    }
  }

  public void clearExits() {
    seriesByIndex.clear();
    blockingSeries = null;
  }

  public void clearExits(int index) {
    seriesByIndex.remove(index);
  }

  /**
   * Returns whether lost work may start now. Otherwise it may pause or fail the job.
   *
   * @param describeWork completes "exited while they" for an index
   */
  public boolean checkAttempt(IntFunction<String> describeWork) {
    long nowMillis = context.getNowMillis();
    long endMillis = nowMillis;
    blockingSeries = null;
    Map.Entry<Integer, Series> delayed = null;
    for (Map.Entry<Integer, Series> entry : seriesByIndex.entrySet()) {
      Series series = entry.getValue();
      if (series.isCausedByWork()) {
        onError.accept(
            new JobError(ErrorCode.REPEATED_WORKER_EXITS, describeExits(entry, describeWork)));
        return false;
      }
      long startMillis = getStartMillis(series);
      if (series.getBackoffMillis() > 0 && startMillis > endMillis) {
        endMillis = startMillis;
        delayed = entry;
      }
    }
    if (delayed == null) {
      return true;
    }
    long backoffMillis = delayed.getValue().getBackoffMillis();
    if (backoffMillis > Timeouts.EXIT_BACKOFF_STEP_MILLIS) {
      onError.accept(
          new JobError(
              ErrorCode.WORKER_EXIT_BACKOFF,
              "%s; the next attempt is delayed by %d s"
                  .formatted(describeExits(delayed, describeWork), backoffMillis / 1000)));
    }
    boolean awaitsReport =
        delayed.getValue().countSuspectedExits() >= MAX_ATTRIBUTED_EXIT_COUNT
            && nowMillis < lastExitMillis + Timeouts.EXIT_REPORT_TIMEOUT_MILLIS;
    if (backoffMillis >= Timeouts.LONG_EXIT_BACKOFF_MILLIS && !awaitsReport) {
      blockingSeries = delayed.getValue();
    }
    return false;
  }

  /** Returns whether the job is in a backoff that is long enough to let other jobs run. */
  public boolean isBlocked() {
    return blockingSeries != null
        && !blockingSeries.isCausedByWork()
        && context.getNowMillis() < getStartMillis(blockingSeries);
  }

  private long getStartMillis(Series series) {
    return Math.max(
        series.lastExitMillis + series.getBackoffMillis(),
        lastExitMillis + Timeouts.EXIT_BACKOFF_STEP_MILLIS);
  }

  /** The exit of a worker with other work shows that the earlier exits had a common cause. */
  private void discountMassFailure(List<Work> lostWork) {
    Map<Integer, Series> others = new TreeMap<>(seriesByIndex);
    lostWork.forEach(work -> others.remove(work.index()));
    others.values().forEach(series -> series.attributedExits.clear());
  }

  private static String describeExits(
      Map.Entry<Integer, Series> entry, IntFunction<String> describeWork) {
    return "%d worker processes in a row exited while they %s"
        .formatted(entry.getValue().exitCount, describeWork.apply(entry.getKey()));
  }
}
