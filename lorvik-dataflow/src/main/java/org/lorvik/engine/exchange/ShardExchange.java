package org.lorvik.engine.exchange;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.lorvik.engine.compute.ChannelInput;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.compute.PartitionTopology;
import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.log.LogSegment;
import org.lorvik.engine.proto.LayoutKey;
import org.lorvik.engine.proto.ShardAssignment;

/** The messages that one shard sends and receives, on all channels. */
public final class ShardExchange implements AutoCloseable {
  private final ExchangeContext context;

  // By channel index.
  private final List<ChannelExchange> exchanges = new ArrayList<>();
  private final List<SlotExchange> slotExchanges = new ArrayList<>();
  private final List<ChunkStream> streams = new ArrayList<>();
  private ShardAssignment shard;

  /**
   * Creates an exchange that needs {@link #addPartition} and {@link #buildInboxes} next. All three
   * may run beside a superstep, so they use neither the context's executor nor its scratch space.
   */
  public ShardExchange(ExchangeContext context, ShardAssignment shard) {
    this.context = context;
    this.shard = shard;
    try {
      for (ShardChannel channel : context.channels) {
        ChannelExchange exchange = channel.createExchange(context, shard);
        exchanges.add(exchange);
        streams.addAll(exchange.getStreams());
        SlotExchange slots = exchange.getSlotExchange();
        if (slots != null) {
          slotExchanges.add(slots);
        }
      }
    } catch (RuntimeException exception) {
      close();
      throw exception;
    }
  }

  /** Reads a loaded partition's ghosts. Called once per partition, from any thread. */
  public void addPartition(int partitionIndex, PartitionTopology topology) {
    // Channels with the same layout share one list of ghosts.
    Map<LayoutKey, long[]> ghosts = new HashMap<>();
    for (SlotExchange slots : slotExchanges) {
      slots.addPartition(
          partitionIndex, key -> ghosts.computeIfAbsent(key, topology::decodeGhosts));
    }
  }

  /** Takes the identity of another shard with the same range, and drops undelivered input. */
  public void setShard(ShardAssignment newShard) {
    shard = newShard;
    exchanges.forEach(ChannelExchange::resetState);
  }

  /** Makes the next outboxes hold whole values for all targets, and in the log. */
  public void clearExportHistory() {
    slotExchanges.forEach(SlotExchange::clearExportHistory);
  }

  /** Frees the received slot values after the job's last superstep. */
  public void discardInboxes() {
    slotExchanges.forEach(SlotExchange::discardInbox);
  }

  public void buildInboxes(ParallelExecutor executor) {
    slotExchanges.forEach(slots -> slots.buildInbox(executor));
  }

  /** Tells each of {@code sources} which of its export slots this shard reads. */
  public void sendSubscriptions(List<ShardAssignment> sources, PayloadSink sink) {
    if (sink.prefersCompression()) {
      context.residualPolicy.requestResiduals(shard.getId(), sink.getOwnShards());
    }
    applyResidualPolicy();
    TransferSender transfers = new TransferSender(context, shard, sink);
    for (ShardAssignment source : transfers.rotateTargets(sources)) {
      transfers.addTransfer(
          source,
          slotExchanges.stream()
              .flatMap(slots -> slots.planSubscription(source).stream())
              .toList());
    }
    transfers.sendChunks();
  }

  /** Sends the current outboxes, and returns the number of bytes for other workers. */
  public long sendOutboxes(ExportRequest request) {
    encodeMessages(request);
    return sendTransfers(
        request.delivery(), (slots, transfers) -> slots.sendSlots(request, transfers));
  }

  /**
   * Prepares to send the outboxes while they are computed. Requires {@link
   * ExchangeContext#canSendEarly}.
   */
  public ExportPipeline openPipeline(ExportRequest request) {
    TransferSender transfers = new TransferSender(context, shard, request.delivery().sink());
    List<SlotExport> exports =
        slotExchanges.stream().map(slots -> slots.createExport(request, transfers)).toList();
    return new ExportPipeline(request, transfers, exports, context.executor.getThreadCount());
  }

