package org.lorvik.engine.exchange;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongBinaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.BoundChannel;
import org.lorvik.engine.compute.CandidateSource;
import org.lorvik.engine.compute.Outbox;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.compute.message.KeySpace;
import org.lorvik.engine.compute.message.MessageList;
import org.lorvik.engine.compute.message.MessageRun;
import org.lorvik.engine.log.LogSegment;
import org.lorvik.engine.memory.CompilationBarrier;
import org.lorvik.engine.proto.ShardAssignment;

/** One shard's messages on one channel, outgoing and incoming, other than export vectors. */
final class SparseExchange implements AutoCloseable {
  private final ExchangeContext context;
  private final BoundChannel channel;
  private final @Nullable LongBinaryOperator combiner;
  private final @Nullable MonotoneExchange monotone;
  // Two lists per partition: its expanded or counted sendToNeighbors calls, then its other
  // messages.
  private final MessageStream indexStream;
  private final MessageStream idStream;
  private final List<ChunkStream> streams = new ArrayList<>();
  private final SparseInbox indexInbox;
  private final SparseInbox idInbox;
  // Messages within a partition are neither sorted, sent nor logged.
  private final MessageList[] localLists;

  SparseExchange(ExchangeContext context, BoundChannel channel, ShardAssignment shard) {
    int partitionCount = shard.getPartitionCount();
    this.context = context;
    this.channel = channel;
    this.combiner = channel.spec().reducer() == null ? null : channel.getReducer()::combineBits;
    this.indexStream =
        new MessageStream(context, channel.index(), Chunk.Type.INDEX_MESSAGES, 2 * partitionCount);
    this.idStream =
        new MessageStream(context, channel.index(), Chunk.Type.ID_MESSAGES, partitionCount);
    this.indexInbox = new SparseInbox(context, KeySpace.INDEX, shard);
    this.idInbox = new SparseInbox(context, KeySpace.ID, shard);
    this.localLists = MessageStream.createLists(context, partitionCount);
    this.monotone =
        channel.monotone() == null ? null : new MonotoneExchange(context, channel, shard);
    streams.addAll(List.of(indexStream, idStream));
    if (monotone != null) {
      streams.addAll(monotone.getStreams());
    }
  }

  /** Encodes the current outboxes, and logs them if given a segment. */
  void encodeOutboxes(Partition[] partitions, long denseChannels, @Nullable LogSegment segment) {
    boolean isDense = channel.isDense(denseChannels);
    boolean readsValues = isDense ? channel.spec().isMode() : channel.layoutKey() != null;
    int[] indexes =
        selectPartitions(
            partitions,
            outbox -> outbox.hasRemoteMessages() || (readsValues && outbox.getFrontierSize() > 0));
    context.executor.runLoop(
        indexes.length,
        (threadIndex, position) ->
            CompilationBarrier.runSeparately(
                () ->
                    encodePartition(
                        threadIndex,
                        indexes[position],
                        partitions[indexes[position]],
                        isDense,
                        segment)));
    if (monotone != null) {
      monotone.encodeOutboxes(
          partitions,
          selectPartitions(partitions, outbox -> !outbox.getSenders().isEmpty()),
          denseChannels,
          segment);
    }
  }

  void replayOutboxes(LogSegment segment) {
    streams.forEach(stream -> stream.restoreMessages(segment));
  }

  void planChunks(ShardAssignment target, List<Chunk.Builder> chunks) {
    streams.forEach(stream -> stream.planChunks(target, chunks));
  }

  void clearOutgoingMessages() {
    streams.forEach(ChunkStream::clearMessages);
  }

  /** Distributes this channel's share of {@code chunks}, which are in source partition order. */
  void receiveChunks(List<Chunk> chunks) {
    indexInbox.receiveChunks(selectChunks(chunks, Chunk.Type.INDEX_MESSAGES));
    idInbox.receiveChunks(selectChunks(chunks, Chunk.Type.ID_MESSAGES));
    if (monotone != null) {
      monotone.receiveChunks(type -> selectChunks(chunks, type));
    }
  }

