package org.lorvik.engine.channel.vector;

import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.channel.gather.GatherChannel;
import org.lorvik.engine.channel.gather.GatherExchange;
import org.lorvik.engine.channel.gather.GhostList;
import org.lorvik.engine.channel.gather.GhostRuns;
import org.lorvik.engine.channel.gather.GhostStore;
import org.lorvik.engine.channel.gather.InboxMemory;
import org.lorvik.engine.channel.gather.SlotCodec;
import org.lorvik.engine.compute.ChannelInput;
import org.lorvik.engine.compute.ChannelReader;
import org.lorvik.engine.compute.Outbox;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.compute.message.MessageSegments;
import org.lorvik.engine.exchange.ChannelExchange;
import org.lorvik.engine.exchange.ExchangeContext;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.program.ChannelSpec;
import org.lorvik.engine.proto.ShardAssignment;

/** A vector channel on a particular graph. */
final class VectorChannel extends GatherChannel {
  // The vectors of a block. A thread pins one block's chunks and one tile while it receives.
  private static final int BLOCK_BYTES = 512 << 10;

  final int wordCount;
  final int vectorBytes;

  VectorChannel(int index, ChannelSpec spec, StoredGraph graph) {
    super(index, spec, graph);
    this.wordCount = spec.vectorWordCount();
    this.vectorBytes = wordCount * Long.BYTES;
  }

  @Override
  public long getOutboxLongCount(int vertexCount) {
    return VectorOutbox.getLongCount(vertexCount, wordCount);
  }

  @Override
  public Outbox createOutbox(Partition partition, long address, BufferManager bufferManager) {
    return new VectorOutbox(this, partition.getTopology(), address, bufferManager);
  }

  @Override
  public ChannelReader createReader(int threadIndex) {
    return new VectorGatherReader(this, threadIndex);
  }

  @Override
  public ChannelExchange createExchange(ExchangeContext context, ShardAssignment shard) {
    return new GatherExchange(context, this, shard) {
      @Override
      protected void expandValues(
          int threadIndex,
          Outbox outbox,
          boolean isDense,
          MessageSegments localList,
          MessageSegments remoteList) {
        ((VectorOutbox) outbox)
            .expandVectors(threadIndex, context.scratches[threadIndex], remoteList);
      }

      @Override
      protected ChannelInput.@Nullable NeighborValues findNeighborValues(
          int partitionIndex, Partition partition, boolean isDense) {
        VectorOutbox outbox = (VectorOutbox) partition.getOutbox(getIndex());
        return isDense || outbox.getFrontierSize() == 0
            ? super.findNeighborValues(partitionIndex, partition, isDense)
            : outbox;
      }
    };
  }

  /** A point-to-point message is one word of a vector, so a sender must not combine them. */
  @Override
  public @Nullable LongBinaryOperator getCombiner() {
    return null;
  }

  @Override
  protected SlotCodec createSlotCodec(ExchangeContext context) {
    return new VectorSlotCodec(context, this);
  }

  @Override
  protected int getBlockLength() {
    return Math.min(super.getBlockLength(), BLOCK_BYTES / vectorBytes);
  }

  @Override
  protected GhostStore createGhostStore(
      GhostList[] lists, int entryCount, InboxMemory memory, ParallelExecutor executor) {
    return new VectorGhostStore(
        this,
        new GhostRuns(lists, entryCount, getBlockLength(), memory, executor),
        lists.length,
        entryCount,
        memory,
        executor);
  }
}
