package org.lorvik.engine.preparation;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.lorvik.engine.graph.Adjacency;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.proto.EdgeDirection;
import org.lorvik.engine.proto.SectionKind;

/** The edges along which one partition's vertices send, as (target index, local source, weight). */
final class PartitionEdges implements AutoCloseable {
  /** Selects the edges whose targets are in this partition, in other partitions, or in any. */
  enum Scope {
    LOCAL,
    REMOTE,
    ALL
  }

  private final List<Adjacency> adjacencies = new ArrayList<>();
  private final RecordBatch batch = new RecordBatch();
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

  /** Scans the edges in {@code scope}, ordered by source, then target, then weight bits. */
  void scanEdges(Scope scope, BatchSink sink) throws IOException {
    BatchSink filter =
        edges -> {
          selectEdges(scope == Scope.REMOTE ? 0 : 1, scope == Scope.LOCAL ? 0 : 1);
          edges.flushRecords(sink);
        };
    if (adjacencies.size() > 1) {
      mergeEdges(adjacencies.getFirst(), adjacencies.getLast(), filter);
      return;
    }
    Adjacency adjacency = adjacencies.getFirst();
    int edgeCount = adjacency.getFirstEdge(vertexCount);
    for (int edge = 0, vertex = 0; edge < edgeCount; ) {
      batch.count = Math.min(RecordBatch.CAPACITY, edgeCount - edge);
      adjacency.getEdges(edge, batch.count, batch.keys, batch.weights);
      vertex = setSources(adjacency, edge, vertex);
      edge += batch.count;
      batch.flushRecords(filter);
    }
  }

  @Override
  public void close() {
    adjacencies.forEach(Adjacency::close);
  }

  /**
   * Sets the sources of the batch, which are at least {@code firstVertex}, and returns the last.
   */
  private int setSources(Adjacency adjacency, int firstEdge, int firstVertex) {
    // Marking each row's start and then filling the gaps has no branch that depends on a degree.
    long[] sources = batch.values;
    Arrays.fill(sources, firstVertex);
    int vertex = firstVertex;
    for (int start; (start = adjacency.getFirstEdge(vertex + 1) - firstEdge) < batch.count; ) {
      sources[start] = ++vertex;
    }
    computePrefixMaxima(sources);
    return vertex;
  }

  private static void computePrefixMaxima(long[] values) {
    for (int index = 0, max = 0; index < values.length; index++) {
      max = Math.max(max, (int) values[index]);
      values[index] = max;
    }
  }

  /** Keeps the batch's local edges if {@code localStep} is 1, and likewise its remote edges. */
  private void selectEdges(int localStep, int remoteStep) {
    long[] targets = batch.keys;
    long[] sources = batch.values;
    long[] weights = batch.weights;
    long lastIndex = firstIndex + vertexCount - 1;
    int count = 0;
    for (int index = 0; index < batch.count; index++) {
      long target = targets[index];
      targets[count] = target;
      sources[count] = sources[index];
      weights[count] = weights[index];
      int remoteMask = (int) (((target - firstIndex) | (lastIndex - target)) >> 63);
      count += localStep + (remoteMask & (remoteStep - localStep));
    }
    batch.count = count;
  }

  private void mergeEdges(Adjacency first, Adjacency second, BatchSink sink) throws IOException {
    for (int vertex = 0, firstEdge = 0, secondEdge = 0; vertex < vertexCount; vertex++) {
      int firstEnd = first.getFirstEdge(vertex + 1);
      int secondEnd = second.getFirstEdge(vertex + 1);
      while (firstEdge < firstEnd || secondEdge < secondEnd) {
        boolean isFirst =
            secondEdge == secondEnd
                || (firstEdge < firstEnd && precedesEdge(first, firstEdge, second, secondEdge));
        Adjacency adjacency = isFirst ? first : second;
        int edge = isFirst ? firstEdge++ : secondEdge++;
        batch.addRecord(adjacency.getTarget(edge), vertex, getWeightBits(adjacency, edge), sink);
      }
    }
    batch.flushRecords(sink);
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
