package org.lorvik.engine.exchange;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.BoundChannel;
import org.lorvik.engine.compute.ChannelInput;
import org.lorvik.engine.compute.KeySpace;
import org.lorvik.engine.compute.MessageList;
import org.lorvik.engine.compute.MessageRun;
import org.lorvik.engine.compute.Outbox;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.compute.PartitionTopology;
import org.lorvik.engine.log.LogSegment;
import org.lorvik.engine.memory.CompilationBarrier;
import org.lorvik.engine.proto.ShardAssignment;

/** Both encodings of one channel in one shard, outgoing and incoming. */
final class ChannelExchange implements AutoCloseable {
  private final BoundChannel channel;
  private final @Nullable ExportVector exportVector;
  private final @Nullable DenseInbox denseInbox;
  private final List<MessageStream> streams = new ArrayList<>();
  private final List<SparseInbox> sparseInboxes = new ArrayList<>();
  // Messages within a partition are neither sorted, sent nor logged.
  private final MessageList[] localLists;

  ChannelExchange(ExchangeContext context, BoundChannel channel, ShardAssignment shard) {
    int partitionCount = shard.getPartitionCount();
    boolean hasLayout = channel.layoutKey() != null;
    this.channel = channel;
    this.exportVector = hasLayout ? new ExportVector(context, channel, shard) : null;
    this.denseInbox = hasLayout ? new DenseInbox(context, channel, partitionCount) : null;
    this.localLists = MessageStream.createLists(context, partitionCount);
    for (KeySpace keySpace : KeySpace.values()) {
      streams.add(new MessageStream(context, channel, keySpace, partitionCount));
      sparseInboxes.add(new SparseInbox(context, keySpace, shard));
    }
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
    boolean isDense = channel.isDense(denseChannels);
    if (isDense) {
      Outbox outbox = partition.getOutbox(channel.index());
      CompilationBarrier.runSeparately(
          () -> getExportVector().encodePartition(threadIndex, partitionIndex, outbox));
    }
    // An epoch change can repeat the encoding before the messages were consumed.
    localLists[partitionIndex].clearMessages();
    if (!partition.getOutbox(channel.index()).isEmpty()) {
      for (MessageStream stream : streams) {
        CompilationBarrier.runSeparately(
            () ->
                stream.encodePartition(
                    threadIndex, partitionIndex, partition, isDense, localLists[partitionIndex]));
      }
    }
  }

  void logPartition(int partitionIndex, long denseChannels, LogSegment segment) {
    if (channel.isDense(denseChannels)) {
      getExportVector().logPartition(partitionIndex, segment);
    }
    for (MessageStream stream : streams) {
      stream.logPartition(partitionIndex, segment);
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
    for (MessageStream stream : streams) {
      stream.replayPartition(threadIndex, partitionIndex, segment);
    }
  }

  /** Adds this channel's parts of the transfer to {@code target}. */
  void planParts(
      ShardAssignment target,
      long denseChannels,
      List<Part> subscription,
      List<Part.Builder> parts) {
    for (Part slots : subscription) {
      if (channel.isDense(denseChannels) && slots.channel() == channel.index()) {
        parts.add(() -> getExportVector().buildPayload(slots));
      }
    }
    for (MessageStream stream : streams) {
      stream.planParts(target, parts);
    }
  }

  void clearOutgoingMessages() {
    streams.forEach(MessageStream::clearMessages);
  }

  /** Distributes this channel's share of {@code parts}, which are in source partition order. */
  void receiveParts(List<Part> parts) {
    if (denseInbox != null) {
      denseInbox.receiveParts(
          parts.stream()
              .filter(part -> part.channel() == channel.index())
              .filter(
                  part -> part.type() == Part.Type.VALUES || part.type() == Part.Type.DIFFERENCES)
              .toList());
    }
    for (KeySpace keySpace : KeySpace.values()) {
      sparseInboxes
          .get(keySpace.ordinal())
          .receiveParts(selectParts(parts, Part.Type.forKeySpace(keySpace)));
    }
  }

  ChannelInput getInput(int partitionIndex, PartitionTopology topology, long denseChannels) {
    List<MessageRun> runs = new ArrayList<>();
    MessageList localList = localLists[partitionIndex];
    if (localList.getCount() > 0) {
      runs.add(localList.getRun(0, localList.getCount()));
    }
    for (SparseInbox inbox : sparseInboxes) {
      inbox.addRun(partitionIndex, topology, runs);
    }
    DenseInbox inbox = channel.isDense(denseChannels) ? denseInbox : null;
    return new ChannelInput(
        inbox == null ? null : target -> inbox.copyImports(partitionIndex, target), runs);
  }

  void clearInput(int partitionIndex) {
    localLists[partitionIndex].clearMessages();
    for (SparseInbox inbox : sparseInboxes) {
      inbox.clearPartition(partitionIndex);
    }
  }

  @Override
  public void close() {
    clearOutgoingMessages();
    for (int partitionIndex = 0; partitionIndex < localLists.length; partitionIndex++) {
      clearInput(partitionIndex);
    }
    if (exportVector != null) {
      exportVector.close();
    }
    if (denseInbox != null) {
      denseInbox.close();
    }
  }

  private List<Part> selectParts(List<Part> parts, Part.Type type) {
    return parts.stream()
        .filter(part -> part.type() == type && part.channel() == channel.index())
        .toList();
  }

  private ExportVector getExportVector() {
    return Objects.requireNonNull(exportVector);
  }
}
