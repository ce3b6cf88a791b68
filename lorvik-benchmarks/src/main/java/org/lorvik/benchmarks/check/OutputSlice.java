package org.lorvik.benchmarks.check;

import static org.lorvik.benchmarks.check.PageRankCheck.DAMPING;

import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.lorvik.engine.graph.Adjacency;
import org.lorvik.engine.graph.PartitionRange;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.proto.EdgeDirection;

/**
 * Hashes of some part files and sums over some partitions, which are stored as JSON and added up.
 * The PageRank terms come from a stored graph's out-edges, without the engine's layouts, messages
 * or vertex programs.
 */
final class OutputSlice {
  private static final int SAMPLE_COUNT = 10_007;

  private final Map<String, String> hashesByFileName = new TreeMap<>();
  // Sample i is the vertex with the dense index i * stride.
  private final double[] sampledRanks = new double[SAMPLE_COUNT];
  private final double[] sampledIncomingRanks = new double[SAMPLE_COUNT];
  private long vertexCount;
  private long edgeCount;
  private double rankSum;
  private double danglingRankSum;

  void addHash(String fileName, String hash) {
    hashesByFileName.put(fileName, hash);
  }

  /** Adds the PageRank terms of {@code partitions}, whose missing {@code ranks} are NaN. */
  void addPartitions(StoredGraph graph, PartitionRange partitions, double[] ranks)
      throws IOException {
    long[] firstIndexes = graph.getFirstVertexIndexes();
    vertexCount += Arrays.stream(ranks).filter(rank -> !Double.isNaN(rank)).count();
    for (int partition = partitions.first(); partition < partitions.end(); partition++) {
      int start = (int) (firstIndexes[partition] - firstIndexes[partitions.first()]);
      int end = (int) (firstIndexes[partition + 1] - firstIndexes[partitions.first()]);
      addRanks(graph, partition, Arrays.copyOfRange(ranks, start, end));
    }
  }

  void addSlice(OutputSlice other) {
    hashesByFileName.putAll(other.hashesByFileName);
    for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
      sampledRanks[sample] += other.sampledRanks[sample];
      sampledIncomingRanks[sample] += other.sampledIncomingRanks[sample];
    }
    vertexCount += other.vertexCount;
    edgeCount += other.edgeCount;
    rankSum += other.rankSum;
    danglingRankSum += other.danglingRankSum;
  }

  int getFileCount() {
    return hashesByFileName.size();
  }

  /**
   * Returns the SHA-256 of the files' hashes in name order, which the slice count cannot change.
   */
  String computeHash() {
    return StoredOutput.combineHashes(hashesByFileName.values());
  }

  /** Checks the sum of all slices, and returns a summary or throws {@link WrongAnswerException}. */
  String checkRanks(StoredGraph graph, double tolerance) {
    if (vertexCount != graph.getVertexCount() || edgeCount != graph.getEdgeCount()) {
      throw new WrongAnswerException(
          "the slices cover %d vertices and %d edges, expected %d and %d"
              .formatted(vertexCount, edgeCount, graph.getVertexCount(), graph.getEdgeCount()));
    }
    PageRankCheck.checkRankSum(rankSum);
    long stride = getSampleStride(graph);
    long sampleCount = Math.ceilDiv(vertexCount, stride);
    double baseRank = (1 - DAMPING + DAMPING * danglingRankSum) / (double) vertexCount;
    double maxError = 0;
    for (int sample = 0; sample < sampleCount; sample++) {
      double expectedRank = baseRank + DAMPING * sampledIncomingRanks[sample];
      maxError = Math.max(maxError, Math.abs(sampledRanks[sample] / expectedRank - 1));
      if (maxError > tolerance) {
        throw new WrongAnswerException(
            "the vertex at index %d has rank %s, but the PageRank equation gives %s"
                .formatted(sample * stride, sampledRanks[sample], expectedRank));
      }
    }
    return "rank_sum %s%nsample_count %d%nmax_relative_error %s"
        .formatted(rankSum, sampleCount, maxError);
  }

  private void addRanks(StoredGraph graph, int partition, double[] ranks) throws IOException {
    long firstIndex = graph.getFirstVertexIndexes()[partition];
    long stride = getSampleStride(graph);
    try (Adjacency edges = graph.loadAdjacency(partition, EdgeDirection.OUT, false)) {
      for (int vertex = 0; vertex < ranks.length; vertex++) {
        int degree = edges.getFirstEdge(vertex + 1) - edges.getFirstEdge(vertex);
        edgeCount += degree;
        rankSum += ranks[vertex];
        danglingRankSum += degree == 0 ? ranks[vertex] : 0;
        if ((firstIndex + vertex) % stride == 0) {
          sampledRanks[(int) ((firstIndex + vertex) / stride)] = ranks[vertex];
        }
        for (int edge = 0; edge < degree; edge++) {
          long target = edges.getTarget(edges.getFirstEdge(vertex) + edge);
          if (target % stride == 0) {
            sampledIncomingRanks[(int) (target / stride)] += ranks[vertex] / degree;
          }
        }
      }
    }
  }

  private static long getSampleStride(StoredGraph graph) {
    return Math.ceilDiv(graph.getVertexCount(), SAMPLE_COUNT);
  }
}
