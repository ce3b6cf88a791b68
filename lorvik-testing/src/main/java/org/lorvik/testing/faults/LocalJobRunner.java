package org.lorvik.testing.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.lorvik.client.LorvikException;
import org.lorvik.storage.Locations;
import org.lorvik.storage.RoutingStorage;
import org.lorvik.testing.history.JobRecorder;
import picocli.CommandLine.Option;

/** A local cluster that runs recorded jobs with random faults, and checks their histories. */
final class LocalJobRunner implements AutoCloseable {
  private static final int COORDINATOR_COUNT = 3;
  private static final int WORKER_COUNT = 5;
  private static final int PARTITION_COUNT = 40;

  /** The options of the commands that start local clusters. */
  static final class Options {
    @Option(names = "--directory", required = true, description = "For clusters and histories.")
    private Path directory = Path.of("");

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

    @Option(
        names = "--min-job-ms",
        description =
            "Stretches the supersteps. With 0 and a large graph, faults interrupt computing"
                + " workers.")
    private int minJobMillis = 1800;

    @Option(names = "--tls", description = "Encrypt every connection.")
    private boolean usesTls;
  }

  /** {@code faultCount} counts the faults that were applied before the job ended. */
  record Result(boolean isValid, int faultCount) {}

  private final Options options;
  private final Set<String> excludedIds;
  private final Report report;
  private final Path historyDirectory;
  private final Path directory;
  private final FaultyCluster cluster;
  private final RoutingStorage storage = new RoutingStorage();
  private final Workload workload;

  /** No fault kills the processes of {@code excludedIds}. */
  LocalJobRunner(Options options, Set<String> excludedIds, Report report)
      throws IOException, InterruptedException {
    this.options = options;
    this.excludedIds = excludedIds;
    this.report = report;
    historyDirectory = Files.createDirectories(options.directory.resolve("histories"));
    directory = Files.createTempDirectory(options.directory.toAbsolutePath(), "cluster-");
    cluster =
        new FaultyCluster(
            directory,
            COORDINATOR_COUNT,
            WORKER_COUNT,
            "--threads",
            options.threadCount,
            options.usesTls ? List.of("--tls") : List.of());
    workload =
        new Workload(
            cluster.getClient(),
            storage,
            Locations.normalizeLocation(getWorkloadDirectory().toString()),
            options.vertexCount,
            PARTITION_COUNT,
            options.model);
    workload.prepareAllPrograms(cluster.getClient());
  }

  FaultyCluster getCluster() {
    return cluster;
  }

  Path getWorkloadDirectory() {
    return directory.resolve("workload");
  }

  /** Runs one job. Its output is deleted unless its history has a violation. */
  Result runJob(int jobIndex, int minFaultCount, int maxFaultCount)
      throws IOException, InterruptedException {
    long seed = options.firstSeed + jobIndex;
    RandomGenerator random = new SplittableRandom(seed);
    Path file = historyDirectory.resolve("seed-" + seed + ".jsonl");
    try (JobRecorder job =
        workload.startRandomJob(cluster.getClient(), seed, random, options.minJobMillis)) {
      try {
        new RandomFaults(cluster, job, random, excludedIds)
            .applyFaults(random.nextInt(minFaultCount, maxFaultCount + 1));
        job.finishRecording();
      } finally {
        job.getHistory().writeFile(file);
      }
      boolean isValid = report.checkHistory(file, job.getHistory());
      if (isValid) {
        storage.deleteRecursively(job.getStatus().output());
      }
      return new Result(isValid, Report.listFaultsBeforeEnd(job.getHistory()).size());
    } catch (LorvikException exception) {
      throw new LorvikException("seed " + seed + ": " + exception.getMessage(), exception);
    }
  }

  @Override
  public void close() throws IOException {
    cluster.close();
    storage.close();
  }
}
