package org.lorvik.engine.shard;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.checkpoint.CheckpointReader;
import org.lorvik.engine.checkpoint.ShardSnapshot;
import org.lorvik.engine.compute.ParallelExecutor;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.compute.PartitionTopology;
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
  private final PartitionTopology[] topologies;
  private final Partition[] partitions;
  // What each partition had computed in the shard that it came from.
  private final int[] inheritedComputeCounts;
  private final ShardExchange exchange;
  private ShardAssignment assignment;
  private ShardSender sender;
  // The supersteps after the checkpoint. All but the last have only their digest.
  private final NavigableMap<Integer, ShardReport> reports = new TreeMap<>();
  private int completedSuperstep;
  private boolean hasSentEarly;

  /** Loads the partitions and restores {@code checkpoint}, or the initial state without one. */
  Shard(
      JobContext context,
      ShardAssignment assignment,
      @Nullable CheckpointManifest checkpoint,
      LoadedPartitions loaded,
      LogSink logSink) {
    this.context = context;
    this.assignment = assignment;
    this.logSink = logSink;
    this.topologies = new PartitionTopology[assignment.getPartitionCount()];
    this.partitions = new Partition[topologies.length];
    this.inheritedComputeCounts = new int[topologies.length];
    this.exchange = new ShardExchange(context.exchange, assignment);
    this.sender = new ShardSender(context, assignment.getId(), exchange, partitions, logSink);
    try {
      restoreState(checkpoint, loaded);
      exchange.buildInboxes();
    } catch (RuntimeException exception) {
      close();
      throw exception;
    }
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
    restoreState(checkpoint, new LoadedPartitions(List.of()));
  }

  /** Closes this shard, but leaves its partitions to {@code loaded}. */
  void retireShard(LoadedPartitions loaded) {
    for (Partition partition : partitions) {
      loaded.addPartition(partition, completedSuperstep);
    }
    Arrays.fill(partitions, null);
    Arrays.fill(topologies, null);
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
    for (int index = 0; index < partitions.length; index++) {
      if (partitions[index] != null) {
        partitions[index].close();
      }
      if (topologies[index] != null) {
        topologies[index].close();
      }
    }
  }

  private void restoreState(@Nullable CheckpointManifest checkpoint, LoadedPartitions loaded) {
    completedSuperstep = checkpoint == null ? -1 : checkpoint.getSuperstep();
    CheckpointReader reader = context.openCheckpoint(checkpoint);
    context.runStorageLoop(
        context.getStateLocation(checkpoint),
        partitions.length,
        (_, index) -> loadPartition(index, reader, loaded));
  }

  private void loadPartition(int index, @Nullable CheckpointReader reader, LoadedPartitions loaded)
      throws IOException {
    if (topologies[index] == null) {
      int id = assignment.getFirstPartition() + index;
      LoadedPartitions.Entry entry = loaded.takeEntry(id);
      if (entry == null) {
        topologies[index] = context.loadTopology(id);
      } else {
        partitions[index] = entry.partition();
        topologies[index] = entry.partition().getTopology();
      }
      exchange.addPartition(index, topologies[index]);
      if (entry != null && entry.superstep() == completedSuperstep) {
        inheritedComputeCounts[index] = entry.partition().getComputeCount();
        return;
      }
    }
    inheritedComputeCounts[index] = 0;
    Partition previous = partitions[index];
    partitions[index] = null;
    if (previous != null) {
      previous.close();
    }
    partitions[index] = context.restorePartition(topologies[index], reader);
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
          .addComputeCounts(partition.getComputeCount() - inheritedComputeCounts[index]);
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
