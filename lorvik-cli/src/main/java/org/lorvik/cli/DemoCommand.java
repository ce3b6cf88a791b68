package org.lorvik.cli;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.lorvik.algorithms.Algorithms;
import org.lorvik.cli.cluster.ClusterDirectory;
import org.lorvik.cli.cluster.TemporaryCluster;
import org.lorvik.cli.cluster.WorkerResources;
import org.lorvik.client.JobRequest;
import org.lorvik.client.JobStatus;
import org.lorvik.client.LorvikClient;
import org.lorvik.client.LorvikException;
import org.lorvik.engine.process.ProcessIdentity;
import picocli.CommandLine.Command;

@Command(
    name = "demo",
    description =
        "Runs PageRank on a local cluster, kills a worker, and compares the output with a"
            + " failure-free run's.")
final class DemoCommand implements Callable<Integer> {
  private static final int WORKER_COUNT = 4;
  private static final int VERTEX_COUNT = 500_000;
  private static final int EDGE_COUNT = 8_000_000;
  private static final int PARTITION_COUNT = 64;
  private static final int ITERATION_COUNT = 50;
  private static final int KILL_SUPERSTEP = 25;
  private static final int MIN_SUPERSTEP_MILLIS = 80;

  @Override
  public Integer call() throws IOException, InterruptedException {
    System.out.println("1. Starting a coordinator and " + WORKER_COUNT + " workers");
    try (TemporaryCluster cluster =
        TemporaryCluster.startCluster(WORKER_COUNT, WorkerResources.DEFAULTS)) {
      Path directory = cluster.getDirectory();
      LorvikClient client = cluster.createClient();

      System.out.printf(
          "2. Generating a web graph with %,d vertices and %,d edges%n", VERTEX_COUNT, EDGE_COUNT);
      JobRequest generation =
          JobRequest.createGenerate("web", VERTEX_COUNT, EDGE_COUNT, directory + "/graph")
              .setField("generate.stored_graph", true)
              .setField("generate.partition_count", PARTITION_COUNT);
      JobMonitor.awaitCompletion(client, client.submitJob(generation), event -> {});

      System.out.println(
          "3. Running " + ITERATION_COUNT + " iterations of PageRank without a failure");
      JobMonitor.awaitCompletion(
          client, client.submitJob(createPageRank(directory, "expected")), event -> {});

      System.out.println(
          "4. Running them again, slowed down, with a crash after superstep " + KILL_SUPERSTEP);
      JobStatus status = runWithCrash(client, directory);
      long recomputedCount =
          status.partitions().stream()
              .filter(partition -> partition.computeCount() > status.superstep() + 1)
              .count();
      System.out.printf(
          "   %d of %d partitions were recomputed; the others kept their state%n",
          recomputedCount, status.partitions().size());

      System.out.println("5. Comparing the outputs");
      long byteCount =
          compareOutputs(directory.resolve("expected"), directory.resolve("recovered"));
      System.out.printf(
          "   The output is identical to the failure-free run's (%,d bytes)%n", byteCount);
    }
    return 0;
  }

  private static JobStatus runWithCrash(LorvikClient client, Path directory)
      throws IOException, InterruptedException {
    ProcessIdentity worker =
        Objects.requireNonNull(new ClusterDirectory(directory).findLiveProcesses().get("w1"));
    String jobId =
        client.submitJob(
            createPageRank(directory, "recovered")
                .setField("run.min_superstep_ms", MIN_SUPERSTEP_MILLIS));
    JobMonitor.awaitCompletion(
        client,
        jobId,
        event -> {
          if (event.getType().equals("superstep_completed")
              && event.getLong("superstep") == KILL_SUPERSTEP) {
            JobMonitor.printNotice("Sending SIGKILL to worker w1 (pid " + worker.pid() + ")");
            worker.sendKill();
          }
        });
    if (client.getEvents(jobId).stream()
        .noneMatch(event -> event.getType().equals("recovery_completed"))) {
      throw new LorvikException("the job completed without a recovery");
    }
    return client.getJobStatus(jobId);
  }

  private static JobRequest createPageRank(Path directory, String outputName) {
    return JobRequest.createRun(
            Algorithms.findProgramClass("pagerank").orElseThrow().getName(),
            directory + "/graph",
            directory + "/" + outputName)
        .setParameters(Map.of("iterations", Integer.toString(ITERATION_COUNT)));
  }

  /** Returns the size of the outputs, and throws if they differ. */
  private static long compareOutputs(Path expectedDirectory, Path actualDirectory)
      throws IOException {
    byte[] expected = readOutput(expectedDirectory);
    int offset = Arrays.mismatch(expected, readOutput(actualDirectory));
    if (offset >= 0 || expected.length == 0) {
      throw new LorvikException("the outputs are empty or differ, at byte " + offset);
    }
    return expected.length;
  }

  private static byte[] readOutput(Path directory) throws IOException {
    var content = new ByteArrayOutputStream();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file :
          files
              .filter(path -> String.valueOf(path.getFileName()).startsWith("part-"))
              .sorted()
              .toList()) {
        Files.copy(file, content);
      }
    }
    return content.toByteArray();
  }
}
