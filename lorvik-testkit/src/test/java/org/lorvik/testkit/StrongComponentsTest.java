package org.lorvik.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jgrapht.Graph;
import org.jgrapht.Graphs;
import org.jgrapht.alg.connectivity.KosarajuStrongConnectivityInspector;
import org.jgrapht.graph.DefaultEdge;
import org.jgrapht.graph.DirectedPseudograph;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.algorithms.StrongComponents;

/** scc against JGraphT. */
class StrongComponentsTest {
  private static LocalResult assertComponents(
      Graph<Long, DefaultEdge> graph, Function<LocalJob, LocalResult> run) {
    LocalJob job = LocalJob.forProgram(StrongComponents.class);
    graph.vertexSet().forEach(job::addVertex);
    graph
        .edgeSet()
        .forEach(edge -> job.addEdge(graph.getEdgeSource(edge), graph.getEdgeTarget(edge)));
    Map<Long, Long> expected = new TreeMap<>();
    for (Set<Long> component :
        new KosarajuStrongConnectivityInspector<>(graph).stronglyConnectedSets()) {
      long smallestId = Collections.min(component);
      component.forEach(id -> expected.put(id, smallestId));
    }

    LocalResult result = run.apply(job);

    assertThat(result.getLongValues()).isEqualTo(expected);
    return result;
  }

  /** Most edges are short, which gives many components, and chains of them. */
  private static Graph<Long, DefaultEdge> createGraph(Random random) {
    Graph<Long, DefaultEdge> graph = new DirectedPseudograph<>(DefaultEdge.class);
    int vertexCount = 1 + random.nextInt(120);
    graph.addVertex(Long.MAX_VALUE);
    for (int count = random.nextInt(3 * vertexCount); count >= 0; count--) {
      long source = random.nextInt(vertexCount) - 9L;
      Graphs.addEdgeWithVertices(
          graph,
          source,
          random.nextInt(20) == 0 ? random.nextInt(vertexCount) : source + random.nextInt(-2, 4));
    }
    return graph;
  }

  @Property(tries = 60, seed = "3")
  void labelIsSmallestIdForAnySequentialSize(@ForAll Random random) {
    assertComponents(
        createGraph(random),
        job ->
            job.setPartitionCount(1 + random.nextInt(7))
                .setClustered(random.nextInt(4) == 0)
                .setParameter("sequential_size", new int[] {0, 1, 1, 20, 100}[random.nextInt(5)])
                .runJob());
  }

  @Property(tries = 3, seed = "4")
  void labelsSurviveCrashes(@ForAll Random random) {
    assertComponents(
        createGraph(random), job -> job.setParameter("sequential_size", 10).assertDeterministic());
  }

  /**
   * With a step of 1, removing a component divides the chain. With 9, a round removes only a few.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 9})
  void longChainOfCyclesNeedsFewSupersteps(int maxStep) {
    Graph<Long, DefaultEdge> graph = new DirectedPseudograph<>(DefaultEdge.class);
    for (long id = 0; id < 6000; id += 2) {
      Graphs.addEdgeWithVertices(graph, id, id + 1);
      Graphs.addEdgeWithVertices(graph, id + 1, id);
      for (int step = 1; step <= maxStep; step += 4) {
        Graphs.addEdgeWithVertices(graph, id, id + 2L * step);
      }
    }

    LocalResult result =
        assertComponents(graph, job -> job.setParameter("sequential_size", 100).runJob());

    assertThat(result.getSuperstepCount()).isLessThan(400);
  }
}
