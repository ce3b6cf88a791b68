package com.example.clustering;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.lorvik.testkit.LocalJob;
import org.lorvik.testkit.LocalResult;

final class LocalClusteringTest {
  private final LocalJob triangleWithTail =
      LocalJob.forProgram(LocalClustering.class)
          .addEdge(1, 2)
          .addEdge(2, 3)
          .addEdge(3, 1)
          .addEdge(3, 4);

  @Test
  void countsBothDirectionsOfUndirectedEdges() {
    LocalResult result = triangleWithTail.setUndirected(true).assertDeterministic();

    assertEquals(Map.of(1L, 1.0, 2L, 1.0, 3L, 1.0 / 3, 4L, 0.0), result.getDoubleValues());
    assertEquals(
        7.0 / 12, Double.parseDouble(result.getSummary().get("average_coefficient")), 1e-12);
  }

  @Test
  void ignoresSelfLoopsAndDuplicateEdges() {
    LocalResult result =
        triangleWithTail.addEdge(1, 1).addEdge(1, 2).setParameter("batches", 1).runJob();

    assertEquals(Map.of(1L, 0.5, 2L, 0.5, 3L, 1.0 / 6, 4L, 0.0), result.getDoubleValues());
  }
}
