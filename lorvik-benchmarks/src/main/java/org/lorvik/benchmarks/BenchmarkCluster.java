package org.lorvik.benchmarks;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lorvik.cli.cluster.ClusterDirectory;
import org.lorvik.client.ClusterStatus;
import org.lorvik.client.EventPage;
import org.lorvik.client.JobEvent;
import org.lorvik.client.JobRequest;
import org.lorvik.client.JobState;
import org.lorvik.client.JobStatus;
import org.lorvik.client.LorvikClient;
import org.lorvik.client.LorvikException;
import org.lorvik.storage.Locations;
import org.lorvik.storage.RoutingStorage;
import org.lorvik.testing.cluster.Polling;
import org.lorvik.testing.cluster.TestCluster;

/** A local cluster in a scratch directory, which is deleted on close and on Ctrl-C. */
final class BenchmarkCluster implements AutoCloseable {
  /** Writing this to /proc/PID/clear_refs resets VmHWM to the current resident size. */
  private static final String RESET_PEAK_MEMORY = "5";

  final Path scratchDirectory;

  private final BenchmarkOptions options;
  private final Thread shutdownHook = new Thread(this::deleteAfterExit);
  private @Nullable TestCluster cluster;

  /** A completed job. {@code metrics} has the trace's metrics and the workers' memory. */
  record Result(JobStatus status, JobTrace trace, Metrics metrics) {}

  BenchmarkCluster(BenchmarkOptions options) throws IOException {
    this.options = options;
    Path parent =
        Objects.requireNonNullElse(
            options.directory, Path.of(System.getProperty("java.io.tmpdir")));
    this.scratchDirectory =
        Files.createTempDirectory(
            Files.createDirectories(parent.toAbsolutePath()), "lorvik-benchmark-");
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  void startProcesses() throws IOException, InterruptedException {
    cluster =
        TestCluster.startCluster(
            scratchDirectory.resolve("cluster"),
            options.workerCount,
            "--coordinators",
            options.coordinatorCount,
            options.threadCount == 0 ? List.of() : List.of("--threads", options.threadCount));
  }

  TestCluster getProcesses() {
    return Objects.requireNonNull(cluster);
  }

  /** Restores the worker count, and runs a job to completion. */
  Result runJob(JobRequest request, @Nullable FaultInjector faults)
      throws IOException, InterruptedException {
    TestCluster processes = getProcesses();
    int missingCount = options.workerCount - processes.listLiveWorkers().size();
    if (missingCount > 0) {
      processes.addWorkers(missingCount);
    }
    for (ClusterStatus.Worker worker : processes.listLiveWorkers()) {
      Files.writeString(Path.of("/proc/" + worker.pid() + "/clear_refs"), RESET_PEAK_MEMORY);
    }
    LorvikClient client = processes.createClient();
    String jobId = client.submitJob(request);
    List<JobEvent> events = new ArrayList<>();
    EventPage page = new EventPage(List.of(), 0, false);
    while (!page.ended()) {
      page = client.getEventPage(jobId, page.nextIndex(), Duration.ofSeconds(1));
      for (JsonObject json : page.events()) {
        JobEvent event = new JobEvent(json);
        events.add(event);
        if (faults != null) {
          faults.handleEvent(event);
        }
      }
    }
    JobStatus status = client.getJobStatus(jobId);
    if (status.state() != JobState.COMPLETED) {
      throw new LorvikException("job " + jobId + " is " + status.state() + ": " + status.reason());
    }
    JobTrace trace = new JobTrace(events);
    Metrics metrics = trace.getLastSuperstep() < 0 ? new Metrics() : trace.computeMetrics();
    if (faults == null) {
      LongSummaryStatistics peakBytes = new LongSummaryStatistics();
      for (ClusterStatus.Worker worker : processes.listLiveWorkers()) {
        peakBytes.accept(readPeakMemoryBytes(worker.pid()));
      }
      metrics
          .putValue("peak_memory_mib", peakBytes.getMax() >> 20)
          .putValue("total_peak_memory_mib", peakBytes.getSum() >> 20);
    }
    return new Result(status, trace, metrics);
  }

  private static long readPeakMemoryBytes(long pid) throws IOException {
    return Files.readAllLines(Path.of("/proc/" + pid + "/status")).stream()
        .filter(line -> line.startsWith("VmHWM:"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) * 1024)
        .findFirst()
        .orElseThrow(() -> new IOException("process " + pid + " has no VmHWM"));
  }

  static void deleteDirectory(Path directory) throws IOException {
    try (RoutingStorage storage = new RoutingStorage()) {
      storage.deleteRecursively(Locations.normalizeLocation(directory.toString()));
    }
  }

  /** Runs beside the shutdown hook of {@link TestCluster}, which stops the processes. */
  private void deleteAfterExit() {
    try {
      ClusterDirectory directory = new ClusterDirectory(scratchDirectory.resolve("cluster"));
      Polling.waitUntil("the cluster has stopped", () -> directory.findLiveProcesses().isEmpty());
      deleteDirectory(scratchDirectory);
    } catch (IOException | InterruptedException exception) {
      System.err.println("lorvik-benchmark: cannot delete " + scratchDirectory + ": " + exception);
    }
  }

  @Override
  public void close() throws IOException {
    if (cluster != null) {
      cluster.close();
    }
    deleteDirectory(scratchDirectory);
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }
}
