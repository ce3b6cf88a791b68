package org.lorvik.engine.exchange;

import java.util.ArrayList;
import java.util.List;
import org.lorvik.engine.compute.BoundChannel;
import org.lorvik.engine.graph.PartitionRange;
import org.lorvik.engine.log.LogSegment;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.engine.proto.ShardAssignment;

/** One shard's export vectors on one channel that has a layout, outgoing and incoming. */
final class DenseExchange implements AutoCloseable {
  final DenseInbox inbox;
  private final BoundChannel channel;
  private final ExportVector exportVector;

  DenseExchange(ExchangeContext context, BoundChannel channel, ShardAssignment shard) {
    this.channel = channel;
    long ghostCount =
        context
            .graph
            .getLayoutTable(channel.getLayoutKey())
            .sumElementCounts(SectionKind.GHOSTS, PartitionRange.of(shard));
    this.exportVector = new ExportVector(context, channel, shard);
    try {
      this.inbox = new DenseInbox(context, channel, shard.getPartitionCount(), ghostCount);
    } catch (RuntimeException exception) {
      exportVector.close();
      throw exception;
    }
  }

  /** Forgets the previous superstep's values, which differences refer to. */
  void clearHistory() {
    inbox.clearHistory();
    exportVector.clearHistory();
  }

  /** Sends and logs the outboxes if they are dense. */
  void sendOutboxes(ExportRequest request, TransferSender transfers) {
    if (channel.isDense(request.delivery().denseChannels())) {
      exportVector.sendOutboxes(request, findSubscribers(request.delivery(), transfers), transfers);
    }
  }

  ExportVector.Export createExport(ExportRequest request, TransferSender transfers) {
    return exportVector.createExport(
        request, findSubscribers(request.delivery(), transfers), transfers);
  }

  void replaySegment(LogSegment segment, Delivery delivery, TransferSender transfers) {
    if (channel.isDense(delivery.denseChannels())) {
      exportVector.replaySegment(segment, findSubscribers(delivery, transfers), transfers);
    }
  }

  /** Stages this channel's slot values among {@code chunks}. */
  void receiveChunks(List<Chunk> chunks) {
    inbox.receiveChunks(
        chunks.stream()
            .filter(chunk -> chunk.channel() == channel.index() && chunk.type().hasSlotValues())
            .toList());
  }

  @Override
  public void close() {
    exportVector.close();
    inbox.close();
  }

  private List<Subscriber> findSubscribers(Delivery delivery, TransferSender transfers) {
    List<Subscriber> subscribers = new ArrayList<>();
    for (ShardAssignment target : transfers.rotateTargets(delivery.targets())) {
      List<Chunk> chunks = delivery.getSubscription(target, channel.index());
      if (!chunks.isEmpty()) {
        subscribers.add(new Subscriber(target, chunks, delivery.isOnSameHost().test(target)));
      }
    }
    return subscribers;
  }
}
