package org.lorvik.benchmarks;

import static org.lorvik.benchmarks.Metrics.computeMean;
import static org.lorvik.benchmarks.Metrics.computeQuantile;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.lorvik.client.JobEvent;
import org.lorvik.client.JobStatus;
import org.lorvik.client.LorvikException;

/** A completed job's events, and the metrics that follow from them. */
record JobTrace(JobStatus status, List<JobEvent> events, Map<String, Long> peakMemoryBytes) {
  static final String SUPERSTEP_COMPLETED = "superstep_completed";

  /** The stall is sought up to this many supersteps after the recovery's target. */
  private static final int STALL_WINDOW = 3;

  List<JobEvent> listEvents(String type) {
    return events.stream().filter(event -> event.getType().equals(type)).toList();
  }

  double getJobSeconds() {
    return (events.getLast().getLong("time_ms") - status.submitTimeMs()) / 1e3;
  }

  Metrics computeMetrics() {
    List<JobEvent> supersteps = listEvents(SUPERSTEP_COMPLETED);
    double[] durations = getDurations(1, status.superstep());
    Map<String, Long> peakMebibytes = new TreeMap<>();
    peakMemoryBytes.forEach((worker, bytes) -> peakMebibytes.put(worker, bytes >> 20));
    return new Metrics()
        .putNumber("job_s", getJobSeconds())
        .putNumber(
            "first_superstep_s",
            (supersteps.getFirst().getLong("time_ms") - status.submitTimeMs()) / 1e3)
        .putNumber("supersteps_s", Arrays.stream(durations).sum() / 1e3)
        .putNumber(
            "output_s",
            (events.getLast().getLong("time_ms") - supersteps.getLast().getLong("time_ms")) / 1e3)
        .putValue("last_superstep", status.superstep())
        .putNumber("mean_ms", computeMean(durations))
        .putNumber("mean_1_to_40_ms", computeMean(getDurations(1, 40)))
        .putNumber("median_ms", computeQuantile(durations, 0.5))
        .putNumber("p99_ms", computeQuantile(durations, 0.99))
        .putNumber("worst_ms", computeQuantile(durations, 1))
        .putValue("logged_bytes", sumField(SUPERSTEP_COMPLETED, "log_bytes"))
        .putValue("sent_bytes", sumField(SUPERSTEP_COMPLETED, "network_bytes"))
        .putValue("checkpointed_bytes", sumField("checkpoint_committed", "bytes"))
        .putValue(
            "peak_memory_mib",
            peakMebibytes.values().stream().mapToLong(Long::longValue).max().orElseThrow())
        .putValue(
            "total_peak_memory_mib",
            peakMebibytes.values().stream().mapToLong(Long::longValue).sum())
        .putValue("worker_peak_memory_mib", peakMebibytes);
  }

  /** Returns the cost of the crash that followed {@code killSuperstep}. */
  Metrics computeCrashMetrics(int killSuperstep, JobTrace failureFree) {
    List<JobEvent> recoveries = listEvents("recovery_started");
    List<JobEvent> completions = listEvents("recovery_completed");
    if (completions.isEmpty()
        || recoveries.getFirst().getLong("target_superstep") > status.superstep()) {
      throw createLateCrashException(killSuperstep);
    }
    JobEvent recovery = recoveries.getFirst();
    int targetSuperstep = (int) recovery.getLong("target_superstep");
    long lossTimeMs = listEvents("worker_lost").getFirst().getLong("time_ms");
    List<JobEvent> supersteps = listEvents(SUPERSTEP_COMPLETED);
    if (supersteps.getLast().getLong("time_ms") <= lossTimeMs) {
      throw createLateCrashException(killSuperstep);
    }
    int stalledSuperstep =
        IntStream.rangeClosed(
                killSuperstep + 1, Math.min(status.superstep(), targetSuperstep + STALL_WINDOW))
            .boxed()
            .max(Comparator.comparingLong(superstep -> getGapMillis(supersteps, superstep)))
            .orElseThrow();
    long gapMillis = getGapMillis(supersteps, stalledSuperstep);
    double normalMillis =
        computeQuantile(failureFree.getDurations(stalledSuperstep - 2, stalledSuperstep + 2), 0.5);
    long checkpointSuperstep =
        recovery.hasField("checkpoint_superstep") ? recovery.getLong("checkpoint_superstep") : 0;
    JobEvent completion = completions.getLast();
    return new Metrics()
        .putValue("lost_worker", listEvents("worker_lost").getFirst().getString("worker"))
        .putValue("recovery_count", recoveries.size())
        .putValue("crash_superstep", targetSuperstep)
        .putValue("crash_offset", targetSuperstep - checkpointSuperstep)
        .putValue("gap_ms", gapMillis)
        .putNumber("stall_ms", gapMillis - normalMillis)
        .putNumber("stall_supersteps", (gapMillis - normalMillis) / normalMillis)
        .putNumber("predicted_ms", recovery.getDouble("predicted_ms"))
        .putNumber("reload_ms", completion.getDouble("reload_ms"))
        .putNumber("redo_ms", completion.getDouble("redo_ms"))
        .putNumber("mean_before_crash_ms", computeMean(getDurations(1, killSuperstep)))
        .putNumber(
            "mean_after_crash_ms",
            computeMean(getDurations(stalledSuperstep + 1, status.superstep())));
  }

  LorvikException createLateCrashException(int killSuperstep) {
    return new LorvikException(
        ("the job ends at superstep %d, before a crash after superstep %d takes effect; lengthen"
                + " the job, lower --crash-offset or --crash-checkpoint, or use --crashes 0")
            .formatted(status.superstep(), killSuperstep));
  }

  private static long getGapMillis(List<JobEvent> supersteps, int superstep) {
    return supersteps.get(superstep).getLong("time_ms")
        - supersteps.get(superstep - 1).getLong("time_ms");
  }

  /** Returns the durations in an inclusive range, without superstep 0, which only initialises. */
  private double[] getDurations(int firstSuperstep, int lastSuperstep) {
    return listEvents(SUPERSTEP_COMPLETED).stream()
        .filter(
            event ->
                event.getLong("superstep") >= Math.max(1, firstSuperstep)
                    && event.getLong("superstep") <= lastSuperstep)
        .mapToDouble(event -> event.getDouble("duration_ms"))
        .toArray();
  }

  private long sumField(String type, String name) {
    return listEvents(type).stream().mapToLong(event -> event.getLong(name)).sum();
  }
}
