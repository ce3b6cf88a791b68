package org.lorvik.engine.compute;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.lorvik.api.Direction;
import org.lorvik.api.DoubleAggregator;
import org.lorvik.api.DoubleChannel;
import org.lorvik.api.DoubleProperty;
import org.lorvik.api.GraphPartition;
import org.lorvik.api.LongAggregator;
import org.lorvik.api.LongChannel;
import org.lorvik.api.LongMessages;
import org.lorvik.api.LongProperty;
import org.lorvik.api.NumberArray;
import org.lorvik.api.PartitionArray;
import org.lorvik.api.PartitionChannel;
import org.lorvik.api.PartitionEdges;
import org.lorvik.engine.compute.message.KeySpace;
import org.lorvik.engine.graph.Adjacency;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.program.ProgramSchema;
import org.lorvik.engine.program.SuperstepValues;
import org.lorvik.engine.proto.EdgeDirection;

/**
 * The partition that a program sees: one object per partition and superstep. A partition channel is
 * an uncombined channel whose messages go to each partition's first vertex.
 */
final class PartitionView extends SuperstepValues implements GraphPartition, AutoCloseable {
  private final class Edges implements PartitionEdges {
    private final Adjacency adjacency;
    private final int edgeCount;
    private final boolean hasWeights;

    Edges(Adjacency adjacency, boolean hasWeights) {
      this.hasWeights = hasWeights;
      this.adjacency = adjacency;
      this.edgeCount = adjacency.getFirstEdge(getVertexCount());
    }

    @Override
    public int getFirstEdge(int position) {
      return adjacency.getFirstEdge(checkIndex(position, getVertexCount() + 1));
    }

    @Override
    public long getNeighborIndex(int edge) {
      return adjacency.getTarget(checkIndex(edge, edgeCount));
    }

    @Override
    public double getWeight(int edge) {
      if (!hasWeights) {
        var failure = new IllegalStateException("getWeight needs requireEdges for its direction");
        cursor.recordFailure(failure);
        throw failure;
      }
      return adjacency.getWeight(checkIndex(edge, edgeCount));
    }
  }

  private final class Messages implements LongMessages {
    private final PartitionChannelReader reader;
    private final int count;

    Messages(PartitionChannelReader reader) {
      this.reader = reader;
      this.count = reader.getCount();
    }

    @Override
    public int getCount() {
      return count;
    }

    @Override
    public long getLong(int index) {
      checkIndex(index, count);
      try {
        return reader.getLong(index);
      } catch (Throwable failure) {
        cursor.recordFailure(failure);
        throw failure;
      }
    }
  }

  private final VertexCursor cursor;
  private final StoredGraph graph;
  private final ProgramSchema schema;
  private final Partition partition;
  private final ChannelReader[] readers;
  private final ChannelWriter[] writers;
  private final long[] firstVertexIndexes;
  private final List<NativeArray> scratchArrays = new ArrayList<>();
  private boolean hasStartedVertices;
  private boolean isClosed;

  PartitionView(
      VertexCursor cursor,
      StoredGraph graph,
      ProgramSchema schema,
      Partition partition,
      ChannelReader[] readers,
      ChannelWriter[] writers) {
    super(cursor);
    this.cursor = cursor;
    this.graph = graph;
    this.schema = schema;
    this.partition = partition;
    this.readers = readers;
    this.writers = writers;
    this.firstVertexIndexes = graph.getFirstVertexIndexes();
  }

  @Override
  public int getNumber() {
    return partition.getTopology().getPartition();
  }

  @Override
  public int getPartitionCount() {
    return firstVertexIndexes.length - 1;
  }

  @Override
  public int getVertexCount() {
    return partition.getTopology().getVertexCount();
  }

  @Override
  public long getFirstVertexIndex(int number) {
    return firstVertexIndexes[number];
  }

  @Override
  public int findPartition(long vertexIndex) {
    Objects.checkIndex(vertexIndex, getGraphVertexCount());
    return graph.findPartition(vertexIndex);
  }

  @Override
  public long getVertexId(int position) {
    checkOpen();
    return NativeMemory.getLong(
        partition.getTopology().getVertices().getIdsAddress(),
        Objects.checkIndex(position, getVertexCount()));
  }

  @Override
  public double getValue(DoubleProperty property, int position) {
    return Double.longBitsToDouble(getBits(property.index(), position));
  }

  @Override
  public long getValue(LongProperty property, int position) {
    return getBits(property.index(), position);
  }

  @Override
  public void fillValues(DoubleProperty property, double value) {
    fillBits(property.index(), Double.doubleToRawLongBits(value));
  }

  @Override
  public void fillValues(LongProperty property, long value) {
    fillBits(property.index(), value);
  }

  @Override
  public void haltVertices(int firstPosition) {
    checkInitialization("haltVertices");
    int word = checkIndex(firstPosition, getVertexCount() + 1) / Long.SIZE;
    if (word < partition.getWordCount()) {
      long address = partition.getActiveBitsAddress() + (long) word * Long.BYTES;
      long keptBits = NativeMemory.getLong(address, 0) & ~(-1L << firstPosition);
      NativeMemory.fillLongs(address, partition.getWordCount() - word, 0);
      NativeMemory.setLong(address, 0, keptBits);
    }
  }

