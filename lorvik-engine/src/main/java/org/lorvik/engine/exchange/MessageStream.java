package org.lorvik.engine.exchange;

import static org.lorvik.engine.memory.NativeMemory.copyBytes;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.lorvik.engine.compute.BoundChannel;
import org.lorvik.engine.compute.KeySpace;
import org.lorvik.engine.compute.MessageList;
import org.lorvik.engine.compute.MessageRun;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.log.LogSegment;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.proto.ShardAssignment;

/**
 * One shard's outgoing point-to-point messages on one channel and key space. Each source
 * partition's messages are sorted by key, so any run of target partitions gets one slice of them.
 */
final class MessageStream {
  private static final int MAX_PART_COUNT = Part.MAX_VALUE_COUNT / 2;

  private final ExchangeContext context;
  private final BoundChannel channel;
  private final KeySpace keySpace;
  private final Part.Type type;
  private final MessageList[] remoteLists;

  MessageStream(
      ExchangeContext context, BoundChannel channel, KeySpace keySpace, int partitionCount) {
    this.context = context;
    this.channel = channel;
    this.keySpace = keySpace;
    this.type = Part.Type.forKeySpace(keySpace);
    this.remoteLists = createLists(context, partitionCount);
  }

  static MessageList[] createLists(ExchangeContext context, int count) {
    return Stream.generate(() -> new MessageList(context.pool))
        .limit(count)
        .toArray(MessageList[]::new);
  }

  /** Sorts and combines a partition's messages. Those to itself go to {@code localList}. */
  void encodePartition(
      int threadIndex,
      int partitionIndex,
      Partition partition,
      boolean isDense,
      MessageList localList) {
    MessageList remoteList = remoteLists[partitionIndex];
    boolean hasIndexKeys = keySpace == KeySpace.INDEX;
    if (hasIndexKeys && !isDense) {
      partition.getOutbox(channel.index()).expandValues(localList, remoteList);
    }
    MessageList sent = partition.getOutbox(channel.index()).getMessages(keySpace);
    for (int index = 0; index < sent.getCount(); index++) {
      long key = sent.getKey(index);
      boolean isLocal = hasIndexKeys && partition.getTopology().containsIndex(key);
      (isLocal ? localList : remoteList).addMessage(key, sent.getValue(index));
    }
    context.sorters[threadIndex].sortMessages(remoteList, channel.spec().reducer());
  }

  /** Adds an encoded partition to {@code segment}. */
  void logPartition(int partitionIndex, LogSegment segment) {
    MessageList list = remoteLists[partitionIndex];
    if (list.getCount() > 0) {
      NativeBuffer chunk = context.pool.acquireBuffer(list.getMaxEncodedSize());
      chunk.truncateSize(list.encodeMessages(chunk.getAddress()));
      segment.addChunk(type.getChunkKey(partitionIndex, channel.index()), chunk);
    }
  }

  void replayPartition(int threadIndex, int partitionIndex, LogSegment segment) throws IOException {
    long key = type.getChunkKey(partitionIndex, channel.index());
    if (segment.hasChunk(key)) {
      remoteLists[partitionIndex].decodeMessages(
          segment.readChunk(key, context.scratches[threadIndex]));
    }
  }

  /** Adds the parts for {@code target}, in source partition order. */
  void planParts(ShardAssignment target, List<Part.Builder> parts) {
    long[] firstKeys = context.getFirstKeys(keySpace);
    int endPartition = target.getFirstPartition() + target.getPartitionCount();
    List<MessageRun> runs = new ArrayList<>();
    int count = 0;
    for (MessageList list : remoteLists) {
      int start = list.findFirstIndex(firstKeys[target.getFirstPartition()]);
      int end =
          endPartition < firstKeys.length
              ? list.findFirstIndex(firstKeys[endPartition])
              : list.getCount();
      while (start < end) {
        int length = Math.min(end - start, MAX_PART_COUNT - count);
        runs.add(list.getRun(start, start + length));
        start += length;
        count += length;
        if (count == MAX_PART_COUNT) {
          parts.add(planPart(runs, count));
          runs = new ArrayList<>();
          count = 0;
        }
      }
    }
    if (count > 0) {
      parts.add(planPart(runs, count));
    }
  }

  void clearMessages() {
    for (MessageList list : remoteLists) {
      list.clearMessages();
    }
  }

  private Part.Builder planPart(List<MessageRun> runs, int count) {
    long columnBytes = (long) count * Long.BYTES;
    return () -> {
      NativeBuffer payload =
          Part.createPayload(context.pool, type, channel.index(), 0, count, 2 * columnBytes);
      long keys = payload.getAddress() + Part.HEADER_BYTES;
      for (MessageRun run : runs) {
        long runBytes = (long) run.count() * Long.BYTES;
        copyBytes(run.keys(), keys, runBytes);
        copyBytes(run.values(), keys + columnBytes, runBytes);
        keys += runBytes;
      }
      return payload;
    };
  }
}
