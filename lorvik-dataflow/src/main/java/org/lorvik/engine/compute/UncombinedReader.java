package org.lorvik.engine.compute;

import static org.lorvik.engine.memory.NativeMemory.getInt;
import static org.lorvik.engine.memory.NativeMemory.getUnsignedShort;

import java.util.Arrays;
import java.util.Objects;
import org.lorvik.api.DoubleMessages;
import org.lorvik.api.LongMessages;
import org.lorvik.engine.graph.PlainRows;
import org.lorvik.engine.memory.NativeMemory;

/** Lists one vertex's messages on demand: gathered ones, then point-to-point ones. */
final class UncombinedReader extends ChannelReader implements DoubleMessages, LongMessages {
  private final MessagesByVertex sorted = new MessagesByVertex();
  private long values;
  private long rowOffsets;
  private long rowEntries;
  private boolean isWide;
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
      reserveMessages(sorted.getCount(vertex));
      for (int index = 0; index < sorted.getCount(vertex); index++) {
        messages[messageCount++] = NativeMemory.getLong(sorted.getAddress(vertex), index);
      }
    }
    return this;
  }

  /** Returns the address of a vertex's point-to-point values, which end at the next vertex's. */
  long getSortedAddress(int vertex) {
    return sorted.getAddress(vertex);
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
      sorted.sortRuns(input.runs(), topology, this);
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
    sorted.close();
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
}
