package org.lorvik.engine.compute;

import static org.lorvik.engine.memory.NativeMemory.getInt;
import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.util.List;
import java.util.function.DoubleBinaryOperator;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.message.KeySpace;
import org.lorvik.engine.compute.message.MessageList;
import org.lorvik.engine.compute.mode.CountedPartials;
import org.lorvik.engine.graph.Adjacency;
import org.lorvik.engine.graph.PartitionLayout;
import org.lorvik.engine.memory.BufferPool;
import org.lorvik.engine.memory.ChangeColumn;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.memory.ScratchBuffer;
import org.lorvik.engine.program.Reducer;
import org.lorvik.engine.proto.EdgeDirection;

/**
 * What one partition sent on one channel in its last superstep, before an encoding is chosen: one
 * value per vertex for sendToNeighbors, and a list of the other messages.
 */
public final class Outbox {
  private final BoundChannel channel;
  private final PartitionTopology topology;
  private final long values;
  private final long absentBits;
  private final SenderSet senders;
  private final MessageList localMessages;
  private final MessageList indexMessages;
  private final MessageList idMessages;
  private long frontierSize;

  private @Nullable LabelActivity labelActivity;

  /**
   * Creates an empty outbox.
   *
   * @param values a column, which for a label channel is its property, or 0 for a channel without a
   *     layout
   * @param senderBits a bitmap of the vertices, or 0 for a channel that is not monotone
   */
  Outbox(
      BoundChannel channel,
      PartitionTopology topology,
      long values,
      long senderBits,
      BufferPool pool) {
    this.channel = channel;
    this.topology = topology;
    this.values = values;
    this.absentBits = channel.spec().getAbsentBits();
    this.senders =
        new SenderSet(
            senderBits,
            senderBits == 0 ? 0 : Math.ceilDiv(topology.getVertexCount(), Long.SIZE),
            pool);
    this.localMessages = new MessageList(pool);
    this.indexMessages = new MessageList(pool);
    this.idMessages = new MessageList(pool);
    if (values != 0 && !channel.spec().isLabel()) {
      NativeMemory.fillLongs(values, topology.getVertexCount(), absentBits);
    }
  }

  /**
   * Returns the number of vertices with a value plus their out-degrees. On a monotone channel it is
   * 0 unless the partition can join a frontier bitmap.
   */
  public long getFrontierSize() {
    return frontierSize;
  }

  public boolean isEmpty() {
    return frontierSize == 0
        && senders.isEmpty()
        && localMessages.getCount() == 0
        && !hasRemoteMessages();
  }

  boolean hasExportVector() {
    return channel.layoutKey() != null;
  }

  /** Counts the messages. A sender that cannot join a frontier bitmap counts as at most one. */
  long estimateMessageCount() {
    return frontierSize
        + senders.getOtherSenders().getCount()
        + indexMessages.getCount()
        + idMessages.getCount();
  }

  public boolean hasRemoteMessages() {
    return indexMessages.getCount() > 0 || idMessages.getCount() > 0;
  }

  /** Returns the sendToNeighbors calls on a monotone channel. */
  public SenderSet getSenders() {
    return senders;
  }

  /** Returns the messages that were sent by index to this partition. */
  public MessageList getLocalMessages() {
    return localMessages;
  }

  /** Returns the other messages. */
  public MessageList getMessages(KeySpace keySpace) {
    return keySpace == KeySpace.INDEX ? indexMessages : idMessages;
  }

  /** Writes the export vector: the direct values, then the partials. */
  public void writeExportVector(long target, ScratchBuffer scratch) {
    PartitionLayout layout = topology.getLayout(channel.getLayoutKey());
    long directVertices = layout.getDirectVerticesAddress();
    int directCount = layout.getDirectCount();
    for (int slot = 0; slot < directCount; slot++) {
      setLong(target, slot, getLong(values, getInt(directVertices, slot)));
    }
    if (channel.spec().reducer() != null && layout.getPartials().getRowCount() > 0) {
      long partials = target + (long) directCount * Long.BYTES;
      GatherKernel.gatherRows(layout.getPartials(), channel, copyOwnValues(scratch, 0), partials);
      if (channel.getReducer().isDouble()) {
        canonicalizeNans(partials, layout.getPartials().getRowCount());
      }
    }
  }

  /**
   * Updates {@code previous}, a mode channel's export vector of the superstep before the last, and
   * adds the differences to {@code changes}.
   */
  public void findChanges(long previous, ChangeColumn changes) {
    PartitionLayout layout = topology.getLayout(channel.getLayoutKey());
    long column = values;
    if (channel.spec().isLabel() && layout.getDirectCount() == topology.getVertexCount()) {
      long[] computed = getLabelActivity().getLastVertices();
      for (int word = 0; word < computed.length; word++) {
        for (long bits = computed[word]; bits != 0; bits &= bits - 1) {
          int vertex = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
          changes.updateValue(previous, vertex, getLong(column, vertex));
        }
      }
      return;
    }
    long directVertices = layout.getDirectVerticesAddress();
    for (int slot = 0, end = layout.getDirectCount(); slot < end; slot++) {
      changes.updateValue(previous, slot, getLong(column, getInt(directVertices, slot)));
    }
  }

