package org.lorvik.engine.compute;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.lorvik.api.BytesMessages;
import org.lorvik.api.Schema;
import org.lorvik.engine.compute.message.KeySpace;
import org.lorvik.engine.graph.Adjacency;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.program.ChannelSpec;
import org.lorvik.engine.program.FailureLatch;
import org.lorvik.engine.proto.EdgeDirection;

/**
 * One thread's sending and receiving on one bytes channel. A message travels on an uncombined
 * point-to-point channel as its length followed by its words. That relies on the exchange keeping
 * one partition's words to one target consecutive and in order. See journal/bytes-values.md.
 */
final class BytesEndpoint implements BytesMessages {
  private final UncombinedReader reader;
  private final ChannelSpec spec;
  private final EdgeDirection[] directions;
  private final FailureLatch latch;
  private final WordCodec codec = new WordCodec();
  private long receivedWords;
  private int[] messageOffsets = new int[64];
  private int messageCount;

  BytesEndpoint(UncombinedReader reader, FailureLatch latch) {
    this.latch = latch;
    this.reader = reader;
    this.spec = reader.channel.getSpec();
    this.directions = reader.channel.getEdgeDirections().toArray(new EdgeDirection[0]);
  }

  void sendMessage(ChannelWriter writer, KeySpace keySpace, long key, ByteBuffer value) {
    int length = WordCodec.checkLength(value, "channel", spec.name());
    writer.sendMessage(keySpace, key, length);
    for (int index = 0; index < WordCodec.getWordCount(length); index++) {
      writer.sendMessage(keySpace, key, WordCodec.readWord(value, index));
    }
  }

  void sendToNeighbors(
      ChannelWriter writer, PartitionTopology topology, int vertex, ByteBuffer value) {
    if (directions.length == 0) {
      throw spec.createException("has no direction");
    }
    for (EdgeDirection direction : directions) {
      Adjacency edges = topology.getEdges(direction, false);
      for (int edge = edges.getFirstEdge(vertex); edge < edges.getFirstEdge(vertex + 1); edge++) {
        sendMessage(writer, KeySpace.INDEX, edges.getTarget(edge), value);
      }
    }
  }

  /** Makes this object the list of the messages to {@code vertex}. */
  BytesMessages selectVertex(int vertex) {
    messageCount = 0;
    if (reader.hasPointToPointMessage(vertex)) {
      receivedWords = reader.getSortedAddress(vertex);
      int wordCount = (int) ((reader.getSortedAddress(vertex + 1) - receivedWords) / Long.BYTES);
      for (int offset = 0; offset < wordCount; offset += 1 + getWordCountAt(offset)) {
        if (messageCount == messageOffsets.length) {
          messageOffsets = Arrays.copyOf(messageOffsets, 2 * messageCount);
        }
        Objects.checkFromIndexSize(
            0,
            NativeMemory.getLong(receivedWords, offset),
            Math.min(Schema.MAX_BYTES_LENGTH, (wordCount - offset - 1L) * Long.BYTES));
        messageOffsets[messageCount++] = offset;
      }
    }
    return this;
  }

  @Override
  public int getCount() {
    return messageCount;
  }

  @Override
  public ByteBuffer getBytes(int index) {
    try {
      int offset = messageOffsets[Objects.checkIndex(index, messageCount)];
      return codec.copyWords(receivedWords + (offset + 1L) * Long.BYTES, getLengthAt(offset));
    } catch (Throwable failure) {
      latch.recordFailure(failure);
      throw failure;
    }
  }

  private int getLengthAt(int offset) {
    return (int) NativeMemory.getLong(receivedWords, offset);
  }

  private int getWordCountAt(int offset) {
    return WordCodec.getWordCount(getLengthAt(offset));
  }
}
