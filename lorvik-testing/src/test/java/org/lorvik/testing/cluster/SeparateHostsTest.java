package org.lorvik.testing.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lorvik.client.JobStatus;

/** Workers with different addresses select the delivery and the encodings of separate machines. */
final class SeparateHostsTest {
  @TempDir private Path directory;

  @Test
  void outputEqualsThatOfOneHostWithAndWithoutCrash() throws Exception {
    Path input = Files.write(directory.resolve("edges.txt"), TestGraphs.createLayeredEdges());
    try (TestCluster cluster =
        TestCluster.startCluster(directory.resolve("cluster"), 1, "--threads", 1)) {
      Map<String, String> expectedHashes = TestGraphs.hashOutputs(cluster, input, 1);
      try (var _ = startWorker(cluster, "127.0.0.2");
          RunningCommand lostWorker = startWorker(cluster, "127.0.0.3")) {
        Polling.waitUntil("three workers are alive", () -> cluster.listLiveWorkers().size() == 3);
        assertThat(TestGraphs.hashOutputs(cluster, input, 3)).isEqualTo(expectedHashes);

        Path output = directory.resolve("output");
        List<Object> arguments = TestGraphs.getLayeredArguments("pagerank");
        String jobId =
            cluster.submitJob(
                input, output, arguments, "--min-superstep-ms", 150, "--checkpoint-interval", 100);
        cluster.awaitStatus(jobId, status -> status.superstep() >= 5);
        lostWorker.getHandle().destroyForcibly();
        JobStatus status = cluster.awaitCompletion(jobId);
        assertThat(status.partitions())
            .anyMatch(partition -> partition.computeCount() > status.superstep() + 1);
        assertThat(new JobOutput(output).computeHash()).isEqualTo(expectedHashes.get("pagerank"));
      }
    }
  }

  private RunningCommand startWorker(TestCluster cluster, String host) throws IOException {
    return RunningCommand.startCommand(
        "worker",
        List.of("--cluster", cluster.getDirectory()),
        List.of("--data-directory", directory.resolve(host)),
        List.of("--id", host, "--host", host, "--threads", 1));
  }
}
