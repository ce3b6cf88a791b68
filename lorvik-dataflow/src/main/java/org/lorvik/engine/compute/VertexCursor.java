package org.lorvik.engine.compute;

import static java.lang.Double.doubleToLongBits;
import static java.lang.Double.doubleToRawLongBits;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.lorvik.api.ByteVectorChannel;
import org.lorvik.api.BytesChannel;
import org.lorvik.api.BytesMessages;
import org.lorvik.api.BytesProperty;
import org.lorvik.api.Channel;
import org.lorvik.api.DoubleAggregator;
import org.lorvik.api.DoubleChannel;
import org.lorvik.api.DoubleMessages;
import org.lorvik.api.DoubleProperty;
import org.lorvik.api.DoubleVectorChannel;
import org.lorvik.api.LongAggregator;
import org.lorvik.api.LongChannel;
import org.lorvik.api.LongMessages;
import org.lorvik.api.LongProperty;
import org.lorvik.api.LongVectorChannel;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexBatch;
import org.lorvik.engine.compute.message.KeySpace;
import org.lorvik.engine.graph.Adjacency;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.program.FailureLatch;
import org.lorvik.engine.program.ProgramSchema;
import org.lorvik.engine.program.Reducer;
import org.lorvik.engine.program.SuperstepValues;
import org.lorvik.engine.proto.EdgeDirection;
import org.lorvik.engine.proto.SuperstepRecord;

/**
 * The flyweight that a program sees: one object per partition and superstep. It sends every NaN
 * with the same bits; see {@link Reducer#canonicalizeNan}.
 *
 * <p>Every method that allocates, reads storage or enforces a limit must call {@link
 * #recordFailure}.
 */
final class VertexCursor extends SuperstepValues implements Vertex {
  private static final VertexRandom[] NO_RANDOMS = {};

  private final PartitionTopology topology;

  private final boolean hasUnsignedIds;
  private final long outDegrees;
  // Each of these is pinned on its first use.
  private long ids;
  private @Nullable Adjacency outEdges;
  private @Nullable Adjacency weightedOutEdges;
  private final long activeBits;
  private final long[] properties;
  // By property, the rule for its changes in this superstep.
  private final @Nullable PropertyConstraint[] constraints;
  private final ChannelReader[] readers;
  private final ChannelWriter[] writers;
  final Reducer[] reducers;
  final long[] contributions;
  private final Partition partition;
  private final PartitionView partitionView;
  private final BytesAccess bytesAccess;
  private final FailureLatch latch;
  private final long jobSeed;
  // By the low bits of the position, so that each vertex of a batch continues its own sequence.
  private @Nullable VertexRandom[] randoms = NO_RANDOMS;
  private int randomCount = 1;
  private long bytesDigest;
  private int vertex;
  private int eagerRunCount;

  /** {@code readers} have opened {@code partition}, and its outboxes are empty. */
  VertexCursor(
      int threadIndex,
      StoredGraph graph,
      ProgramSchema schema,
      long jobSeed,
      @Nullable SuperstepRecord previous,
      Partition partition,
      ChannelReader[] readers,
      BytesAccess bytesAccess,
      FailureLatch latch) {
    super(schema, graph.getVertexCount(), graph.getEdgeCount(), previous);
    this.topology = partition.getTopology();

    this.hasUnsignedIds = graph.getProperties().getUnsignedIds();
    this.outDegrees = topology.getVertices().getOutDegreesAddress();
    this.activeBits = partition.getActiveBitsAddress();
    this.properties = new long[schema.getPropertyCount()];
    Arrays.setAll(properties, partition::getColumnAddress);
    this.constraints = new PropertyConstraint[properties.length];
    this.readers = readers;
    this.writers = new ChannelWriter[readers.length];
    for (int channel = 0; channel < writers.length; channel++) {
      BoundChannel bound = readers[channel].channel;
      writers[channel] =
          new ChannelWriter(
              threadIndex,
              bound,
              partition.getOutbox(channel),
              readers[channel].getEagerQueue(),
              schema.omitsEdgeLists());
      PropertyConstraint constraint = bound.getPropertyConstraint();
      if (constraint != null && previous != null) {
        constraints[bound.getSpec().property()] = constraint;
      }
    }
    this.reducers = schema.getAggregators().toArray(new Reducer[0]);
    this.contributions = schema.createAggregates();
    this.partition = partition;
    this.bytesAccess = bytesAccess;
    this.latch = latch;
    this.jobSeed = jobSeed;
    this.partitionView = new PartitionView(this, graph, schema, partition, readers, writers);
  }

