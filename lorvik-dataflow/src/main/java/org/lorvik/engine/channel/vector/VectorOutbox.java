package org.lorvik.engine.channel.vector;

import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.util.function.DoubleBinaryOperator;
import java.util.function.IntConsumer;
import java.util.function.LongToIntFunction;
import org.lorvik.engine.compute.ChannelInput;
import org.lorvik.engine.compute.Outbox;
import org.lorvik.engine.compute.OutboxValuesCodec;
import org.lorvik.engine.compute.PartitionTopology;
import org.lorvik.engine.compute.StateInput;
import org.lorvik.engine.compute.VectorReader;
import org.lorvik.engine.compute.message.KeySpace;
import org.lorvik.engine.compute.message.MessageList;
import org.lorvik.engine.compute.message.MessageSegments;
import org.lorvik.engine.graph.Adjacency;
import org.lorvik.engine.graph.PartitionLayout;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.ColumnCodec;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.memory.ScratchBuffer;
import org.lorvik.engine.program.Reducer;
import org.lorvik.engine.proto.EdgeDirection;

/**
 * An outbox with a bitmap of the senders and one vector per vertex. A point-to-point message is the
 * vector's words in order, each with the target as its key. In a sparse superstep, the outbox is
 * also its own partition's input.
 */
final class VectorOutbox extends Outbox implements ChannelInput.NeighborValues {
  private static final int CACHE_LENGTH = 512;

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

  /**
   * Turns the vectors into messages to other partitions. A cache combines most of those to one
   * target.
   */
  void expandVectors(int threadIndex, ScratchBuffer scratch, MessageSegments remoteList) {
    long[] targets = new long[CACHE_LENGTH];
    long usedBits =
        scratch.reserveLongs(CACHE_LENGTH / Long.SIZE + (long) CACHE_LENGTH * channel.wordCount);
    long rows = usedBits + CACHE_LENGTH / Byte.SIZE;
    NativeMemory.fillLongs(usedBits, CACHE_LENGTH / Long.SIZE, 0);
    IntConsumer flushRow =
        row -> {
          long bits = getLong(usedBits, row >>> 6);
          setLong(usedBits, row >>> 6, bits & ~(1L << row));
          for (int word = 0; (bits >>> row & 1) != 0 && word < channel.wordCount; word++) {
            remoteList.addMessage(
                targets[row],
                channel
                    .getReducer()
                    .canonicalizeNan(getLong(rows, (long) row * channel.wordCount + word)));
          }
        };
    pushVectors(
        threadIndex,
        rows,
        usedBits,
        target -> {
          if (topology.containsIndex(target)) {
            return -1;
          }
          int row = (int) target & (CACHE_LENGTH - 1);
          if (targets[row] != target) {
            flushRow.accept(row);
            targets[row] = target;
          }
          return row;
        });
    forEachBit(usedBits, CACHE_LENGTH / Long.SIZE, flushRow);
  }

  /** Combines each vector into the {@code results} of its neighbors in this partition. */
  void deliverLocalVectors(int threadIndex, long results, long receivedBits) {
    pushVectors(
        threadIndex,
        results,
        receivedBits,
        target ->
            topology.containsIndex(target) ? (int) (target - topology.getFirstVertexIndex()) : -1);
  }

  @Override
  protected boolean tryAddVectors(
      int firstVertex, int count, int[] outDegrees, double[][] elements) {
    for (int vertex = firstVertex; vertex < firstVertex + count; vertex++) {
      if (getSenderBit(vertex) != 0) {
        return false;
      }
    }
    for (int index = 0, vertex = firstVertex; index < count; index++, vertex++) {
      setLong(
          senderBits,
          vertex >>> 6,
          getLong(senderBits, vertex >>> 6) | (long) Math.min(outDegrees[index], 1) << vertex);
    }
    for (int element = 0; element < channel.wordCount; element++) {
      double[] values = elements[element];
      long address = getAddress(firstVertex) + (long) element * Long.BYTES;
      for (int index = 0; index < count; index++, address += channel.vectorBytes) {
        setLong(address, 0, Double.doubleToLongBits(values[index]));
      }
    }
    return true;
  }

  @Override
  protected boolean tryCombineVector(int vertex, long[] words) {
    if (getSenderBit(vertex) == 0) {
      return false;
    }
    long target = getAddress(vertex);
    Reducer reducer = channel.getReducer();
    for (int index = 0; index < words.length; index++) {
      long bits = reducer.combineBits(getLong(target, index), words[index]);
      setLong(target, index, reducer.canonicalizeNan(bits));
    }
    return true;
  }

  @Override
  protected boolean addVector(int threadIndex, int vertex, long[] words) {
    if (getSenderBit(vertex) != 0) {
      for (EdgeDirection direction : channel.getEdgeDirections()) {
        Adjacency edges = topology.getEdges(direction, channel.hasEdgeFunction());
        for (int edge = edges.getFirstEdge(vertex), end = edges.getFirstEdge(vertex + 1);
            edge < end;
            edge++) {
          MessageSegments messages =
              topology.containsIndex(edges.getTarget(edge))
                  ? getLocalMessages()
                  : getMessages(KeySpace.INDEX);
          addMessage(threadIndex, edges, edge, words, messages.prepareList());
        }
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
    forEachBit(
        senderBits,
        bitmapWordCount,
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

  private static void forEachBit(long bitmap, int wordCount, IntConsumer action) {
    for (int word = 0; word < wordCount; word++) {
      for (long bits = getLong(bitmap, word); bits != 0; bits &= bits - 1) {
        action.accept(word * Long.SIZE + Long.numberOfTrailingZeros(bits));
      }
    }
  }

  /**
   * {@code selectRow} maps an edge's target to its row of {@code results}, or to -1 to skip the
   * edge.
   */
  private void pushVectors(
      int threadIndex, long results, long rowBits, LongToIntFunction selectRow) {
    VectorKernel kernel = VectorKernel.getKernel(channel, threadIndex);
    DoubleBinaryOperator function = VectorKernel.getFunction(channel, threadIndex);
    LaneLists lists = new LaneLists(channel);
    for (EdgeDirection direction : channel.getEdgeDirections()) {
      Adjacency edges = topology.getEdges(direction, channel.hasEdgeFunction());
      channel
          .getSpec()
          .runEdgeLoop(
              () ->
                  forEachBit(
                      senderBits,
                      bitmapWordCount,
                      vertex -> {
                        for (int edge = edges.getFirstEdge(vertex),
                                end = edges.getFirstEdge(vertex + 1);
                            edge < end;
                            edge++) {
                          int row = selectRow.applyAsInt(edges.getTarget(edge));
                          if (row >= 0) {
                            kernel.pushVector(
                                getAddress(vertex),
                                edges.getWeight(edge),
                                row,
                                lists,
                                function,
                                results,
                                rowBits);
                          }
                        }
                      }));
    }
  }

  private void addMessage(
      int threadIndex, Adjacency edges, int edge, long[] words, MessageList list) {
    DoubleBinaryOperator function = channel.getEdgeFunction(threadIndex);
    long target = edges.getTarget(edge);
    for (long word : words) {
      list.addMessage(
          target,
          function == null ? word : channel.applyFunction(function, word, edges.getWeight(edge)));
    }
  }
}
