package org.lorvik.benchmarks;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.StreamSupport;
import org.lorvik.benchmarks.check.StoredOutput;
import org.lorvik.benchmarks.check.WrongAnswerException;
import org.lorvik.client.JobStatus;
import org.lorvik.storage.RoutingStorage;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "goodput",
    description =
        "Runs one job without logs, with default options, and with machine losses. Compares the"
            + " outputs, and reports on every job in --directory.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false)
final class GoodputCommand implements Callable<Integer> {
  enum JobKind {
    /** Compiles the code and builds the layout, and is not reported. */
    WARMUP,
    UNLOGGED,
    DEFAULT,
    FAULTED
  }

  @Mixin private ClusterOptions options = new ClusterOptions();
  @Mixin private LossSchedule losses = new LossSchedule();
  @Mixin private Report report;

  @Option(names = "--jobs", split = ",", description = "The jobs of each run, in this order.")
  private List<JobKind> jobKinds = List.of(JobKind.values());

  @Parameters(
      paramLabel = "ARGUMENT",
      description = "After --, the arguments of 'lorvik run' without --output. None runs no job.")
  private List<String> runArguments = List.of();

  GoodputCommand(Report report) {
    this.report = report;
  }

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    for (int run = 0; run < options.runCount && !runArguments.isEmpty(); run++) {
      for (Map.Entry<String, List<String>> launcher : options.getLaunchers().entrySet()) {
        try (LaunchedCluster cluster = new LaunchedCluster(launcher.getValue(), options)) {
          for (JobKind kind : jobKinds) {
            runJob(cluster, launcher.getKey(), kind);
          }
        }
      }
    }
    for (String version : options.getLaunchers().keySet()) {
      reportVersion(version);
    }
    report.printSummary();
    return 0;
  }

  private void runJob(LaunchedCluster cluster, String version, JobKind kind)
      throws IOException, InterruptedException, ExecutionException {
    List<String> arguments = new ArrayList<>(List.of("run"));
    arguments.addAll(runArguments);
    if (kind == JobKind.UNLOGGED) {
      arguments.add("--checkpoint-interval=0");
    }
    String location = options.resolveLocation("output-" + UUID.randomUUID());
    String jobId = cluster.submitJob(arguments, location);
    System.err.println("Running " + getSeriesName(version, kind) + " as " + jobId);
    CountDownLatch jobEnd = new CountDownLatch(1);
    FutureTask<Boolean> injection =
        new FutureTask<>(
            () -> {
              if (kind == JobKind.FAULTED && (options.cluster == null || losses.program != null)) {
                losses.injectLosses(cluster, jobId, jobEnd);
              }
              return true;
            });
    Thread.ofPlatform().daemon().start(injection);
    Path uncheckedFile = options.createDirectory().resolve("unchecked.json");
    JobStatus status;
    try {
      status = cluster.awaitJob(jobId, uncheckedFile);
    } finally {
      jobEnd.countDown();
    }
    injection.get();
    compareAndDeleteOutput(location);
    Files.move(
        uncheckedFile,
        options.directory.resolve(
            getSeriesName(version, kind) + "." + status.submitTimeMs() + ".json"));
  }

  private void compareAndDeleteOutput(String location) throws IOException {
    try (RoutingStorage storage = new RoutingStorage()) {
      String hash = new StoredOutput(storage, location).computeHash();
      Path hashFile = options.directory.resolve("output.hash");
      if (!Files.exists(hashFile)) {
        Files.writeString(hashFile, hash);
      } else if (!Files.readString(hashFile).equals(hash)) {
        throw new WrongAnswerException(
            location + " has the hash " + hash + ", which differs from the one in " + hashFile);
      }
      storage.deleteRecursively(location);
    }
  }

  private void reportVersion(String version) throws IOException {
    double unloggedSeconds =
        Metrics.computeQuantile(
            readTraces(version, JobKind.UNLOGGED).stream()
                .mapToDouble(JobTrace::getSuperstepSeconds)
                .toArray(),
            0.5);
    List<JobTrace> failureFree = readTraces(version, JobKind.DEFAULT);
    failureFree.sort(Comparator.comparingDouble(JobTrace::getSuperstepSeconds));
    StallTable stalls = new StallTable();
    for (JobKind kind : List.of(JobKind.UNLOGGED, JobKind.DEFAULT, JobKind.FAULTED)) {
      for (Map.Entry<String, List<JobTrace>> entry : readSeries(version, kind).entrySet()) {
        if (kind == JobKind.FAULTED && !failureFree.isEmpty()) {
          JobTrace medianJob = failureFree.get(failureFree.size() / 2);
          CrashSeries series = new CrashSeries(entry.getKey() + ".losses", medianJob, report);
          for (JobTrace trace : entry.getValue()) {
            series.addJob(trace, new Metrics());
            stalls.addJob(trace, medianJob);
          }
          report.addSeries(series, new Metrics());
        }
        reportSeries(entry.getKey(), kind, entry.getValue(), unloggedSeconds);
      }
    }
    stalls.addSummaries(report, version);
  }

  private void reportSeries(
      String name, JobKind kind, List<JobTrace> traces, double unloggedSeconds) {
    for (int index = 0; index < traces.size(); index++) {
      report.addJob(name + ".job" + (index + 1), traces.get(index).computeMetrics());
    }
    double[] seconds = traces.stream().mapToDouble(JobTrace::getSuperstepSeconds).toArray();
    double median = Metrics.computeQuantile(seconds, 0.5);
    double worst = Metrics.computeQuantile(seconds, 1);
    Metrics summary =
        new Metrics().putNumber("supersteps_s", median).putNumber("worst_supersteps_s", worst);
    if (kind == JobKind.DEFAULT) {
      summary
          .putNumber("overhead_percent", 100 * (median / unloggedSeconds - 1))
          .putNumber("worst_overhead_percent", 100 * (worst / unloggedSeconds - 1));
    } else if (kind == JobKind.FAULTED) {
      summary
          .putNumber("goodput_percent", 100 * unloggedSeconds / median)
          .putNumber("worst_goodput_percent", 100 * unloggedSeconds / worst);
    }

    summary.putValue(
        "lost_workers",
        traces.stream().mapToInt(trace -> trace.listEvents("worker_lost").size()).sum());
    report.addSummary(name, summary);
  }

  private List<JobTrace> readTraces(String version, JobKind kind) throws IOException {
    return readSeries(version, kind).getOrDefault(getSeriesName(version, kind), new ArrayList<>());
  }

  /** Returns the jobs of one kind by their series' name. Each loss schedule is a series. */
  private Map<String, List<JobTrace>> readSeries(String version, JobKind kind) throws IOException {
    Map<String, List<JobTrace>> series = new TreeMap<>();
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(options.directory, getSeriesPrefix(version, kind) + "*.*.json")) {
      for (Path file : StreamSupport.stream(files.spliterator(), false).sorted().toList()) {
        String name = file.getFileName().toString().replaceFirst("\\.[^.]*\\.json$", "");
        series.computeIfAbsent(name, _ -> new ArrayList<>()).add(JobTrace.readFile(file));
      }
    }
    return series;
  }

  private String getSeriesName(String version, JobKind kind) {
    return getSeriesPrefix(version, kind) + (kind == JobKind.FAULTED ? losses.getNameSuffix() : "");
  }

  private static String getSeriesPrefix(String version, JobKind kind) {
    return version + "." + kind.name().toLowerCase(Locale.ROOT);
  }
}
