package org.lorvik.engine.channel.vector;

import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.util.Arrays;
import java.util.function.DoubleBinaryOperator;
import java.util.function.IntConsumer;
import org.lorvik.engine.compute.Outbox;
import org.lorvik.engine.compute.OutboxValuesCodec;
import org.lorvik.engine.compute.PartitionTopology;
import org.lorvik.engine.compute.StateInput;
import org.lorvik.engine.compute.VectorReader;
import org.lorvik.engine.compute.message.KeySpace;
import org.lorvik.engine.compute.message.MessageList;
import org.lorvik.engine.graph.Adjacency;
import org.lorvik.engine.graph.PartitionLayout;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.ColumnCodec;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.proto.EdgeDirection;

/**
 * An outbox with a bitmap of the senders and one vector per vertex. A point-to-point message is the
 * vector's words in order, each with the target as its key.
 */
final class VectorOutbox extends Outbox {
  private final VectorChannel channel;
  private final int bitmapWordCount;
  private final long senderBits;
  private final long vectors;

  VectorOutbox(
      VectorChannel channel,
      PartitionTopology topology,
      long address,
      BufferManager bufferManager) {
    super(channel.getSpec(), topology, bufferManager);
    this.channel = channel;
    this.bitmapWordCount = Math.ceilDiv(topology.getVertexCount(), Long.SIZE);
    this.senderBits = address;
    this.vectors = VectorReader.alignToCacheLine(address + (long) bitmapWordCount * Long.BYTES);
    NativeMemory.fillLongs(senderBits, bitmapWordCount, 0);
  }

  static long getLongCount(int vertexCount, int wordCount) {
    return Math.ceilDiv(vertexCount, Long.SIZE)
        + VectorReader.ALIGNMENT_WORD_COUNT
        + (long) vertexCount * wordCount;
  }

  PartitionLayout getLayout() {
    return topology.getLayout(channel.getLayoutKey());
  }

  int getVertexCount() {
    return topology.getVertexCount();
  }

  /**
   * Writes the start of a table that a layout's rows index: 0 for the padding, and then the address
   * of each vertex's vector, or 0 if it sent none.
   */
  void writeAddresses(long table) {
    setLong(table, 0, 0);
    for (int vertex = 0, end = getVertexCount(); vertex < end; vertex++) {
      setLong(table, vertex + 1L, getAddress(vertex) & -getSenderBit(vertex));
    }
  }

  /** Turns each vector into messages along its edges, for this partition or for others. */
  void expandVectors(int threadIndex, MessageList localList, MessageList remoteList) {
    if (frontierSize == 0) {
      return;
    }
    long[] words = new long[channel.wordCount];
    for (EdgeDirection direction : channel.getEdgeDirections()) {
      Adjacency edges = topology.getEdges(direction, channel.hasEdgeFunction());
      channel
          .getSpec()
          .runEdgeLoop(
              () ->
                  forEachSender(
                      vertex -> {
                        Arrays.setAll(words, index -> getLong(getAddress(vertex), index));
                        expandVector(threadIndex, edges, vertex, words, localList, remoteList);
                      }));
    }
  }

  @Override
  protected boolean addVector(int threadIndex, int vertex, long[] words) {
    if (getSenderBit(vertex) != 0) {
      for (EdgeDirection direction : channel.getEdgeDirections()) {
        expandVector(
            threadIndex,
            topology.getEdges(direction, channel.hasEdgeFunction()),
            vertex,
            words,
            getLocalMessages().prepareList(),
            getMessages(KeySpace.INDEX).prepareList());
      }
      return false;
    }
    setLong(senderBits, vertex >>> 6, getLong(senderBits, vertex >>> 6) | 1L << vertex);
    long target = getAddress(vertex);
    for (int index = 0; index < words.length; index++) {
      setLong(target, index, words[index]);
    }
    return true;
  }

  @Override
  protected void beginSuperstep(long activeBits) {
    if (frontierSize > 0) {
      NativeMemory.fillLongs(senderBits, bitmapWordCount, 0);
    }
    super.beginSuperstep(activeBits);
  }

  @Override
  protected long getMaxEncodedValuesSize() {
    // The bitmap may be unpinned. Each sender adds at least 1 to the frontier size.
    return frontierSize == 0
        ? 0
        : ColumnCodec.getMaxEncodedSize(bitmapWordCount)
            + Math.min(frontierSize, getVertexCount()) * channel.vectorBytes;
  }

  /** Writes the bitmap, and then the senders' vectors. */
  @Override
  protected long encodeValues(long target, OutboxValuesCodec valuesCodec) {
    if (frontierSize == 0) {
      return 0;
    }
    long[] size = {ColumnCodec.encodeColumn(senderBits, bitmapWordCount, 0, target)};
    forEachSender(
        vertex -> {
          NativeMemory.copyBytes(getAddress(vertex), target + size[0], channel.vectorBytes);
          size[0] += channel.vectorBytes;
        });
    return size[0];
  }

  @Override
  protected void decodeValues(StateInput input, OutboxValuesCodec valuesCodec) {
    if (frontierSize == 0) {
      return;
    }
    input.readBitmap(getVertexCount(), senderBits);
    int senderCount = NativeMemory.countBits(senderBits, bitmapWordCount);
    input.readBytes((long) senderCount * channel.vectorBytes, vectors);
    for (int vertex = getVertexCount() - 1; vertex >= 0; vertex--) {
      if (getSenderBit(vertex) != 0) {
        NativeMemory.copyBytes(getAddress(--senderCount), getAddress(vertex), channel.vectorBytes);
      }
    }
  }

  private long getAddress(int vertex) {
    return vectors + (long) vertex * channel.vectorBytes;
  }

  private long getSenderBit(int vertex) {
    return getLong(senderBits, vertex >>> 6) >>> vertex & 1;
  }

  private void forEachSender(IntConsumer action) {
    for (int word = 0; word < bitmapWordCount; word++) {
      for (long bits = getLong(senderBits, word); bits != 0; bits &= bits - 1) {
        action.accept(word * Long.SIZE + Long.numberOfTrailingZeros(bits));
      }
    }
  }

  private void expandVector(
      int threadIndex,
      Adjacency edges,
      int vertex,
      long[] words,
      MessageList localList,
      MessageList remoteList) {
    DoubleBinaryOperator function = channel.getEdgeFunction(threadIndex);
    int end = edges.getFirstEdge(vertex + 1);
    for (int edge = edges.getFirstEdge(vertex); edge < end; edge++) {
      long target = edges.getTarget(edge);
      MessageList list = topology.containsIndex(target) ? localList : remoteList;
      for (long word : words) {
        list.addMessage(
            target,
            function == null ? word : channel.applyFunction(function, word, edges.getWeight(edge)));
      }
    }
  }
}
