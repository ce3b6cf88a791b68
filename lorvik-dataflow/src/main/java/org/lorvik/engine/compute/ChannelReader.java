package org.lorvik.engine.compute;

import static org.lorvik.engine.memory.NativeMemory.fillLongs;
import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import org.jspecify.annotations.Nullable;
import org.lorvik.engine.memory.ScratchBuffer;

/** One thread's view of the current partition's incoming messages on one channel. */
public abstract class ChannelReader implements AutoCloseable {
  protected final BoundChannel channel;
  protected final long absentBits;
  private final ScratchBuffer receivedScratch = new ScratchBuffer();
  protected long receivedBits;

  protected ChannelReader(BoundChannel channel) {
    this.channel = channel;
    this.absentBits = channel.getSpec().getAbsentBits();
  }

  /** Reads the input and the partition's old outbox, and activates the vertices with a message. */
  final void openPartition(Partition partition, ChannelInput input) {
    int wordCount = partition.getWordCount();
    receivedBits = receivedScratch.reserveLongs(wordCount);
    fillLongs(receivedBits, wordCount, 0);
    readInput(partition, input);
    if (partition.hasHaltedVertex()) {
      activateReceivers(partition, channel.hasExportVector() && input.neighborValues() != null);
    }
  }

  /**
   * Activates the vertices with a message. Only if {@code isDense} can one be a gathered message.
   */
  protected void activateReceivers(Partition partition, boolean isDense) {
    int wordCount = partition.getWordCount();
    long activeBits = partition.getActiveBitsAddress();
    int vertexCount = partition.getTopology().getVertexCount();
    for (int word = 0; word < wordCount; word++) {
      long bits = getLong(activeBits, word) | getLong(receivedBits, word);
      if (isDense) {
        int end = Math.min(vertexCount, (word + 1) * Long.SIZE);
        for (int vertex = word * Long.SIZE; vertex < end; vertex++) {
          bits |= (hasGatheredMessage(vertex) ? 1L : 0L) << vertex;
        }
      }
      setLong(activeBits, word, bits);
    }
  }

  protected final boolean hasMessage(int vertex) {
    return hasGatheredMessage(vertex) || hasPointToPointMessage(vertex);
  }

  protected final boolean hasPointToPointMessage(int vertex) {
    return (getLong(receivedBits, vertex >>> 6) >>> vertex & 1) != 0;
  }

  protected final void markReceived(int vertex) {
    setLong(receivedBits, vertex >>> 6, getLong(receivedBits, vertex >>> 6) | 1L << vertex);
  }

  final IllegalArgumentException rejectRead(String problem) {
    return channel.getSpec().createException(problem);
  }

  final IllegalArgumentException rejectCombinedRead() {
    return rejectRead("has no combiner, so use getMessages");
  }

  /** Prepares the messages of {@code partition}. */
  protected abstract void readInput(Partition partition, ChannelInput input);

  /** Returns true if a vertex has a message for which {@link #markReceived} was not called. */
  protected abstract boolean hasGatheredMessage(int vertex);

  /** Answers getCombinedMessage on a channel that reduces its messages without a combiner. */
  protected long getReducedLong(int vertex) {
    throw rejectCombinedRead();
  }

  /** Returns null if the channel does not support sendToNeighborsEagerly. */
  protected @Nullable EagerQueue getEagerQueue() {
    return null;
  }

  /** Called after the last vertex of an opened partition. */
  protected void closePartition(Partition partition, int superstep) {}

  @Override
  public void close() {

    receivedScratch.close();
  }
}