  /** Must precede the first call of {@link #getRandom}. */
  void enableBatchRandoms() {
    randomCount = VertexBatch.MAX_VERTEX_COUNT;
  }

  void moveToVertex(int newVertex) {
    vertex = newVertex;
  }

  /** Activates the next receiver of an eager message. Returns false if none is left. */
  boolean moveToEagerReceiver() {
    for (ChannelWriter writer : writers) {
      int receiver = writer.eagerQueue == null ? -1 : writer.eagerQueue.takeReceiver();
      if (receiver >= 0) {
        vertex = receiver;
        restartRandom();
        long bits = NativeMemory.getLong(activeBits, receiver >>> 6);
        NativeMemory.setLong(activeBits, receiver >>> 6, bits | 1L << receiver);
        partition.getChangedBlocks().markVertex(getSuperstep(), receiver);
        eagerRunCount++;
        return true;
      }
    }
    return false;
  }

  /** Completes the outboxes and returns the superstep's result. */
  PartitionResult finishPartition(int computedVertexCount) {
    long digest = topology.getPartition() + bytesDigest;
    for (ChannelWriter writer : writers) {
      digest = Digests.addToHash(digest, writer.finishOutbox());
    }
    return PartitionResult.create(
        reducers, contributions, digest, computedVertexCount + eagerRunCount);
  }

  @Override
  public long getId() {
    return NativeMemory.getLong(ids != 0 ? ids : pinIds(), vertex);
  }

  @Override
  public boolean hasUnsignedIds() {
    return hasUnsignedIds;
  }

  @Override
  public PartitionView getPartition() {
    return partitionView;
  }

  @Override
  public int getPosition() {
    return vertex;
  }

  @Override
  public int getOutDegree() {
    return NativeMemory.getInt(outDegrees, vertex);
  }

  @Override
  public double getEdgeWeight(int edgeIndex) {
    try {
      if (weightedOutEdges == null) {
        weightedOutEdges = topology.getEdges(EdgeDirection.OUT, true);
      }
      Adjacency edges = weightedOutEdges;
      return edges.getWeight(findEdge(edges, edgeIndex));
    } catch (Throwable failure) {
      recordFailure(failure);
      throw failure;
    }
  }

  @Override
  public double getValue(DoubleProperty property) {
    return NativeMemory.getDouble(properties[property.index()], vertex);
  }

  @Override
  public long getValue(LongProperty property) {
    return NativeMemory.getLong(properties[property.index()], vertex);
  }

  @Override
  public ByteBuffer getValue(BytesProperty property) {
    try {
      return bytesAccess.getValue(partition, property.index(), vertex);
    } catch (Throwable failure) {
      recordFailure(failure);
      throw failure;
    }
  }

  @Override
  public void setValue(DoubleProperty property, double value) {
    checkChange(property.index(), doubleToRawLongBits(value));
    NativeMemory.setDouble(properties[property.index()], vertex, value);
  }

  @Override
  public void setValue(LongProperty property, long value) {
    checkChange(property.index(), value);
    NativeMemory.setLong(properties[property.index()], vertex, value);
  }

  @Override
  public void setValue(BytesProperty property, ByteBuffer value) {
    try {
      long hash = bytesAccess.setValue(partition, property.index(), vertex, value);
      bytesDigest = Digests.addToHash(Digests.addToHash(bytesDigest, vertex), hash);
    } catch (Throwable failure) {
      recordFailure(failure);
      throw failure;
    }
  }

  @Override
  public boolean hasMessage(Channel channel) {
    return readers[channel.index()].hasMessage(vertex);
  }

  @Override
  public double getCombinedMessage(DoubleChannel channel) {
    return getCombinedReader(channel.index()).getCombinedDouble(vertex);
  }

  @Override
  public long getCombinedMessage(LongChannel channel) {
    ChannelReader reader = readers[channel.index()];
    return reader instanceof CombinedReader combined
        ? combined.getCombinedLong(vertex)
        : reader.getReducedLong(vertex);
  }

  @Override
  public void readCombinedMessage(DoubleVectorChannel channel, double[] target) {
    ((VectorReader) readers[channel.index()]).readVector(vertex, target);
  }

  @Override
  public void readCombinedMessage(LongVectorChannel channel, long[] target) {
    ((VectorReader) readers[channel.index()]).readVector(vertex, target);
  }

