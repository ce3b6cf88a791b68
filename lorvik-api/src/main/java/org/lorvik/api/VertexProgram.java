package org.lorvik.api;

/**
 * A vertex-centric program.
 *
 * <p>An implementation has a public constructor {@code (Schema, Parameters)} that declares its
 * properties, channels and aggregators. The engine creates one instance per thread, so fields may
 * hold scratch buffers, but no state that outlives a call. All methods must be deterministic.
 */
public interface VertexProgram {
  /**
   * Runs once per superstep for each vertex that has not halted or that has a message. A message of
   * {@link Vertex#sendToNeighborsEagerly} can make it run again.
   */
  void computeVertex(Vertex vertex);

  /** Runs before the vertices of a partition, in each superstep in which one of them runs. */
  default void computePartition(GraphPartition partition) {}

  /** Runs once after each superstep, with that superstep's aggregates. */
  default void computeMaster(Master master) {}

  /**
   * Has no effect: the engine runs a program only in the supersteps of its job.
   *
   * @deprecated The engine never calls this method. Remove the override.
   */
  @Deprecated
  default boolean allowsWarmUp() {
    return false;
  }
}
