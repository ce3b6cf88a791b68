package org.lorvik.engine.shard;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.exchange.Delivery;
import org.lorvik.engine.exchange.ExportPipeline;
import org.lorvik.engine.exchange.IndexLookup;
import org.lorvik.engine.exchange.ShardExchange;
import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.ShardReport;
import org.lorvik.engine.proto.SuperstepRecord;

/**
 * A superstep for which a shard has its whole input. It can be suspended between partitions, so
 * that a recovery need not wait for it (journal/recovery-path.md).
 */
final class StartedSuperstep implements AutoCloseable {
  private static final int MIN_MEASURED_MICROS = 5000;
  private static final int MAX_SHORT_LOOP_PERCENT = 25;

  private final JobContext context;
  private final ShardExchange exchange;
  private final ShardSender sender;
  private final Partition[] partitions;
  private final @Nullable SuperstepRecord previous;
  private final List<NativeBuffer> payloads;
  private final @Nullable Delivery nextDelivery;
  private final ShardReport.Builder report;
  private final int[] computeMicros;
  private final AtomicInteger computedCount = new AtomicInteger();
  // The indexes of the partitions that may have work. Null until the input has been read.
  private int @Nullable [] selectedIndexes;
  private @Nullable ExportPipeline pipeline;

  /** Removes the buffers from {@code payloads}, and owns them. */
  StartedSuperstep(
      JobContext context,
      ShardExchange exchange,
      ShardSender sender,
      Partition[] partitions,
      @Nullable SuperstepRecord previous,
      List<NativeBuffer> payloads,
      @Nullable Delivery nextDelivery) {
    this.context = context;
    this.exchange = exchange;
    this.sender = sender;
    this.partitions = partitions;
    this.previous = previous;
    this.payloads = new ArrayList<>(payloads);
    payloads.clear();
    this.nextDelivery = nextDelivery;
    this.report =
        ShardReport.newBuilder()
            .setNetworkBytes(sender.getNetworkBytes())
            .setLogBytes(sender.getLogBytes());
    this.computeMicros = new int[partitions.length];
  }

  /**
   * Computes one partition, and more until {@code shouldSuspend} is true. After the last partition
   * and any {@link IndexLookup} it returns a report with the traffic and the times, and before that
   * null.
   */
  ShardReport.@Nullable Builder computePartitions(BooleanSupplier shouldSuspend) {
    if (selectedIndexes == null) {
      exchange.receivePayloads(payloads);
      if (nextDelivery != null
          && !nextDelivery.sink().isAbandoned()
          && context.exchange.canSendEarly()) {
        pipeline =
            sender.openPipeline(previous == null ? 0 : previous.getSuperstep() + 1, nextDelivery);
      }
      selectedIndexes = skipIdlePartitions();
    }
    int selectedCount = selectedIndexes.length;
    ParallelExecutor.LoopBody body =
        (threadIndex, iteration) -> {
          if (iteration == 0 || !shouldSuspend.getAsBoolean()) {
            runNextPartition(threadIndex);
          }
        };
    if (100L * selectedCount < (long) MAX_SHORT_LOOP_PERCENT * partitions.length) {
      context.executor.runShortLoop(selectedCount - computedCount.get(), body);
    } else {
      context.runLoop(selectedCount - computedCount.get(), body);
    }
    if (computedCount.get() < selectedCount || IndexLookup.isNeeded(context.exchange, partitions)) {
      return null;
    }
    if (pipeline != null) {
      sender.finishPipeline(pipeline);
    }
    long totalMicros = 0;
    for (int index : selectedIndexes) {
      totalMicros += computeMicros[index];
    }
    if (totalMicros >= MIN_MEASURED_MICROS) {
      Arrays.stream(computeMicros).forEach(report::addComputeMicros);
    }
    return report;
  }

  /** Returns a lookup, which is empty before the last partition has computed. */
  IndexLookup planLookup(List<ShardAssignment> shards) {
    boolean isWaiting =
        selectedIndexes != null
            && computedCount.get() == selectedIndexes.length
            && IndexLookup.isNeeded(context.exchange, partitions);
    return new IndexLookup(context.exchange, isWaiting ? partitions : new Partition[0], shards);
  }

  boolean hasSentEarly() {
    return pipeline != null && pipeline.hasStarted();
  }

  @Override
  public void close() {
    payloads.forEach(NativeBuffer::close);
    if (pipeline != null) {
      pipeline.close();
    }
  }

  /** Completes the partitions without active vertices or input, and returns the others' indexes. */
  private int[] skipIdlePartitions() {
    boolean runsAll =
        pipeline != null
            || previous == null
            || previous.getActivatesAllVertices()
            || previous.getDenseChannels() != 0;
    BitSet receivers = runsAll ? new BitSet() : exchange.findSparseReceivers();
    int[] indexes = new int[partitions.length];
    int count = 0;
    for (int index = 0; index < partitions.length; index++) {
      if (runsAll || !partitions[index].wasIdle() || receivers.get(index)) {
        indexes[count++] = index;
      } else {
        partitions[index].skipSuperstep();
      }
    }
    return Arrays.copyOf(indexes, count);
  }

  private void runNextPartition(int threadIndex) throws IOException {
    int index = Objects.requireNonNull(selectedIndexes)[computedCount.getAndIncrement()];
    if (pipeline == null) {
      computePartition(threadIndex, index);
    } else {
      pipeline.runNextPartition(threadIndex, this::computePartition);
    }
  }

  private void computePartition(int threadIndex, int index) {
    long startNanos = context.clock.getAsLong();
    long denseChannels = previous == null ? 0 : previous.getDenseChannels();
    context.runners[threadIndex].runSuperstep(
        partitions[index], previous, exchange.getInputs(index, partitions[index], denseChannels));
    exchange.clearInputs(index);
    computeMicros[index] =
        Math.clamp((context.clock.getAsLong() - startNanos) / 1000, 0, Integer.MAX_VALUE);
  }
}
