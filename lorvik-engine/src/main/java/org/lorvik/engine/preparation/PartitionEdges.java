package org.lorvik.engine.preparation;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.graph.Adjacency;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.proto.EdgeDirection;
import org.lorvik.engine.proto.SectionKind;

/** The edges along which one partition's vertices send. */
final class PartitionEdges implements AutoCloseable {
  /** Selects the edges whose targets are in this partition, in other partitions, or in any. */
  enum Scope {
    LOCAL,
    REMOTE,
    ALL
  }

  private final List<Adjacency> adjacencies = new ArrayList<>();
  private final long firstIndex;
  private final int vertexCount;

  // 1 if the current scope includes local or remote edges, and else 0.
  private int localStep;
  private int remoteStep;

  PartitionEdges(StoredGraph graph, int partition, EdgeDirection direction, boolean withWeights)
      throws IOException {
    firstIndex = graph.getFirstVertexIndexes()[partition];
    vertexCount = (int) (graph.getFirstVertexIndexes()[partition + 1] - firstIndex);
    try {
      for (EdgeDirection outOrIn : StoredGraph.splitDirection(direction)) {
        adjacencies.add(graph.loadAdjacency(partition, outOrIn, withWeights));
      }
    } catch (IOException | RuntimeException exception) {
      close();
      throw exception;
    }
  }

  /** Returns the number of records, without loading them. */
  static long countEdges(StoredGraph graph, int partition, EdgeDirection direction) {
    return StoredGraph.splitDirection(direction).stream()
        .map(graph::getAdjacencyTable)
        .mapToLong(table -> table.getElementCount(SectionKind.TARGETS, partition))
        .sum();
  }

  long getFirstIndex() {
    return firstIndex;
  }

  int getVertexCount() {
    return vertexCount;
  }

  /**
   * Replaces the contents of {@code edges} by (source, target) for the edges in {@code scope}. They
   * are ordered by source, and parallel edges by weight bits.
   */
  void listEdges(Scope scope, EntryList edges) {
    edges.setCount(adjacencies.stream().mapToLong(each -> each.getFirstEdge(vertexCount)).sum());
    localStep = scope == Scope.REMOTE ? 0 : 1;
    remoteStep = scope == Scope.LOCAL ? 0 : 1;
    Adjacency first = adjacencies.getFirst();
    Adjacency second = adjacencies.size() > 1 ? adjacencies.getLast() : null;
    edges.setCount(
        second != null && edges.isWeighted()
            ? mergeEdges(first, second, edges)
            : copyEdges(first, second, edges));
  }

  @Override
  public void close() {
    adjacencies.forEach(Adjacency::close);
  }

  private int copyEdges(Adjacency first, @Nullable Adjacency second, EntryList edges) {
    int count = 0;
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      count = copyRow(first, vertex, edges, count);
      if (second != null) {
        count = copyRow(second, vertex, edges, count);
      }
    }
    return count;
  }

  private int copyRow(Adjacency adjacency, int vertex, EntryList edges, int oldCount) {
    int count = oldCount;
    long end = adjacency.getFirstEdge(vertex + 1);
    // Most rows are short, and a loop that the compiler cannot count has no set-up cost.
    for (int edge = adjacency.getFirstEdge(vertex); edge != end; edge++) {
      count = copyEdge(adjacency, vertex, edge, edges, count);
    }
    return count;
  }

  /** Returns the new number of edges, which is {@code count} if the edge is out of scope. */
  private int copyEdge(Adjacency adjacency, int vertex, int edge, EntryList edges, int count) {
    long target = adjacency.getTarget(edge);
    edges.setEntry(count, vertex, target, getWeightBits(adjacency, edge));
    long offset = target - firstIndex;
    int remoteMask = (int) ((offset | (vertexCount - 1 - offset)) >> 63);
    return count + (localStep + (remoteMask & (remoteStep - localStep)));
  }

  private int mergeEdges(Adjacency first, Adjacency second, EntryList edges) {
    int count = 0;
    for (int vertex = 0, firstEdge = 0, secondEdge = 0; vertex < vertexCount; vertex++) {
      int firstEnd = first.getFirstEdge(vertex + 1);
      int secondEnd = second.getFirstEdge(vertex + 1);
      while (firstEdge < firstEnd || secondEdge < secondEnd) {
        boolean isFirst =
            secondEdge == secondEnd
                || (firstEdge < firstEnd && precedesEdge(first, firstEdge, second, secondEdge));
        int edge = isFirst ? firstEdge++ : secondEdge++;
        count = copyEdge(isFirst ? first : second, vertex, edge, edges, count);
      }
    }
    return count;
  }

  private static boolean precedesEdge(
      Adjacency left, int leftEdge, Adjacency right, int rightEdge) {
    long difference = left.getTarget(leftEdge) - right.getTarget(rightEdge);
    return difference == 0
        ? getWeightBits(left, leftEdge) < getWeightBits(right, rightEdge)
        : difference < 0;
  }

  private static long getWeightBits(Adjacency adjacency, int edge) {
    return Double.doubleToRawLongBits(adjacency.getWeight(edge));
  }
}