  void markReceivers(BitSet partitionIndexes) {
    indexInbox.markReceivers(partitionIndexes);
    idInbox.markReceivers(partitionIndexes);
    if (monotone != null) {
      monotone.markReceivers(partitionIndexes);
    }
  }

  /** Returns a partition's messages in delivery order. Called once per superstep. */
  List<MessageRun> collectRuns(int partitionIndex, Partition partition) {
    List<MessageRun> runs = new ArrayList<>();
    MessageList localList = localLists[partitionIndex];
    localList.addViewTo(runs);
    partition.getOutbox(channel.index()).getLocalMessages().addViewTo(runs);
    indexInbox.addRun(partitionIndex, partition.getTopology(), runs);
    idInbox.addRun(partitionIndex, partition.getTopology(), runs);
    return runs;
  }

  /**
   * Returns the source of a partition's other messages on a monotone channel, if it may have any.
   */
  @Nullable CandidateSource findCandidates(Partition partition) {
    return monotone == null ? null : monotone.findCandidates(partition);
  }

  void clearInput(int partitionIndex) {
    localLists[partitionIndex].clearMessages();
    indexInbox.clearPartition(partitionIndex);
    idInbox.clearPartition(partitionIndex);
  }

  /** Drops undelivered input and the history of what was sent. */
  void resetState() {
    IntStream.range(0, localLists.length).forEach(this::clearInput);
    if (monotone != null) {
      monotone.clearHistory();
    }
  }

  @Override
  public void close() {
    clearOutgoingMessages();
    IntStream.range(0, localLists.length).forEach(this::clearInput);
    if (monotone != null) {
      monotone.close();
    }
  }

  private void encodePartition(
      int threadIndex,
      int partitionIndex,
      Partition partition,
      boolean isDense,
      @Nullable LogSegment segment) {
    Outbox outbox = partition.getOutbox(channel.index());
    MessageList expanded = indexStream.getOwnList(2 * partitionIndex);
    if (isDense && channel.spec().isMode()) {
      outbox.addCountedPartials(context.scratches[threadIndex], expanded);
    } else if (!isDense && channel.layoutKey() != null) {
      // An epoch change can repeat the encoding before the messages were consumed.
      localLists[partitionIndex].clearMessages();
      outbox.expandValues(localLists[partitionIndex], expanded);
    }
    // Sorting an outbox again changes nothing, so a checkpoint may hold it in either order.
    MessageSorter sorter = context.sorters[threadIndex];
    for (MessageList list :
        List.of(expanded, outbox.getMessages(KeySpace.INDEX), outbox.getMessages(KeySpace.ID))) {
      sorter.sortMessages(list, combiner);
    }
    indexStream.addList(2 * partitionIndex, expanded, segment);
    indexStream.addList(2 * partitionIndex + 1, outbox.getMessages(KeySpace.INDEX), segment);
    idStream.addList(partitionIndex, outbox.getMessages(KeySpace.ID), segment);
  }

  private int[] selectPartitions(Partition[] partitions, Predicate<Outbox> condition) {
    int[] indexes = new int[partitions.length];
    int count = 0;
    for (int index = 0; index < partitions.length; index++) {
      if (!partitions[index].wasIdle()
          && condition.test(partitions[index].getOutbox(channel.index()))) {
        indexes[count++] = index;
      }
    }
    return Arrays.copyOf(indexes, count);
  }

  private List<Chunk> selectChunks(List<Chunk> chunks, Chunk.Type type) {
    List<Chunk> selected = new ArrayList<>();
    for (Chunk chunk : chunks) {
      if (chunk.channel() == channel.index() && chunk.type() == type) {
        selected.add(chunk);
      }
    }
    return selected;
  }
}
