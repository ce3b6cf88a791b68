package org.lorvik.benchmarks;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.lorvik.algorithms.Algorithms;
import org.lorvik.benchmarks.check.AnswerChecker;
import org.lorvik.benchmarks.check.EdgeSource;
import org.lorvik.benchmarks.check.StoredOutput;
import org.lorvik.benchmarks.check.WrongAnswerException;
import org.lorvik.client.JobEvent;
import org.lorvik.client.JobRequest;
import org.lorvik.client.LorvikException;
import org.lorvik.storage.Locations;
import org.lorvik.storage.RoutingStorage;

/** Runs each algorithm's failure-free jobs and crash jobs, and checks their outputs. */
final class Benchmark {
  /** The programs that are not built in. They have no reference implementation. */
  static final Map<String, Class<?>> PROGRAMS =
      Map.of(
          "oscillators",
          CoupledOscillators.class,
          "idle",
          TokenPassing.class,
          "messages",
          EdgeMessages.class);

  private final BenchmarkOptions options;
  private final BenchmarkCluster cluster;
  private final Path graph;
  private final Report report;
  private final StoredOutput output;
  private final AnswerChecker checker;
  private String expectedHash = "";

  Benchmark(BenchmarkOptions options, BenchmarkCluster cluster, Path graph, Report report) {
    this.options = options;
    this.cluster = cluster;
    this.graph = graph;
    this.report = report;
    this.output =
        new StoredOutput(
            new RoutingStorage(), "file:" + cluster.scratchDirectory.resolve("output"));
    EdgeSource edges =
        options.input == null
            ? EdgeSource.fromGenerator(options.createGenerator())
            : EdgeSource.fromInput(Locations.normalizeLocation(options.input.toString()));
    this.checker =
        new AnswerChecker(
            edges, options.iterationCount, options.sourceId, options.referenceEdgeLimit);
  }

  void measureAlgorithm(String algorithm) throws IOException, InterruptedException {
    int interval = options.getCheckpointInterval();
    BenchmarkCluster.Result failureFree = runFailureFree(algorithm, "run1", interval);
    expectedHash = output.computeHash();
    System.err.println("Checking the answer of " + algorithm);
    String checkName =
        PROGRAMS.containsKey(algorithm)
            ? "same_bytes_only"
            : checker.checkOutput(algorithm, output, failureFree.status().edgeCount());
    // Returns the check's heap to the system before the next timed job.
    System.gc();
    double[] loggingCosts = new double[options.runCount];
    for (int runNumber = 1; runNumber <= options.runCount; runNumber++) {
      if (runNumber > 1) {
        failureFree = runFailureFree(algorithm, "run" + runNumber, interval);
      }
      compareAndDeleteOutput();
      if (options.measuresLoggingCost) {
        JobTrace unlogged = runFailureFree(algorithm, "unlogged" + runNumber, 0).trace();
        compareAndDeleteOutput();
        loggingCosts[runNumber - 1] =
            100 * (failureFree.trace().getJobSeconds() / unlogged.getJobSeconds() - 1);
      }
    }
    report
        .common
        .putValue("vertices", failureFree.status().vertexCount())
        .putValue("edges", failureFree.status().edgeCount())
        .putValue("partitions", failureFree.status().partitions().size())
        .putValue("workers", options.workerCount)
        .putValue("checkpoint_interval", interval);
    Metrics summary =
        new Metrics()
            .putValue("jit", options.runCount == 1 ? "cold" : "warm")
            .putAll(failureFree.metrics());
    if (options.measuresLoggingCost) {
      // The first pair is left out, because its logged job is cold.
      summary.putNumber(
          "logging_cost_percent",
          Metrics.computeQuantile(Arrays.copyOfRange(loggingCosts, 1, options.runCount), 0.5));
    }
    report.addSummary(
        algorithm, summary.putValue("check", checkName).putValue("sha256", expectedHash));
    if (options.crashCount > 0) {
      for (FaultInjector.Fault fault : options.faults) {
        measureFault(algorithm, fault, failureFree.trace());
      }
    }
  }

