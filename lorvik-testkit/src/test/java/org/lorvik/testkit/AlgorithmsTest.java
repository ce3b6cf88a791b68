package org.lorvik.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jgrapht.Graph;
import org.jgrapht.alg.shortestpath.DijkstraShortestPath;
import org.jgrapht.graph.DefaultWeightedEdge;
import org.jgrapht.graph.DirectedWeightedPseudograph;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lorvik.algorithms.Algorithms;

/** The built-in programs on the engine, against JGraphT and against their defining equations. */
class AlgorithmsTest {
  private static final int VERTEX_COUNT = 25;

  private record Edge(long source, long target, double weight) {}

  /** Leaves dangling vertices, and has zero weights, parallel edges and self-loops. */
  private static List<Edge> createRandomEdges(Random random) {
    List<Edge> edges = new ArrayList<>();
    for (long id = 0; id < VERTEX_COUNT; id++) {
      for (int count = random.nextInt(5); count > 0; count--) {
        edges.add(
            new Edge(id, random.nextInt(VERTEX_COUNT), random.nextInt(4) * random.nextDouble()));
      }
    }
    return edges;
  }

  private static Graph<Long, DefaultWeightedEdge> createReferenceGraph(List<Edge> edges) {
    var reference =
        new DirectedWeightedPseudograph<Long, DefaultWeightedEdge>(DefaultWeightedEdge.class);
    LongStream.range(0, VERTEX_COUNT).forEach(reference::addVertex);
    for (Edge edge : edges) {
      reference.setEdgeWeight(reference.addEdge(edge.source(), edge.target()), edge.weight());
    }
    return reference;
  }

  private static LocalResult runProgram(
      String name, List<Edge> edges, Map<String, String> parameters) {
    LocalJob job = LocalJob.forProgram(Algorithms.findProgramClass(name).orElseThrow());
    LongStream.range(0, VERTEX_COUNT).forEach(job::addVertex);
    edges.forEach(edge -> job.addEdge(edge.source(), edge.target(), edge.weight()));
    parameters.forEach(job::setParameter);
    return job.runJob();
  }

  @Property(tries = 50, seed = "4")
  void weightedRanksMatchIndependentImplementation(@ForAll Random random) {
    List<Edge> edges = createRandomEdges(random);
    Map<String, String> parameters =
        Map.of("weighted", "true", "damping", "0.6", "iterations", "7");

    // A tolerance below the rounding error selects messages of full precision.
    Map<String, String> fullPrecisionParameters = new HashMap<>(parameters);
    fullPrecisionParameters.put("tolerance", "1e-300");

    Map<Long, Double> ranks = runProgram("pagerank", edges, parameters).getDoubleValues();
    Map<Long, Double> fullPrecisionRanks =
        runProgram("pagerank", edges, fullPrecisionParameters).getDoubleValues();

    // The reference divides by a total weight of 0, so it gets no zero-weight edges.
    edges.removeIf(edge -> edge.weight() == 0);
    var reference =
        new org.jgrapht.alg.scoring.PageRank<>(createReferenceGraph(edges), 0.6, 7, 1e-300);
    for (long id = 0; id < VERTEX_COUNT; id++) {
      assertThat(ranks.get(id)).isCloseTo(reference.getVertexScore(id), withinPercentage(1e-9));
      assertThat(fullPrecisionRanks.get(id)).isCloseTo(reference.getVertexScore(id), within(1e-14));
    }
  }

  @Property(tries = 50, seed = "1")
  void multiSourceDistancesMatchDijkstra(@ForAll Random random) {
    List<Edge> edges = createRandomEdges(random);
    var dijkstra = new DijkstraShortestPath<>(createReferenceGraph(edges));

    Map<Long, Double> distances =
        runProgram("sssp", edges, Map.of("source", "3, 7,3")).getDoubleValues();

    for (long id = 0; id < VERTEX_COUNT; id++) {
      double expected = Math.min(dijkstra.getPathWeight(3L, id), dijkstra.getPathWeight(7L, id));
      assertThat(distances.get(id)).isCloseTo(expected, within(1e-12));
    }
  }