  /** Completes the delivery of a started pipeline, with the result of {@link #sendOutboxes}. */
  public long finishPipeline(ExportPipeline pipeline) {
    pipeline.sendRemainingPartitions(context.executor);
    encodeMessages(pipeline.request);
    return sendMessages(pipeline.request.delivery(), pipeline.transfers);
  }

  /**
   * Repeats {@link #sendOutboxes} after an epoch change. {@code segment} has the logged outboxes.
   */
  public long resendOutboxes(Partition[] partitions, Delivery delivery, LogSegment segment) {
    exchanges.forEach(
        exchange -> exchange.encodeOutboxes(partitions, delivery.denseChannels(), null));
    return sendTransfers(
        delivery, (slots, transfers) -> slots.replaySlots(List.of(segment), delivery, transfers));
  }

  /** Sends the outboxes in the last of {@code segments}. See {@link SlotExchange#replaySlots}. */
  public void replayOutboxes(Delivery delivery, List<LogSegment> segments) {
    streams.forEach(stream -> stream.restoreMessages(segments.getLast()));
    sendTransfers(delivery, (slots, transfers) -> slots.replaySlots(segments, delivery, transfers));
  }

  /**
   * Copies a superstep's whole input, given in source partition order, into the inboxes. It may
   * close the payloads that it has consumed.
   */
  public void receiveChunks(List<Chunk> chunks) {
    applyResidualPolicy();
    exchanges.forEach(exchange -> exchange.receiveChunks(chunks));
  }

  /** Returns the indexes of the partitions that may have messages from others, except slots. */
  public BitSet findSparseReceivers() {
    BitSet partitionIndexes = new BitSet();
    for (ChannelExchange exchange : exchanges) {
      exchange.markReceivers(partitionIndexes);
    }
    return partitionIndexes;
  }

  /** Returns a partition's input on each channel, valid until {@link #clearInputs}. */
  public ChannelInput[] getInputs(int partitionIndex, Partition partition, long denseChannels) {
    ChannelInput[] inputs = new ChannelInput[context.channels.size()];
    for (int channel = 0; channel < inputs.length; channel++) {
      inputs[channel] = exchanges.get(channel).getInput(partitionIndex, partition, denseChannels);
    }
    return inputs;
  }

  /** Frees a partition's point-to-point input. */
  public void clearInputs(int partitionIndex) {
    for (ChannelExchange exchange : exchanges) {
      exchange.clearInput(partitionIndex);
    }
  }

  @Override
  public void close() {
    exchanges.forEach(ChannelExchange::close);
  }

  private void applyResidualPolicy() {
    boolean isAccepted = context.residualPolicy.acceptsResiduals(shard.getId());
    slotExchanges.forEach(slots -> slots.setAcceptsResiduals(isAccepted));
  }

  private void encodeMessages(ExportRequest request) {
    for (ChannelExchange exchange : exchanges) {
      exchange.encodeOutboxes(
          request.partitions(), request.delivery().denseChannels(), request.segment());
    }
  }

  /** Sends the export slots, and then the encoded point-to-point messages. */
  private long sendTransfers(
      Delivery delivery, BiConsumer<SlotExchange, TransferSender> sendSlots) {
    TransferSender transfers = new TransferSender(context, shard, delivery.sink());
    slotExchanges.forEach(slots -> sendSlots.accept(slots, transfers));
    return sendMessages(delivery, transfers);
  }

  private long sendMessages(Delivery delivery, TransferSender transfers) {
    List<ShardAssignment> targets = transfers.rotateTargets(delivery.targets());
    List<Chunk.Builder> chunks = new ArrayList<>();
    for (ChunkStream stream : streams) {
      stream.forEachBatch(
          () -> {
            for (ShardAssignment target : targets) {
              stream.planChunks(target, chunks);
              transfers.addTransfer(target, chunks);
              chunks.clear();
            }
            transfers.sendChunks();
          });
    }
    long remoteBytes = transfers.sendChunks();
    streams.forEach(ChunkStream::clearMessages);
    return remoteBytes;
  }
}
