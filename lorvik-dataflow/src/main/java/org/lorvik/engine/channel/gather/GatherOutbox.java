package org.lorvik.engine.channel.gather;

import static org.lorvik.engine.memory.NativeMemory.getInt;
import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.util.function.DoubleBinaryOperator;
import org.lorvik.engine.compute.Outbox;
import org.lorvik.engine.compute.OutboxValuesCodec;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.compute.StateInput;
import org.lorvik.engine.compute.message.KeySpace;
import org.lorvik.engine.compute.message.MessageSegments;
import org.lorvik.engine.graph.Adjacency;
import org.lorvik.engine.graph.PartitionLayout;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.ChangeColumn;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.memory.ScratchBuffer;
import org.lorvik.engine.program.ChannelSpec;
import org.lorvik.engine.program.Reducer;
import org.lorvik.engine.proto.EdgeDirection;

/** An outbox with a column of one sendToNeighbors value per vertex. */
public class GatherOutbox extends Outbox {
  private final GatherChannel channel;
  private final boolean ownsColumn;
  private final long values;
  private final long absentBits;
  private final UnpackedSteps rowSteps;
  private final UnpackedSteps partialSteps;

  /**
   * The column is the channel's property if it has one, and otherwise starts at {@code address}.
   */
  protected GatherOutbox(
      GatherChannel channel, Partition partition, long address, BufferManager bufferManager) {
    super(channel.getSpec(), partition.getTopology(), bufferManager);
    this.channel = channel;
    this.ownsColumn = !channel.getSpec().hasProperty();
    this.values = ownsColumn ? address : partition.getColumnAddress(channel.getSpec().property());
    this.absentBits = channel.getSpec().getAbsentBits();
    this.rowSteps = new UnpackedSteps(bufferManager);
    this.partialSteps = new UnpackedSteps(bufferManager);
    clearColumn();
  }

  @Override
  public final long getValuesAddress() {
    return values;
  }

  protected final PartitionLayout getLayout() {
    return topology.getLayout(channel.getLayoutKey());
  }

  /**
   * Updates {@code previous}, the direct values of the superstep before the last, and adds the
   * differences to {@code changes}.
   */
  protected void findChanges(long previous, ChangeColumn changes) {
    PartitionLayout layout = getLayout();
    long column = values;
    long directVertices = layout.getDirectVerticesAddress();
    for (int slot = 0, end = layout.getDirectCount(); slot < end; slot++) {
      changes.updateValue(previous, slot, getLong(column, getInt(directVertices, slot)));
    }
  }

  @Override
  protected final void sendAlongEdges(int threadIndex, int vertex, long bits) {
    for (EdgeDirection direction : channel.getEdgeDirections()) {
      Adjacency edges = topology.getEdges(direction, channel.hasEdgeFunction());
      expandValue(
          threadIndex, edges, vertex, bits, getLocalMessages(), getMessages(KeySpace.INDEX));
    }
  }

  @Override
  protected void beginSuperstep(long activeBits) {
    if (frontierSize > 0) {
      clearColumn();
    }
    super.beginSuperstep(activeBits);
  }

  @Override
  protected final long getMaxEncodedValuesSize() {
    return getStoredFrontierSize() > 0
        ? OutboxValuesCodec.getMaxEncodedSize(topology.getVertexCount())
        : 0;
  }

  @Override
  protected final long encodeValues(long target, OutboxValuesCodec valuesCodec) {
    return getStoredFrontierSize() > 0 ? valuesCodec.encodeValues(values, absentBits, target) : 0;
  }

  @Override
  protected final void decodeValues(StateInput input, OutboxValuesCodec valuesCodec) {
    if (frontierSize > 0) {
      valuesCodec.decodeValues(input, absentBits, values);
    }
  }

  @Override
  protected void freeMemory() {
    super.freeMemory();
    rowSteps.close();
    partialSteps.close();
  }

  /** Writes each vertex's combined message to {@code results}. See {@link #copyOwnValues}. */
  final void gatherMessages(int threadIndex, long array, long results) {
    GatherKernel.gatherRows(
        getLayout().getSlicedRows(), rowSteps, channel, threadIndex, array, results);
  }

