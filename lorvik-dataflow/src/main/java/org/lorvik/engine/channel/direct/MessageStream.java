package org.lorvik.engine.channel.direct;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.BoundChannel;
import org.lorvik.engine.compute.message.KeySpace;
import org.lorvik.engine.compute.message.MessageList;
import org.lorvik.engine.compute.message.MessageRun;
import org.lorvik.engine.compute.message.MessageSegments;
import org.lorvik.engine.exchange.Chunk;
import org.lorvik.engine.exchange.ChunkStream;
import org.lorvik.engine.exchange.ExchangeContext;
import org.lorvik.engine.log.LogSegment;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.PinBatch;
import org.lorvik.engine.memory.ScratchBuffer;
import org.lorvik.engine.program.ChannelSpec;
import org.lorvik.engine.proto.ShardAssignment;

/**
 * One shard's outgoing messages of one channel and chunk type, as numbered lists. Each list is
 * sorted by key, so any run of target partitions gets one slice of it, and is one entry of the log.
 */
public final class MessageStream implements ChunkStream {
  // The packed form of this many messages fits in a chunk, even if no value shrinks.
  private static final int MAX_CHUNK_COUNT = Chunk.MAX_VALUE_COUNT / 2;

  private final ExchangeContext context;
  private final int channel;
  private final Chunk.Type type;
  private final MessageSegments[] ownLists;
  // By list index, the parts that are not empty: own lists, or those of an outbox.
  private final List<List<MessageList>> parts;
  private volatile boolean hasMessages;
  private volatile @Nullable LogSegment logSegment;
  private List<MessageList> batch = List.of();

  public MessageStream(
      ExchangeContext context, BoundChannel channel, Chunk.Type type, int listCount) {
    this.context = context;
    this.channel = channel.getIndex();
    this.type = type;
    this.ownLists =
        createLists(context, channel.getSpec(), channel.getSpec().allowsDividedLists(), listCount);
    this.parts = new ArrayList<>(Collections.nCopies(listCount, List.of()));
  }

  static MessageSegments[] createLists(
      ExchangeContext context, ChannelSpec spec, boolean mayDivide, int count) {
    return Stream.generate(
            () ->
                new MessageSegments(
                    context.bufferManager, mayDivide, spec.groupsMessagesByVertex()))
        .limit(count)
        .toArray(MessageSegments[]::new);
  }

  /** Returns an empty list to fill and pass to {@link #addList} within one working set. */
  public MessageList getOwnList(int listIndex) {
    return getOwnSegments(listIndex).getLastList();
  }

  /** Like {@link #getOwnList}, for {@link #addLists}. */
  MessageSegments getOwnSegments(int listIndex) {
    hasMessages = true;
    return ownLists[listIndex];
  }

  /**
   * Adds a sorted list that stays unchanged until {@link #clearMessages}, and logs it when it is
   * sent.
   */
  public void addList(int listIndex, MessageList list, @Nullable LogSegment segment) {
    addLists(listIndex, List.of(list), segment);
  }

  /** Like {@link #addList}, for consecutive parts that are sorted separately. */
  void addLists(int listIndex, List<MessageList> lists, @Nullable LogSegment segment) {
    // Only the last part may be empty.
    int count = lists.size() - (lists.getLast().getCount() == 0 ? 1 : 0);
    if (count > 0) {
      lists.get(count - 1).sealMessages();
      parts.set(listIndex, lists.subList(0, count));
      hasMessages = true;
      logSegment = segment;
    }
  }

  @Override
  public void restoreMessages(LogSegment segment) {
    int[] loggedIndexes =
        IntStream.range(0, parts.size())
            .filter(index -> segment.hasEntry(getEntryKey(index, 0)))
            .toArray();
    context.executor.runLoop(
        loggedIndexes.length,
        (threadIndex, position) ->
            restoreParts(segment, loggedIndexes[position], context.scratches[threadIndex]));
  }

  @Override
  public void forEachBatch(Runnable sendBatch) {
    if (!hasMessages) {
      return;
    }
    List<MessageList> addedLists = new ArrayList<>();
    List<Long> entryKeys = new ArrayList<>();
    for (int index = 0; index < parts.size(); index++) {
      for (int part = 0; part < parts.get(index).size(); part++) {
        addedLists.add(parts.get(index).get(part));
        entryKeys.add(getEntryKey(index, part));
      }
    }
    int start = 0;
    for (List<MessageList> members :
        PinBatch.splitItems(context.bufferManager, addedLists, MessageList::getMemoryBytes)) {
      try (var _ = PinBatch.pinAll(members, MessageList::getBuffers)) {
        batch = members;
        logBatch(entryKeys.subList(start, start + members.size()));
        start += members.size();
        sendBatch.run();
      } finally {
        batch = List.of();
      }
    }
  }

  /** Adds the chunks for {@code target}, in list order. */
  @Override
  public void planChunks(ShardAssignment target, List<Chunk.Builder> chunks) {
    long[] firstKeys =
        context.getFirstKeys(type == Chunk.Type.ID_MESSAGES ? KeySpace.ID : KeySpace.INDEX);
    List<MessageRun> runs = new ArrayList<>();
    for (MessageList list : batch) {
      runs.add(ExchangeContext.selectRun(list, firstKeys, target));
    }
    for (List<MessageRun> group : MessageRun.groupRuns(runs, MAX_CHUNK_COUNT)) {
      chunks.add(planChunk(group, (int) MessageRun.sumCounts(group)));
    }
  }

  @Override
  public void clearMessages() {
    if (hasMessages) {
      hasMessages = false;

      Collections.fill(parts, List.of());
      for (MessageSegments list : ownLists) {
        list.clearMessages();
      }
    }
  }

  private long getEntryKey(int listIndex, int part) {
    return type.getEntryKey(Math.toIntExact(listIndex + (long) part * parts.size()), channel);
  }

  private void restoreParts(LogSegment segment, int listIndex, ScratchBuffer scratch)
      throws IOException {
    MessageSegments messages = getOwnSegments(listIndex);
    boolean isLast = false;
    for (int part = 0; !isLast; part++) {
      isLast = !segment.hasEntry(getEntryKey(listIndex, part + 1));
      MessageList list = isLast ? messages.getLastList() : messages.insertList();
      try (var _ = context.bufferManager.openWorkingSet()) {
        list.decodeMessages(segment.readEntry(getEntryKey(listIndex, part), scratch));
        list.sealMessages();
      }
    }
    addLists(listIndex, messages.getLists(), null);
  }

  private void logBatch(List<Long> entryKeys) {
    LogSegment segment = logSegment;
    if (segment != null) {
      context.executor.runShortLoop(
          batch.size(),
          (_, position) ->
              segment.addEntry(entryKeys.get(position), packList(batch.get(position))));
    }
  }

  private NativeBuffer packList(MessageList list) {
    return list.packMessages(context.bufferManager.acquireBuffer(list.getMaxEncodedSize()), 0);
  }

  private Chunk.Builder planChunk(List<MessageRun> runs, int count) {
    return () -> {
      MessageList list = new MessageList(context.bufferManager);
      try {
        list.reserveCapacity(count);
        runs.forEach(list::addRun);

        NativeBuffer payload =
            Chunk.createPayload(
                context.bufferManager, type, channel, 0, count, list.getMaxEncodedSize());
        return list.packMessages(payload, Chunk.HEADER_BYTES);
      } finally {
        list.clearMessages();
      }
    };
  }
}
