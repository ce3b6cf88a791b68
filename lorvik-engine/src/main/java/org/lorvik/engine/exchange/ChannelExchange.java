package org.lorvik.engine.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.BoundChannel;
import org.lorvik.engine.compute.CandidateSource;
import org.lorvik.engine.compute.ChannelInput;
import org.lorvik.engine.compute.message.MessageRun;
import org.lorvik.engine.graph.SectionTable;
import org.lorvik.engine.log.LogSegment;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.engine.proto.ShardAssignment;

/** The export vectors of one channel in one shard, outgoing and incoming. */
final class ChannelExchange implements AutoCloseable {
  private final BoundChannel channel;
  private final @Nullable ExportVector exportVector;
  private final @Nullable DenseInbox denseInbox;

  ChannelExchange(ExchangeContext context, BoundChannel channel, ShardAssignment shard) {
    boolean hasLayout = channel.layoutKey() != null;
    this.channel = channel;
    this.exportVector = hasLayout ? new ExportVector(context, channel, shard) : null;
    try {
      this.denseInbox = hasLayout ? createInbox(context, channel, shard) : null;
    } catch (RuntimeException exception) {
      getExportVector().close();
      throw exception;
    }
  }

  @Nullable DenseInbox getDenseInbox() {
    return denseInbox;
  }

  /** Forgets the previous superstep's values, which differences refer to. */
  void clearHistory() {
    if (denseInbox != null) {
      denseInbox.clearHistory();
      getExportVector().clearHistory();
    }
  }

  /** Sends and logs the outboxes if they are dense. */
  void sendOutboxes(ExportRequest request, TransferBatch batch) {
    if (channel.isDense(request.delivery().denseChannels())) {
      getExportVector().sendOutboxes(request, findSubscribers(request.delivery(), batch), batch);
    }
  }

  /** Adds this channel's export to {@code exports}, if it has an export vector. */
  void addExport(ExportRequest request, TransferBatch batch, List<ExportVector.Export> exports) {
    if (exportVector != null) {
      exports.add(
          exportVector.createExport(request, findSubscribers(request.delivery(), batch), batch));
    }
  }

  void replaySegment(LogSegment segment, Delivery delivery, TransferBatch batch) {
    if (channel.isDense(delivery.denseChannels())) {
      getExportVector().replaySegment(segment, findSubscribers(delivery, batch), batch);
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

  ChannelInput getInput(
      int partitionIndex,
      long denseChannels,
      List<MessageRun> runs,
      @Nullable CandidateSource candidates) {
    DenseInbox inbox = channel.isDense(denseChannels) ? denseInbox : null;
    return new ChannelInput(
        inbox == null ? null : target -> inbox.copyImports(partitionIndex, target),
        inbox == null ? null : inbox.findChangedImports(partitionIndex),
        runs,
        candidates);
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

  private static DenseInbox createInbox(
      ExchangeContext context, BoundChannel channel, ShardAssignment shard) {
    SectionTable table = context.graph.getLayoutTable(channel.getLayoutKey());
    long importCount =
        IntStream.range(0, shard.getPartitionCount())
            .mapToLong(
                index ->
                    table.getElementCount(SectionKind.IMPORTS, shard.getFirstPartition() + index))
            .sum();
    return new DenseInbox(context, channel, shard.getPartitionCount(), importCount);
  }

  private List<Subscriber> findSubscribers(Delivery delivery, TransferBatch batch) {
    List<Subscriber> subscribers = new ArrayList<>();
    for (ShardAssignment target : batch.rotateTargets(delivery.targets())) {
      List<Part> parts = delivery.getSubscription(target, channel.index());
      if (!parts.isEmpty()) {
        subscribers.add(new Subscriber(target, parts, delivery.isOnSameHost().test(target)));
      }
    }
    return subscribers;
  }

  private ExportVector getExportVector() {
    return Objects.requireNonNull(exportVector);
  }
}