  private BenchmarkCluster.Result runFailureFree(
      String algorithm, String runName, int checkpointInterval)
      throws IOException, InterruptedException {
    System.err.println("Running " + algorithm + " without a failure");
    BenchmarkCluster.Result result =
        cluster.runJob(
            createRequest(algorithm).setField("run.checkpoint_interval", checkpointInterval), null);
    report.addJob(algorithm + "." + runName, result.metrics());
    List<JobEvent> losses = result.trace().listEvents("worker_lost");
    if (!losses.isEmpty()) {
      throw new LorvikException("the failure-free job lost a worker: " + losses.getFirst().json());
    }
    return result;
  }

  /** Alternates the strategies, so that a drift in the machine's speed affects them equally. */
  private void measureFault(String algorithm, FaultInjector.Fault fault, JobTrace failureFree)
      throws IOException, InterruptedException {
    checkFaultsInTime(
        options.getFaultSuperstep(options.faultsPerJob - 1) < failureFree.getLastSuperstep(),
        failureFree);
    Map<String, CrashSeries> seriesByStrategy = new LinkedHashMap<>();
    for (String strategy : options.recoveryStrategies) {
      String name = String.join(".", algorithm, fault.name().toLowerCase(Locale.ROOT), strategy);
      seriesByStrategy.put(strategy, new CrashSeries(name, failureFree, report));
    }
    for (int jobIndex = 0; jobIndex < options.crashCount; jobIndex++) {
      for (Map.Entry<String, CrashSeries> series : seriesByStrategy.entrySet()) {
        System.err.println("Running " + series.getValue().name);
        BenchmarkCluster.Result result =
            cluster.runJob(
                createRequest(algorithm)
                    .setField("run.checkpoint_interval", options.getCheckpointInterval())
                    .setRecoveryStrategy(series.getKey()),
                new FaultInjector(options, cluster.getProcesses(), fault, jobIndex));
        compareAndDeleteOutput();
        checkFaultsInTime(
            !series.getValue().addJob(result.trace(), result.metrics()).isEmpty(), failureFree);
      }
    }
    for (CrashSeries series : seriesByStrategy.values()) {
      long mistimedCount =
          series.stalls.stream()
              .filter(
                  stall ->
                      stall.getRedoCount() < options.crashOffset
                          || stall.getLostWorkerCount() != fault.workerCount)
              .count();
      report.addSeries(series, new Metrics().putValue("mistimed_crashes", mistimedCount));
    }
  }

  private void checkFaultsInTime(boolean isInTime, JobTrace failureFree) {
    if (!isInTime) {
      throw new LorvikException(
          ("the job ends at superstep %d, before a fault after superstep %d takes effect; lengthen"
                  + " the job, lower --crash-offset or --crash-checkpoint, or use --crashes 0")
              .formatted(
                  failureFree.getLastSuperstep(),
                  options.getFaultSuperstep(options.faultsPerJob - 1)));
    }
  }

  private void compareAndDeleteOutput() throws IOException {
    String hash = output.computeHash();
    if (!hash.equals(expectedHash)) {
      throw new WrongAnswerException(
          "the output has SHA-256 " + hash + ", but the first job's has " + expectedHash);
    }
    output.storage().deleteRecursively(output.location());
  }

  private JobRequest createRequest(String algorithm) throws IOException, InterruptedException {
    String iterations = Integer.toString(options.iterationCount);
    Map<String, String> parameters =
        switch (algorithm) {
          case "sssp", "bfs" -> Map.of("source", Long.toString(options.sourceId));
          case "wcc" -> Map.of();
          case "oscillators" ->
              Map.of("iterations", iterations, "substeps", Integer.toString(options.substepCount));
          default -> Map.of("iterations", iterations);
        };
    Class<?> program = PROGRAMS.get(algorithm);
    JobRequest request =
        JobRequest.createRun(
                (program == null ? Algorithms.findProgramClass(algorithm).orElseThrow() : program)
                    .getName(),
                graph.toString(),
                output.location())
            .setParameters(parameters);
    if (program != null) {
      Path jar =
          Path.of(
              URI.create(program.getProtectionDomain().getCodeSource().getLocation().toString()));
      request.setJarLocation(cluster.getProcesses().createClient().uploadJar(jar));
    }
    return request;
  }
}
