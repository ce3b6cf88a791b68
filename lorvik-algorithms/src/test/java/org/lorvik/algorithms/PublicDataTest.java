package org.lorvik.algorithms;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.lorvik.algorithms.InMemoryJob.runProgram;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PublicDataTest {
  @ParameterizedTest
  @CsvSource({
    "pagerank, pr/dir-input, pr/dir-output, iterations, 14",
    "pagerank, pr/undir-input, pr/undir-output, iterations, 26",
    "pagerank, example/example-directed-input, example/example-directed-PR, iterations, 2",
    "pagerank, example/example-undirected-input, example/example-undirected-PR, iterations, 2",
    "cdlp, cdlp/dir-input, cdlp/dir-output, iterations, 5",
    "cdlp, cdlp/undir-input, cdlp/undir-output, iterations, 5",
    "cdlp, example/example-directed-input, example/example-directed-CDLP, iterations, 2",
    "cdlp, example/example-undirected-input, example/example-undirected-CDLP, iterations, 2",
    "bfs, bfs/dir-input, bfs/dir-output, source, 1",
    "bfs, bfs/undir-input, bfs/undir-output, source, 1",
    "bfs, example/example-directed-input, example/example-directed-BFS, source, 1",
    "bfs, example/example-undirected-input, example/example-undirected-BFS, source, 2",
    "wcc, wcc/dir-input, wcc/dir-output, ,",
    "wcc, wcc/undir-input, wcc/undir-output, ,",
    "wcc, example/example-directed-input, example/example-directed-WCC, ,",
    "wcc, example/example-undirected-input, example/example-undirected-WCC, ,",
    "sssp, sssp/dir-input, sssp/dir-output, source, 1",
    "sssp, sssp/undir-input, sssp/undir-output, source, 1",
    "sssp, example/example-directed, example/example-directed-SSSP, source, 1",
    "sssp, example/example-undirected, example/example-undirected-SSSP, source, 2",
  })
  void matchesGraphalytics(String name, String input, String output, String key, String value)
      throws Exception {
    TestGraph graph =
        name.equals("sssp")
            ? TestGraph.readWeightedGraph("graphalytics/" + input, input.contains("undir"))
            : TestGraph.readAdjacencyLists("graphalytics/" + input);
    Map<Long, Number> actual =
        runProgram(name, graph, key == null ? Map.of() : Map.of(key, value)).getOutput();

    List<String[]> expectedRows = TestGraph.readRows("graphalytics/" + output).toList();
    assertThat(actual).hasSameSizeAs(expectedRows);
    Map<String, Long> smallestIds = new HashMap<>();
    expectedRows.forEach(row -> smallestIds.merge(row[1], Long.parseLong(row[0]), Math::min));
    for (String[] row : expectedRows) {
      Number result = actual.get(Long.parseLong(row[0]));
      if (result instanceof Double number) {
        assertThat(number).isCloseTo(Double.valueOf(row[1]), withinPercentage(0.01));
      } else {
        assertThat(result)
            .isEqualTo(name.equals("wcc") ? smallestIds.get(row[1]) : Long.valueOf(row[1]));
      }
    }
  }

  @Test
  void matchesIndependentValuesOnWebCrawl() throws Exception {
    TestGraph graph = TestGraph.readAdjacencyLists("cnr-2000/cnr-2000.tsv.gz");

    Map<Long, Number> ranks = runProgram("pagerank", graph, Map.of()).getOutput();
    assertThat((Double) ranks.get(60595L)).isCloseTo(1.763944832e-02, withinPercentage(1e-7));
    assertThat((Double) ranks.get(285152L)).isCloseTo(7.454584453e-03, withinPercentage(1e-7));
    assertThat(Set.copyOf(runProgram("cdlp", graph, Map.of()).getOutput().values()))
        .hasSize(28_669);
    assertThat(Set.copyOf(runProgram("wcc", graph, Map.of()).getOutput().values()))
        .containsExactly(0L);
    assertThat(runProgram("bfs", graph, Map.of("source", "0")).getOutput().values())
        .filteredOn(depth -> depth.longValue() != Long.MAX_VALUE)
        .hasSize(311);
  }
}
