package org.lorvik.testing.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Output bytes depend on the graph, the program and the partition count, and on nothing else. */
final class DeterminismTest {
  @TempDir private Path directory;

  @Test
  void outputIsIndependentOfWorkersThreadsAndLineOrder() throws Exception {
    List<String> lines = TestGraphs.createLayeredEdges();
    Path input = Files.write(directory.resolve("edges.txt"), lines);
    Collections.shuffle(lines, new Random(2));
    Path shuffledInput = Files.createDirectory(directory.resolve("shuffled"));
    Files.write(shuffledInput.resolve("a"), lines.subList(0, 7));
    Files.write(shuffledInput.resolve("b"), lines.subList(7, 9000));
    Files.write(shuffledInput.resolve("c"), lines.subList(9000, lines.size()));

    try (TestCluster cluster =
        TestCluster.startCluster(
            directory.resolve("cluster"), 1, "--threads", 1, "--worker-memory", "512M")) {
      Map<String, String> expected = TestGraphs.hashOutputs(cluster, input, 1);
      assertThat(expected.values()).doesNotHaveDuplicates();
      cluster.addWorkers(4, "--threads", 3);
      assertThat(TestGraphs.hashOutputs(cluster, input, 5)).isEqualTo(expected);
      assertThat(TestGraphs.hashOutputs(cluster, shuffledInput, 5)).isEqualTo(expected);
      // These workers never use C2, which is cheaper and also varies the compiled code.
      try (RunningCommand command =
          RunningCommand.startWithEnvironment(
              Map.of("LORVIK_WORKER_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1"),
              "cluster",
              "add-workers",
              "--cluster",
              cluster.getDirectory(),
              "--count",
              11,
              "--threads",
              2)) {
        command.awaitExit().requireSuccess();
      }
      assertThat(TestGraphs.hashOutputs(cluster, input, 16)).isEqualTo(expected);
    }
  }
}
