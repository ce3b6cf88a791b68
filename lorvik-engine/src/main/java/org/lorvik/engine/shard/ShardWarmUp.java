package org.lorvik.engine.shard;

import java.util.function.BooleanSupplier;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.exchange.Delivery;
import org.lorvik.engine.exchange.LoopbackExchange;
import org.lorvik.engine.exchange.ShardExchange;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.proto.ShardAssignment;

/**
 * Runs the engine's part of some supersteps on a preloaded shard, so that a new worker compiles
 * that code and touches its memory before others wait for it. No code of the program runs. See
 * journal/moves.md.
 */
final class ShardWarmUp {
  private static final int MIN_ROUND_COUNT = 3;
  private static final int MAX_ROUND_COUNT = 20;
  private static final long DURATION_NANOS = 1_000_000_000;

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
        || context.channels.stream().anyMatch(channel -> channel.spec().edgeFunction() != null)) {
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
        context.runLoop(
            partitions.length,
            (threadIndex, index) -> {
              if (!isCancelled.getAsBoolean()) {
                Partition partition = partitions[index];
                context.runners[threadIndex].readInputs(
                    partition, exchange.getInputs(index, partition, Delivery.ALL_CHANNELS));
                try (NativeBuffer state = partition.encodeState(context.pool)) {
                  partition.decodeState(state);
                }
              }
            });
      }
    }
  }
}
