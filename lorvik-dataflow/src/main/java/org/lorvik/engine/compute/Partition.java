package org.lorvik.engine.compute;

import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.message.KeySpace;
import org.lorvik.engine.memory.BufferGroup;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.memory.Pinnable;
import org.lorvik.engine.program.ProgramSchema;

/** The mutable state of one partition: properties, active bits, outboxes and last results. */
public final class Partition implements AutoCloseable {
  private final PartitionTopology topology;
  private final int vertexCount;
  private final int propertyCount;
  private final BufferGroup state;
  private final NativeBuffer columns;
  private final long activeBits;
  private final ChangedBlocks changedBlocks;
  private final BufferManager bufferManager;
  private final Outbox[] outboxes;
  private final List<NativeArray> arrays;
  private final List<BytesColumn> bytesColumns = new ArrayList<>();
  private PartitionResult result = new PartitionResult(new long[0], 0, 0);
  private int activeVertexCount;
  private int computeCount;
  private @Nullable IncrementalCodec incrementalCodec;
  private boolean wasIdle;
  private volatile List<Pinnable> lastUsedMemory = List.of();
  private volatile long lastUsedBytes;

  /**
   * Creates the state before superstep 0. The caller keeps ownership of {@code topology}. The state
   * can be evicted after this thread's working set.
   */
  public Partition(
      PartitionTopology topology,
      ProgramSchema schema,
      List<? extends BoundChannel> channels,
      BufferManager bufferManager) {
    this.topology = topology;
    this.vertexCount = topology.getVertexCount();
    this.propertyCount = schema.getPropertyCount();
    int bytesPropertyCount = schema.getBytesPropertyNames().size();
    int columnCount = schema.getColumnCount();
    long outboxLongCount =
        channels.stream().mapToLong(channel -> channel.getOutboxLongCount(vertexCount)).sum();
    long bitmapLongCount = (1L + ChangedBlocks.LONGS_PER_WORD) * getWordCount();
    this.state = new BufferGroup(bufferManager);
    state.transferPinToWorkingSet();
    this.columns =
        state.allocateBuffer(
            (1 + (long) columnCount * vertexCount + outboxLongCount + bitmapLongCount)
                * Long.BYTES);
    this.activeBits = getColumnAddress(columnCount) + outboxLongCount * Long.BYTES;
    this.bufferManager = bufferManager;
    this.arrays =
        schema.getArrayTypes().stream()
            .map(type -> NativeArray.createArray(type, bufferManager))
            .toList();
    this.outboxes = new Outbox[channels.size()];
    for (int property = 0; property < propertyCount; property++) {
      NativeMemory.fillLongs(getColumnAddress(property), vertexCount, 0);
    }
    int column = propertyCount;
    for (; bytesColumns.size() < bytesPropertyCount; column += 2) {
      bytesColumns.add(new BytesColumn(getColumnAddress(column), vertexCount, state));
    }
    long outboxAddress = getColumnAddress(columnCount);
    for (BoundChannel channel : channels) {
      outboxes[channel.getIndex()] = channel.createOutbox(this, outboxAddress, bufferManager);
      outboxAddress += channel.getOutboxLongCount(vertexCount) * Long.BYTES;
    }
    this.changedBlocks =
        new ChangedBlocks(activeBits + (long) getWordCount() * Long.BYTES, vertexCount);
    activateAllVertices();
  }

  public PartitionTopology getTopology() {
    return topology;
  }

  /**
   * Returns the properties, the active bits and the outboxes' columns. Each array and message list
   * is pinned separately.
   */
  public BufferGroup getState() {
    return state;
  }

  /** Pins {@link #getState} in this thread's working set. */
  public void pinState() {
    state.pinInWorkingSet();
  }

  /** Records what a superstep of this partition has pinned. */
  public void setLastUsedMemory(List<Pinnable> memory) {
    // The next superstep discards the messages to other partitions without reading them.
    List<Pinnable> reused = new ArrayList<>(wasIdle ? List.of() : memory);
    for (Outbox outbox : outboxes) {
      for (KeySpace keySpace : KeySpace.values()) {
        outbox.getMessages(keySpace).getLists().forEach(list -> reused.remove(list.getBuffers()));
      }
    }
    lastUsedMemory = reused;
    lastUsedBytes = bufferManager.sumCapacities(reused);
  }

  /** Returns the size of what {@link #prefetchMemory} makes resident. */
  public long getLastUsedBytes() {
    return lastUsedBytes;
  }

