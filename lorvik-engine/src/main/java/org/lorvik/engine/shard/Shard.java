package org.lorvik.engine.shard;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.checkpoint.ShardSnapshot;
import org.lorvik.engine.compute.ParallelExecutor;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.exchange.Delivery;
import org.lorvik.engine.exchange.PayloadSink;
import org.lorvik.engine.exchange.ShardExchange;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.proto.CheckpointManifest;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.ShardReport;
import org.lorvik.engine.proto.SuperstepRecord;

/** A contiguous run of partitions that were loaded together and that advance together. */
final class Shard implements AutoCloseable {
  private static final int MIN_MEASURED_MICROS = 5000;

  private final JobContext context;

  private final LogSink logSink;
  private final ShardPartitions contents;
  private final Partition[] partitions;
  private final ShardExchange exchange;
  private ShardAssignment assignment;
  private ShardSender sender;
  // The supersteps after the checkpoint. All but the last have only their digest.
  private final NavigableMap<Integer, ShardReport> reports = new TreeMap<>();
  private int completedSuperstep;
  private boolean hasSentEarly;

  /** Takes {@code contents}, which were restored from {@code checkpoint}, and {@code exchange}. */
  Shard(
      JobContext context,
      ShardAssignment assignment,
      @Nullable CheckpointManifest checkpoint,
      ShardPartitions contents,
      ShardExchange exchange,
      LogSink logSink) {
    this.context = context;
    this.assignment = assignment;
    this.logSink = logSink;
    this.contents = contents;
    this.partitions = contents.partitions;
    this.sender = new ShardSender(context, assignment.getId(), exchange, partitions, logSink);
    this.exchange = exchange;
    this.completedSuperstep = getRestoredSuperstep(checkpoint);
  }

  /** Returns the superstep of {@code checkpoint}, or -1 for the initial state. */
  static int getRestoredSuperstep(@Nullable CheckpointManifest checkpoint) {
    return checkpoint == null ? -1 : checkpoint.getSuperstep();
  }

  boolean hasSameRange(ShardAssignment other) {
    return assignment.getFirstPartition() == other.getFirstPartition()
        && assignment.getPartitionCount() == other.getPartitionCount();
  }

  /** Becomes a new shard with the same range, without loading the topology again. */
  void rollBack(ShardAssignment newAssignment, @Nullable CheckpointManifest checkpoint) {
    sender.close();
    sender = new ShardSender(context, newAssignment.getId(), exchange, partitions, logSink);
    assignment = newAssignment;
    exchange.setShard(newAssignment);
    reports.clear();
    completedSuperstep = getRestoredSuperstep(checkpoint);
    contents.discardStates();
    contents.readPartitions(checkpoint, () -> false);
  }

  /** Closes this shard, but leaves its partitions to {@code retired}. */
  void retireShard(RetiredPartitions retired) {
    contents.retirePartitions(retired, completedSuperstep);
    close();
  }

  Partition[] getPartitions() {
    return partitions;
  }

  List<ShardReport> getReports() {
    return new ArrayList<>(reports.values());
  }

  void sendSubscriptions(List<ShardAssignment> sources, PayloadSink sink) {
    exchange.sendSubscriptions(sources, sink);
  }

  /** Sends the outboxes of {@code superstep}: the current ones, or older ones from the log. */
  void deliverOutboxes(int superstep, Delivery delivery) {
    if (superstep < completedSuperstep) {
      sender.replayOutboxes(superstep, delivery);
    } else {
      checkSuperstep(superstep);
      sender.sendOutboxes(superstep, delivery);
    }
  }

