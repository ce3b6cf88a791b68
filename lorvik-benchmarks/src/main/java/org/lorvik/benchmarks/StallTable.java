package org.lorvik.benchmarks;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The stalls of several jobs, by their cause. */
final class StallTable {
  private final Map<String, List<Stall>> stallsByCause = new TreeMap<>();

  void addJob(JobTrace trace, JobTrace failureFree) {
    Stall.findCrashStalls(trace, failureFree)
        .forEach(stall -> addStall(classifyLoss(stall), stall));
    Stall.findMoveStalls(trace, failureFree).forEach(stall -> addStall("move", stall));
  }

  /** Adds one summary per cause, whose name starts with {@code prefix}. */
  void addSummaries(Report report, String prefix) {
    stallsByCause.forEach(
        (cause, stalls) -> report.addSummary(prefix + "." + cause, computeSummary(stalls)));
  }

  private void addStall(String cause, Stall stall) {
    stallsByCause.computeIfAbsent(cause, _ -> new ArrayList<>()).add(stall);
  }

  private static String classifyLoss(Stall stall) {
    boolean hasExited =
        stall.causes().listEvents("worker_lost").stream()
            .allMatch(event -> event.getString("cause").equals("the process has exited"));
    if (stall.getLostWorkerCount() > 1) {
      return hasExited ? "several_killed_processes" : "several_dead_machines";
    }
    return hasExited ? "killed_process" : "dead_machine";
  }

  private static Metrics computeSummary(List<Stall> stalls) {
    double[] millis = stalls.stream().mapToDouble(Stall::getMillis).toArray();
    double[] supersteps =
        stalls.stream().mapToDouble(stall -> stall.getMillis() / stall.normalMillis()).toArray();
    double[] uploadMillis =
        stalls.stream().map(Stall::includeUpload).mapToDouble(Stall::getMillis).toArray();
    return new Metrics()
        .putValue("stalls", stalls.size())
        .putNumber("median_stall_ms", Metrics.computeQuantile(millis, 0.5))
        .putNumber("worst_stall_ms", Metrics.computeQuantile(millis, 1))
        .putNumber("median_stall_with_upload_ms", Metrics.computeQuantile(uploadMillis, 0.5))
        .putNumber("worst_stall_with_upload_ms", Metrics.computeQuantile(uploadMillis, 1))
        .putNumber("median_stall_supersteps", Metrics.computeQuantile(supersteps, 0.5))
        .putNumber("worst_stall_supersteps", Metrics.computeQuantile(supersteps, 1));
  }
}
