package org.lorvik.engine.shard;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.ChannelInput;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.exchange.Delivery;
import org.lorvik.engine.exchange.LoopbackExchange;
import org.lorvik.engine.exchange.ShardExchange;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.program.WarmUpRecords;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.SuperstepRecord;

/**
 * Runs some supersteps on scratch states of a preloaded shard, so that a new worker compiles that
 * code and touches its memory before others wait for it. The program runs only if it allows that.
 * See journal/moves.md.
 */
final class ShardWarmUp {
  private static final int MIN_ROUND_COUNT = 4;
  private static final int MAX_ROUND_COUNT = 20;
  private static final long DURATION_NANOS = 4_000_000_000L;

  private ShardWarmUp() {}

  /** Uses the threads and scratch space of supersteps. The caller discards the states and input. */
  static void runRounds(
      JobContext context,
      ShardAssignment assignment,
      Partition[] partitions,
      ShardExchange exchange,
      BooleanSupplier isCancelled) {
    // Other channels have little work without the program's messages, or call its edge function.
    if (!context.exchange.canSendEarly()
        || context.channels.stream()
            .anyMatch(channel -> channel.getSpec().edgeFunction() != null)) {
      return;
    }
    long startNanos = context.clock.getAsLong();
    try (LoopbackExchange loopback =
        new LoopbackExchange(context.exchange, exchange, assignment, isCancelled)) {
      if (!loopback.subscribeToOwnSlots()) {
        return;
      }
      for (int round = 0; round < MAX_ROUND_COUNT && !isCancelled.getAsBoolean(); round++) {
        if (round >= MIN_ROUND_COUNT && context.clock.getAsLong() - startNanos > DURATION_NANOS) {
          return;
        }
        loopback.exchangeOutboxes(partitions, round);
        SuperstepRecord previous =
            round == 0 ? null : WarmUpRecords.createRecord(context.schema, round - 1);
        context.runLoop(
            partitions.length,
            (threadIndex, index) -> {
              if (!isCancelled.getAsBoolean()) {
                runPartition(
                    context,
                    threadIndex,
                    partitions[index],
                    previous,
                    exchange.getInputs(index, partitions[index], Delivery.ALL_CHANNELS));
                exchange.clearInputs(index);
              }
            });
      }
    }
  }

  private static void runPartition(
      JobContext context,
      int threadIndex,
      Partition partition,
      @Nullable SuperstepRecord previous,
      ChannelInput[] inputs) {
    if (context.allowsWarmUp) {
      context.runners[threadIndex].runSuperstep(partition, previous, inputs);
    } else {
      context.runners[threadIndex].readInputs(partition, inputs);
    }
    try (NativeBuffer state = partition.encodeState(context.pool);
        Partition copy =
            new Partition(
                partition.getTopology(), context.schema, context.channels, context.pool)) {
      copy.decodeState(state);
    }
  }
}
