package org.lorvik.engine.http;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.lorvik.engine.coordinator.ClientRequests;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.proto.JobStatus;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.WorkerStatus;
import org.lorvik.engine.protocol.MemberStatus;

/** Renders the leader's view in Prometheus's text format. Nothing is kept between scrapes. */
final class PrometheusMetrics {
  static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

  record Snapshot(List<JobStatus> jobs, List<JobStatus> activeJobs, List<WorkerStatus> workers) {
    static Snapshot readSnapshot(ClientRequests requests) {
      List<JobStatus> jobs = requests.listJobs();
      return new Snapshot(
          jobs, jobs.stream().filter(JobStatus::getIsActive).toList(), requests.listWorkers());
    }
  }

  /** The metrics whose names start with {@code prefix}, with one sample per item. */
  private final class Group<T> {
    private final String prefix;
    private final String label;
    private final List<T> items;
    private final Function<T, String> labelValue;

    Group(String prefix, String label, List<T> items, Function<T, String> labelValue) {
      this.prefix = prefix;
      this.label = label;
      this.items = items;
      this.labelValue = labelValue;
    }

    void addMetric(String name, String help, ToDoubleFunction<T> value) {
      Map<Labels, Double> samples = new HashMap<>();
      for (T item : items) {
        samples.put(Labels.of(label, labelValue.apply(item)), value.applyAsDouble(item));
      }
      addSamples(prefix + name, help, samples);
    }
  }

  private final MetricSnapshots.Builder snapshots = MetricSnapshots.builder();

  private PrometheusMetrics(boolean isLeader) {
    addSamples(
        "leader",
        "1 if this coordinator leads. Only the leader has the other metrics.",
        Map.of(Labels.EMPTY, isLeader ? 1.0 : 0.0));
  }

  static String formatFollower() {
    return new PrometheusMetrics(false).formatText();
  }

  static String formatLeader(Snapshot snapshot, List<MemberStatus> members) {
    PrometheusMetrics metrics = new PrometheusMetrics(true);
    metrics.addCluster(snapshot, members);
    metrics.addWorkers(snapshot.workers().stream().filter(WorkerStatus::getAlive).toList());
    metrics.addActiveJob(snapshot);
    return metrics.formatText();
  }

  private void addCluster(Snapshot snapshot, List<MemberStatus> members) {
    new Group<>("coordinator_", "coordinator", members, MemberStatus::id)
        .addMetric("up", "1 if the leader reaches it.", member -> member.isAlive() ? 1 : 0);
    new Group<>("", "state", List.of("live", "draining", "lost"), state -> state)
        .addMetric(
            "workers",
            "Workers by state.",
            state ->
                snapshot.workers().stream()
                    .filter(worker -> getState(worker).equals(state))
                    .count());
    List<JobState> states =
        Stream.of(JobState.values()).filter(state -> state != JobState.UNRECOGNIZED).toList();
    new Group<>("", "state", states, state -> state.name().toLowerCase(Locale.ROOT))
        .addMetric(
            "jobs",
            "Retained jobs by state.",
            state -> snapshot.jobs().stream().filter(job -> job.getState() == state).count());
  }

  private void addWorkers(List<WorkerStatus> workers) {
    var group = new Group<>("worker_", "worker", workers, worker -> worker.getInfo().getId());
    group.addMetric(
        "partitions",
        "Partitions of the active job.",
        worker ->
            worker.getShardsList().stream().mapToInt(ShardAssignment::getPartitionCount).sum());
    group.addMetric(
        "memory_bytes",
        "Native memory in use.",
        worker -> worker.getMetrics().getNativeMemoryBytes());
    group.addMetric(
        "memory_limit_bytes", "The memory limit.", worker -> worker.getInfo().getMemoryBytes());
    group.addMetric(
        "spilled_bytes",
        "Data that is only in the spill file.",
        worker -> worker.getMetrics().getSpilledBytes());
    group.addMetric(
        "spill_capacity_bytes",
        "The size to which the spill file can grow.",
        worker -> worker.getMetrics().getSpillCapacityBytes());
    group.addMetric(
        "spill_read_bytes_total",
        "Bytes read from the spill file.",
        worker -> worker.getMetrics().getSpillReadBytes());
    group.addMetric(
        "spill_written_bytes_total",
        "Bytes written to the spill file.",
        worker -> worker.getMetrics().getSpillWrittenBytes());
    group.addMetric(
        "spill_wait_seconds_total",
        "The threads' summed waits for the spill file.",
        worker -> worker.getMetrics().getSpillWaitMs() / 1000.0);
    group.addMetric(
        "log_bytes", "The size of the message log.", worker -> worker.getMetrics().getLogBytes());
    group.addMetric(
        "compute_seconds",
        "Busy time in the last superstep.",
        worker -> worker.getMetrics().getComputeMs() / 1000.0);
    group.addMetric(
        "rejected_frames_total",
        "Frames of an old job or epoch.",
        worker -> worker.getMetrics().getRejectedFrameCount());
  }

  private void addActiveJob(Snapshot snapshot) {
    // Prometheus reserves the label "job" for the scrape configuration.
    var group = new Group<>("job_", "job_id", snapshot.activeJobs(), JobStatus::getId);
    group.addMetric("superstep", "The last completed superstep, or -1.", JobStatus::getSuperstep);
    group.addMetric(
        "checkpoint_superstep", "The last checkpoint, or -1.", JobStatus::getCheckpointSuperstep);
    group.addMetric(
        "superstep_seconds_total",
        "The duration of the completed supersteps.",
        job -> job.getEventTotals().getSuperstepMs() / 1000);
    group.addMetric(
        "network_bytes_total",
        "Bytes that the completed supersteps sent.",
        job -> job.getEventTotals().getNetworkBytes());
    group.addMetric(
        "spilled_bytes",
        "Data that was only on disk after the last superstep.",
        job -> job.getEventTotals().getSpilledBytes());
    group.addMetric(
        "spill_wait_seconds_total",
        "The slowest workers' waits for their spill files.",
        job -> job.getEventTotals().getSpillWaitMs() / 1000);
    group.addMetric(
        "checkpoint_bytes_total",
        "Bytes of the committed checkpoints.",
        job -> job.getEventTotals().getCheckpointBytes());
    group.addMetric(
        "lost_workers_total",
        "Workers lost during the job.",
        job -> job.getEventTotals().getLostWorkerCount());
    group.addMetric(
        "recovery_seconds_total",
        "Reload and redo time of the completed recoveries.",
        job -> job.getEventTotals().getRecoveryMs() / 1000);
  }

  private static String getState(WorkerStatus worker) {
    return !worker.getAlive() ? "lost" : worker.getDraining() ? "draining" : "live";
  }

  private void addSamples(String name, String help, Map<Labels, Double> samples) {
    if (name.endsWith("_total")) {
      var counter = CounterSnapshot.builder().name("lorvik_" + name).help(help);
      samples.forEach(
          (labels, value) ->
              counter.dataPoint(
                  CounterDataPointSnapshot.builder().labels(labels).value(value).build()));
      snapshots.metricSnapshot(counter.build());
    } else {
      var gauge = GaugeSnapshot.builder().name("lorvik_" + name).help(help);
      samples.forEach(
          (labels, value) ->
              gauge.dataPoint(
                  GaugeDataPointSnapshot.builder().labels(labels).value(value).build()));
      snapshots.metricSnapshot(gauge.build());
    }
  }

  private String formatText() {
    return PrometheusTextFormatWriter.create().toDebugString(snapshots.build());
  }
}
