package org.lorvik.api;

/** The edges along which {@code sendToNeighbors} delivers. All are equal on an undirected graph. */
public enum Direction {
  /** From the source of each edge to its target. */
  OUT,
  /** From the target of each edge to its source. */
  IN,
  /** Along each edge in both directions. */
  BOTH
}
