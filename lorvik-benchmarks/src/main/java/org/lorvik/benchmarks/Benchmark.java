package org.lorvik.benchmarks;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.lorvik.algorithms.Algorithms;
import org.lorvik.benchmarks.check.AnswerChecker;
import org.lorvik.benchmarks.check.EdgeSource;
import org.lorvik.benchmarks.check.WrongAnswerException;
import org.lorvik.client.JobRequest;
import org.lorvik.client.LorvikException;
import org.lorvik.storage.Locations;
import org.lorvik.testing.cluster.JobOutput;

/** Runs each algorithm's failure-free jobs and crash jobs, and checks their outputs. */
final class Benchmark {
  private final BenchmarkOptions options;
  private final BenchmarkCluster cluster;
  private final Path graph;
  private final Report report;
  private final JobOutput output;
  private final AnswerChecker checker;

  Benchmark(BenchmarkOptions options, BenchmarkCluster cluster, Path graph, Report report) {
    this.options = options;
    this.cluster = cluster;
    this.graph = graph;
    this.report = report;
    this.output = new JobOutput(cluster.scratchDirectory.resolve("output"));
    EdgeSource edges =
        options.input == null
            ? EdgeSource.fromGenerator(options.createGenerator())
            : EdgeSource.fromInput(Locations.normalizeLocation(options.input.toString()));
    this.checker =
        new AnswerChecker(
            edges, options.iterationCount, options.sourceId, options.referenceEdgeLimit);
  }

  void measureAlgorithm(String algorithm) throws IOException, InterruptedException {
    JobTrace failureFree = runFailureFree(algorithm, 1);
    String expectedHash = output.computeHash();
    System.err.println("Checking the answer of " + algorithm);
    String checkName = checker.checkOutput(algorithm, output, failureFree.status().edgeCount());
    BenchmarkCluster.deleteDirectory(output.directory());
    // Returns the check's heap to the system before the next timed job.
    System.gc();
    for (int runNumber = 2; runNumber <= options.runCount; runNumber++) {
      failureFree = runFailureFree(algorithm, runNumber);
      compareAndDeleteOutput(expectedHash);
    }
    report
        .common
        .putValue("vertices", failureFree.status().vertexCount())
        .putValue("edges", failureFree.status().edgeCount())
        .putValue("partitions", failureFree.status().partitions().size())
        .putValue("workers", options.workerCount)
        .putValue("checkpoint_interval", options.getCheckpointInterval());

    int killSuperstep = options.getKillSuperstep();
    if (options.crashCount > 0 && killSuperstep >= failureFree.status().superstep()) {
      throw failureFree.createLateCrashException(killSuperstep);
    }
    List<Metrics> crashes = new ArrayList<>();
    for (int crashNumber = 1; crashNumber <= options.crashCount; crashNumber++) {
      System.err.println("Running " + algorithm + " with a crash after superstep " + killSuperstep);
      JobTrace trace =
          cluster.runJob(
              createRequest(algorithm), new BenchmarkCluster.Crash(killSuperstep, crashNumber));
      compareAndDeleteOutput(expectedHash);
      Metrics metrics =
          new Metrics()
              .putValue("jit", crashNumber == 1 ? "warm" : "warm_except_replacement")
              .putAll(trace.computeMetrics())
              .putAll(trace.computeCrashMetrics(killSuperstep, failureFree));
      report.addJob(algorithm + ".crash" + crashNumber, metrics);
      if (isMistimed(metrics)) {
        System.err.println(
            "Warning: the crash did not recover from the intended checkpoint, so its stall is not"
                + " comparable; raise --checkpoint-interval");
      }
      crashes.add(metrics);
    }
    report.addAlgorithm(
        algorithm,
        describeFailureFree(failureFree, options.runCount)
            .putAll(summarizeCrashes(crashes))
            .putValue("check", checkName)
            .putValue("sha256", expectedHash));
  }

  private JobTrace runFailureFree(String algorithm, int runNumber)
      throws IOException, InterruptedException {
    System.err.println("Running " + algorithm + " without a failure");
    JobTrace trace = cluster.runJob(createRequest(algorithm), null);
    report.addJob(algorithm + ".run" + runNumber, describeFailureFree(trace, runNumber));
    if (!trace.listEvents("worker_lost").isEmpty()) {
      throw new LorvikException(
          "the failure-free job lost a worker: "
              + trace.listEvents("worker_lost").getFirst().json());
    }
    return trace;
  }

  private static Metrics describeFailureFree(JobTrace trace, int runNumber) {
    return new Metrics()
        .putValue("jit", runNumber == 1 ? "cold" : "warm")
        .putAll(trace.computeMetrics());
  }

  /** Returns the stall's median and maximum, and the other metrics of the worst crash. */
  private Metrics summarizeCrashes(List<Metrics> crashes) {
    Metrics summary = new Metrics();
    if (!crashes.isEmpty()) {
      double[] stalls =
          crashes.stream().mapToDouble(crash -> crash.getNumber("stall_ms")).toArray();
      Metrics worst =
          crashes.stream()
              .max(Comparator.comparingDouble(crash -> crash.getNumber("stall_ms")))
              .orElseThrow();
      summary
          .putValue("crashes", crashes.size())
          .putValue("mistimed_crashes", crashes.stream().filter(this::isMistimed).count())
          .putNumber("median_stall_ms", Metrics.computeQuantile(stalls, 0.5))
          .putNumber("worst_stall_ms", worst.getNumber("stall_ms"))
          .putNumber("crash_job_s", worst.getNumber("job_s"));
      for (String name :
          List.of(
              "stall_supersteps",
              "reload_ms",
              "redo_ms",
              "crash_superstep",
              "crash_offset",
              "mean_after_crash_ms")) {
        summary.putNumber(name, worst.getNumber(name));
      }
    }
    return summary;
  }

  private boolean isMistimed(Metrics crash) {
    return crash.getNumber("crash_superstep") - crash.getNumber("crash_offset")
        != options.getKillSuperstep() - options.crashOffset;
  }

  private void compareAndDeleteOutput(String expectedHash) throws IOException {
    String hash = output.computeHash();
    if (!hash.equals(expectedHash)) {
      throw new WrongAnswerException(
          "the output has SHA-256 " + hash + ", but the first job's has " + expectedHash);
    }
    BenchmarkCluster.deleteDirectory(output.directory());
  }

  private JobRequest createRequest(String algorithm) {
    Map<String, String> parameters =
        switch (algorithm) {
          case "pagerank", "cdlp" -> Map.of("iterations", Integer.toString(options.iterationCount));
          case "sssp", "bfs" -> Map.of("source", Long.toString(options.sourceId));
          default -> Map.of();
        };
    return JobRequest.createRun(
            Algorithms.findProgramClass(algorithm).orElseThrow().getName(),
            graph.toString(),
            output.directory().toString())
        .setParameters(parameters)
        .setField("run.checkpoint_interval", options.getCheckpointInterval())
        .setField(
            "run.recovery_strategy",
            options.recoveryStrategy.toUpperCase(Locale.ROOT).replace('-', '_'));
  }
}
