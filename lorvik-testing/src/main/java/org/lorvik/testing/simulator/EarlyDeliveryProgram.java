package org.lorvik.testing.simulator;

import java.util.SplittableRandom;
import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Combiner;
import org.lorvik.api.Direction;
import org.lorvik.api.LongChannel;
import org.lorvik.api.LongProperty;
import org.lorvik.api.Schema;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexProgram;

/** Sends messages to ids in supersteps whose export vectors are delivered while they compute. */
final class EarlyDeliveryProgram implements VertexProgram {
  private static final int LAST_SUPERSTEP = 9;

  private final LongProperty hash;
  private final LongChannel maximum;
  private final LongChannel sum;

  EarlyDeliveryProgram(Schema schema) {
    hash = schema.addLongProperty("hash");
    maximum =
        schema.addLongChannel(
            "maximum",
            ChannelOptions.toNeighbors(Direction.OUT).withCombiner(Combiner.MAX).withAlwaysDense());
    sum = schema.addLongChannel("sum", ChannelOptions.toVertices().withCombiner(Combiner.SUM));
  }

  @Override
  public void computeVertex(Vertex vertex) {
    long input = vertex.getCombinedMessage(maximum) + vertex.getCombinedMessage(sum);
    SplittableRandom random = new SplittableRandom(vertex.getValue(hash) + vertex.getId() + input);
    vertex.setValue(hash, random.nextLong());
    if (vertex.getSuperstep() == LAST_SUPERSTEP) {
      vertex.voteToHalt();
      return;
    }
    vertex.sendToNeighbors(maximum, random.nextLong());
    if (random.nextInt(3) == 0) {
      long targetId = random.nextLong(vertex.getGraphVertexCount()) * ApiProgram.ID_STRIDE;
      vertex.sendMessage(sum, targetId, random.nextLong());
    }
  }
}
