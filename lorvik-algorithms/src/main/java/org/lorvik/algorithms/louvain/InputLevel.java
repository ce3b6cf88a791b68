package org.lorvik.algorithms.louvain;

import java.util.List;
import org.lorvik.api.Direction;
import org.lorvik.api.GraphPartition;
import org.lorvik.api.PartitionEdges;

/** Builds the first level from the stored graph, without directions and edges of weight 0. */
final class InputLevel {
  private InputLevel() {}

  /** Returns the sum of the weighted degrees of the partition's vertices. */
  static double sumWeights(GraphPartition partition) {
    double sum = 0;
    for (PartitionEdges edges : listEdges(partition)) {
      for (int edge = 0, end = edges.getFirstEdge(partition.getVertexCount()); edge < end; edge++) {
        sum += edges.getWeight(edge);
      }
    }
    return sum;
  }

  static void buildGraph(LevelGraph graph, double totalWeight) {
    List<PartitionEdges> edgeLists = listEdges(graph.partition);
    graph.resetGraph(graph.partition.getVertexCount());
    for (int node = 0; node < graph.getNodeCount(); node++) {
      double degree = 0;
      for (int index = 0; index < edgeLists.size(); index++) {
        degree += appendEdges(graph, edgeLists.get(index), node);
      }
      graph.rowOffsets.setInt(node + 1, graph.neighbors.getLength());
      graph.minIds.setLong(node, graph.partition.getVertexId(node));
      graph.degrees.setLong(node, (long) Math.ceil(degree / totalWeight * LevelGraph.TOTAL_DEGREE));
    }
    graph.indexGhosts();
  }

  /** Returns the sum of the weights. */
  private static double appendEdges(LevelGraph graph, PartitionEdges edges, int node) {
    GraphPartition partition = graph.partition;
    long firstIndex = partition.getFirstVertexIndex(partition.getNumber());
    boolean isWeighted = partition.isWeighted();
    double sum = 0;
    int end = edges.getFirstEdge(node + 1);
    for (int edge = edges.getFirstEdge(node); edge < end; edge++) {
      double weight = edges.getWeight(edge);
      long index = edges.getNeighborIndex(edge);
      long position = index - firstIndex;
      sum += weight;
      if (position == node) {
        graph.loopWeights.setDouble(node, graph.loopWeights.getDouble(node) + weight);
      } else if (weight > 0) {
        boolean isLocal = position >= 0 && position < graph.getNodeCount();
        graph.neighbors.addInt(
            isLocal ? (int) position : graph.internKey(findKey(partition, index)));
        if (isWeighted) {
          graph.weights.addDouble(weight);
        }
      }
    }
    return sum;
  }

  private static List<PartitionEdges> listEdges(GraphPartition partition) {
    return partition.isUndirected()
        ? List.of(partition.getEdges(Direction.OUT))
        : List.of(partition.getEdges(Direction.OUT), partition.getEdges(Direction.IN));
  }

  private static long findKey(GraphPartition partition, long vertexIndex) {
    int owner = partition.findPartition(vertexIndex);
    return Keys.createKey(owner, (int) (vertexIndex - partition.getFirstVertexIndex(owner)));
  }
}
