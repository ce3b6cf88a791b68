package org.lorvik.engine.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.graph.PartitionRange;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.proto.ShardAssignment;

/**
 * Fills a shard's whole inbox from its own export slots. The values are meaningless, but the code
 * and the memory are those of a real exchange.
 */
public final class LoopbackExchange implements PayloadSink, AutoCloseable {
  private final ExchangeContext context;
  private final ShardExchange exchange;
  private final ShardAssignment shard;
  private final BooleanSupplier isCancelled;
  private final List<NativeBuffer> subscription = new ArrayList<>();
  private final List<NativeBuffer> payloads = new ArrayList<>();

  /** Creates a loopback for {@code exchange}, which belongs to {@code shard}. */
  public LoopbackExchange(
      ExchangeContext context,
      ShardExchange exchange,
      ShardAssignment shard,
      BooleanSupplier isCancelled) {
    this.context = context;
    this.exchange = exchange;
    this.shard = shard;
    this.isCancelled = isCancelled;
  }

  /** Maps each ghost to an own slot. Returns false if a channel has ghosts but no own slot. */
  public boolean subscribeToOwnSlots() {
    exchange.sendSubscriptions(
        List.of(
            shard.toBuilder()
                .setFirstPartition(0)
                .setPartitionCount(context.graph.getPartitionCount())
                .build()),
        this);
    subscription.addAll(payloads);
    payloads.clear();
    List<Chunk> chunks = subscription.stream().map(Chunk::parsePayload).toList();
    long[] entryCounts = new long[context.channels.size()];
    chunks.forEach(chunk -> entryCounts[chunk.channel()] += chunk.count());
    PartitionRange range = PartitionRange.of(shard);
    for (Chunk chunk : chunks) {
      long[] firstSlots = context.channels.get(chunk.channel()).getFirstSlots();
      long slotCount = firstSlots[range.end()] - firstSlots[range.first()];
      if (slotCount == 0) {
        return false;
      }
      for (int index = 0; index < chunk.count(); index++) {
        long offset = slotCount * (chunk.offset() + index) / entryCounts[chunk.channel()];
        NativeMemory.setInt(chunk.data(), index, (int) (firstSlots[range.first()] + offset));
      }
    }
    return true;
  }

  /** Sends the outboxes of {@code partitions}, and receives them. */
  public void exchangeOutboxes(Partition[] partitions, int superstep) {
    // Both encodings run, because the real targets may be on this host or on others.
    Delivery delivery =
        new Delivery(
            Delivery.ALL_CHANNELS,
            List.of(shard),
            Map.of(shard.getId(), subscription),
            _ -> superstep % 2 == 1,
            this);
    exchange.sendOutboxes(new ExportRequest(partitions, superstep, false, false, delivery, null));
    if (!isAbandoned()) {
      exchange.receivePayloads(payloads);
    }
  }

  @Override
  public synchronized void sendPayload(
      int sourceShard, ShardAssignment target, int chunkIndex, NativeBuffer payload) {
    payloads.add(payload);
  }

  @Override
  public boolean isAbandoned() {
    return isCancelled.getAsBoolean();
  }

  @Override
  public void close() {
    subscription.forEach(NativeBuffer::close);
    payloads.forEach(NativeBuffer::close);
  }
}
