package org.lorvik.api;

/**
 * A vertex-centric program.
 *
 * <p>An implementation has a public constructor {@code (Schema, Parameters)} that declares its
 * properties, channels and aggregators. The engine creates one instance per thread, so fields may
 * hold scratch buffers, but no state that outlives a call. Both methods must be deterministic.
 */
public interface VertexProgram {
  /** Runs once per superstep for each vertex that has not halted or that has a message. */
  void computeVertex(Vertex vertex);

  /** Runs once after each superstep, with that superstep's aggregates. */
  default void computeMaster(Master master) {}
}
