package org.lorvik.engine.preparation;

import org.lorvik.formats.EdgeSink;

/** Subtracts 2^63 from unsigned ids, so that signed comparisons order them correctly. */
record UnsignedIdSink(ShuffleSink delegate) implements EdgeSink {
  @Override
  public void addEdge(long source, long target, double weight) {
    delegate.addEdge(source ^ Long.MIN_VALUE, target ^ Long.MIN_VALUE, weight);
  }

  @Override
  public void addVertex(long id) {
    delegate.addVertex(id ^ Long.MIN_VALUE);
  }
}
