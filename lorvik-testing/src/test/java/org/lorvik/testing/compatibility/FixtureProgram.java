package org.lorvik.testing.compatibility;

import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.lorvik.api.BytesChannel;
import org.lorvik.api.BytesMessages;
import org.lorvik.api.BytesProperty;
import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Combiner;
import org.lorvik.api.Direction;
import org.lorvik.api.DoubleChannel;
import org.lorvik.api.LongAggregator;
import org.lorvik.api.LongChannel;
import org.lorvik.api.LongGlobal;
import org.lorvik.api.LongProperty;
import org.lorvik.api.Master;
import org.lorvik.api.Parameters;
import org.lorvik.api.Schema;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexProgram;

/**
 * Has every kind of state that a checkpoint stores, and hashes it. The fixtures hold its class
 * name, state and output, so it must not change. Its output depends on no message order or
 * rounding.
 */
public final class FixtureProgram implements VertexProgram {
  static final int CHECKPOINT_SUPERSTEP = 4;

  /** While this file is in the working directory, the job stops shortly after its checkpoint. */
  static final String HOLD_FILE = "hold";

  private static final int LAST_SUPERSTEP = 7;

  private final LongProperty hash;
  private final LongProperty maxReceived;
  private final BytesProperty lastBytes;
  private final List<LongChannel> neighborChannels;
  private final LongChannel monotoneMax;
  private final DoubleChannel weightedMin;
  private final BytesChannel bytes;
  private final LongAggregator hashSum;
  private final LongGlobal salt;

  public FixtureProgram(Schema schema, Parameters unusedParameters) {
    hash = schema.addLongProperty("hash");
    maxReceived = schema.addLongProperty("max_received");
    lastBytes = schema.addBytesProperty("last_bytes");
    ChannelOptions out = ChannelOptions.toNeighbors(Direction.OUT);
    monotoneMax = schema.addMonotoneChannel("max", out.withCombiner(Combiner.MAX), maxReceived);
    neighborChannels =
        List.of(
            monotoneMax,
            schema.addLongChannel("sum", out.withCombiner(Combiner.SUM).withAlwaysDense()),
            schema.addLongChannel(
                "mode", ChannelOptions.toNeighbors(Direction.BOTH).withMostFrequentValue()));
    weightedMin =
        schema.addDoubleChannel(
            "min", out.withCombiner(Combiner.MIN).withEdgeFunction(Double::sum));
    bytes = schema.addBytesChannel("bytes", ChannelOptions.toNeighbors(Direction.IN));
    hashSum = schema.addLongAggregator("hash_sum", Combiner.SUM);
    salt = schema.addLongGlobal("salt");
  }

  @Override
  public void computeVertex(Vertex vertex) {
    while (vertex.getSuperstep() == CHECKPOINT_SUPERSTEP + 2 && Files.exists(Path.of(HOLD_FILE))) {
      LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
    }
    long state = hashInput(vertex);
    if (vertex.hasMessage(monotoneMax)) {
      vertex.setValue(maxReceived, vertex.getCombinedMessage(monotoneMax));
    }
    ByteBuffer content = ByteBuffer.allocate(Long.BYTES).putLong(0, state).limit((int) (state & 7));
    vertex.setValue(hash, state);
    vertex.setValue(lastBytes, content);
    vertex.addToAggregate(hashSum, state);
    neighborChannels.forEach(channel -> vertex.sendToNeighbors(channel, state));
    vertex.sendToNeighbors(weightedMin, (double) (state & 0xff));
    vertex.sendToNeighbors(bytes, content);
  }

  @Override
  public void computeMaster(Master master) {
    master.setGlobal(salt, addToHash(master.getGlobal(salt), master.getAggregate(hashSum)));
    if (master.getSuperstep() == LAST_SUPERSTEP) {
      master.haltJob();
    }
  }

  private long hashInput(Vertex vertex) {
    long state = addToHash(vertex.getValue(hash) + vertex.getId(), vertex.getGlobal(salt));
    state = addToHash(state, vertex.getValue(lastBytes).hashCode());
    for (LongChannel channel : neighborChannels) {
      state = addToHash(state, vertex.getCombinedMessage(channel));
    }
    BytesMessages messages = vertex.getMessages(bytes);
    for (int index = 0; index < messages.getCount(); index++) {
      state += messages.getBytes(index).hashCode();
    }
    return addToHash(state, Double.doubleToLongBits(vertex.getCombinedMessage(weightedMin)));
  }

  private static long addToHash(long state, long value) {
    return Long.rotateLeft((state + value) * 0x9e3779b97f4a7c15L, 31);
  }
}
