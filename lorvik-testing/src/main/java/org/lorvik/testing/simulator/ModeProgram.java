package org.lorvik.testing.simulator;

import java.util.List;
import java.util.SplittableRandom;
import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Direction;
import org.lorvik.api.LongChannel;
import org.lorvik.api.LongProperty;
import org.lorvik.api.Master;
import org.lorvik.api.Schema;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexProgram;

/**
 * Hashes the most frequent values that it receives. Few of the sent values differ from those of two
 * supersteps ago, so the engine keeps most modes, and a stale one changes the hash.
 */
final class ModeProgram implements VertexProgram {
  private static final int SILENT_SUPERSTEP = 9;
  private static final int LAST_SUPERSTEP = 19;
  private static final long[] VALUES = {Long.MIN_VALUE, -1, 0, Long.MAX_VALUE};

  private final LongProperty hash;
  private final List<LongChannel> channels;

  ModeProgram(Schema schema) {
    hash = schema.addLongProperty("hash");
    channels =
        List.of(
            schema.addLongChannel(
                "always_dense",
                ChannelOptions.toNeighbors(Direction.OUT)
                    .withMostFrequentValue()
                    .withAlwaysDense()),
            schema.addLongChannel(
                "any_encoding",
                ChannelOptions.toNeighbors(Direction.BOTH).withMostFrequentValue()));
  }

  @Override
  public void computeVertex(Vertex vertex) {
    for (LongChannel channel : channels) {
      long input = vertex.hasMessage(channel) ? vertex.getCombinedMessage(channel) : 7;
      vertex.setValue(hash, new SplittableRandom(vertex.getValue(hash) + input).nextLong());
    }
    int superstep = vertex.getSuperstep();
    SplittableRandom random = new SplittableRandom(vertex.getId() * 31 + superstep);
    boolean isDeviating = random.nextLong(vertex.getGraphVertexCount()) == 0;
    // A third of the vertices alternate between two values.
    long usualIndex = vertex.getId() / 3 + (vertex.getId() % 3 == 0 ? superstep % 2 : 0);
    long value = VALUES[isDeviating ? random.nextInt(4) : (int) (usualIndex % 4)];
    if (superstep != SILENT_SUPERSTEP && (!isDeviating || random.nextInt(3) > 0)) {
      vertex.sendToNeighbors(channels.getFirst(), value);
    }
    if (superstep % 6 < 4 || isDeviating) {
      vertex.sendToNeighbors(channels.getLast(), value);
    }
    if (isDeviating) {
      long targetId = random.nextLong(vertex.getGraphVertexCount()) * ApiProgram.ID_STRIDE;
      vertex.sendMessage(channels.get(random.nextInt(2)), targetId, value);
    }
  }

  @Override
  public void computeMaster(Master master) {
    if (master.getSuperstep() == LAST_SUPERSTEP) {
      master.haltJob();
    }
  }
}
