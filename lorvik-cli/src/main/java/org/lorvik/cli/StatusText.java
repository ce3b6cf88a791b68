package org.lorvik.cli;

import com.google.gson.JsonElement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.lorvik.client.ClusterStatus;
import org.lorvik.client.JobEvent;
import org.lorvik.client.JobStatus;

/** Formats statuses and events for people. Scripts use the JSON instead. */
final class StatusText {
  private static final int MAX_EVENT_VALUE_LENGTH = 200;

  private StatusText() {}

  static String formatJobs(List<JobStatus> jobs) {
    List<List<Object>> rows = new ArrayList<>();
    rows.add(
        List.of("JOB", "STATE", "PROGRAM", "SUPERSTEP", "SUBMITTED", "OUTPUT", "PRIORITY", "NAME"));
    for (JobStatus job : jobs) {
      rows.add(
          List.of(
              job.id(),
              job.state(),
              getProgramName(job),
              formatSuperstep(job.superstep()),
              Instant.ofEpochSecond(job.submitTimeMs() / 1000),
              job.output(),
              job.priority(),
              Objects.toString(job.name(), "-")));
    }
    return formatTable(rows);
  }

  static String formatGraphs(List<GraphDirectory.Summary> graphs) {
    List<List<Object>> rows = new ArrayList<>();
    rows.add(List.of("VERTICES", "EDGES", "PARTITIONS", "BYTES", "GRAPH"));
    for (GraphDirectory.Summary graph : graphs) {
      rows.add(
          List.of(
              graph.vertexCount(),
              graph.edgeCount(),
              graph.partitionCount(),
              graph.bytes(),
              graph.location()));
    }
    return formatTable(rows);
  }

  static String formatJob(JobStatus job) {
    List<List<Object>> rows = new ArrayList<>();
    rows.add(List.of("job", job.id()));
    if (job.name() != null) {
      rows.add(List.of("name", job.name()));
    }
    rows.add(List.of("state", job.state() + (job.reason() == null ? "" : ": " + job.reason())));
    rows.add(List.of("program", getProgramName(job)));
    if (job.priority() != 0) {
      rows.add(List.of("priority", job.priority()));
    }
    if (job.maxWorkers() != null) {
      rows.add(List.of("max workers", job.maxWorkers()));
    }
    if (job.stage() != null) {
      rows.add(List.of("stage", formatStage(job.stage())));
    }
    rows.add(List.of("superstep", formatSuperstep(job.superstep())));
    rows.add(List.of("checkpoint", Objects.toString(job.checkpointSuperstep(), "-")));
    rows.add(List.of("partitions", job.partitions().size()));
    rows.add(
        List.of(
            "time",
            job.timeBreakdownMs().entrySet().stream()
                .filter(entry -> entry.getValue() > 0)
                .map(entry -> entry.getKey() + " " + formatDuration(entry.getValue().doubleValue()))
                .collect(Collectors.joining(", "))));
    if (job.peakSpilledBytes() > 0 || job.spillWaitMs() > 0) {
      rows.add(
          List.of(
              "on disk",
              "%d MiB, at most %d MiB; waited %s for it"
                  .formatted(
                      job.spilledBytes() >> 20,
                      job.peakSpilledBytes() >> 20,
                      formatDuration((double) job.spillWaitMs()))));
    }
    rows.addAll(getSummaryRows(job));
    return formatTable(rows);
  }

  static String formatSummary(JobStatus job) {
    return formatTable(getSummaryRows(job)).indent(2).stripTrailing();
  }

  static String formatStage(JobStatus.Stage stage) {
    return stage.name() + " " + stage.completedTaskCount() + "/" + stage.taskCount();
  }

