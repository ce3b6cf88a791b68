package org.lorvik.engine.preparation;

import java.util.Comparator;

/** An edge of the naive model, between ids or between dense indexes. */
record Edge(long source, long target, long weightBits) {
  static final Comparator<Edge> ORDER =
      Comparator.comparingLong(Edge::source)
          .thenComparingLong(Edge::target)
          .thenComparingLong(Edge::weightBits);

  Edge reverseEndpoints() {
    return new Edge(target, source, weightBits);
  }
}
