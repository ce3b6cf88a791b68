package org.lorvik.algorithms;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.lorvik.algorithms.InMemoryJob.runProgram;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.jgrapht.Graph;
import org.jgrapht.alg.shortestpath.DijkstraShortestPath;
import org.jgrapht.graph.DefaultWeightedEdge;
import org.jgrapht.graph.DirectedWeightedPseudograph;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AlgorithmsTest {
  private static final int VERTEX_COUNT = 25;

  /** Has dangling vertices, zero weights, parallel edges and self-loops. */
  private static TestGraph createRandomGraph(Random random) {
    TestGraph graph = new TestGraph();
    for (long id = 0; id < VERTEX_COUNT; id++) {
      graph.ids.add(id);
      for (int count = random.nextInt(5); count > 0; count--) {
        graph.addEdge(id, random.nextInt(VERTEX_COUNT), random.nextInt(4) * random.nextDouble());
      }
    }
    return graph;
  }

  private static Graph<Long, DefaultWeightedEdge> convertGraph(TestGraph graph) {
    var reference =
        new DirectedWeightedPseudograph<Long, DefaultWeightedEdge>(DefaultWeightedEdge.class);
    graph.ids.forEach(reference::addVertex);
    for (TestGraph.Edge edge : graph.edges) {
      reference.setEdgeWeight(reference.addEdge(edge.source(), edge.target()), edge.weight());
    }
    return reference;
  }

  @Property(tries = 50, seed = "4")
  void weightedRanksMatchIndependentImplementation(@ForAll Random random) throws Exception {
    TestGraph graph = createRandomGraph(random);
    Map<String, String> parameters =
        Map.of("weighted", "true", "damping", "0.6", "iterations", "7");

    Map<Long, Number> ranks = runProgram("pagerank", graph, parameters).getOutput();

    // The reference divides by a total weight of 0, so it gets no zero-weight edges.
    graph.edges.removeIf(edge -> edge.weight() == 0);
    var reference = new org.jgrapht.alg.scoring.PageRank<>(convertGraph(graph), 0.6, 7, 1e-300);
    for (long id : graph.ids) {
      assertThat((Double) ranks.get(id)).isCloseTo(reference.getVertexScore(id), within(1e-14));
    }
  }

  @Property(tries = 50, seed = "1")
  void multiSourceDistancesMatchDijkstra(@ForAll Random random) throws Exception {
    TestGraph graph = createRandomGraph(random);
    var dijkstra = new DijkstraShortestPath<>(convertGraph(graph));

    Map<Long, Number> distances = runProgram("sssp", graph, Map.of("source", "3, 7,3")).getOutput();

    for (long id : graph.ids) {
      double expected = Math.min(dijkstra.getPathWeight(3L, id), dijkstra.getPathWeight(7L, id));
      assertThat((Double) distances.get(id)).isCloseTo(expected, within(1e-12));
    }
  }

  @Property(tries = 50, seed = "2")
  void personalisedWeightedRanksSolveTheLinearSystem(@ForAll Random random) throws Exception {
    TestGraph graph = createRandomGraph(random);
    Map<String, String> parameters =
        Map.of("source", "3,7", "weighted", "true", "damping", "0.7", "tolerance", "1e-13");

    Map<Long, Number> ranks = runProgram("pagerank", graph, parameters).getOutput();

    Map<Long, Double> totalWeights =
        graph.edges.stream()
            .collect(Collectors.toMap(TestGraph.Edge::source, TestGraph.Edge::weight, Double::sum));
    double[] inflows = new double[VERTEX_COUNT];
    double teleportedRank = 1;
    for (TestGraph.Edge edge : graph.edges) {
      if (edge.weight() > 0) {
        double probability = 0.7 * edge.weight() / totalWeights.get(edge.source());
        double flow = probability * ranks.get(edge.source()).doubleValue();
        inflows[(int) edge.target()] += flow;
        teleportedRank -= flow;
      }
    }
    inflows[3] += teleportedRank / 2;
    inflows[7] += teleportedRank / 2;
    for (long id : graph.ids) {
      assertThat((Double) ranks.get(id)).isCloseTo(inflows[(int) id], within(1e-12));
    }
  }

  @Test
  void pageRankStopsAtTheFirstLimit() throws Exception {
    TestGraph graph = createRandomGraph(new Random(1));
    InMemoryJob fixed = runProgram("pagerank", graph, Map.of("iterations", "5"));
    InMemoryJob limited =
        runProgram("pagerank", graph, Map.of("iterations", "5", "tolerance", "1e-12"));
    InMemoryJob converged =
        runProgram("pagerank", graph, Map.of("iterations", "500", "tolerance", "1e-3"));

    assertThat(fixed.outputWriteSupersteps).containsExactly(4, 5);
    assertThat(fixed.summary).containsEntry("converged", "false").isEqualTo(limited.summary);
    assertThat(fixed.getOutput()).isEqualTo(limited.getOutput());
    assertThat(converged.summary).containsEntry("converged", "true");
    assertThat(Integer.parseInt(converged.summary.get("iterations"))).isBetween(6, 50);
    assertThat(runProgram("pagerank", graph, Map.of("iterations", "0")).getOutput().values())
        .containsOnly(1.0 / VERTEX_COUNT);
  }

  @Test
  void labelPropagationReportsOscillation() throws Exception {
    assertThat(runProgram("cdlp", new TestGraph().addEdge(1, 2, 1), Map.of()).summary)
        .isEqualTo(Map.of("converged", "false", "iterations", "10", "changed_vertex_count", "2"));
  }

  @ParameterizedTest
  @CsvSource({
    "pagerank, damping, 1, parameter 'damping' must be",
    "pagerank, tolerance, NaN, parameter 'tolerance' must be",
    "pagerank, weighted, yes, parameter 'weighted' must be",
    "pagerank, weighted, true, negative weight",
    "cdlp, iterations, -1, parameter 'iterations' must be",
    "sssp, source, 1, negative weight",
    "bfs, source, 9, missing source 9",
  })
  void rejectsInvalidParameter(String name, String key, String value, String expectedMessage) {
    TestGraph graph = new TestGraph().addEdge(1, 2, -1);
    assertThatThrownBy(() -> runProgram(name, graph, Map.of(key, value)))
        .cause()
        .hasMessageContaining(expectedMessage);
  }

  @Property(tries = 300, seed = "3")
  void modeIsTheSmallestMostFrequentLabel(
      @ForAll Random random, @ForAll @IntRange(min = 2, max = 400) int maxDistinctCount) {
    ModeFinder finder = new ModeFinder(maxDistinctCount);
    for (int row = 0; row < 20; row++) {
      long[] pool = random.longs(1 + random.nextInt(1 << random.nextInt(9))).toArray();
      pool[0] = 0;
      List<Long> labels =
          random
              .ints(random.nextInt(1 << random.nextInt(10)), 0, pool.length)
              .mapToObj(index -> pool[index])
              .toList();
      long expected =
          Set.copyOf(labels).stream()
              .min(
                  Comparator.<Long>comparingInt(label -> -Collections.frequency(labels, label))
                      .thenComparing(Comparator.naturalOrder()))
              .orElse(0L);
      assertThat(finder.findMode(new InMemoryJob.ListMessages(labels), 0)).isEqualTo(expected);
    }
  }
}
