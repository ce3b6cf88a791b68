package org.lorvik.engine.compute;

import java.util.List;
import java.util.Objects;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.message.KeySpace;
import org.lorvik.engine.compute.message.MessageList;
import org.lorvik.engine.compute.message.MessageSegments;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.program.ChannelSpec;

/**
 * What one partition sent on one channel in its last superstep, before an encoding is chosen. This
 * class has the point-to-point messages. A kind's subclass adds the sendToNeighbors calls, and any
 * other state that it keeps per partition.
 */
public class Outbox {
  // In a packed state it precedes each list but the last of a MessageSegments. No count equals it.
  private static final long EARLIER_LIST_MARKER = -1;

  protected final PartitionTopology topology;

  /** A list that the subclass may use, and that is part of the checkpoint state. */
  protected final MessageList senderList;

  private final ChannelSpec spec;
  private final MessageSegments localMessages;
  private final MessageSegments indexMessages;
  private final MessageSegments idMessages;
  protected long frontierSize;

  public Outbox(ChannelSpec spec, PartitionTopology topology, BufferManager bufferManager) {
    this.spec = spec;
    this.topology = topology;
    this.senderList = MessageList.createEvictable(bufferManager);
    this.localMessages =
        new MessageSegments(bufferManager, /* mayDivide= */ true, /* hasCountLimit= */ true);
    this.indexMessages =
        new MessageSegments(bufferManager, spec.allowsDividedLists(), /* hasCountLimit= */ true);
    this.idMessages =
        new MessageSegments(bufferManager, spec.allowsDividedLists(), /* hasCountLimit= */ true);
  }

  /** Returns the number of senders that a dense encoding can carry, plus their out-degrees. */
  public final long getFrontierSize() {
    return frontierSize;
  }

  public final boolean isEmpty() {
    return frontierSize == 0
        && !hasCommonValue()
        && localMessages.isEmpty()
        && !hasRemoteMessages();
  }

  public final boolean hasRemoteMessages() {
    return !indexMessages.isEmpty() || !idMessages.isEmpty();
  }

  /** Returns the messages that were sent by index to this partition. */
  public final MessageSegments getLocalMessages() {
    return localMessages;
  }

  /** Returns the other messages. */
  public final MessageSegments getMessages(KeySpace keySpace) {
    return keySpace == KeySpace.INDEX ? indexMessages : idMessages;
  }

  /** Returns the address of a column with each vertex's value, or 0 if there is none. */
  public long getValuesAddress() {
    return 0;
  }

  /** Returns the column in which sendToNeighbors stores a value, or 0 if there is none. */
  protected long getWritableColumn() {
    return getValuesAddress();
  }

  /** Returns what takes every sendToNeighbors call instead of a column. */
  protected @Nullable SenderSink getSenderSink() {
    return null;
  }

  /** Takes a sendToNeighbors call that neither a sink nor the column can take. */
  protected void sendAlongEdges(int threadIndex, int vertex, long bits) {
    throw spec.createException("has no direction");
  }

  /** Combines {@code words} with the vector that {@code vertex} has sent, if there is one. */
  protected boolean tryCombineVector(int vertex, long[] words) {
    return false;
  }

  /** Takes a vector of sendToNeighbors. Returns false if it became point-to-point messages. */
  protected boolean addVector(int threadIndex, int vertex, long[] words) {
    throw spec.createException("does not carry vectors");
  }

  /**
   * Takes the vectors of those of {@code count} consecutive vertices that have out-edges, from one
   * array per element. Returns false, and changes nothing, if one of them has already sent.
   */
  protected boolean tryAddVectors(
      int firstVertex, int count, int[] outDegrees, double[][] elements) {
    return false;
  }

  /** Returns how many point-to-point messages stand for given bits, or null if always one. */
  protected @Nullable LongToIntFunction getCopyCounter() {
    return null;
  }

  /** Returns whether a vertex has sent, in an outbox that reports {@link #getCommonValue}. */
  protected boolean hasCommonValue() {
    return false;
  }

  /** Returns the first sender's value. The frontier size is 0 unless all senders share it. */
  protected long getCommonValue() {
    return 0;
  }

  /**
   * Empties the outbox for a superstep that computes the vertices of a bitmap, or any if {@code
   * activeBits} is 0.
   */
  protected void beginSuperstep(long activeBits) {
    frontierSize = 0;
    localMessages.clearMessages();
    indexMessages.clearMessages();
    idMessages.clearMessages();
  }

