package org.lorvik.testing.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.lorvik.algorithms.Algorithms;
import org.lorvik.client.JobRequest;
import org.lorvik.client.LorvikException;
import org.lorvik.storage.Locations;
import org.lorvik.storage.RoutingStorage;
import org.lorvik.testing.history.JobRecorder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "campaign",
    description = "Runs recorded jobs with random faults on long-lived local clusters.",
    showDefaultValues = true)
final class CampaignCommand implements Callable<Integer> {
  private static final int COORDINATOR_COUNT = 3;
  private static final int WORKER_COUNT = 5;
  private static final int PARTITION_COUNT = 40;
  private static final int MIN_JOB_MILLIS = 1800;

  @Option(names = "--directory", required = true, description = "For clusters and histories; new.")
  private Path directory = Path.of("");

  @Option(names = "--runs", description = "Jobs that must each get two or more faults.")
  private int runCount = 200;

  @Option(names = "--clusters", description = "Clusters that run at once, on about 2 cores each.")
  private int clusterCount = 4;

  @Option(names = "--seed", description = "The first job's seed. Each further job adds 1.")
  private long firstSeed = 1;

  @Option(
      names = "--model",
      description = "Run every algorithm on a generated graph: web, rmat, hub or grid.")
  private @Nullable String model;

  @Option(names = "--vertices", description = "The vertex count of the graphs.")
  private int vertexCount = 30_000;

  @Option(names = "--threads", description = "Compute threads per worker.")
  private int threadCount = 1;

  private final Report report = new Report();
  private final AtomicInteger startedCount = new AtomicInteger();
  private final AtomicInteger finishedCount = new AtomicInteger();

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    directory = directory.toAbsolutePath();
    Files.createDirectory(Files.createDirectories(directory).resolve("histories"));
    List<Future<Boolean>> results;
    try (ExecutorService executor = Executors.newFixedThreadPool(clusterCount)) {
      results = executor.invokeAll(Collections.nCopies(clusterCount, this::runClusters));
    }
    int exitCode = report.printTotals();
    for (Future<Boolean> result : results) {
      result.get();
    }
    return exitCode;
  }

  /** A cluster is replaced only after a violation, which leaves its files as they were. */
  private boolean runClusters() throws IOException, InterruptedException {
    while (finishedCount.get() < runCount) {
      Path clusterDirectory = Files.createTempDirectory(directory, "cluster-");
      try (var cluster =
              new FaultyCluster(
                  clusterDirectory, COORDINATOR_COUNT, WORKER_COUNT, "--threads", threadCount);
          var storage = new RoutingStorage()) {
        String location = Locations.normalizeLocation(clusterDirectory + "/workload");
        var workload =
            new Workload(
                cluster.getClient(), storage, location, vertexCount, PARTITION_COUNT, model);
        boolean isValid = true;
        while (isValid && finishedCount.get() < runCount) {
          isValid = runJob(cluster, workload, firstSeed + startedCount.getAndIncrement());
        }
      }
    }
    return true;
  }

  private boolean runJob(FaultyCluster cluster, Workload workload, long seed)
      throws IOException, InterruptedException {
    RandomGenerator random = new SplittableRandom(seed);
    List<String> algorithms = Algorithms.getNames();
    String algorithm = algorithms.get(Math.floorMod(seed, algorithms.size()));
    int lastSuperstep = workload.getExpectation(cluster.getClient(), algorithm).getLastSuperstep();
    JobRequest request =
        workload.createRandomRequest(
            algorithm, random, MIN_JOB_MILLIS / Math.max(1, lastSuperstep));
    Path file = directory.resolve("histories").resolve("seed-" + seed + ".jsonl");
    try (JobRecorder job = workload.startJob(cluster.getClient(), algorithm, request)) {
      try {
        new RandomFaults(cluster, job, random).applyFaults(lastSuperstep);
        job.finishRecording();
      } finally {
        job.getHistory().writeFile(file);
      }
      if (Report.listFaultsBeforeEnd(job.getHistory()).size() >= 2) {
        finishedCount.incrementAndGet();
      }
      return report.checkHistory(file, job.getHistory());
    } catch (LorvikException exception) {
      throw new LorvikException("seed " + seed + ": " + exception.getMessage(), exception);
    }
  }
}
