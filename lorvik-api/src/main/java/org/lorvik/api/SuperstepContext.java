package org.lorvik.api;

/** What both a vertex and the master can read. */
public interface SuperstepContext {
  /** Returns the current superstep, from 0. For the master, the one that just ended. */
  int getSuperstep();

  long getGraphVertexCount();

  long getGraphEdgeCount();

  /** Returns the aggregate of the last superstep that ended, or the combiner's identity. */
  double getAggregate(DoubleAggregator aggregator);

  /** Returns the aggregate of the last superstep that ended, or the combiner's identity. */
  long getAggregate(LongAggregator aggregator);

  double getGlobal(DoubleGlobal global);

  long getGlobal(LongGlobal global);
}
