package org.lorvik.benchmarks;

import org.lorvik.api.ChannelOptions;
import org.lorvik.api.LongChannel;
import org.lorvik.api.LongProperty;
import org.lorvik.api.Parameters;
import org.lorvik.api.Schema;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexProgram;

/**
 * A nearly idle program: each superstep, one vertex sends one message to a random vertex. The ids
 * must be 0 to N-1.
 */
public final class TokenPassing implements VertexProgram {
  private final LongProperty lastVisit;
  private final LongChannel token;
  private final long iterationCount;

  /** Reads {@code iterations}. */
  public TokenPassing(Schema schema, Parameters parameters) {
    iterationCount = parameters.getLong("iterations");
    lastVisit = schema.addLongProperty("last_visit");
    token = schema.addLongChannel("token", ChannelOptions.toVertices());
  }

  @Override
  public void computeVertex(Vertex vertex) {
    if (vertex.getSuperstep() == 0 ? vertex.getId() == 0 : vertex.hasMessage(token)) {
      vertex.setValue(lastVisit, vertex.getSuperstep());
      if (vertex.getSuperstep() < iterationCount) {
        vertex.sendMessage(token, vertex.getRandom().nextLong(vertex.getGraphVertexCount()), 0);
      }
    }
    vertex.voteToHalt();
  }
}