  @Override
  public void readCombinedMessage(ByteVectorChannel channel, byte[] target) {
    ((VectorReader) readers[channel.index()]).readVector(vertex, target);
  }

  @Override
  public DoubleMessages getMessages(DoubleChannel channel) {
    try {
      return listMessages(channel.index());
    } catch (Throwable failure) {
      recordFailure(failure);
      throw failure;
    }
  }

  @Override
  public LongMessages getMessages(LongChannel channel) {
    try {
      return listMessages(channel.index());
    } catch (Throwable failure) {
      recordFailure(failure);
      throw failure;
    }
  }

  @Override
  public BytesMessages getMessages(BytesChannel channel) {
    try {
      return bytesAccess.getEndpoint(channel).selectVertex(vertex);
    } catch (Throwable failure) {
      recordFailure(failure);
      throw failure;
    }
  }

  @Override
  public void sendToNeighbors(DoubleChannel channel, double value) {
    try {
      writers[channel.index()].sendToNeighbors(vertex, getOutDegree(), doubleToLongBits(value));
    } catch (Throwable failure) {
      recordFailure(failure);
      throw failure;
    }
  }

  @Override
  public void sendToNeighbors(LongChannel channel, long value) {
    try {
      writers[channel.index()].sendToNeighbors(vertex, getOutDegree(), value);
    } catch (Throwable failure) {
      recordFailure(failure);
      throw failure;
    }
  }

  @Override
  public void sendToNeighbors(BytesChannel channel, ByteBuffer value) {
    try {
      bytesAccess
          .getEndpoint(channel)
          .sendToNeighbors(writers[channel.index()], topology, vertex, value);
    } catch (Throwable failure) {
      recordFailure(failure);
      throw failure;
    }
  }

  @Override
  public void sendToNeighbors(DoubleVectorChannel channel, double[] value) {
    try {
      sendVector(channel.index(), ((VectorReader) readers[channel.index()]).convertToWords(value));
    } catch (Throwable failure) {
      recordFailure(failure);
      throw failure;
    }
  }

  @Override
  public void sendToNeighbors(LongVectorChannel channel, long[] value) {
    try {
      sendVector(channel.index(), ((VectorReader) readers[channel.index()]).convertToWords(value));
    } catch (Throwable failure) {
      recordFailure(failure);
      throw failure;
    }
  }

  @Override
  public void sendToNeighbors(ByteVectorChannel channel, byte[] value) {
    try {
      sendVector(channel.index(), ((VectorReader) readers[channel.index()]).convertToWords(value));
    } catch (Throwable failure) {
      recordFailure(failure);
      throw failure;
    }
  }

  @Override
  public void sendToNeighborsEagerly(DoubleChannel channel, double value) {
    sendEagerly(channel.index(), doubleToLongBits(value));
  }

  @Override
  public void sendToNeighborsEagerly(LongChannel channel, long value) {
    sendEagerly(channel.index(), value);
  }

  @Override
  public void sendAlongEdge(DoubleChannel channel, int edgeIndex, double value) {
    try {
      writers[channel.index()].sendMessage(
          KeySpace.INDEX, getEdgeTarget(edgeIndex), doubleToLongBits(value));
    } catch (Throwable failure) {
      recordFailure(failure);
      throw failure;
    }
  }

  @Override
  public void sendAlongEdge(LongChannel channel, int edgeIndex, long value) {
    try {
      writers[channel.index()].sendMessage(KeySpace.INDEX, getEdgeTarget(edgeIndex), value);
    } catch (Throwable failure) {
      recordFailure(failure);
      throw failure;
    }
  }

  @Override
  public void sendAlongEdge(BytesChannel channel, int edgeIndex, ByteBuffer value) {
    try {
      bytesAccess
          .getEndpoint(channel)
          .sendMessage(writers[channel.index()], KeySpace.INDEX, getEdgeTarget(edgeIndex), value);
    } catch (Throwable failure) {
      recordFailure(failure);
      throw failure;
    }
  }

  @Override
  public void sendMessage(DoubleChannel channel, long targetId, double value) {
    try {
      writers[channel.index()].sendMessage(KeySpace.ID, targetId, doubleToLongBits(value));
    } catch (Throwable failure) {
      recordFailure(failure);
      throw failure;
    }
  }

  @Override
  public void sendMessage(LongChannel channel, long targetId, long value) {
    try {
      writers[channel.index()].sendMessage(KeySpace.ID, targetId, value);
    } catch (Throwable failure) {
      recordFailure(failure);
      throw failure;
    }
  }