  /** Adds the partials of a mode channel, which accompany its export vector. */
  public void addCountedPartials(ScratchBuffer scratch, MessageList remoteList) {
    CountedPartials.addPartials(
        topology.getLayout(channel.getLayoutKey()),
        values,
        !channel.spec().isLabel(),
        scratch,
        remoteList);
  }

  /** Turns each vertex's value into one message per edge, for this partition or for others. */
  public void expandValues(MessageList localList, MessageList remoteList) {
    if (frontierSize == 0) {
      return;
    }
    for (EdgeDirection direction : channel.getEdgeDirections()) {
      Adjacency edges = topology.getEdges(direction, channel.edgeFunction() != null);
      channel.spec().runEdgeLoop(() -> expandColumn(edges, localList, remoteList));
    }
  }

  /** Adds one point-to-point message per edge of {@code vertex}. */
  void sendAlongEdges(int vertex, long bits) {
    for (EdgeDirection direction : channel.getEdgeDirections()) {
      Adjacency edges = topology.getEdges(direction, channel.edgeFunction() != null);
      expandValue(edges, vertex, bits, localMessages, indexMessages);
    }
  }

  /** Returns an array that a layout's rows index: padding, the own values, space for ghosts. */
  long copyOwnValues(ScratchBuffer scratch, int ghostCount) {
    int vertexCount = topology.getVertexCount();
    long array = scratch.reserveLongs(1L + vertexCount + ghostCount);
    setLong(array, 0, absentBits);
    NativeMemory.copyBytes(values, array + Long.BYTES, (long) vertexCount * Long.BYTES);
    return array;
  }

  void addMessage(KeySpace keySpace, long key, long bits) {
    boolean isLocal = keySpace == KeySpace.INDEX && topology.containsIndex(key);
    (isLocal ? localMessages : getMessages(keySpace)).addMessage(key, bits);
  }

  long getMaxEncodedSize() {
    long size =
        Long.BYTES
            + (hasValues()
                ? OutboxValuesCodec.getMaxEncodedSize(topology.getVertexCount())
                : senders.getMaxBitmapSize());
    for (MessageList list : getLists()) {
      size += list.getMaxEncodedSize();
    }
    return size;
  }

  /**
   * Writes the frontier size, the vertices' values or the senders' bitmap, and the message lists.
   * Returns the number of bytes.
   */
  long encodeState(long target, OutboxValuesCodec valuesCodec) {
    // A label channel's column is a property, which the state already holds.
    setLong(target, 0, channel.spec().isLabel() ? 0 : frontierSize);
    long size = Long.BYTES;
    if (hasValues() && !channel.spec().isLabel()) {
      size += valuesCodec.encodeValues(values, absentBits, target + size);
    } else if (channel.monotone() != null) {
      size += senders.encodeBitmap(target + size);
    }
    for (MessageList list : getLists()) {
      size += list.encodeMessages(target + size);
    }
    return size;
  }

  /** Reverses {@link #encodeState}, and returns the number of bytes. */
  long decodeState(long source, OutboxValuesCodec valuesCodec) {
    frontierSize = getLong(source, 0);
    long size = Long.BYTES;
    if (hasValues()) {
      size += valuesCodec.decodeValues(source + size, absentBits, values);
    } else if (channel.monotone() != null) {
      size += senders.decodeBitmap(source + size);
    }
    for (MessageList list : getLists()) {
      size += list.decodeMessages(source + size);
    }
    if (channel.spec().isLabel()) {
      // The cdlp of Lorvik 0.1.0 sent a label with the absent bits as messages.
      freeLists();
      labelActivity = null;
      frontierSize = topology.getVertexCount();
    }
    return size;
  }

  void freeLists() {
    getLists().forEach(MessageList::clearMessages);
  }

  long getValuesAddress() {
    return values;
  }

  void setFrontierSize(long newFrontierSize) {
    frontierSize = newFrontierSize;
  }

  /** Makes every label a sent value, and returns the digest of sending each. */
  long finishLabels() {
    frontierSize = topology.getVertexCount();
    return getLabelActivity().computeDigest(values);
  }

  LabelActivity getLabelActivity() {
    if (labelActivity == null) {
      labelActivity = new LabelActivity(topology.getVertexCount());
    }
    return labelActivity;
  }

  void clearMessages() {
    if (hasValues() && !channel.spec().isLabel()) {
      NativeMemory.fillLongs(values, topology.getVertexCount(), absentBits);
    }
    frontierSize = 0;
    senders.clearSenders();
    localMessages.clearMessages();
    indexMessages.clearMessages();
    idMessages.clearMessages();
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

  private List<MessageList> getLists() {
    return List.of(senders.getOtherSenders(), localMessages, indexMessages, idMessages);
  }

  /** Returns whether the column holds a value. */
  private boolean hasValues() {
    return values != 0 && frontierSize > 0;
  }

  private void expandColumn(Adjacency edges, MessageList localList, MessageList remoteList) {
    int vertexCount = topology.getVertexCount();
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      long bits = getLong(values, vertex);
      if (bits != absentBits) {
        expandValue(edges, vertex, bits, localList, remoteList);
      }
    }
  }

  private void expandValue(
      Adjacency edges, int vertex, long bits, MessageList localList, MessageList remoteList) {
    DoubleBinaryOperator function = channel.edgeFunction();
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
}
