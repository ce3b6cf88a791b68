package org.lorvik.testing.simulator;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import org.lorvik.api.BytesChannel;
import org.lorvik.api.BytesMessages;
import org.lorvik.api.BytesProperty;
import org.lorvik.api.Channel;
import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Combiner;
import org.lorvik.api.Direction;
import org.lorvik.api.DoubleAggregator;
import org.lorvik.api.DoubleChannel;
import org.lorvik.api.DoubleProperty;
import org.lorvik.api.LongAggregator;
import org.lorvik.api.LongChannel;
import org.lorvik.api.LongGlobal;
import org.lorvik.api.LongMessages;
import org.lorvik.api.LongProperty;
import org.lorvik.api.Master;
import org.lorvik.api.Parameters;
import org.lorvik.api.Schema;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexProgram;

/** Uses the parts of the API that the built-in algorithms do not, and hashes all that it reads. */
public final class ApiProgram implements VertexProgram {
  /** The ids of a workload's vertices are the first multiples of this. */
  public static final int ID_STRIDE = 7;

  private static final int LAST_SUPERSTEP = 11;

  private final boolean isOrderDependent;
  private final LongProperty hash;
  private final DoubleProperty total;
  private final List<LongChannel> listChannels;
  private final LongChannel longSum;
  private final LongChannel longMax;
  private final DoubleChannel doubleSum;
  private final DoubleChannel doubleMin;
  private final DoubleProperty maxReceived;
  private final DoubleChannel monotoneMax;
  private final LongAggregator hashSum;
  private final DoubleAggregator maxTotal;
  private final LongGlobal salt;
  private final BytesProperty lastBytes;
  private final BytesChannel bytes;

  /** The constructor that a cluster calls. */
  public ApiProgram(Schema schema, Parameters unusedParameters) {
    this(schema, true);
  }

  /** With {@code isOrderDependent}, message order, rounding and getRandom change the output. */
  ApiProgram(Schema schema, boolean isOrderDependent) {
    this.isOrderDependent = isOrderDependent;
    hash = schema.addLongProperty("hash");
    total = schema.addDoubleProperty("total");
    listChannels =
        List.of(
            schema.addLongChannel("direct", ChannelOptions.toVertices()),
            schema.addLongChannel("list", ChannelOptions.toNeighbors(Direction.IN)));
    longSum =
        schema.addLongChannel(
            "long_sum", ChannelOptions.toNeighbors(Direction.OUT).withCombiner(Combiner.SUM));
    longMax =
        schema.addLongChannel(
            "long_max",
            ChannelOptions.toNeighbors(Direction.OUT).withCombiner(Combiner.MAX).withAlwaysDense());
    doubleSum =
        schema.addDoubleChannel(
            "double_sum",
            ChannelOptions.toNeighbors(Direction.BOTH)
                .withCombiner(Combiner.SUM)
                .withEdgeFunction((value, weight) -> value * weight));
    doubleMin =
        schema.addDoubleChannel(
            "double_min", ChannelOptions.toNeighbors(Direction.OUT).withCombiner(Combiner.MIN));
    maxReceived = schema.addDoubleProperty("max_received");
    monotoneMax =
        schema.addMonotoneChannel(
            "monotone_max",
            ChannelOptions.toNeighbors(Direction.IN).withCombiner(Combiner.MAX),
            maxReceived);
    hashSum = schema.addLongAggregator("hash_sum", Combiner.SUM);
    maxTotal = schema.addDoubleAggregator("max_total", Combiner.MAX);
    salt = schema.addLongGlobal("salt");
    lastBytes = schema.addBytesProperty("last_bytes");
    bytes = schema.addBytesChannel("bytes", ChannelOptions.toNeighbors(Direction.BOTH));
  }

  @Override
  public void computeVertex(Vertex vertex) {
    vertex.setValue(total, vertex.getValue(total) + vertex.getCombinedMessage(doubleSum));
    if (vertex.hasMessage(monotoneMax)) {
      vertex.setValue(maxReceived, vertex.getCombinedMessage(monotoneMax));
    }
    long state = hashInput(vertex);
    vertex.setValue(hash, state);
    vertex.addToAggregate(hashSum, state);
    vertex.addToAggregate(maxTotal, vertex.getValue(total));
    SplittableRandom random = new SplittableRandom(state);
    // Supersteps with many and with few senders alternate, so both encodings are used.
    if (vertex.getSuperstep() % 4 < 2 || random.nextInt(30) == 0) {
      sendMessages(vertex, random);
    }
    if (random.nextInt(4) > 0) {
      vertex.voteToHalt();
    }
  }

