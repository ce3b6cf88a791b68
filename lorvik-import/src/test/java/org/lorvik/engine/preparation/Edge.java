package org.lorvik.engine.preparation;

import java.util.Comparator;

/** An edge of the naive model, between ids or between dense indexes. */
public record Edge(long source, long target, long weightBits) {
  public static final Comparator<Edge> ORDER =
      Comparator.comparingLong(Edge::source)
          .thenComparingLong(Edge::target)
          .thenComparingLong(Edge::weightBits);

  Edge reverseEndpoints() {
    return new Edge(target, source, weightBits);
  }
}
