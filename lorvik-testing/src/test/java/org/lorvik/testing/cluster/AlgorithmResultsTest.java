package org.lorvik.testing.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.lorvik.testing.cluster.TestGraphs.DATA_DIRECTORY;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the algorithms' results on real processes with published values. */
final class AlgorithmResultsTest {
  @TempDir private static Path sharedDirectory;
  private static TestCluster cluster;
  private static Path cnrGraph;

  @TempDir private Path directory;

  @BeforeAll
  static void startCluster() throws Exception {
    assumeTrue(Files.isDirectory(DATA_DIRECTORY), DATA_DIRECTORY + " is absent");
    cluster = TestCluster.startCluster(sharedDirectory.resolve("cluster"), 3, "--threads", 2);
    cnrGraph = sharedDirectory.resolve("cnr");
    cluster
        .runOnCluster(
            "import",
            "--input",
            DATA_DIRECTORY.resolve("cnr-2000/cnr-2000.tsv.gz"),
            "--output",
            cnrGraph)
        .requireSuccess();
  }

  @AfterAll
  static void stopCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "pagerank --iterations 14, pr/dir-input, pr/dir-output",
    "pagerank --iterations 26 --undirected, pr/undir-input, pr/undir-output",
    "bfs --source 1, bfs/dir-input, bfs/dir-output",
    "bfs --source 1 --undirected, bfs/undir-input, bfs/undir-output",
    "cdlp --iterations 5, cdlp/dir-input, cdlp/dir-output",
    "cdlp --iterations 5 --undirected, cdlp/undir-input, cdlp/undir-output",
    "wcc, wcc/dir-input, wcc/dir-output",
    "wcc --undirected, wcc/undir-input, wcc/undir-output",
    "sssp --source 1, sssp/dir-input, sssp/dir-output",
    "sssp --source 1 --undirected, sssp/undir-input, sssp/undir-output",
    "pagerank --iterations 2, example/example-directed, example/example-directed-PR",
    "bfs --source 1, example/example-directed, example/example-directed-BFS",
    "cdlp --iterations 2, example/example-directed, example/example-directed-CDLP",
    "wcc, example/example-directed, example/example-directed-WCC",
    "sssp --source 1, example/example-directed, example/example-directed-SSSP",
    "pagerank --iterations 2 --undirected, example/example-undirected,"
        + " example/example-undirected-PR",
    "bfs --source 2 --undirected, example/example-undirected, example/example-undirected-BFS",
    "cdlp --iterations 2 --undirected, example/example-undirected, example/example-undirected-CDLP",
    "wcc --undirected, example/example-undirected, example/example-undirected-WCC",
    "sssp --source 2 --undirected, example/example-undirected, example/example-undirected-SSSP"
  })
  void matchesGraphalytics(String argumentText, String inputName, String expectedName)
      throws Exception {
    List<String> arguments = List.of(argumentText.split(" ", -1));
    Path root = DATA_DIRECTORY.resolve("graphalytics");
    Path edgeFile = root.resolve(inputName + ".e");
    Path vertexFile = root.resolve(inputName + ".v");
    if (!Files.exists(edgeFile)) {
      edgeFile = directory.resolve("edges");
      vertexFile = directory.resolve("vertices");
      convertAdjacencyLists(
          root.resolve(inputName), arguments.contains("--undirected"), edgeFile, vertexFile);
    }
    Map<Long, String> actual =
        cluster
            .runJob(
                edgeFile,
                directory.resolve("output"),
                arguments,
                "--vertex-file",
                vertexFile,
                "--partitions",
                5)
            .readValues();

    Map<Long, String> expected = new TreeMap<>();
    readRows(root.resolve(expectedName))
        .forEach(row -> expected.put(Long.parseLong(row[0]), row[1]));
    assertThat(actual.keySet()).isNotEmpty().isEqualTo(expected.keySet());
    switch (arguments.getFirst()) {
      case "pagerank", "sssp" ->
          expected.forEach(
              (id, value) ->
                  assertThat(Double.parseDouble(actual.get(id)))
                      .as("vertex %d", id)
                      .isCloseTo(Double.parseDouble(value), withinPercentage(1e-2)));
      case "wcc" -> {
        Map<String, String> smallestIds = new HashMap<>();
        expected.replaceAll((id, label) -> smallestIds.computeIfAbsent(label, _ -> id.toString()));
        assertThat(actual).isEqualTo(expected);
      }
      default -> assertThat(actual).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({"20, 1.763944832e-02, 7.454584453e-03", "200, 1.777188417e-02, 7.504872533e-03"})
  void ranksCnr(int iterationCount, double firstRank, double secondRank) throws Exception {
    Map<Long, String> ranks = runOnCnr("pagerank", "--iterations", iterationCount);
    assertThat(Double.parseDouble(ranks.get(60595L))).isCloseTo(firstRank, withinPercentage(1e-7));
    assertThat(Double.parseDouble(ranks.get(285152L)))
        .isCloseTo(secondRank, withinPercentage(1e-7));
  }

  @ParameterizedTest
  @CsvSource({"10, 28669", "60, 27955"})
  void findsCommunitiesInCnr(int iterationCount, int labelCount) throws Exception {
    assertThat(new HashSet<>(runOnCnr("cdlp", "--iterations", iterationCount).values()).size())
        .isEqualTo(labelCount);
  }

  @Test
  void findsOneComponentInCnr() throws Exception {
    assertThat(new HashSet<>(runOnCnr("wcc").values())).containsExactly("0");
  }

  @ParameterizedTest
  @CsvSource({
    "bfs, 0, 311, 8",
    "bfs, 100000, 325557, 37",
    "sssp, 0, 311, 8",
    "sssp, 100000, 325557, 37"
  })
  void findsDistancesInCnr(String algorithm, long source, long reachedCount, double depth)
      throws Exception {
    var distances =
        runOnCnr(algorithm, "--source", source).values().stream()
            .mapToDouble(Double::parseDouble)
            .filter(distance -> distance < 0x1p63)
            .summaryStatistics();
    assertThat(distances.getCount()).isEqualTo(reachedCount);
    assertThat(distances.getMax()).isEqualTo(depth);
  }

  private Map<Long, String> runOnCnr(Object... arguments) throws Exception {
    Map<Long, String> values =
        cluster.runJob(cnrGraph, directory.resolve("output"), arguments).readValues();
    assertThat(values.size()).isEqualTo(325_557);
    return values;
  }

  /** An undirected adjacency list has each edge from both ends, and an edge list has it once. */
  private static void convertAdjacencyLists(
      Path input, boolean isUndirected, Path edgeFile, Path vertexFile) throws IOException {
    List<String[]> rows = readRows(input);
    List<String> edges = new ArrayList<>();
    for (String[] row : rows) {
      for (int index = 1; index < row.length; index++) {
        if (!isUndirected || Long.parseLong(row[0]) <= Long.parseLong(row[index])) {
          edges.add(row[0] + " " + row[index]);
        }
      }
    }
    Files.write(edgeFile, edges);
    Files.write(vertexFile, rows.stream().map(row -> row[0]).toList());
  }

  private static List<String[]> readRows(Path file) throws IOException {
    return Files.readAllLines(file).stream()
        .filter(line -> !line.isBlank())
        .map(line -> line.strip().split("\\s+"))
        .toList();
  }
}
