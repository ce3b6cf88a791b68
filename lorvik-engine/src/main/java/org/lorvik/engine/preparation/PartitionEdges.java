package org.lorvik.engine.preparation;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.lorvik.engine.graph.Adjacency;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.proto.EdgeDirection;
import org.lorvik.engine.proto.SectionKind;

/** The edges along which one partition's vertices send, as (target index, local source, weight). */
final class PartitionEdges implements RecordSource, AutoCloseable {
  private final List<Adjacency> adjacencies = new ArrayList<>();
  private final long firstIndex;
  private final int vertexCount;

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

  @Override
  public void scanRecords(RecordSink sink) throws IOException {
    scanEdges(sink, true, true);
  }

  /**
   * Scans the edges whose targets are in this partition, in other partitions, or both, and returns
   * their count. They are ordered by source, then target, then weight bits.
   */
  long scanEdges(RecordSink sink, boolean withLocal, boolean withRemote) throws IOException {
    Adjacency first = adjacencies.getFirst();
    Adjacency second = adjacencies.getLast();
    long count = 0;
    for (int vertex = 0, firstEdge = 0, secondEdge = 0; vertex < vertexCount; vertex++) {
      int firstEnd = first.getFirstEdge(vertex + 1);
      int secondEnd = adjacencies.size() == 1 ? 0 : second.getFirstEdge(vertex + 1);
      while (firstEdge < firstEnd || secondEdge < secondEnd) {
        boolean isFirst =
            secondEdge == secondEnd
                || (firstEdge < firstEnd && precedesEdge(first, firstEdge, second, secondEdge));
        Adjacency adjacency = isFirst ? first : second;
        int edge = isFirst ? firstEdge++ : secondEdge++;
        long target = adjacency.getTarget(edge);
        if (Long.compareUnsigned(target - firstIndex, vertexCount) < 0 ? withLocal : withRemote) {
          sink.addRecord(target, vertex, getWeightBits(adjacency, edge));
          count++;
        }
      }
    }
    return count;
  }

  @Override
  public void close() {
    adjacencies.forEach(Adjacency::close);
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