  @Override
  public void computeMaster(Master master) {
    master.setGlobal(
        salt,
        addToHash(master.getGlobal(salt), Double.doubleToLongBits(master.getAggregate(maxTotal))));
    master.setSummary("salt", Long.toString(master.getGlobal(salt)));
    if (master.getSuperstep() % 5 == 2) {
      master.activateAllVertices();
    }
    if (master.getSuperstep() == LAST_SUPERSTEP) {
      master.haltJob();
    }
  }

  private long hashInput(Vertex vertex) {
    long state =
        addToHash(
            vertex.getValue(hash) + vertex.getId(),
            vertex.getGlobal(salt) + vertex.getAggregate(hashSum));
    for (LongChannel channel : listChannels) {
      LongMessages messages = vertex.getMessages(channel);
      for (int index = 0; index < messages.getCount(); index++) {
        state += addToHash(isOrderDependent ? state : channel.index(), messages.getLong(index));
      }
    }
    BytesMessages byteMessages = vertex.getMessages(bytes);
    for (int index = 0; index < byteMessages.getCount(); index++) {
      state += addToHash(isOrderDependent ? state : 0, byteMessages.getBytes(index).hashCode());
    }
    state = addToHash(state, vertex.getValue(lastBytes).hashCode());
    for (Channel channel : List.of(longSum, longMax, doubleSum, doubleMin, monotoneMax)) {
      state = addToHash(state, vertex.hasMessage(channel) ? 1 : 0);
    }
    state = addToHash(state, vertex.getCombinedMessage(longSum));
    state = addToHash(state, vertex.getCombinedMessage(longMax));
    state = addToHash(state, Double.doubleToLongBits(vertex.getCombinedMessage(doubleMin)));
    state = addToHash(state, Double.doubleToLongBits(vertex.getValue(total)));
    state = addToHash(state, Double.doubleToLongBits(vertex.getValue(maxReceived)));
    return isOrderDependent ? addToHash(state, vertex.getRandom().nextLong()) : state;
  }

  /** Sends small values, so that sums cancel, and each combiner's identity. */
  private void sendMessages(Vertex vertex, SplittableRandom random) {
    for (int count = random.nextInt(3); count > 0; count--) {
      vertex.sendToNeighbors(
          listChannels.getLast(),
          random.nextBoolean() ? random.nextLong() : drawExtremeLong(random));
      vertex.sendToNeighbors(
          longSum, random.nextBoolean() ? random.nextLong(-1, 2) : drawExtremeLong(random));
      vertex.sendToNeighbors(longMax, drawExtremeLong(random));
      vertex.sendToNeighbors(
          doubleSum, isOrderDependent ? random.nextDouble() : random.nextInt(-1, 2) * -1.0);
      vertex.sendToNeighbors(
          doubleMin, random.nextBoolean() ? Double.POSITIVE_INFINITY : random.nextDouble());
    }
    byte[] content = new byte[random.nextInt(20)];
    random.nextBytes(content);
    vertex.setValue(lastBytes, ByteBuffer.wrap(content));
    vertex.sendToNeighbors(bytes, ByteBuffer.wrap(content));
    long targetId = random.nextLong(vertex.getGraphVertexCount()) * ID_STRIDE;
    vertex.sendMessage(listChannels.get(random.nextInt(2)), targetId, random.nextLong());
    // Some partitions' senders agree on one value, and different partitions on different ones.
    vertex.sendToNeighbors(
        monotoneMax, vertex.getSuperstep() - Math.floorDiv(vertex.getId(), 9 * ID_STRIDE) * 2.5);
    vertex.sendMessage(monotoneMax, targetId, random.nextInt(-9, 1 + vertex.getSuperstep()));
    vertex.sendMessage(bytes, targetId, ByteBuffer.wrap(content));
    vertex.sendMessage(doubleSum, targetId, isOrderDependent ? random.nextDouble() : 0.5);
    if (vertex.getOutDegree() > 0) {
      // The order of a vertex's edges is not specified.
      int edgeCount =
          isOrderDependent ? 1 + random.nextInt(vertex.getOutDegree()) : vertex.getOutDegree();
      for (int edge = 0; edge < edgeCount; edge++) {
        vertex.sendAlongEdge(
            listChannels.getFirst(), edge, Double.doubleToLongBits(vertex.getEdgeWeight(edge)));
        vertex.sendAlongEdge(longSum, edge, -1);
      }
    }
  }

  private static long drawExtremeLong(SplittableRandom random) {
    return new long[] {Long.MIN_VALUE, Long.MAX_VALUE, 0, -1}[random.nextInt(4)];
  }

  private static long addToHash(long state, long value) {
    return new SplittableRandom(state * 31 + value).nextLong();
  }
}
