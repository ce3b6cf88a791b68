package org.lorvik.engine.exchange;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.BoundChannel;
import org.lorvik.engine.compute.ChannelInput;
import org.lorvik.engine.compute.MessageRun;
import org.lorvik.engine.compute.Outbox;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.log.LogSegment;
import org.lorvik.engine.memory.CompilationBarrier;
import org.lorvik.engine.proto.ShardAssignment;

/** The export vectors of one channel in one shard, outgoing and incoming. */
final class ChannelExchange implements AutoCloseable {
  private final BoundChannel channel;
  private final @Nullable ExportVector exportVector;
  private final @Nullable DenseInbox denseInbox;

  ChannelExchange(ExchangeContext context, BoundChannel channel, ShardAssignment shard) {
    int partitionCount = shard.getPartitionCount();
    boolean hasLayout = channel.layoutKey() != null;
    this.channel = channel;
    this.exportVector = hasLayout ? new ExportVector(context, channel, shard) : null;
    this.denseInbox = hasLayout ? new DenseInbox(context, channel, partitionCount) : null;
  }

  @Nullable DenseInbox getDenseInbox() {
    return denseInbox;
  }

  void beginEncoding(int superstep, boolean isCheckpointed, long denseChannels) {
    if (channel.isDense(denseChannels)) {
      getExportVector().beginEncoding(superstep, isCheckpointed);
    }
  }

  /** Forgets the previous superstep's values, which differences refer to. */
  void clearHistory() {
    if (denseInbox != null) {
      denseInbox.clearHistory();
      getExportVector().clearHistory();
    }
  }

  void endReplay() {
    if (exportVector != null) {
      exportVector.endReplay();
    }
  }

  void encodePartition(
      int threadIndex, int partitionIndex, Partition partition, long denseChannels) {
    if (channel.isDense(denseChannels)) {
      Outbox outbox = partition.getOutbox(channel.index());
      CompilationBarrier.runSeparately(
          () -> getExportVector().encodePartition(threadIndex, partitionIndex, outbox));
    }
  }

  void logPartition(int partitionIndex, long denseChannels, LogSegment segment) {
    if (channel.isDense(denseChannels)) {
      getExportVector().logPartition(partitionIndex, segment);
    }
  }

  void beginReplay(long denseChannels, List<Part> subscriptions) {
    if (channel.isDense(denseChannels)) {
      getExportVector().beginReplay(subscriptions);
    }
  }

  void replayPartition(int threadIndex, int partitionIndex, long denseChannels, LogSegment segment)
      throws IOException {
    if (channel.isDense(denseChannels)) {
      getExportVector().replayPartition(partitionIndex, segment);
    }
  }

  /** Adds this channel's parts of the transfer that {@code subscription} asks for. */
  void planParts(
      Delivery delivery,
      ShardAssignment target,
      List<Part> subscription,
      List<Part.Builder> parts) {
    for (Part slots : subscription) {
      if (channel.isDense(delivery.denseChannels()) && slots.channel() == channel.index()) {
        boolean isOnSameHost = delivery.isOnSameHost().test(target);
        parts.add(() -> getExportVector().buildPayload(slots, isOnSameHost));
      }
    }
  }

  /** Distributes this channel's share of {@code parts}, which are in source partition order. */
  void receiveParts(List<Part> parts) {
    if (denseInbox != null) {
      denseInbox.receiveParts(
          parts.stream()
              .filter(part -> part.channel() == channel.index() && part.type().hasSlotValues())
              .toList());
    }
  }

  ChannelInput getInput(int partitionIndex, long denseChannels, List<MessageRun> runs) {
    DenseInbox inbox = channel.isDense(denseChannels) ? denseInbox : null;
    return new ChannelInput(
        inbox == null ? null : target -> inbox.copyImports(partitionIndex, target),
        inbox == null ? null : inbox.findChangedImports(partitionIndex),
        runs);
  }

  @Override
  public void close() {
    if (exportVector != null) {
      exportVector.close();
    }
    if (denseInbox != null) {
      denseInbox.close();
    }
  }

  private ExportVector getExportVector() {
    return Objects.requireNonNull(exportVector);
  }
}
