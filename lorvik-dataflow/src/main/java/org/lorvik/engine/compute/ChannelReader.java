package org.lorvik.engine.compute;

import static org.lorvik.engine.memory.NativeMemory.fillLongs;
import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.util.function.LongConsumer;
import org.lorvik.engine.graph.PartitionLayout;
import org.lorvik.engine.memory.ScratchBuffer;

/** One thread's view of the current partition's incoming messages on one channel. */
abstract sealed class ChannelReader implements AutoCloseable
    permits CombinedReader, ModeReader, UncombinedReader {
  final BoundChannel channel;
  final long absentBits;
  final ScratchBuffer gatherScratch = new ScratchBuffer();
  private final ScratchBuffer receivedScratch = new ScratchBuffer();
  long receivedBits;

  ChannelReader(BoundChannel channel) {
    this.channel = channel;
    this.absentBits = channel.spec().getAbsentBits();
  }

  /** Reads the input and the partition's old outbox, and activates the vertices with a message. */
  final void openPartition(Partition partition, ChannelInput input) {
    int wordCount = partition.getWordCount();
    receivedBits = receivedScratch.reserveLongs(wordCount);
    fillLongs(receivedBits, wordCount, 0);
    LongConsumer ghosts = input.ghosts();
    readInput(
        partition,
        input,
        ghosts != null && needsValues(partition, input) ? collectValues(partition, ghosts) : 0);
    if (partition.hasHaltedVertex()) {
      activateReceivers(partition, ghosts != null);
    }
  }

  void activateReceivers(Partition partition, boolean isDense) {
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

  final boolean hasMessage(int vertex) {
    return hasGatheredMessage(vertex) || hasPointToPointMessage(vertex);
  }

  final boolean hasPointToPointMessage(int vertex) {
    return (getLong(receivedBits, vertex >>> 6) >>> vertex & 1) != 0;
  }

  final void markReceived(int vertex) {
    setLong(receivedBits, vertex >>> 6, getLong(receivedBits, vertex >>> 6) | 1L << vertex);
  }

  final IllegalArgumentException rejectRead(String problem) {
    return channel.spec().createException(problem);
  }

  /** Called once in a dense superstep. Returns whether {@link #readInput} reads the values. */
  boolean needsValues(Partition partition, ChannelInput input) {
    return true;
  }

  /**
   * Prepares the messages. {@code values} is the array that rows index, or 0 if it is not needed.
   */
  abstract void readInput(Partition partition, ChannelInput input, long values);

  abstract boolean hasGatheredMessage(int vertex);

  @Override
  public void close() {
    gatherScratch.close();
    receivedScratch.close();
  }

  /** Copies the own and the ghost values to one array that fits in the CPU cache. */
  final long collectValues(Partition partition, LongConsumer ghosts) {
    PartitionLayout layout = partition.getTopology().getLayout(channel.getLayoutKey());
    int ghostCount = layout.getGhostCount();
    long values = partition.getOutbox(channel.index()).copyOwnValues(gatherScratch, ghostCount);
    ghosts.accept(values + (1L + partition.getTopology().getVertexCount()) * Long.BYTES);
    return values;
  }
}
