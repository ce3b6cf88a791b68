package org.lorvik.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.Random;
import org.jgrapht.Graph;
import org.jgrapht.Graphs;
import org.jgrapht.graph.DefaultEdge;
import org.jgrapht.graph.DirectedPseudograph;
import org.jgrapht.graph.EdgeReversedGraph;
import org.jgrapht.traverse.BreadthFirstIterator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.algorithms.HarmonicCentrality;

/** harmonic against breadth-first searches. */
class HarmonicCentralityTest {
  private static final int VERTEX_COUNT = 600;

  private final Graph<Long, DefaultEdge> graph = new DirectedPseudograph<>(DefaultEdge.class);
  private final LocalJob job = LocalJob.forProgram(HarmonicCentrality.class);

  HarmonicCentralityTest() {
    Random random = new Random(5);
    for (int count = 0; count < 3 * VERTEX_COUNT; count++) {
      long source = random.nextInt(VERTEX_COUNT);
      long target = random.nextInt(1 + random.nextInt(VERTEX_COUNT));
      Graphs.addEdgeWithVertices(graph, source, target);
      job.addEdge(source, target, 1 + random.nextInt(3));
    }
  }

  private double computeExactValue(long id) {
    var search = new BreadthFirstIterator<>(new EdgeReversedGraph<>(graph), id);
    double sum = 0;
    for (search.next(); search.hasNext(); ) {
      sum += 1.0 / search.getDepth(search.next());
    }
    return sum;
  }

  /** The tolerance is three standard errors of a counter. */
  @ParameterizedTest
  @ValueSource(ints = {16, 64, 1024})
  void estimatesAreCloseToExactValues(int registerCount) {
    Map<Long, Double> estimates =
        job.setParameter("registers", registerCount).runJob().getDoubleValues();

    double errorSum = 0;
    double exactSum = 0;
    for (long id : graph.vertexSet()) {
      double exact = computeExactValue(id);
      assertThat(estimates.get(id)).isBetween(0.0, 3 * exact);
      errorSum += Math.abs(estimates.get(id) - exact);
      exactSum += exact;
    }
    assertThat(errorSum / exactSum).isLessThan(3 * 1.04 / Math.sqrt(registerCount));
  }

  @Test
  void estimatesDependOnSeedButNotOnPartitionsOrCrashes() {
    Map<Long, Double> expected =
        job.setParameter("registers", 128).assertDeterministic().getDoubleValues();

    assertThat(job.setPartitionCount(7).setClustered(true).runJob().getDoubleValues())
        .isEqualTo(expected);
    assertThat(job.setSeed(1).runJob().getDoubleValues()).isNotEqualTo(expected);
  }

  @Test
  void registerCountMustBePowerOfTwo() {
    assertThatThrownBy(job.setParameter("registers", 100)::runJob)
        .hasMessageContaining("'registers' must be a power of 2");
  }
}
