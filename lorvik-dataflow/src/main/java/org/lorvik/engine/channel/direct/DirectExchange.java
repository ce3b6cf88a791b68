package org.lorvik.engine.channel.direct;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongBinaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.BoundChannel;
import org.lorvik.engine.compute.ChannelInput;
import org.lorvik.engine.compute.Outbox;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.compute.message.InputRun;
import org.lorvik.engine.compute.message.KeySpace;
import org.lorvik.engine.compute.message.MessageSegments;
import org.lorvik.engine.exchange.ChannelExchange;
import org.lorvik.engine.exchange.Chunk;
import org.lorvik.engine.exchange.ChunkStream;
import org.lorvik.engine.exchange.ExchangeContext;
import org.lorvik.engine.exchange.MessageSorter;
import org.lorvik.engine.log.LogSegment;
import org.lorvik.engine.memory.CompilationBarrier;
import org.lorvik.engine.proto.ShardAssignment;

/** One shard's point-to-point messages on one channel, outgoing and incoming. */
public class DirectExchange implements ChannelExchange {
  private final ExchangeContext context;
  private final BoundChannel channel;
  private final @Nullable LongBinaryOperator combiner;
  // Two lists per partition: those of expandValues, then its other messages.
  private final MessageStream indexStream;
  private final MessageStream idStream;
  private final SparseInbox indexInbox;
  private final SparseInbox idInbox;
  // Messages within a partition are neither sorted, sent nor logged.
  private final MessageSegments[] localLists;

  protected DirectExchange(ExchangeContext context, BoundChannel channel, ShardAssignment shard) {
    int partitionCount = shard.getPartitionCount();
    this.context = context;
    this.channel = channel;
    this.combiner = channel.getCombiner();
    this.indexStream =
        new MessageStream(context, channel, Chunk.Type.INDEX_MESSAGES, 2 * partitionCount);
    this.idStream = new MessageStream(context, channel, Chunk.Type.ID_MESSAGES, partitionCount);
    boolean hasCountLimit = channel.getSpec().groupsMessagesByVertex();
    this.indexInbox = new SparseInbox(context, KeySpace.INDEX, shard, hasCountLimit);
    this.idInbox = new SparseInbox(context, KeySpace.ID, shard, hasCountLimit);
    this.localLists =
        MessageStream.createLists(
            context, channel.getSpec(), /* mayDivide= */ true, partitionCount);
  }

  @Override
  public List<ChunkStream> getStreams() {
    return List.of(indexStream, idStream);
  }

  @Override
  public void encodeOutboxes(
      Partition[] partitions, long denseChannels, @Nullable LogSegment segment) {
    boolean isDense = channel.isDense(denseChannels);

    int[] indexes =
        selectPartitions(
            partitions,
            outbox ->
                outbox.hasRemoteMessages()
                    || (expandsValues(outbox, isDense) && outbox.getFrontierSize() > 0));
    context.executor.runLoop(
        indexes.length,
        (threadIndex, position) -> {
          int index = indexes[position];
          try (var _ = context.bufferManager.openWorkingSet()) {
            CompilationBarrier.runSeparately(
                () -> encodePartition(threadIndex, index, partitions[index], isDense, segment));
          }
        });
  }

  @Override
  public void receiveChunks(List<Chunk> chunks) {
    indexInbox.receiveChunks(selectChunks(chunks, Chunk.Type.INDEX_MESSAGES));
    idInbox.receiveChunks(selectChunks(chunks, Chunk.Type.ID_MESSAGES));
  }

  @Override
  public void markReceivers(BitSet partitionIndexes) {
    indexInbox.markReceivers(partitionIndexes);
    idInbox.markReceivers(partitionIndexes);
  }

