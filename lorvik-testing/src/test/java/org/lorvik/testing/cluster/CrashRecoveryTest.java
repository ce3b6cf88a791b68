package org.lorvik.testing.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonParser;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.client.JobEvent;
import org.lorvik.client.JobState;
import org.lorvik.client.JobStatus;
import org.lorvik.client.JobStatus.Partition;

/** Kills a worker in the middle of each algorithm, and deletes its directory. */
final class CrashRecoveryTest {
  private static final int CHECKPOINT_SUPERSTEP = 21;
  private static final int KILL_SUPERSTEP = 24;

  @TempDir private static Path directory;
  private static TestCluster cluster;
  private static Path input;

  @BeforeAll
  static void startCluster() throws Exception {
    input = Files.write(directory.resolve("edges.txt"), TestGraphs.createLayeredEdges());
    cluster = TestCluster.startCluster(directory.resolve("cluster"), 4, "--threads", 2);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"pagerank", "sssp", "cdlp", "wcc", "bfs"})
  void recomputesOnlyLostPartitions(String algorithm) throws Exception {
    cluster.restartProcesses();
    List<Object> arguments = TestGraphs.getLayeredArguments(algorithm);
    Path expectedOutput = directory.resolve(algorithm + "-expected");
    JobStatus expected =
        cluster.awaitCompletion(cluster.submitJob(input, expectedOutput, arguments));

    Path output = directory.resolve(algorithm);
    String jobId =
        cluster.submitJob(
            input,
            output,
            arguments,
            "--checkpoint-interval",
            CHECKPOINT_SUPERSTEP,
            "--min-superstep-ms",
            80);
    JobStatus beforeCrash =
        cluster.awaitStatus(
            jobId,
            status -> status.superstep() >= KILL_SUPERSTEP && status.checkpointSuperstep() != null);
    String lostWorker = beforeCrash.partitions().get(10).worker();
    List<Integer> lostPartitions =
        beforeCrash.partitions().stream()
            .filter(partition -> lostWorker.equals(partition.worker()))
            .map(Partition::id)
            .toList();
    cluster.destroyProcess(lostWorker);
    AtomicReference<JobStatus> previous = new AtomicReference<>(beforeCrash);
    cluster.awaitStatus(
        jobId,
        status -> {
          assertProgressIsMonotonic(previous.getAndSet(status), status, lostPartitions);
          return status.state() == JobState.COMPLETED;
        });

    assertThat(new JobOutput(output).computeHash())
        .isEqualTo(new JobOutput(expectedOutput).computeHash());
    assertThat(
            previous.get().partitions().stream()
                .filter(
                    partition ->
                        partition.computeCount()
                            != expected.partitions().get(partition.id()).computeCount()))
        .allMatch(partition -> partition.computeCount() > expected.superstep() + 1)
        .extracting(Partition::id)
        .isEqualTo(lostPartitions);

    Map<String, Long> breakdown = previous.get().timeBreakdownMs();
    assertThat(List.of("import", "load", "supersteps", "output"))
        .allMatch(name -> breakdown.get(name) > 0);
    assertThat(breakdown.values().stream().mapToLong(Long::longValue).sum())
        .isEqualTo(
            cluster.createClient().getEvents(jobId).getLast().getLong("time_ms")
                - beforeCrash.submitTimeMs());
    List<JobEvent> events =
        cluster
            .runOnCluster("job", "events", jobId, "--json", "--follow")
            .requireSuccess()
            .stdout()
            .lines()
            .map(line -> new JobEvent(JsonParser.parseString(line).getAsJsonObject()))
            .toList();
    assertThat(filterEvents(events, "superstep_completed").map(event -> event.getLong("superstep")))
        .isEqualTo(LongStream.rangeClosed(0, expected.superstep()).boxed().toList());
    assertThat(filterEvents(events, "worker_lost").map(event -> event.getPartitions("partitions")))
        .containsExactly(lostPartitions);
    assertThat(
            filterEvents(events, "recovery_started")
                .map(event -> event.getLong("checkpoint_superstep")))
        .containsExactly((long) CHECKPOINT_SUPERSTEP);
    assertThat(
            filterEvents(events, "recovery_completed")
                .map(event -> event.getPartitions("recomputed_partitions")))
        .containsExactly(lostPartitions);
    assertThat(events.getLast().getString("state")).isEqualTo("COMPLETED");
  }

  private static void assertProgressIsMonotonic(
      JobStatus earlier, JobStatus later, List<Integer> lostPartitions) {
    assertThat(later.superstep()).isGreaterThanOrEqualTo(earlier.superstep());
    for (Partition partition : earlier.partitions()) {
      if (!lostPartitions.contains(partition.id())) {
        assertThat(later.partitions().get(partition.id()).completedSuperstep())
            .as("partition %d", partition.id())
            .isGreaterThanOrEqualTo(partition.completedSuperstep());
      }
    }
  }

  private static Stream<JobEvent> filterEvents(List<JobEvent> events, String type) {
    return events.stream().filter(event -> event.getType().equals(type));
  }
}
