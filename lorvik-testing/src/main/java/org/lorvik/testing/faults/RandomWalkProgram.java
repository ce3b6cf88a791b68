package org.lorvik.testing.faults;

import java.util.SplittableRandom;
import org.lorvik.api.ChannelOptions;
import org.lorvik.api.LongChannel;
import org.lorvik.api.LongMessages;
import org.lorvik.api.LongProperty;
import org.lorvik.api.Parameters;
import org.lorvik.api.Schema;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexProgram;
import org.lorvik.testing.simulator.ApiProgram;

/**
 * Forwards each message to a vertex that the hash of all earlier messages selects. Few vertices
 * change per superstep, but any lost, repeated or reordered message and any wrongly restored value
 * changes the output. The graph has the ids that {@link ApiProgram} requires.
 */
public final class RandomWalkProgram implements VertexProgram {
  private static final int LAST_SUPERSTEP = 150;
  private static final int VERTICES_PER_WALK = 2000;

  private final LongProperty hash;
  private final LongChannel walks;

  public RandomWalkProgram(Schema schema, Parameters unusedParameters) {
    hash = schema.addLongProperty("hash");
    walks = schema.addLongChannel("walks", ChannelOptions.toVertices());
  }

  @Override
  public void computeVertex(Vertex vertex) {
    if (vertex.getSuperstep() == 0) {
      vertex.setValue(hash, vertex.getRandom().nextLong());
      if (vertex.getId() / ApiProgram.ID_STRIDE % VERTICES_PER_WALK == 0) {
        forwardMessage(vertex, vertex.getId());
      }
    }
    LongMessages messages = vertex.getMessages(walks);
    for (int index = 0; index < messages.getCount(); index++) {
      forwardMessage(vertex, messages.getLong(index));
    }
    vertex.voteToHalt();
  }

  private void forwardMessage(Vertex vertex, long message) {
    SplittableRandom random = new SplittableRandom(vertex.getValue(hash) * 31 + message);
    vertex.setValue(hash, random.nextLong());
    if (vertex.getSuperstep() < LAST_SUPERSTEP) {
      long targetId = random.nextLong(vertex.getGraphVertexCount()) * ApiProgram.ID_STRIDE;
      vertex.sendMessage(walks, targetId, random.nextLong());
    }
  }
}
