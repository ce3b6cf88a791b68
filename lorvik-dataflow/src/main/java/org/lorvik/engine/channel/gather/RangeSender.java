package org.lorvik.engine.channel.gather;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.lorvik.engine.exchange.Chunk;
import org.lorvik.engine.exchange.ExchangeContext;
import org.lorvik.engine.exchange.TransferSender;

/** Copies a range of slots to every subscriber's payloads, one partition after another. */
final class RangeSender implements AutoCloseable {
  // A writer pins a payload, and the slots of one chunk of its subscription.
  private static final long SUBSCRIPTION_BYTES = 64 << 10;

  // Payloads shrink, between these sizes, until the unfinished ones take this share of the memory
  // limit.
  private static final long MIN_PAYLOAD_BYTES = 4096 * (Long.BYTES + 1);
  private static final long MAX_PAYLOAD_BYTES = Chunk.MAX_VALUE_COUNT * (Long.BYTES + 1);
  private static final int PAYLOAD_MEMORY_DIVISOR = 64;

  // The writers that keep their pins take at most this share of the memory limit.
  private static final int MEMORY_DIVISOR = 8;

  private final ExchangeContext context;
  private final TransferSender transfers;

  private final SlotWriter[] writers;

  /** Creates a sender of the slots {@code [startSlot, endSlot)}. */
  RangeSender(
      ExchangeContext context,
      List<Subscriber> subscribers,
      SlotCodec codec,
      Function<Subscriber, Chunk.Type> getType,
      TransferSender transfers,
      int startSlot,
      int endSlot,
      Function<Chunk.Type, PayloadEncoder> createEncoder) {
    this.context = context;
    this.transfers = transfers;

    // The subscriptions of an abandoned delivery may have been freed while it was suspended.
    this.writers = new SlotWriter[transfers.isAbandoned() ? 0 : subscribers.size()];
    long payloadBytes =
        context.getThreadShareBytes(PAYLOAD_MEMORY_DIVISOR) / Math.max(1, writers.length);
    int maxChunkLength =
        (int)
            (Math.clamp(payloadBytes, MIN_PAYLOAD_BYTES, MAX_PAYLOAD_BYTES)
                / codec.getMaxSlotBytes());
    long pinnedCount =
        context.getThreadShareBytes(MEMORY_DIVISOR)
            / (maxChunkLength * codec.getMaxSlotBytes() + SUBSCRIPTION_BYTES);
    try {
      for (int index = 0; index < writers.length; index++) {

        Chunk.Type type = getType.apply(subscribers.get(index));
        writers[index] =
            new SlotWriter(
                subscribers.get(index),
                createEncoder.apply(type),
                type,
                transfers,
                startSlot,
                endSlot,
                maxChunkLength,
                index < pinnedCount);
      }
    } catch (RuntimeException exception) {
      close();
      throw exception;
    }
  }

  /** Returns whether a subscriber still needs a slot below {@code slot}. */
  boolean needsSlotBelow(int slot) {
    if (transfers.isAbandoned()) {
      return false;
    }
    for (SlotWriter writer : writers) {
      if (writer.needsSlotBelow(slot)) {
        return true;
      }
    }
    return false;
  }

  /** Appends a {@link SlotCodec} column of {@code count} slots to the payloads of {@code type}. */
  void appendPartition(Chunk.Type type, int firstSlot, int count, long source) {
    if (!transfers.isAbandoned()) {
      for (SlotWriter writer : writers) {
        if (writer.getType() == type) {
          writer.appendValues(firstSlot, firstSlot + count, source, context.bufferManager);
        }
      }
    }
  }

  @Override
  public void close() {
    Arrays.stream(writers).filter(Objects::nonNull).forEach(SlotWriter::close);
  }
}
