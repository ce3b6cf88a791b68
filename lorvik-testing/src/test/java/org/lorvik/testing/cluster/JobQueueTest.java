package org.lorvik.testing.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.client.JobState;
import org.lorvik.client.JobStatus;
import org.lorvik.client.Json;

/** A cluster runs a queue of jobs, and keeps only the outcomes of completed ones. */
final class JobQueueTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void releasesMemoryAndFilesOfCompletedFailedAndCancelledJobs(boolean usesDefaults)
      throws Exception {
    Path input = Files.write(directory.resolve("edges.txt"), TestGraphs.createLayeredEdges());
    try (TestCluster cluster =
        TestCluster.startCluster(directory.resolve("cluster"), 3, "--threads", 2)) {
      List<Path> initialFiles = listJobFiles(cluster);
      // With automatic intervals, the first storage checkpoint can take five minutes.
      String endlessId =
          cluster.submitJob(
              input,
              directory.resolve("cancelled"),
              TestGraphs.getEndlessArguments(),
              usesDefaults
                  ? List.of()
                  : List.of("--checkpoint-interval", 10, "--peer-checkpoint-interval", 3));
      List<String> jobIds = new ArrayList<>(List.of(endlessId));
      jobIds.add(cluster.submitJob(input, directory.resolve("failed"), "bfs", "--source", 5));
      for (String algorithm : TestGraphs.ALGORITHMS) {
        jobIds.add(
            cluster.submitJob(
                input, directory.resolve(algorithm), TestGraphs.getLayeredArguments(algorithm)));
      }
      cluster.awaitStatus(
          endlessId,
          status -> usesDefaults ? status.superstep() > 10 : status.checkpointSuperstep() != null);
      Polling.waitUntil(
          "the workers report memory", () -> sumMetric(cluster, "native_memory_bytes") > 0);
      assertThat(cluster.createClient().listJobs().stream().skip(1))
          .allMatch(job -> job.state() == JobState.QUEUED);

      cluster.runOnCluster("job", "cancel", endlessId).requireSuccess();
      assertThat(cluster.runOnCluster("job", "wait", endlessId, "--follow").exitCode())
          .isEqualTo(1);
      cluster.awaitCompletion(jobIds.getLast());

      List<JobStatus> jobs =
          List.of(
              Json.GSON.fromJson(
                  cluster.runOnCluster("job", "list", "--json").stdout(), JobStatus[].class));
      assertThat(jobs).extracting(JobStatus::id).isEqualTo(jobIds);
      assertThat(jobs).extracting(JobStatus::state).startsWith(JobState.CANCELLED, JobState.FAILED);
      assertThat(jobs.subList(2, jobs.size())).allMatch(job -> job.state() == JobState.COMPLETED);
      Polling.waitUntil(
          "the native memory is released", () -> sumMetric(cluster, "native_memory_bytes") == 0);
      Polling.waitUntil("the logs are released", () -> sumMetric(cluster, "log_bytes") == 0);
      List<String> outcomeFiles =
          IntStream.rangeClosed(3, jobs.size())
              .mapToObj(number -> "events/" + number + "/outcome")
              .toList();
      Polling.waitUntil(
          "only the completed jobs' outcomes remain",
          () -> listNewFiles(cluster, initialFiles).equals(outcomeFiles));
      for (String algorithm : TestGraphs.ALGORITHMS) {
        Path output = directory.resolve(algorithm);
        assertThat(output.toFile().list())
            .hasSize(new JobOutput(output).listPartFiles().size() + 1);
      }
      cluster.runJob(input, directory.resolve("cancelled"), "wcc");
    }
  }

  private static long sumMetric(TestCluster cluster, String name) throws InterruptedException {
    return cluster.listLiveWorkers().stream().mapToLong(worker -> worker.metrics().get(name)).sum();
  }

  /**
   * Returns the sorted paths, with an outcome's shortened to {@code events/NUMBER/outcome}. Omits
   * the archived events of the first job, whose number depends on when it was cancelled.
   */
  private static List<String> listNewFiles(TestCluster cluster, List<Path> initialFiles) {
    return listJobFiles(cluster).stream()
        .filter(file -> !initialFiles.contains(file))
        .filter(file -> !file.toString().matches(".*/events/1/from-\\d+(-replica)?"))
        .map(file -> file.toString().replaceAll(".*/(events/\\d+/outcome)-\\d+$", "$1"))
        .sorted()
        .toList();
  }

  private static List<Path> listJobFiles(TestCluster cluster) {
    return Stream.of("storage", "workers")
        .flatMap(name -> FileTrees.listFiles(cluster.getDirectory().resolve(name), "").stream())
        .toList();
  }
}
