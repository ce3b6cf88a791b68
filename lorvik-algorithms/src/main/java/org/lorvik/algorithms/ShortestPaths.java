package org.lorvik.algorithms;

import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Combiner;
import org.lorvik.api.Direction;
import org.lorvik.api.DoubleChannel;
import org.lorvik.api.DoubleProperty;
import org.lorvik.api.Parameters;
import org.lorvik.api.Schema;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexProgram;
import org.lorvik.api.VertexSet;

/**
 * Weighted distance from the nearest {@code source}, or infinity if no source reaches the vertex.
 */
public final class ShortestPaths implements VertexProgram {
  private final DoubleProperty distance;
  private final DoubleChannel candidates;
  private final VertexSet sources;

  /** Reads {@code source}, which is one id or several separated by commas. */
  public ShortestPaths(Schema schema, Parameters parameters) {
    sources = schema.requireVertices(parameters.getList("source"), "source");
    schema.requireNonNegativeWeights();
    distance = schema.addDoubleProperty("distance");
    candidates =
        schema.addDoubleChannel(
            "candidates",
            ChannelOptions.toNeighbors(Direction.OUT)
                .withCombiner(Combiner.MIN)
                .withEdgeFunction(Double::sum));
  }

  @Override
  public void computeVertex(Vertex vertex) {
    double candidate = vertex.getCombinedMessage(candidates);
    if (vertex.getSuperstep() == 0) {
      vertex.setValue(distance, Double.POSITIVE_INFINITY);
      candidate = sources.containsId(vertex.getId()) ? 0 : Double.POSITIVE_INFINITY;
    }
    if (candidate < vertex.getValue(distance)) {
      vertex.setValue(distance, candidate);
      vertex.sendToNeighbors(candidates, candidate);
    }
    vertex.voteToHalt();
  }
}