  /** Starts to read what the last superstep used. Thread-safe. */
  public void prefetchMemory() {
    lastUsedMemory.forEach(Pinnable::prefetch);
  }

  public Outbox getOutbox(int channel) {
    return outboxes[channel];
  }

  /** Returns the address of a property's values. */
  public long getColumnAddress(int property) {
    // One word precedes the first column, because row entries index a column from 1.
    return columns.getAddress() + (1 + (long) property * vertexCount) * Long.BYTES;
  }

  public PartitionResult getResult() {
    return result;
  }

  public boolean hasActiveVertex() {
    return activeVertexCount > 0;
  }

  /** Returns whether this object's last superstep computed no vertex and sent no labels. */
  public boolean wasIdle() {
    return wasIdle;
  }

  /** Completes a superstep without input, after one that {@link #wasIdle}. */
  public void skipSuperstep() {
    computeCount++;
  }

  /** Returns the number of supersteps that this object has executed. */
  public int getComputeCount() {
    return computeCount;
  }

  /** Seals the pinned state, which must not change until the next superstep. */
  public void sealState() {
    forEachBuffer(NativeBuffer::sealContent);
    arrays.forEach(NativeArray::sealArray);
    for (Outbox outbox : outboxes) {
      outbox.sealLists();
    }
  }

  public PartitionCodec createCodec() {
    return new PartitionCodec(this, bufferManager);
  }

  /** Returns the codec of peer checkpoints, which keeps the values of the last one. */
  public IncrementalCodec getIncrementalCodec() {
    if (incrementalCodec == null) {
      incrementalCodec = new IncrementalCodec(this, bufferManager);
    }
    return incrementalCodec;
  }

  /** Packs the whole state. */
  public PackedState encodeState() {
    return createCodec().encodeState(PartitionCodec.NO_BASE);
  }

  /** Reverses {@link #encodeState} on a new partition. */
  public void decodeState(List<NativeBuffer> parts) {
    createCodec().decodeState(parts, PartitionCodec.VERSION);
  }

  @Override
  public void close() {
    for (Outbox outbox : outboxes) {
      outbox.freeMemory();
    }
    bytesColumns.forEach(BytesColumn::close);
    arrays.forEach(NativeArray::close);
    if (incrementalCodec != null) {
      incrementalCodec.freeHistory();
    }
    columns.close();
  }

  /** Pins the state, and allows changes until {@link #finishSuperstep}. */
  void unsealState() {
    pinState();
    forEachBuffer(NativeBuffer::unsealContent);
  }

  long[] getPropertyAddresses() {
    long[] addresses = new long[propertyCount];
    Arrays.setAll(addresses, this::getColumnAddress);
    return addresses;
  }

  ChangedBlocks getChangedBlocks() {
    return changedBlocks;
  }

  List<Outbox> getOutboxes() {
    return List.of(outboxes);
  }

  List<NativeArray> getArrays() {
    return arrays;
  }

  List<BytesColumn> getBytesColumns() {
    return bytesColumns;
  }

  BytesColumn getBytesColumn(int property) {
    return bytesColumns.get(property);
  }

  public long getActiveBitsAddress() {
    return activeBits;
  }

  public int getWordCount() {
    return Math.ceilDiv(vertexCount, Long.SIZE);
  }

  void activateAllVertices() {
    NativeMemory.fillLongs(activeBits, getWordCount(), -1);
    if (vertexCount % Long.SIZE != 0) {
      setLong(activeBits, getWordCount() - 1, (1L << vertexCount) - 1);
    }
    activeVertexCount = vertexCount;
  }

  int countActiveVertices() {
    return NativeMemory.countBits(activeBits, getWordCount());
  }

  void updateActiveVertexCount() {
    activeVertexCount = countActiveVertices();
  }

  boolean hasHaltedVertex() {
    return activeVertexCount < vertexCount;
  }

  void finishSuperstep(PartitionResult newResult) {
    result = newResult;
    wasIdle = newResult.computedVertexCount() == 0;
    activeVertexCount = wasIdle ? 0 : countActiveVertices();
    for (Outbox outbox : outboxes) {
      wasIdle = wasIdle && outbox.getFrontierSize() == 0;
    }
    computeCount++;

    sealState();
  }

  private void forEachBuffer(Consumer<NativeBuffer> action) {
    action.accept(columns);
    for (BytesColumn column : bytesColumns) {
      action.accept(column.getArena());
    }
  }
}
