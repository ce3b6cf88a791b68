package org.lorvik.testing.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.lorvik.client.JobStatus;

/** Seeded input graphs, and the arguments that run each algorithm on them. */
final class TestGraphs {
  static final List<String> ALGORITHMS = List.of("pagerank", "sssp", "cdlp", "wcc", "bfs");

  /** Published graphs and results. Tests that need them are skipped if it is absent. */
  static final Path DATA_DIRECTORY = Path.of("../../shared/data").toAbsolutePath().normalize();

  /** Every algorithm runs at least this many supersteps on the layered graph. */
  static final int LAYER_COUNT = 40;

  private static final int LAYER_SIZE = 100;

  /** The smallest id, so that its component label also has to cross every layer. */
  private static final long SOURCE_ID = Long.MIN_VALUE;

  private TestGraphs() {}

  /**
   * Returns weighted edges within layers and between adjacent ones. Ids are random, so that every
   * superstep involves every partition, and each layer has a hub.
   */
  static List<String> createLayeredEdges() {
    Random random = new Random(1);
    long[] ids = random.longs(LAYER_COUNT * LAYER_SIZE).toArray();
    ids[0] = SOURCE_ID;
    List<String> lines = new ArrayList<>();
    for (int source = 0; source < ids.length - LAYER_SIZE; source++) {
      int layerStart = source - source % LAYER_SIZE;
      lines.add(ids[source] + " " + ids[layerStart + LAYER_SIZE] + " " + random.nextDouble());
      for (int remaining = random.nextInt(12); remaining > 0; remaining--) {
        int target = layerStart + random.nextInt(2 * LAYER_SIZE);
        lines.add(ids[source] + " " + ids[target] + " " + random.nextDouble());
      }
    }
    return lines;
  }

  static List<Object> getLayeredArguments(String algorithm) {
    return switch (algorithm) {
      case "pagerank", "cdlp" ->
          List.of(algorithm, "--partitions", 24, "--iterations", LAYER_COUNT);
      case "sssp", "bfs" -> List.of(algorithm, "--partitions", 24, "--source", SOURCE_ID);
      default -> List.of(algorithm, "--partitions", 24);
    };
  }

  /** Returns the arguments of a job that runs until it is cancelled. */
  static List<Object> getEndlessArguments() {
    return List.of("pagerank", "--iterations", 1_000_000, "--min-superstep-ms", 20);
  }

  static Path writeTriangle(Path directory) throws IOException {
    return Files.writeString(directory.resolve("triangle.txt"), "1 2\n2 3\n3 1\n");
  }

  /** Runs every algorithm on the layered graph, and requires {@code workerCount} owners. */
  static Map<String, String> hashOutputs(TestCluster cluster, Path input, int workerCount)
      throws Exception {
    Map<String, String> hashes = new TreeMap<>();
    for (String algorithm : TestGraphs.ALGORITHMS) {
      Path output = Files.createTempDirectory(input.getParent(), algorithm);
      JobStatus status =
          cluster.awaitCompletion(
              cluster.submitJob(input, output, TestGraphs.getLayeredArguments(algorithm)));
      assertThat(status.partitions().stream().map(JobStatus.Partition::worker).distinct())
          .hasSize(workerCount);
      hashes.put(algorithm, new JobOutput(output).computeHash());
    }
    return hashes;
  }
}