  /**
   * Runs the superstep after {@code previous}, whose outboxes this shard has delivered.
   *
   * @param payloads the whole input in source partition order. The caller closes what remains.
   * @param nextDelivery where the new outboxes go, if that is known; see {@link #hasSentEarly}
   */
  ShardReport computeSuperstep(
      @Nullable SuperstepRecord previous,
      List<NativeBuffer> payloads,
      @Nullable Delivery nextDelivery) {
    checkSuperstep(previous == null ? -1 : previous.getSuperstep());
    long denseChannels = previous == null ? 0 : previous.getDenseChannels();
    ShardReport.Builder traffic =
        ShardReport.newBuilder()
            .setNetworkBytes(sender.getNetworkBytes())
            .setLogBytes(sender.getLogBytes());
    exchange.receivePayloads(payloads);
    int[] computeMicros = new int[partitions.length];
    ParallelExecutor.LoopBody computePartition =
        (threadIndex, index) -> {
          long startNanos = context.clock.getAsLong();
          context.runners[threadIndex].runSuperstep(
              partitions[index],
              previous,
              exchange.getInputs(index, partitions[index], denseChannels));
          exchange.clearInputs(index);
          computeMicros[index] =
              Math.clamp((context.clock.getAsLong() - startNanos) / 1000, 0, Integer.MAX_VALUE);
        };
    if (nextDelivery != null && context.exchange.canSendEarly()) {
      hasSentEarly = sender.computeAndSend(completedSuperstep + 1, nextDelivery, computePartition);
    } else {
      hasSentEarly = false;
      context.runLoop(partitions.length, computePartition);
    }
    reports.computeIfPresent(
        completedSuperstep,
        (superstep, report) ->
            ShardReport.newBuilder()
                .setShard(report.getShard())
                .setSuperstep(superstep)
                .setDigest(report.getDigest())
                .build());
    completedSuperstep++;
    ShardReport report = buildReport(traffic, computeMicros);
    reports.put(completedSuperstep, report);
    return report;
  }

  /** Returns whether the last superstep has made its {@code nextDelivery}. */
  boolean hasSentEarly() {
    return hasSentEarly;
  }

  void prepareCheckpoint(int superstep) {
    checkSuperstep(superstep);
    sender.prepareCheckpoint(superstep);
  }

  ShardSnapshot takeSnapshot() {
    return new ShardSnapshot(partitions, context.pool, context.executor);
  }

  /** Drops what a recovery from a committed checkpoint does not need. */
  void releaseLog(int checkpointSuperstep) {
    sender.releaseLog(checkpointSuperstep);
    reports.headMap(Math.min(checkpointSuperstep + 1, completedSuperstep)).clear();
  }

  @Override
  public void close() {
    sender.close();
    exchange.close();
    contents.close();
  }

  private void checkSuperstep(int expectedSuperstep) {
    if (completedSuperstep != expectedSuperstep) {
      throw new IllegalStateException(
          "shard %d has completed superstep %d, expected %d"
              .formatted(assignment.getId(), completedSuperstep, expectedSuperstep));
    }
  }

  private ShardReport buildReport(ShardReport.Builder report, int[] computeMicros) {
    report.setShard(assignment.getId()).setSuperstep(completedSuperstep);
    if (Arrays.stream(computeMicros).asLongStream().sum() >= MIN_MEASURED_MICROS) {
      Arrays.stream(computeMicros).forEach(report::addComputeMicros);
    }
    for (int index = 0; index < partitions.length; index++) {
      Partition partition = partitions[index];
      // An idle partition has only identities, which change no aggregate.
      if (partition.getResult().computedVertexCount() > 0) {
        for (long bits : partition.getResult().aggregates()) {
          report.addAggregates(bits);
        }
      }
      report
          .setDigest(report.getDigest() + partition.getResult().digest())
          .setComputedVertexCount(
              report.getComputedVertexCount() + partition.getResult().computedVertexCount())
          .setHasActiveVertex(report.getHasActiveVertex() || partition.hasActiveVertex())
          .addComputeCounts(contents.getComputeCount(index));
    }
    for (int channel = 0; channel < context.channels.size(); channel++) {
      long frontierSize = 0;
      for (Partition partition : partitions) {
        frontierSize += partition.getOutbox(channel).getFrontierSize();
        report.setHasOutbox(report.getHasOutbox() || !partition.getOutbox(channel).isEmpty());
      }
      report.addFrontierSizes(frontierSize);
    }
    return report.build();
  }
}
