package org.lorvik.engine.preparation.layout;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.lorvik.engine.graph.Adjacency;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.RecordSource;
import org.lorvik.engine.proto.EdgeDirection;
import org.lorvik.engine.proto.LayoutKey;
import org.lorvik.engine.proto.SectionKind;

/** The edges along which one partition's vertices send. */
public final class PartitionEdges implements RecordSource, AutoCloseable {
  private final List<Adjacency> adjacencies = new ArrayList<>();
  private final long firstIndex;
  private final int vertexCount;

  public PartitionEdges(
      StoredGraph graph, int partition, EdgeDirection direction, boolean withWeights)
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

  /**
   * Returns whether a layout is built from the out-edges alone, although it has both directions.
   * Every vertex then has a slot, so a partition knows the slots of its out-neighbors.
   */
  public static boolean isMirrored(LayoutKey key) {
    return key.getCounted() && key.getDirection() == EdgeDirection.BOTH;
  }

  /** Returns the edges that the stages of a layout read. */
  public static EdgeDirection getDirection(LayoutKey key) {
    return isMirrored(key) ? EdgeDirection.OUT : key.getDirection();
  }

  /** Returns the number of records, without loading them. */
  public static long countEdges(StoredGraph graph, int partition, EdgeDirection direction) {
    return StoredGraph.splitDirection(direction).stream()
        .map(graph::getAdjacencyTable)
        .mapToLong(table -> table.getElementCount(SectionKind.TARGETS, partition))
        .sum();
  }

  long getFirstIndex() {
    return firstIndex;
  }

  /** Scans records (source index, target index), ordered by source, target and weight bits. */
  @Override
  public void scanBatches(BatchSink sink) throws IOException {
    if (adjacencies.size() > 1) {
      mergeEdges(adjacencies.getFirst(), adjacencies.getLast(), sink);
    } else {
      scanEdges(adjacencies.getFirst(), sink);
    }
  }

  /** Replaces the contents of {@code edges} by (local source, target index), in that order. */
  void listEdges(EntryList edges) throws IOException {
    edges.setCount(0);
    scanBatches(batch -> edges.addRecords(batch, firstIndex));
  }

  @Override
  public void close() {
    adjacencies.forEach(Adjacency::close);
  }

  private void scanEdges(Adjacency adjacency, BatchSink sink) throws IOException {
    RecordBatch batch = new RecordBatch();
    int edgeCount = adjacency.getFirstEdge(vertexCount);
    for (int first = 0, vertex = 0; first < edgeCount; ) {
      batch.count = Math.min(RecordBatch.CAPACITY, edgeCount - first);
      adjacency.getEdges(first, batch.count, batch.values, batch.weights);
      vertex = fillSources(adjacency, vertex, first, batch);
      first += batch.count;
      sink.addBatch(batch);
    }
  }

  /** Sets the keys of the edges from {@code firstEdge} on, and returns the last one's source. */
  private int fillSources(Adjacency adjacency, int minVertex, int firstEdge, RecordBatch batch) {
    for (int vertex = minVertex, start = 0; ; vertex++) {
      int end = Math.min(batch.count, adjacency.getFirstEdge(vertex + 1) - firstEdge);
      batch.fillKeys(start, end, firstIndex + vertex);
      if (end == batch.count) {
        return vertex;
      }
      start = end;
    }
  }

  private void mergeEdges(Adjacency first, Adjacency second, BatchSink sink) throws IOException {
    RecordBatch batch = new RecordBatch();
    for (int vertex = 0, firstEdge = 0, secondEdge = 0; vertex < vertexCount; vertex++) {
      int firstEnd = first.getFirstEdge(vertex + 1);
      int secondEnd = second.getFirstEdge(vertex + 1);
      while (firstEdge < firstEnd || secondEdge < secondEnd) {
        boolean isFirst =
            secondEdge == secondEnd
                || (firstEdge < firstEnd && precedesEdge(first, firstEdge, second, secondEdge));
        Adjacency adjacency = isFirst ? first : second;
        int edge = isFirst ? firstEdge++ : secondEdge++;
        batch.addRecord(
            firstIndex + vertex, adjacency.getTarget(edge), getWeightBits(adjacency, edge), sink);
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
