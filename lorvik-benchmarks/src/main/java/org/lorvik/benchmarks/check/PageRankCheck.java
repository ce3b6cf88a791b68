package org.lorvik.benchmarks.check;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;

/** Checks PageRank with the default damping. */
final class PageRankCheck {
  static final double DAMPING = 0.85;
  private static final double TOLERANCE = 1e-9;

  private final ResultGraph graph;
  private final AtomicIntegerArray outDegrees;

  PageRankCheck(ResultGraph graph) {
    this.graph = graph;
    checkRankSum(graph.streamIndexes().mapToDouble(graph::getDouble).sum());
    this.outDegrees = new AtomicIntegerArray(graph.ids.length);
    graph.visitEdges((source, _, _) -> outDegrees.incrementAndGet(source));
  }

  static void checkRankSum(double sum) {
    if (Double.isNaN(sum) || Math.abs(sum - 1) > TOLERANCE) {
      throw new WrongAnswerException("the ranks sum to " + sum + ", expected 1");
    }
  }

  void compareWithReference(int iterationCount) {
    NeighborLists rows = NeighborLists.buildRows(graph, false);
    double[] ranks = new double[graph.ids.length];
    double[] contributions = new double[ranks.length];
    Arrays.fill(ranks, 1.0 / ranks.length);
    for (int iteration = 0; iteration < iterationCount; iteration++) {
      double baseRank = computeBaseRank(ranks);
      Arrays.parallelSetAll(contributions, index -> ranks[index] / outDegrees.get(index));
      Arrays.parallelSetAll(
          ranks,
          index -> {
            double sum = 0;
            for (int edge = rows.offsets()[index]; edge < rows.offsets()[index + 1]; edge++) {
              sum += contributions[rows.neighbors()[edge]];
            }
            return baseRank + DAMPING * sum;
          });
    }
    graph.checkVertices(
        index -> Math.abs(graph.getDouble(index) - ranks[index]) <= TOLERANCE * ranks[index],
        index -> "has rank " + graph.getDouble(index) + ", expected " + ranks[index]);
  }

  /** Runs one more iteration, whose L1 change is at most 2 * DAMPING^(iterationCount + 1). */
  void checkResidual(int iterationCount) {
    double[] ranks = graph.streamIndexes().mapToDouble(graph::getDouble).toArray();
    AtomicLongArray sumBits = new AtomicLongArray(ranks.length);
    graph.visitEdges(
        (source, target, _) -> {
          double contribution = ranks[source] / outDegrees.get(source);
          sumBits.updateAndGet(
              target,
              bits -> Double.doubleToRawLongBits(Double.longBitsToDouble(bits) + contribution));
        });
    double baseRank = computeBaseRank(ranks);
    double residual =
        graph
            .streamIndexes()
            .mapToDouble(
                index ->
                    Math.abs(
                        baseRank
                            + DAMPING * Double.longBitsToDouble(sumBits.get(index))
                            - ranks[index]))
            .sum();
    double bound = 2 * Math.pow(DAMPING, iterationCount + 1.0) + TOLERANCE;
    if (residual > bound) {
      throw new WrongAnswerException(
          "the L1 residual is " + residual + ", expected at most " + bound);
    }
  }

  private double computeBaseRank(double[] ranks) {
    double danglingRank =
        graph
            .streamIndexes()
            .filter(index -> outDegrees.get(index) == 0)
            .mapToDouble(index -> ranks[index])
            .sum();
    return (1 - DAMPING + DAMPING * danglingRank) / ranks.length;
  }
}