  @Override
  public void sendMessage(BytesChannel channel, long targetId, ByteBuffer value) {
    try {
      bytesAccess
          .getEndpoint(channel)
          .sendMessage(writers[channel.index()], KeySpace.ID, targetId, value);
    } catch (Throwable failure) {
      recordFailure(failure);
      throw failure;
    }
  }

  @Override
  public void addToAggregate(DoubleAggregator aggregator, double value) {
    addContribution(aggregator.index(), doubleToRawLongBits(value));
  }

  @Override
  public void addToAggregate(LongAggregator aggregator, long value) {
    addContribution(aggregator.index(), value);
  }

  @Override
  public RandomGenerator getRandom() {
    VertexRandom random = selectRandom();
    if (random.position != vertex) {
      random.position = vertex;
      random.setSeed(jobSeed, getId(), getSuperstep());
    }
    return random;
  }

  private void restartRandom() {
    if (randoms.length > 0) {
      selectRandom().position = -1;
    }
  }

  private VertexRandom selectRandom() {
    if (randoms.length == 0) {
      randoms = new VertexRandom[randomCount];
    }
    int index = vertex & (randoms.length - 1);
    VertexRandom random = randoms[index];
    if (random == null) {
      random = new VertexRandom();
      randoms[index] = random;
    }
    return random;
  }

  @Override
  public void voteToHalt() {
    long bits = NativeMemory.getLong(activeBits, vertex >>> 6);
    NativeMemory.setLong(activeBits, vertex >>> 6, bits & ~(1L << vertex));
  }

  /** Clearing the active bits ends the vertex loop, which therefore needs no check of its own. */
  void recordFailure(Throwable failure) {
    latch.recordFailure(failure);
    NativeMemory.fillLongs(activeBits, partition.getWordCount(), 0);
  }

  private void sendVector(int channel, long[] words) {
    writers[channel].sendVector(vertex, getOutDegree(), words);
  }

  private void sendEagerly(int channel, long bits) {
    try {
      EagerQueue queue = writers[channel].eagerQueue;
      if (queue == null) {
        throw readers[channel].rejectRead("is not monotone, so use sendToNeighbors");
      }
      // Superstep 0 initializes the property, so it cannot tell which messages improve it.
      if (getSuperstep() == 0) {
        writers[channel].sendToNeighbors(vertex, getOutDegree(), bits);
      } else {
        writers[channel].sendEagerly(vertex, getOutDegree(), bits, queue);
      }
    } catch (Throwable failure) {
      recordFailure(failure);
      throw failure;
    }
  }

  private void checkChange(int property, long bits) {
    PropertyConstraint constraint = constraints[property];
    if (constraint != null) {
      long oldBits = NativeMemory.getLong(properties[property], vertex);
      if (constraint.forbidsChange(oldBits, bits)) {
        RuntimeException violation =
            constraint.describeChange(topology, vertex, getSuperstep(), oldBits, bits);
        recordFailure(violation);
        throw violation;
      }
    }
  }

  long getColumnAddress(int property) {
    return properties[property];
  }

  boolean hasConstraint(int property) {
    return constraints[property] != null;
  }

  ChannelReader getReader(int channel) {
    return readers[channel];
  }

  ChannelWriter getWriter(int channel) {
    return writers[channel];
  }

  CombinedReader getCombinedReader(int channel) {
    if (readers[channel] instanceof CombinedReader reader) {
      return reader;
    }
    throw readers[channel].rejectCombinedRead();
  }

  private UncombinedReader listMessages(int channel) {
    if (readers[channel] instanceof UncombinedReader reader) {
      return reader.selectVertex(vertex);
    }
    throw readers[channel].rejectRead("reduces its messages, so use getCombinedMessage");
  }

  private long getEdgeTarget(int edgeIndex) {
    if (outEdges == null) {
      outEdges = topology.getEdges(EdgeDirection.OUT, false);
    }
    Adjacency edges = outEdges;
    return edges.getTarget(findEdge(edges, edgeIndex));
  }

  private long pinIds() {
    try {
      ids = topology.getVertices().getIdsAddress();
      return ids;
    } catch (Throwable failure) {
      recordFailure(failure);
      throw failure;
    }
  }

  private int findEdge(Adjacency edges, int edgeIndex) {
    return edges.getFirstEdge(vertex) + Objects.checkIndex(edgeIndex, getOutDegree());
  }

  private void addContribution(int aggregator, long bits) {
    contributions[aggregator] = reducers[aggregator].combineBits(contributions[aggregator], bits);
  }
}
