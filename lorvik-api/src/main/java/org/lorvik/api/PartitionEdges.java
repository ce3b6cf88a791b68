package org.lorvik.api;

/** The out-edges or the in-edges of one partition, as compressed sparse rows. */
public interface PartitionEdges {
  /** Returns a vertex's first edge, or the edge count if {@code position} is the vertex count. */
  int getFirstEdge(int position);

  /** Returns the vertex index of the edge's other end. */
  long getNeighborIndex(int edge);

  /** Returns the edge's weight, which is 1 on an unweighted graph. */
  double getWeight(int edge);
}
