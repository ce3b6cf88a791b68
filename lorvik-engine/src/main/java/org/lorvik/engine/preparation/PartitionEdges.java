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

  /** Scans the edges whose targets are in this partition, in other partitions, or both. */
  void scanEdges(RecordSink sink, boolean withLocal, boolean withRemote) throws IOException {
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      for (int index = 0; index < adjacencies.size(); index++) {
        Adjacency adjacency = adjacencies.get(index);
        int endEdge = adjacency.getFirstEdge(vertex + 1);
        for (int edge = adjacency.getFirstEdge(vertex); edge < endEdge; edge++) {
          long target = adjacency.getTarget(edge);
          if (Long.compareUnsigned(target - firstIndex, vertexCount) < 0 ? withLocal : withRemote) {
            sink.addRecord(target, vertex, Double.doubleToRawLongBits(adjacency.getWeight(edge)));
          }
        }
      }
    }
  }

  @Override
  public void close() {
    adjacencies.forEach(Adjacency::close);
  }
}