  @Property(tries = 50, seed = "2")
  void personalisedWeightedRanksSolveTheLinearSystem(@ForAll Random random) {
    List<Edge> edges = createRandomEdges(random);
    Map<String, String> parameters =
        Map.of("source", "3,7", "weighted", "true", "damping", "0.7", "tolerance", "1e-13");

    Map<Long, Double> ranks = runProgram("pagerank", edges, parameters).getDoubleValues();

    Map<Long, Double> totalWeights =
        edges.stream().collect(Collectors.toMap(Edge::source, Edge::weight, Double::sum));
    double[] inflows = new double[VERTEX_COUNT];
    double teleportedRank = 1;
    for (Edge edge : edges) {
      if (edge.weight() > 0) {
        double probability = 0.7 * edge.weight() / totalWeights.get(edge.source());
        double flow = probability * ranks.get(edge.source());
        inflows[(int) edge.target()] += flow;
        teleportedRank -= flow;
      }
    }
    inflows[3] += teleportedRank / 2;
    inflows[7] += teleportedRank / 2;
    for (long id = 0; id < VERTEX_COUNT; id++) {
      assertThat(ranks.get(id)).isCloseTo(inflows[(int) id], within(1e-12));
    }
  }

  @Test
  void pageRankStopsIfRoundingErrorExceedsTolerance() {
    LocalJob job = LocalJob.forProgram(Algorithms.findProgramClass("pagerank").orElseThrow());
    for (int page = 1; page <= 2000; page++) {
      job.addEdge(page, 0).addEdge(0, page);
    }

    LocalResult result = job.setParameter("tolerance", 1e-17).setPartitionCount(1).runJob();

    assertThat(result.getSummary())
        .containsEntry("converged", "false")
        .containsEntry("iterations", "494");
    assertThat(result.getDoubleValues().get(0L))
        .isCloseTo((0.85 + 0.15 / 2001) / 1.85, within(1e-12));
  }

  @Test
  void pageRankStopsAtTheFirstLimit() {
    List<Edge> edges = createRandomEdges(new Random(1));
    LocalResult fixed = runProgram("pagerank", edges, Map.of("iterations", "5"));
    LocalResult limited =
        runProgram("pagerank", edges, Map.of("iterations", "5", "tolerance", "1e-9"));
    LocalResult converged =
        runProgram("pagerank", edges, Map.of("iterations", "500", "tolerance", "1e-3"));

    assertThat(fixed.getSummary())
        .containsEntry("converged", "false")
        .isEqualTo(limited.getSummary());
    assertThat(fixed.getDoubleValues()).isEqualTo(limited.getDoubleValues());
    assertThat(converged.getSummary()).containsEntry("converged", "true");
    assertThat(Integer.parseInt(converged.getSummary().get("iterations"))).isBetween(6, 50);
    assertThat(runProgram("pagerank", edges, Map.of("iterations", "0")).getDoubleValues().values())
        .containsOnly(1.0 / VERTEX_COUNT);
  }

  @Test
  void labelPropagationReportsOscillation() {
    assertThat(runProgram("cdlp", List.of(new Edge(1, 2, 1)), Map.of()).getSummary())
        .containsAllEntriesOf(
            Map.of("converged", "false", "iterations", "10", "changed_vertex_count", "2"));
  }

  @ParameterizedTest
  @CsvSource({
    "pagerank, damping, 1, parameter 'damping' must be",
    "pagerank, tolerance, NaN, parameter 'tolerance' must be",
    "pagerank, weighted, yes, parameter 'weighted' must be",
    "pagerank, weighted, true, negative weight",
    "cdlp, iterations, -1, parameter 'iterations' must be",
    "sssp, source, 1, negative weight",
    "bfs, source, 99, the source vertex '99' is not in the graph",
  })
  void rejectsInvalidParameter(String name, String key, String value, String expectedMessage) {
    List<Edge> edges = List.of(new Edge(1, 2, -1));
    assertThatThrownBy(() -> runProgram(name, edges, Map.of(key, value)))
        .isInstanceOf(LocalJobException.class)
        .hasMessageContaining(expectedMessage);
  }
}