  /** Completes the outbox, given the frontier size and digest of the calls. Returns its digest. */
  protected long finishSuperstep(long sentFrontierSize, long digest) {
    frontierSize = sentFrontierSize;
    return digest;
  }

  protected long getMaxEncodedValuesSize() {
    return 0;
  }

  /** Returns the frontier size that a checkpoint holds. */
  protected long getStoredFrontierSize() {
    return frontierSize;
  }

  /** Writes the subclass's checkpoint state, and returns the number of bytes. */
  protected long encodeValues(long target, OutboxValuesCodec valuesCodec) {
    return 0;
  }

  /** Reverses {@link #encodeValues}, after the frontier size was restored. */
  protected void decodeValues(StateInput input, OutboxValuesCodec valuesCodec) {}

  /** Writes the frontier size, the subclass's state and the lists. */
  final void encodeState(StateOutput output, OutboxValuesCodec valuesCodec) {
    output.writeLong(getStoredFrontierSize());
    output.skipBytes(encodeValues(output.reserveBytes(getMaxEncodedValuesSize()), valuesCodec));
    writeMessages(senderList, output);
    for (MessageSegments messages : getSegments()) {
      for (MessageList list : messages.getLists()) {
        if (!list.equals(messages.getLastList())) {
          output.writeLong(EARLIER_LIST_MARKER);
        }
        writeMessages(list, output);
      }
    }
  }

  /** Reverses {@link #encodeState}. */
  protected void decodeState(StateInput input, OutboxValuesCodec valuesCodec) {
    frontierSize = input.readLong();
    decodeValues(input, valuesCodec);
    input.readMessages(senderList);
    // These keys become offsets in the partition's columns.
    checkKeys(senderList, 0);
    for (MessageSegments messages : getSegments()) {
      while (input.skipLong(EARLIER_LIST_MARKER)) {
        readList(input, messages, /* isLastList= */ false);
      }
      readList(input, messages, /* isLastList= */ true);
    }
  }

  /** Divides a stored list, whose length depends on the memory of the worker that filled it. */
  private void readList(StateInput input, MessageSegments messages, boolean isLastList) {
    input.readMessages(
        messages.getMaxListLength(),
        isLastPart -> isLastList && isLastPart ? messages.getLastList() : messages.insertList(),
        list -> {
          if (messages.equals(localMessages)) {
            checkKeys(list, topology.getFirstVertexIndex());
          }
          list.sealMessages();
        });
  }

  /** Called when the partition closes. */
  protected void freeMemory() {
    freeLists();
  }

  /** Seals the lists that this working set has filled. */
  final void sealLists() {
    senderList.sealMessages();
    localMessages.getLastList().sealMessages();
    indexMessages.getLastList().sealMessages();
    idMessages.getLastList().sealMessages();
  }

  protected final void freeLists() {
    senderList.clearMessages();
    getSegments().forEach(MessageSegments::clearMessages);
  }

  final long getMaxEncodedSize() {
    long size = Long.BYTES + getMaxEncodedValuesSize() + senderList.getMaxEncodedSize();
    for (MessageSegments messages : getSegments()) {
      for (MessageList list : messages.getLists()) {
        size += Long.BYTES + list.getMaxEncodedSize();
      }
    }
    return size;
  }

  /** Counts the messages. A sender that no dense encoding can carry counts as at most one. */
  final long estimateMessageCount() {
    return frontierSize + senderList.getCount() + indexMessages.getCount() + idMessages.getCount();
  }

  final void addMessage(KeySpace keySpace, long key, long bits) {
    boolean isLocal = keySpace == KeySpace.INDEX && topology.containsIndex(key);
    (isLocal ? localMessages : getMessages(keySpace)).addMessage(key, bits);
  }

  /** Fails the job if the superstep has sent too many messages. */
  final void checkCounts() {
    localMessages.checkCount();
    // On a clustered graph, the messages to ids later become messages to indexes.
    MessageList.checkCount(indexMessages.getCount() + idMessages.getCount());
  }

  private void checkKeys(MessageList list, long firstKey) {
    for (int index = 0; index < list.getCount(); index++) {
      Objects.checkIndex(list.getKey(index) - firstKey, topology.getVertexCount());
    }
  }

  private static void writeMessages(MessageList list, StateOutput output) {
    output.skipBytes(list.encodeMessages(output.reserveBytes(list.getMaxEncodedSize())));
  }

  private List<MessageSegments> getSegments() {
    return List.of(localMessages, indexMessages, idMessages);
  }
}
