package org.lorvik.engine.exchange;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.lorvik.engine.compute.BoundChannel;
import org.lorvik.engine.compute.ChannelInput;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.compute.PartitionTopology;
import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.log.LogSegment;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.proto.LayoutKey;
import org.lorvik.engine.proto.ShardAssignment;

/** The messages that one shard sends and receives, on all channels. */
public final class ShardExchange implements AutoCloseable {
  private final ExchangeContext context;

  // By channel index. Only the channels with a layout have one.
  private final Map<Integer, DenseExchange> denseExchanges = new LinkedHashMap<>();
  private final List<SparseExchange> sparseExchanges = new ArrayList<>();
  private ShardAssignment shard;

  /**
   * Creates an exchange that needs {@link #addPartition} and {@link #buildInboxes} next. All three
   * may run beside a superstep, so they use neither the context's executor nor its scratch space.
   */
  public ShardExchange(ExchangeContext context, ShardAssignment shard) {
    this.context = context;
    this.shard = shard;
    try {
      for (BoundChannel channel : context.channels) {
        if (channel.layoutKey() != null) {
          denseExchanges.put(channel.index(), new DenseExchange(context, channel, shard));
        }
        sparseExchanges.add(new SparseExchange(context, channel, shard));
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
    for (DenseExchange dense : denseExchanges.values()) {
      dense.inbox.addPartition(
          partitionIndex,
          ghosts.computeIfAbsent(dense.inbox.getLayoutKey(), topology::decodeGhosts));
    }
  }

  /** Takes the identity of another shard with the same range, and drops undelivered input. */
  public void setShard(ShardAssignment newShard) {
    shard = newShard;
    denseExchanges.values().forEach(DenseExchange::clearHistory);
    sparseExchanges.forEach(SparseExchange::resetState);
  }

  public void buildInboxes(ParallelExecutor executor) {
    denseExchanges.values().forEach(dense -> dense.inbox.buildIndex(executor));
  }

  /** Tells each of {@code sources} which of its export slots this shard reads. */
  public void sendSubscriptions(List<ShardAssignment> sources, PayloadSink sink) {
    TransferSender transfers = new TransferSender(context, shard, sink);
    for (ShardAssignment source : transfers.rotateTargets(sources)) {
      transfers.addTransfer(
          source,
          denseExchanges.values().stream()
              .flatMap(dense -> dense.inbox.planSubscription(source).stream())
              .toList());
    }
    transfers.sendChunks();
  }

  /** Sends the current outboxes, and returns the number of bytes for other workers. */
  public long sendOutboxes(ExportRequest request) {
    encodeMessages(request);
    return sendTransfers(
        request.delivery(), (dense, transfers) -> dense.sendOutboxes(request, transfers));
  }

  /**
   * Prepares to send the outboxes while they are computed. Requires {@link
   * ExchangeContext#canSendEarly}.
   */
  public ExportPipeline openPipeline(ExportRequest request) {
    TransferSender transfers = new TransferSender(context, shard, request.delivery().sink());
    List<ExportVector.Export> exports =
        denseExchanges.values().stream()
            .map(dense -> dense.createExport(request, transfers))
            .toList();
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
    sparseExchanges.forEach(
        sparse -> sparse.encodeOutboxes(partitions, delivery.denseChannels(), null));
    return sendTransfers(
        delivery, (dense, transfers) -> dense.replaySegment(segment, delivery, transfers));
  }

  /** Sends an earlier superstep's outboxes from the log. */
  public void replayOutboxes(Delivery delivery, LogSegment segment) {
    sparseExchanges.forEach(sparse -> sparse.replayOutboxes(segment));
    sendTransfers(
        delivery, (dense, transfers) -> dense.replaySegment(segment, delivery, transfers));
  }

  /**
   * Copies a superstep's whole input, given in source partition order, into the inboxes. It closes
   * and removes the payloads with slot values, so that the next delivery reuses their buffers.
   */
  public void receivePayloads(List<NativeBuffer> payloads) {
    List<Chunk> chunks = payloads.stream().map(Chunk::parsePayload).toList();
    denseExchanges.values().forEach(dense -> dense.receiveChunks(chunks));
    sparseExchanges.forEach(sparse -> sparse.receiveChunks(chunks));
    payloads.removeIf(
        payload -> {
          boolean hasSlotValues = Chunk.parsePayload(payload).type().hasSlotValues();
          if (hasSlotValues) {
            payload.close();
          }
          return hasSlotValues;
        });
  }

  /** Returns the indexes of the partitions that may have messages from others, except slots. */
  public BitSet findSparseReceivers() {
    BitSet partitionIndexes = new BitSet();
    for (SparseExchange sparse : sparseExchanges) {
      sparse.markReceivers(partitionIndexes);
    }
    return partitionIndexes;
  }

  /** Returns a partition's input on each channel, valid until {@link #clearInputs}. */
  public ChannelInput[] getInputs(int partitionIndex, Partition partition, long denseChannels) {
    ChannelInput[] inputs = new ChannelInput[context.channels.size()];
    for (BoundChannel channel : context.channels) {
      DenseExchange dense =
          channel.isDense(denseChannels) ? denseExchanges.get(channel.index()) : null;
      SparseExchange sparse = sparseExchanges.get(channel.index());
      inputs[channel.index()] =
          new ChannelInput(
              dense == null ? null : target -> dense.inbox.copyGhosts(partitionIndex, target),
              dense == null ? null : dense.inbox.trackGhosts(partitionIndex),
              sparse.collectRuns(partitionIndex, partition),
              sparse.findCandidates(partition));
    }
    return inputs;
  }

  /** Frees a partition's point-to-point input. */
  public void clearInputs(int partitionIndex) {
    for (SparseExchange sparse : sparseExchanges) {
      sparse.clearInput(partitionIndex);
    }
  }

  @Override
  public void close() {
    denseExchanges.values().forEach(DenseExchange::close);
    sparseExchanges.forEach(SparseExchange::close);
  }

  private void encodeMessages(ExportRequest request) {
    for (SparseExchange sparse : sparseExchanges) {
      sparse.encodeOutboxes(
          request.partitions(), request.delivery().denseChannels(), request.segment());
    }
  }

  /** Sends the export slots, and then the encoded point-to-point messages. */
  private long sendTransfers(
      Delivery delivery, BiConsumer<DenseExchange, TransferSender> sendSlots) {
    TransferSender transfers = new TransferSender(context, shard, delivery.sink());
    denseExchanges.values().forEach(dense -> sendSlots.accept(dense, transfers));
    return sendMessages(delivery, transfers);
  }

  private long sendMessages(Delivery delivery, TransferSender transfers) {
    List<Chunk.Builder> chunks = new ArrayList<>();
    for (ShardAssignment target : transfers.rotateTargets(delivery.targets())) {
      for (SparseExchange sparse : sparseExchanges) {
        sparse.planChunks(target, chunks);
      }
      transfers.addTransfer(target, chunks);
      chunks.clear();
    }
    long remoteBytes = transfers.sendChunks();
    sparseExchanges.forEach(SparseExchange::clearOutgoingMessages);
    return remoteBytes;
  }
}
