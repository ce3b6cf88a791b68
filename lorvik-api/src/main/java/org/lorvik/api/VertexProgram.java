package org.lorvik.api;

/**
 * A vertex-centric program.
 *
 * <p>An implementation has a public constructor {@code (Schema, Parameters)} that declares its
 * properties, channels and aggregators. The engine creates one instance per thread, so fields may
 * hold scratch buffers, but no state that outlives a call. All methods must be deterministic.
 */
public interface VertexProgram {
  /** Runs once per superstep for each vertex that has not halted or that has a message. */
  void computeVertex(Vertex vertex);

  /** Runs before the vertices of a partition, in each superstep in which one of them runs. */
  default void computePartition(GraphPartition partition) {}

  /** Runs once after each superstep, with that superstep's aggregates. */
  default void computeMaster(Master master) {}

  /**
   * Returns whether a new worker may call {@link #computeVertex} on scratch vertices with arbitrary
   * messages, so that the JVM compiles it before other workers wait for it. The results are
   * discarded. Return true only if that method has no effect outside its vertex and ends for any
   * input.
   */
  default boolean allowsWarmUp() {
    return false;
  }
}
