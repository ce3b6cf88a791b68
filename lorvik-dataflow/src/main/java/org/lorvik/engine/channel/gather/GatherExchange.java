package org.lorvik.engine.channel.gather;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.channel.direct.DirectExchange;
import org.lorvik.engine.compute.ChannelInput;
import org.lorvik.engine.compute.Outbox;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.compute.message.MessageSegments;
import org.lorvik.engine.exchange.Chunk;
import org.lorvik.engine.exchange.Delivery;
import org.lorvik.engine.exchange.ExchangeContext;
import org.lorvik.engine.exchange.ExportRequest;
import org.lorvik.engine.exchange.SlotExchange;
import org.lorvik.engine.exchange.SlotExport;
import org.lorvik.engine.exchange.TransferSender;
import org.lorvik.engine.graph.PartitionRange;
import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.log.LogSegment;
import org.lorvik.engine.proto.LayoutKey;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.engine.proto.ShardAssignment;

/** One shard's export vectors and other messages on one gather channel, outgoing and incoming. */
public class GatherExchange extends DirectExchange implements SlotExchange {
  private final DenseInbox inbox;
  private final GatherChannel channel;
  private final ExportVector exportVector;

  protected GatherExchange(ExchangeContext context, GatherChannel channel, ShardAssignment shard) {
    super(context, channel, shard);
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

  @Override
  public final SlotExchange getSlotExchange() {
    return this;
  }

  @Override
  public final void addPartition(int partitionIndex, Function<LayoutKey, long[]> getGhosts) {
    inbox.addPartition(partitionIndex, getGhosts.apply(channel.getLayoutKey()));
  }

  @Override
  public final void buildInbox(ParallelExecutor executor) {
    inbox.buildIndex(executor);
  }

  @Override
  public final void setAcceptsResiduals(boolean isAccepted) {
    inbox.setAcceptsResiduals(isAccepted);
  }

  @Override
  public final List<Chunk.Builder> planSubscription(ShardAssignment source) {
    return inbox.planSubscription(source);
  }

  @Override
  public final void resetState() {
    super.resetState();
    inbox.clearHistory();
  }

  @Override
  public final void clearExportHistory() {
    exportVector.clearHistory();
  }

  @Override
  public final void discardInbox() {
    inbox.discardValues();
  }

  @Override
  public final void sendSlots(ExportRequest request, TransferSender transfers) {
    if (channel.isDense(request.delivery().denseChannels())) {
      exportVector.sendOutboxes(request, findSubscribers(request.delivery(), transfers), transfers);
    }
  }

  @Override
  public final SlotExport createExport(ExportRequest request, TransferSender transfers) {
    return exportVector.createExport(
        request, findSubscribers(request.delivery(), transfers), transfers);
  }

  @Override
  public final void replaySlots(
      List<LogSegment> segments, Delivery delivery, TransferSender transfers) {
    if (channel.isDense(delivery.denseChannels())) {
      exportVector.replaySegments(segments, findSubscribers(delivery, transfers), transfers);
    }
  }

  @Override
  public final void receiveChunks(List<Chunk> chunks) {
    inbox.receiveChunks(
        chunks.stream()
            .filter(chunk -> chunk.channel() == channel.getIndex() && chunk.type().hasSlotValues())
            .toList());
    super.receiveChunks(chunks);
  }

  @Override
  public final void close() {
    super.close();
    exportVector.close();
    inbox.close();
  }

  @Override
  protected boolean expandsValues(Outbox outbox, boolean isDense) {
    return !isDense;
  }

  @Override
  protected void expandValues(
      int threadIndex,
      Outbox outbox,
      boolean isDense,
      MessageSegments localList,
      MessageSegments remoteList) {
    ((GatherOutbox) outbox).expandValues(threadIndex, localList, remoteList);
  }

  @Override
  protected ChannelInput.@Nullable NeighborValues findNeighborValues(
      int partitionIndex, Partition partition, boolean isDense) {
    return isDense ? inbox.getGhosts(partitionIndex) : null;
  }

  private List<Subscriber> findSubscribers(Delivery delivery, TransferSender transfers) {
    List<Subscriber> subscribers = new ArrayList<>();
    for (ShardAssignment target : transfers.rotateTargets(delivery.targets())) {
      List<Chunk> chunks = delivery.getSubscription(target, channel.getIndex());
      if (!chunks.isEmpty()) {
        subscribers.add(new Subscriber(target, chunks));
      }
    }
    return subscribers;
  }
}