  @Override
  public final ChannelInput getInput(int partitionIndex, Partition partition, long denseChannels) {
    List<InputRun> runs = new ArrayList<>();
    localLists[partitionIndex].addViewsTo(runs);
    partition.getOutbox(channel.getIndex()).getLocalMessages().addViewsTo(runs);
    indexInbox.addRuns(partitionIndex, partition.getTopology(), runs);
    idInbox.addRuns(partitionIndex, partition.getTopology(), runs);
    return new ChannelInput(
        runs, findNeighborValues(partitionIndex, partition, channel.isDense(denseChannels)));
  }

  @Override
  public final void clearInput(int partitionIndex) {

    freeInput(partitionIndex);
  }

  @Override
  public void resetState() {
    IntStream.range(0, localLists.length).forEach(this::freeInput);
  }

  @Override
  public void close() {
    getStreams().forEach(ChunkStream::clearMessages);
    IntStream.range(0, localLists.length).forEach(this::freeInput);
  }

  /**
   * Returns whether an encoding sends some sendToNeighbors values of {@code outbox} as
   * point-to-point messages.
   */
  protected boolean expandsValues(Outbox outbox, boolean isDense) {
    return false;
  }

  /**
   * Adds those messages to {@code localList} if they stay in the partition, or else to {@code
   * remoteList}.
   */
  protected void expandValues(
      int threadIndex,
      Outbox outbox,
      boolean isDense,
      MessageSegments localList,
      MessageSegments remoteList) {}

  /** Returns a partition's input besides its point-to-point messages, or null if it has none. */
  protected ChannelInput.@Nullable NeighborValues findNeighborValues(
      int partitionIndex, Partition partition, boolean isDense) {
    return null;
  }

  /**
   * Returns the indexes of the partitions that were not idle and whose outbox meets {@code
   * condition}.
   */
  protected final int[] selectPartitions(Partition[] partitions, Predicate<Outbox> condition) {
    int[] indexes = new int[partitions.length];
    int count = 0;
    for (int index = 0; index < partitions.length; index++) {
      if (!partitions[index].wasIdle()
          && condition.test(partitions[index].getOutbox(channel.getIndex()))) {
        indexes[count++] = index;
      }
    }
    return Arrays.copyOf(indexes, count);
  }

  protected final List<Chunk> selectChunks(List<Chunk> chunks, Chunk.Type type) {
    List<Chunk> selected = new ArrayList<>();
    for (Chunk chunk : chunks) {
      if (chunk.channel() == channel.getIndex() && chunk.type() == type) {
        selected.add(chunk);
      }
    }
    return selected;
  }

  private void freeInput(int partitionIndex) {
    localLists[partitionIndex].clearMessages();
    indexInbox.clearPartition(partitionIndex);
    idInbox.clearPartition(partitionIndex);
  }

  private void encodePartition(
      int threadIndex,
      int partitionIndex,
      Partition partition,
      boolean isDense,
      @Nullable LogSegment segment) {
    Outbox outbox = partition.getOutbox(channel.getIndex());
    MessageSegments expanded = indexStream.getOwnSegments(2 * partitionIndex);
    if (expandsValues(outbox, isDense)) {
      // An epoch change can repeat the encoding before the messages were consumed.
      localLists[partitionIndex].clearMessages();
      partition.pinState();
      expandValues(threadIndex, outbox, isDense, localLists[partitionIndex], expanded);
      localLists[partitionIndex].getLastList().sealMessages();
      localLists[partitionIndex].checkCount();
      expanded.checkCount();
    }
    // Sorting an outbox again changes nothing, so a checkpoint may hold it in either order.
    MessageSorter sorter = context.sorters[threadIndex];
    sorter.sortMessages(expanded, combiner);
    indexStream.addLists(2 * partitionIndex, expanded.getLists(), segment);
    sorter.sortMessages(outbox.getMessages(KeySpace.INDEX), combiner);
    indexStream.addLists(
        2 * partitionIndex + 1, outbox.getMessages(KeySpace.INDEX).getLists(), segment);
    sorter.sortMessages(outbox.getMessages(KeySpace.ID), combiner);
    idStream.addLists(partitionIndex, outbox.getMessages(KeySpace.ID).getLists(), segment);
  }
}