  /** Writes the export vector: the direct values, then the partials. */
  final void writeExportVector(int threadIndex, long target, ScratchBuffer scratch) {
    PartitionLayout layout = getLayout();
    int directCount = layout.getDirectCount();
    selectValues(values, layout.getDirectVerticesAddress(), directCount, target);
    if (channel.getSpec().reducer() != null && layout.getPartials().getRowCount() > 0) {
      long partials = target + (long) directCount * Long.BYTES;
      GatherKernel.gatherRows(
          layout.getPartials(),
          partialSteps,
          channel,
          threadIndex,
          copyOwnValues(scratch, layout.getPartials().getSharedRowCount()),
          partials);
      if (channel.getReducer().isDouble()) {
        canonicalizeNans(partials, layout.getPartials().getRowCount());
      }
    }
    int roundedBitCount = channel.getSpec().roundedBitCount();
    if (roundedBitCount > 0) {
      roundValues(target, directCount + layout.getPartials().getRowCount(), roundedBitCount);
    }
  }

  /** Turns each vertex's value into one message per edge, for this partition or for others. */
  final void expandValues(int threadIndex, MessageSegments localList, MessageSegments remoteList) {
    if (frontierSize == 0) {
      return;
    }
    for (EdgeDirection direction : channel.getEdgeDirections()) {
      Adjacency edges = topology.getEdges(direction, channel.hasEdgeFunction());
      channel.getSpec().runEdgeLoop(() -> expandColumn(threadIndex, edges, localList, remoteList));
    }
  }

  /**
   * Returns an array that a layout's rows index: padding, the own values, and space for {@code
   * otherCount} more.
   */
  final long copyOwnValues(ScratchBuffer scratch, long otherCount) {
    int vertexCount = topology.getVertexCount();
    long array = scratch.reserveLongs(1L + vertexCount + otherCount);
    setLong(array, 0, absentBits);
    NativeMemory.copyBytes(values, array + Long.BYTES, (long) vertexCount * Long.BYTES);
    return array;
  }

  private static void selectValues(long column, long vertices, int count, long target) {
    for (int index = 0; index < count; index++) {
      setLong(target, index, getLong(column, getInt(vertices, index)));
    }
  }

  /**
   * Receivers add differences to the partials that they hold, so a redo must reproduce their bits.
   * See {@link Reducer#canonicalizeNan}.
   */
  private static void canonicalizeNans(long partials, int count) {
    for (int index = 0; index < count; index++) {
      if (Double.isNaN(NativeMemory.getDouble(partials, index))) {
        NativeMemory.setDouble(partials, index, Double.NaN);
      }
    }
  }

  /**
   * Rounds doubles to the nearest with {@code bitCount} trailing zero bits. No message becomes
   * absent.
   */
  private void roundValues(long doubles, int count, int bitCount) {
    for (int index = 0; index < count; index++) {
      long bits = getLong(doubles, index);
      long rounded = ChannelSpec.roundBits(bits, bitCount);
      setLong(doubles, index, rounded == absentBits && bits != absentBits ? 0 : rounded);
    }
  }

  private void expandColumn(
      int threadIndex, Adjacency edges, MessageSegments localList, MessageSegments remoteList) {
    int vertexCount = topology.getVertexCount();
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      long bits = getLong(values, vertex);
      if (bits != absentBits) {
        expandValue(threadIndex, edges, vertex, bits, localList, remoteList);
      }
    }
  }

  private void expandValue(
      int threadIndex,
      Adjacency edges,
      int vertex,
      long bits,
      MessageSegments localList,
      MessageSegments remoteList) {
    DoubleBinaryOperator function = channel.getEdgeFunction(threadIndex);
    int end = edges.getFirstEdge(vertex + 1);
    for (int edge = edges.getFirstEdge(vertex); edge < end; edge++) {
      long message =
          function == null ? bits : channel.applyFunction(function, bits, edges.getWeight(edge));
      if (function == null || message != absentBits) {
        long target = edges.getTarget(edge);
        (topology.containsIndex(target) ? localList : remoteList).addMessage(target, message);
      }
    }
  }

  private void clearColumn() {
    if (ownsColumn) {
      NativeMemory.fillLongs(values, topology.getVertexCount(), absentBits);
    }
  }
}
