package org.lorvik.benchmarks;

import static org.lorvik.benchmarks.Metrics.computeMean;
import static org.lorvik.benchmarks.Metrics.computeQuantile;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The jobs with one kind of fault and one strategy, compared with a failure-free job. */
final class CrashSeries {
  private static final List<String> MEDIAN_METRICS =
      List.of(
          "stall_ms",
          "normal_ms",
          "crash_offset",
          "detection_ms",
          "reload_ms",
          "redo_ms",
          "predicted_ms",
          "actual_ms",
          "lost_s",
          "control_ratio",
          "degraded_ratio",
          "restored_ratio",
          "move_stall_ms");
  private static final List<String> WORST_METRICS =
      List.of(
          "stall_ms",
          "stall_supersteps",
          "lost_s",
          "degraded_ratio",
          "restored_ratio",
          "move_stall_ms");

  final String name;
  final List<Stall> stalls = new ArrayList<>();

  private final JobTrace failureFree;
  private final Report report;

  /** One entry per job, crash and move. */
  private final List<Metrics> samples = new ArrayList<>();

  private int jobCount;

  CrashSeries(String name, JobTrace failureFree, Report report) {
    this.name = name;
    this.failureFree = failureFree;
    this.report = report;
  }

  /** Reports the job with its crashes and moves, and returns the stalls of its crashes. */
  List<Stall> addJob(JobTrace trace, Metrics jobMetrics) {
    String jobName = name + ".job" + ++jobCount;
    List<Stall> crashes = Stall.findCrashStalls(trace, failureFree);
    List<Stall> moves = Stall.findMoveStalls(trace, failureFree);
    jobMetrics.putNumber("lost_s", trace.getSuperstepSeconds() - failureFree.getSuperstepSeconds());
    if (!crashes.isEmpty()) {
      int recovered = crashes.getLast().superstep();
      int[] laterMoves =
          moves.stream()
              .mapToInt(Stall::superstep)
              .filter(superstep -> superstep > recovered)
              .toArray();
      int end = trace.getLastSuperstep();
      jobMetrics.putNumber(
          "control_ratio",
          computeRatio(trace, Stall.WINDOW, crashes.getFirst().superstep() - Stall.WINDOW));
      jobMetrics.putNumber(
          "degraded_ratio",
          computeRatio(
              trace, recovered, laterMoves.length == 0 ? end : laterMoves[0] - Stall.WINDOW));
      if (laterMoves.length > 0) {
        jobMetrics.putNumber(
            "restored_ratio", computeRatio(trace, laterMoves[laterMoves.length - 1], end));
      }
    }
    addSample(jobName, jobMetrics);
    for (Stall crash : crashes) {
      addSample(jobName + ".crash" + crash.superstep(), crash.computeCrashMetrics());
    }
    for (Stall move : moves) {
      addSample(
          jobName + ".move" + move.superstep(),
          new Metrics().putNumber("move_stall_ms", move.getMillis()));
    }
    stalls.addAll(crashes);
    return crashes;
  }

  Stall getMedianStall() {
    return stalls.stream()
        .sorted(Comparator.comparingDouble(Stall::getMillis))
        .toList()
        .get(stalls.size() / 2);
  }

  Metrics computeSummary() {
    Metrics summary = new Metrics().putValue("crashes", stalls.size());
    MEDIAN_METRICS.forEach(
        metric ->
            summary.putNumber(
                "median_" + metric, computeQuantile(Metrics.collectSamples(samples, metric), 0.5)));
    WORST_METRICS.forEach(
        metric ->
            summary.putNumber(
                "worst_" + metric, computeQuantile(Metrics.collectSamples(samples, metric), 1)));
    return summary;
  }

  /** Divides the mean superstep time after a stall by that of the failure-free job. */
  private double computeRatio(JobTrace trace, int stalledSuperstep, int lastSuperstep) {
    return computeMean(trace.getDurations(stalledSuperstep + 1, lastSuperstep))
        / computeMean(failureFree.getDurations(stalledSuperstep + 1, lastSuperstep));
  }

  private void addSample(String sampleName, Metrics metrics) {
    samples.add(metrics);
    report.addJob(sampleName, metrics);
  }
}
