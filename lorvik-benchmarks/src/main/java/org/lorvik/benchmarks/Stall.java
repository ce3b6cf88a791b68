package org.lorvik.benchmarks;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.lorvik.client.JobEvent;

/**
 * The time by which the supersteps around a recovery or a move exceed normal ones.
 *
 * @param causes the events from the first {@code worker_lost} to {@code recovery_completed}, or one
 *     {@code partitions_moved}
 * @param superstep the longest of those supersteps
 * @param normalMillis the median of the five nearest supersteps in the failure-free job
 * @param lastSuperstep the last superstep that the causes may delay
 */
record Stall(
    JobTrace trace, JobTrace causes, int superstep, double normalMillis, int lastSuperstep) {
  /** A stall lasts up to this many supersteps after the last cause. */
  static final int WINDOW = 3;

  /** A loss during a recovery belongs to the same stall. Losses outside supersteps are left out. */
  static List<Stall> findCrashStalls(JobTrace trace, JobTrace failureFree) {
    List<Stall> stalls = new ArrayList<>();
    List<JobEvent> causes = new ArrayList<>();
    for (JobEvent event : trace.events) {
      switch (event.getType()) {
        case "worker_lost" -> {
          if (!event.getPartitions("partitions").isEmpty()) {
            causes.add(event);
          }
        }
        case "recovery_started" -> causes.add(event);
        case "recovery_completed" -> {
          causes.add(event);
          if (causes.size() > 1
              && causes.getFirst().getLong("time_ms") >= trace.getCompletionMillis(0)) {
            addStall(stalls, trace, causes, failureFree);
          }
          causes = new ArrayList<>();
        }
        default -> {}
      }
    }
    return stalls;
  }

  static List<Stall> findMoveStalls(JobTrace trace, JobTrace failureFree) {
    List<Stall> stalls = new ArrayList<>();
    int previousSuperstep = -1;
    for (JobEvent move : trace.listEvents("partitions_moved")) {
      // Moves at one barrier share their stall.
      if (trace.findSuperstepBefore(move) != previousSuperstep) {
        previousSuperstep = trace.findSuperstepBefore(move);
        addStall(stalls, trace, List.of(move), failureFree);
      }
    }
    return stalls;
  }

  /** Returns the last superstep that {@code cause} may delay, which precedes any later move. */
  private static int findWindowEnd(JobTrace trace, JobEvent cause) {
    int start = trace.findSuperstepBefore(cause);
    return trace.listEvents("partitions_moved").stream()
        .mapToInt(trace::findSuperstepBefore)
        .filter(superstep -> superstep > start)
        .reduce(Math.min(trace.getLastSuperstep(), start + WINDOW), Math::min);
  }

  private static void addStall(
      List<Stall> stalls, JobTrace trace, List<JobEvent> causes, JobTrace failureFree) {
    int lastSuperstep = findWindowEnd(trace, causes.getLast());
    IntStream.rangeClosed(trace.findSuperstepBefore(causes.getFirst()) + 1, lastSuperstep)
        .mapToObj(
            superstep ->
                new Stall(
                    trace,
                    new JobTrace(causes),
                    superstep,
                    Metrics.computeQuantile(
                        failureFree.getDurations(superstep - 2, superstep + 2), 0.5),
                    lastSuperstep))
        .max(Comparator.comparingLong(Stall::getGapMillis))
        .ifPresent(stalls::add);
  }

  long getGapMillis() {
    return trace.getCompletionMillis(superstep) - trace.getCompletionMillis(superstep - 1);
  }

  double getMillis() {
    int completedSuperstep = trace.findSuperstepBefore(causes.events.getFirst());
    return trace.getCompletionMillis(lastSuperstep)
        - getStartMillis()
        - normalMillis * (lastSuperstep - completedSuperstep);
  }

  /** Returns this stall, extended to the commit of a storage checkpoint that starts within it. */
  Stall includeUpload() {
    int end =
        trace.listEvents("checkpoint_committed").stream()
            .filter(event -> event.getLong("superstep") <= lastSuperstep)
            .mapToInt(trace::findSuperstepBefore)
            .reduce(lastSuperstep, Math::max);
    return new Stall(trace, causes, superstep, normalMillis, end);
  }

  JobEvent getCompletion() {
    return causes.events.getLast();
  }

  int getLostWorkerCount() {
    return causes.listEvents("worker_lost").size();
  }

  /** Returns the time of the last superstep that completed before the first cause. */
  long getStartMillis() {
    return trace.getCompletionMillis(trace.findSuperstepBefore(causes.events.getFirst()));
  }

  /** Returns the number of supersteps between the reloaded checkpoint and the loss. */
  long getRedoCount() {
    JobEvent recovery = causes.listEvents("recovery_started").getFirst();
    String field =
        recovery.hasField("peer_checkpoint_superstep")
            ? "peer_checkpoint_superstep"
            : "checkpoint_superstep";
    return recovery.getLong("target_superstep")
        - (recovery.hasField(field) ? recovery.getLong(field) : 0);
  }

  Metrics computeCrashMetrics() {
    JobEvent recovery = causes.listEvents("recovery_started").getLast();
    return new Metrics()
        .putValue("superstep", superstep)
        .putValue("lost_workers", getLostWorkerCount())
        .putValue("crash_offset", getRedoCount())
        .putNumber("stall_ms", getMillis())
        .putNumber("stall_supersteps", getMillis() / normalMillis)
        .putNumber("normal_ms", normalMillis)
        .putValue("detection_ms", causes.events.getFirst().getLong("time_ms") - getStartMillis())
        .putNumber("reload_ms", getCompletion().getDouble("reload_ms"))
        .putNumber("redo_ms", getCompletion().getDouble("redo_ms"))
        .putNumber("predicted_ms", recovery.getDouble("predicted_ms"))
        .putValue("actual_ms", getCompletion().getLong("time_ms") - recovery.getLong("time_ms"));
  }
}