  static String formatCluster(ClusterStatus cluster) {
    List<List<Object>> coordinatorRows = new ArrayList<>();
    coordinatorRows.add(List.of("COORDINATOR", "PID", "STATE", "VERSION"));
    for (ClusterStatus.Coordinator member : cluster.coordinators()) {
      coordinatorRows.add(
          List.of(
              member.id(),
              Objects.toString(member.pid(), "-"),
              formatCoordinatorState(cluster, member),
              Objects.toString(member.version(), "-")));
    }
    List<List<Object>> workerRows = new ArrayList<>();
    workerRows.add(
        List.of(
            "WORKER",
            "PID",
            "STATE",
            "HOST",
            "THREADS",
            "MEMORY",
            "ON DISK",
            "LOG",
            "PARTITIONS",
            "VERSION",
            "DOMAIN",
            "JOB"));
    for (ClusterStatus.Worker worker : cluster.workers()) {
      workerRows.add(
          List.of(
              worker.id(),
              worker.pid(),
              formatWorkerState(worker),
              worker.host(),
              worker.threadCount(),
              (worker.metrics().getOrDefault("native_memory_bytes", 0L) >> 20)
                  + "/"
                  + (worker.memoryBytes() >> 20)
                  + " MiB",
              (worker.metrics().getOrDefault("spilled_bytes", 0L) >> 20) + " MiB",
              (worker.metrics().getOrDefault("log_bytes", 0L) >> 20) + " MiB",
              worker.partitions().size(),
              Objects.toString(worker.version(), "-"),
              Objects.toString(worker.failureDomain(), "-"),
              Objects.toString(worker.job(), "-")));
    }
    return formatTable(coordinatorRows)
        + "\n\n"
        + formatTable(workerRows)
        + cluster.workers().stream()
            .map(ClusterStatus.Worker::refusal)
            .filter(Objects::nonNull)
            .findFirst()
            .map(cause -> "\n\nRefused: " + cause)
            .orElse("");
  }

  private static String formatCoordinatorState(
      ClusterStatus cluster, ClusterStatus.Coordinator member) {
    boolean isRefused =
        cluster.coordinators().stream()
            .filter(other -> other.role().equals("leader"))
            .anyMatch(leader -> !Objects.equals(leader.version(), member.version()));
    return !member.alive() ? "dead" : isRefused ? "refused" : member.role();
  }

  private static String formatWorkerState(ClusterStatus.Worker worker) {
    if (worker.alive()) {
      return worker.draining() ? "draining" : "alive";
    }
    return worker.refusal() == null ? "dead" : "refused";
  }

  static String formatEvent(JobEvent event) {
    StringBuilder text = new StringBuilder();
    text.append(Instant.ofEpochMilli(event.getLong("time_ms"))).append(' ').append(event.getType());
    for (String name : event.json().keySet()) {
      if (event.hasField(name) && !name.equals("type") && !name.equals("time_ms")) {
        JsonElement value = event.json().get(name);
        String json = value.toString();
        boolean isShortened = !value.isJsonPrimitive() && json.length() > MAX_EVENT_VALUE_LENGTH;
        text.append(' ')
            .append(name)
            .append('=')
            .append(isShortened ? json.substring(0, MAX_EVENT_VALUE_LENGTH) + "..." : json);
      }
    }
    return text.toString();
  }

  static String formatDuration(double millis) {
    long seconds = Math.round(millis / 1000);
    if (millis < 1000) {
      return Math.round(millis) + " ms";
    }
    return seconds < 60
        ? String.format(Locale.ROOT, "%.1f s", millis / 1000)
        : String.format(
            Locale.ROOT, "%d:%02d:%02d", seconds / 3600, seconds / 60 % 60, seconds % 60);
  }

  private static List<List<Object>> getSummaryRows(JobStatus job) {
    Map<String, Object> summary = new LinkedHashMap<>();
    if (job.vertexCount() > 0) {
      summary.put("vertex_count", job.vertexCount());
      summary.put("edge_count", job.edgeCount());
    }
    summary.putAll(job.summary());
    summary.put("output", job.output());
    for (int index = 0; index < job.top().size(); index++) {
      JobStatus.Row row = job.top().get(index);
      summary.put("top_" + (index + 1), row.id() + "  " + row.value());
    }
    return summary.entrySet().stream()
        .map(entry -> List.of(entry.getKey(), entry.getValue()))
        .toList();
  }

  private static String getProgramName(JobStatus job) {
    String name = Objects.requireNonNullElse(job.program(), job.action());
    return name.substring(name.lastIndexOf('.') + 1);
  }

  private static String formatSuperstep(int superstep) {
    return superstep < 0 ? "-" : Integer.toString(superstep);
  }

  private static String formatTable(List<List<Object>> rows) {
    StringBuilder format = new StringBuilder();
    for (int index = 0; index < rows.getFirst().size() - 1; index++) {
      int column = index;
      int width =
          rows.stream().mapToInt(row -> row.get(column).toString().length()).max().orElse(0);
      format.append("%-").append(width + 2).append('s');
    }
    String rowFormat = format + "%s";
    return rows.stream()
        .map(row -> rowFormat.formatted(row.toArray()))
        .collect(Collectors.joining("\n"));
  }
}
