package org.lorvik.algorithms;

import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Combiner;
import org.lorvik.api.Direction;
import org.lorvik.api.LongChannel;
import org.lorvik.api.LongProperty;
import org.lorvik.api.Parameters;
import org.lorvik.api.Schema;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexProgram;

/** Labels each weakly connected component with its smallest id. */
public final class ConnectedComponents implements VertexProgram {
  private final LongProperty component;
  private final LongChannel candidates;

  /** Reads no parameters. */
  public ConnectedComponents(Schema schema, Parameters parameters) {
    component = schema.addVertexIdProperty("component");
    candidates =
        schema.addLongChannel(
            "candidates", ChannelOptions.toNeighbors(Direction.BOTH).withCombiner(Combiner.MIN));
  }

  @Override
  public void computeVertex(Vertex vertex) {
    boolean isFirst = vertex.getSuperstep() == 0;
    long candidate = isFirst ? vertex.getId() : vertex.getCombinedMessage(candidates);
    if (isFirst || candidate < vertex.getValue(component)) {
      vertex.setValue(component, candidate);
      vertex.sendToNeighbors(candidates, candidate);
    }
    vertex.voteToHalt();
  }
}