  @Override
  public boolean isUndirected() {
    return graph.isUndirected();
  }

  @Override
  public boolean isWeighted() {
    return graph.isWeighted();
  }

  @Override
  public PartitionEdges getEdges(Direction direction) {
    checkOpen();
    try {
      if (direction == Direction.BOTH || !schema.requiresEdges(direction)) {
        throw new IllegalArgumentException(
            "direction must be OUT or IN, and declared with requireEdges, but is " + direction);
      }
      boolean isOut = direction == Direction.OUT || isUndirected();
      boolean hasWeights = schema.requiresWeights(direction);
      EdgeDirection stored = isOut ? EdgeDirection.OUT : EdgeDirection.IN;
      return new Edges(partition.getTopology().getEdges(stored, hasWeights), hasWeights);
    } catch (Throwable failure) {
      cursor.recordFailure(failure);
      throw failure;
    }
  }

  @Override
  public <T extends NumberArray> T getArray(PartitionArray<T> handle) {
    checkOpen();
    NativeArray array = partition.getArrays().get(handle.index());
    try {
      array.openArray();
    } catch (Throwable failure) {
      cursor.recordFailure(failure);
      throw failure;
    }
    array.setFailureHandler(cursor::recordFailure);
    return handle.type().cast(array);
  }

  @Override
  public <T extends NumberArray> T createScratchArray(Class<T> type, int length) {
    checkOpen();
    NativeArray array;
    try {
      array = NativeArray.createArray(type, partition.getState().getManager());
      array.openArray();
    } catch (RuntimeException failure) {
      cursor.recordFailure(failure);
      throw failure;
    }
    scratchArrays.add(array);
    array.setFailureHandler(cursor::recordFailure);
    array.setLength(length);
    return type.cast(array);
  }

  @Override
  public void sendToVertex(DoubleChannel channel, long vertexIndex, double value) {
    sendBits(channel.index(), vertexIndex, Double.doubleToLongBits(value));
  }

  @Override
  public void sendToVertex(LongChannel channel, long vertexIndex, long value) {
    sendBits(channel.index(), vertexIndex, value);
  }

  @Override
  public void sendToPartition(PartitionChannel channel, int number, long value) {
    checkOpen();
    try {
      long vertexIndex = firstVertexIndexes[Objects.checkIndex(number, getPartitionCount())];
      if (vertexIndex == firstVertexIndexes[number + 1]) {
        throw new IllegalArgumentException(
            "a message was sent to partition " + number + ", which has no vertices");
      }
      writers[channel.index()].sendMessage(KeySpace.INDEX, vertexIndex, value);
    } catch (Throwable failure) {
      cursor.recordFailure(failure);
      throw failure;
    }
  }

  @Override
  public LongMessages getMessages(PartitionChannel channel) {
    checkOpen();
    return new Messages((PartitionChannelReader) readers[channel.index()]);
  }

  @Override
  public void addToAggregate(DoubleAggregator aggregator, double value) {
    cursor.addToAggregate(aggregator, value);
  }

  @Override
  public void addToAggregate(LongAggregator aggregator, long value) {
    cursor.addToAggregate(aggregator, value);
  }

  /** Frees the scratch arrays. */
  @Override
  public void close() {
    isClosed = true;
    scratchArrays.forEach(NativeArray::close);
  }

  /** Called between {@code computePartition} and the vertices. */
  void startVertices() {
    hasStartedVertices = true;
  }

  private long getBits(int property, int position) {
    return NativeMemory.getLong(getColumn(property), checkIndex(position, getVertexCount()));
  }

  private void fillBits(int property, long bits) {
    checkInitialization("fillValues");
    NativeMemory.fillLongs(getColumn(property), getVertexCount(), bits);
  }

  private long getColumn(int property) {
    return partition.getColumnAddress(checkIndex(property, schema.getPropertyCount()));
  }

  /** Later, only a computed vertex may change, and each must read its messages. */
  private void checkInitialization(String methodName) {
    checkOpen();
    if (getSuperstep() != 0 || hasStartedVertices) {
      var failure =
          new IllegalStateException(
              methodName + " is allowed only in computePartition of superstep 0");
      cursor.recordFailure(failure);
      throw failure;
    }
  }

  private void sendBits(int channel, long vertexIndex, long bits) {
    checkOpen();
    try {
      long index = Objects.checkIndex(vertexIndex, getGraphVertexCount());
      writers[channel].sendMessage(KeySpace.INDEX, index, bits);
    } catch (Throwable failure) {
      cursor.recordFailure(failure);
      throw failure;
    }
  }

  private int checkIndex(int index, int length) {
    checkOpen();
    try {
      return Objects.checkIndex(index, length);
    } catch (IndexOutOfBoundsException failure) {
      cursor.recordFailure(failure);
      throw failure;
    }
  }

  private void checkOpen() {
    if (isClosed) {
      throw new IllegalStateException("the partition was kept beyond the call that received it");
    }
  }
}
