package org.lorvik.engine.compute;

import static org.lorvik.engine.memory.NativeMemory.getInt;
import static org.lorvik.engine.memory.NativeMemory.getUnsignedShort;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.lorvik.api.DoubleMessages;
import org.lorvik.api.LongMessages;
import org.lorvik.engine.graph.PlainRows;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.memory.ScratchBuffer;

/** Lists one vertex's messages on demand: gathered ones, then point-to-point ones. */
final class UncombinedReader extends ChannelReader implements DoubleMessages, LongMessages {
  private final ScratchBuffer sortedScratch = new ScratchBuffer();
  private long values;
  private long rowOffsets;
  private long rowEntries;
  private boolean isWide;
  private long sortedValues;
  private int[] sortedOffsets = new int[0];
  private long[] messages = new long[64];
  private int messageCount;

  UncombinedReader(BoundChannel channel) {
    super(channel);
  }

  /** Makes this object the list of the messages to {@code vertex}. */
  UncombinedReader selectVertex(int vertex) {
    messageCount = 0;
    if (values != 0) {
      appendRow(getInt(rowOffsets, vertex), getInt(rowOffsets, vertex + 1));
    }
    if (hasPointToPointMessage(vertex)) {
      reserveMessages(sortedOffsets[vertex + 1] - sortedOffsets[vertex]);
      for (int index = sortedOffsets[vertex]; index < sortedOffsets[vertex + 1]; index++) {
        messages[messageCount++] = NativeMemory.getLong(sortedValues, index);
      }
    }
    return this;
  }

  /** Returns the address of a vertex's point-to-point values, which end at the next vertex's. */
  long getSortedAddress(int vertex) {
    return sortedValues + (long) sortedOffsets[vertex] * Long.BYTES;
  }

  @Override
  public int getCount() {
    return messageCount;
  }

  @Override
  public long getLong(int index) {
    return messages[Objects.checkIndex(index, messageCount)];
  }

  @Override
  public double getDouble(int index) {
    return Double.longBitsToDouble(getLong(index));
  }

  @Override
  void readInput(Partition partition, ChannelInput input, long newValues) {
    values = newValues;
    PartitionTopology topology = partition.getTopology();
    if (values != 0) {
      PlainRows rows = topology.getLayout(channel.getLayoutKey()).getPlainRows();
      rowOffsets = rows.getOffsetsAddress();
      rowEntries = rows.getEntriesAddress();
      isWide = rows.isWide();
    }
    if (!input.runs().isEmpty()) {
      sortByVertex(input.runs(), topology.getFirstVertexIndex(), topology.getVertexCount());
    }
  }

  @Override
  boolean hasGatheredMessage(int vertex) {
    if (values != 0) {
      int end = getInt(rowOffsets, vertex + 1);
      for (int entry = getInt(rowOffsets, vertex); entry < end; entry++) {
        if (readEntry(entry) != absentBits) {
          return true;
        }
      }
    }
    return false;
  }

  @Override
  public void close() {
    super.close();
    sortedScratch.close();
  }

  private void appendRow(int start, int end) {
    reserveMessages(end - start);
    long[] target = messages;
    int count = 0;
    for (int entry = start; entry < end; entry++) {
      long bits = readEntry(entry);
      target[count] = bits;
      count += bits != absentBits ? 1 : 0;
    }
    messageCount = count;
  }

  private long readEntry(int entry) {
    return NativeMemory.getLong(
        values, isWide ? getInt(rowEntries, entry) : getUnsignedShort(rowEntries, entry));
  }

  private void reserveMessages(int extraCount) {
    if (messageCount + extraCount > messages.length) {
      messages = Arrays.copyOf(messages, Math.max(messageCount + extraCount, messages.length * 2));
    }
  }

  /** A stable counting sort. Vertex v's messages end up in [offsets[v], offsets[v + 1]). */
  private void sortByVertex(List<MessageRun> runs, long firstVertexIndex, int vertexCount) {
    if (sortedOffsets.length < vertexCount + 2) {
      sortedOffsets = new int[vertexCount + 2];
    }
    Arrays.fill(sortedOffsets, 0, vertexCount + 2, 0);
    for (MessageRun run : runs) {
      for (int index = 0; index < run.count(); index++) {
        int vertex = (int) (NativeMemory.getLong(run.keys(), index) - firstVertexIndex);
        sortedOffsets[vertex + 2]++;
        markReceived(vertex);
      }
    }
    for (int index = 2; index < vertexCount + 2; index++) {
      sortedOffsets[index] += sortedOffsets[index - 1];
    }
    sortedValues = sortedScratch.reserveLongs(sortedOffsets[vertexCount + 1]);
    for (MessageRun run : runs) {
      for (int index = 0; index < run.count(); index++) {
        int vertex = (int) (NativeMemory.getLong(run.keys(), index) - firstVertexIndex);
        setLong(
            sortedValues, sortedOffsets[vertex + 1]++, NativeMemory.getLong(run.values(), index));
      }
    }
  }
}
