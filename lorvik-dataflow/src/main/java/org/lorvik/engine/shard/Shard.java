package org.lorvik.engine.shard;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.checkpoint.PeerSnapshot;
import org.lorvik.engine.checkpoint.ShardSnapshot;
import org.lorvik.engine.checkpoint.StateSource;
import org.lorvik.engine.compute.FrontierReports;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.exchange.Chunk;
import org.lorvik.engine.exchange.Delivery;
import org.lorvik.engine.exchange.IndexLookup;
import org.lorvik.engine.exchange.PayloadSink;
import org.lorvik.engine.exchange.ShardExchange;
import org.lorvik.engine.graph.PartitionRange;
import org.lorvik.engine.log.LogSegment;
import org.lorvik.engine.log.MessageLog;
import org.lorvik.engine.memory.OptionalAllocations;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.ShardReport;
import org.lorvik.engine.proto.SuperstepRecord;

/** A contiguous run of partitions that were loaded together and that advance together. */
final class Shard implements AutoCloseable {

  private final JobContext context;

  private final ShardPartitions contents;
  private final Partition[] partitions;
  private final ShardExchange exchange;
  private ShardAssignment assignment;
  private ShardSender sender;
  // The supersteps after the checkpoint. All but the last have only their digest.
  private final NavigableMap<Integer, ShardReport> reports = new TreeMap<>();
  private int completedSuperstep;
  private @Nullable StartedSuperstep started;
  private boolean hasSentEarly;

  /** Takes {@code contents}, which were restored from {@code checkpoint}, and {@code exchange}. */
  Shard(
      JobContext context,
      ShardAssignment assignment,
      @Nullable StateSource checkpoint,
      ShardPartitions contents,
      ShardExchange exchange) {
    this.context = context;
    this.assignment = assignment;
    this.contents = contents;
    this.partitions = contents.partitions;
    this.sender = new ShardSender(context, assignment.getId(), exchange, partitions);
    this.exchange = exchange;
    this.completedSuperstep = getRestoredSuperstep(checkpoint);
  }

  /** Returns the superstep of {@code checkpoint}, or -1 for the initial state. */
  static int getRestoredSuperstep(@Nullable StateSource checkpoint) {
    return checkpoint == null ? -1 : checkpoint.getSuperstep();
  }

  PartitionRange getRange() {
    return PartitionRange.of(assignment);
  }

  boolean isReplayShard() {
    return assignment.hasReplayEndSuperstep();
  }

  /** Takes the log and the digests of the supersteps that its partitions ran in other shards. */
  void inheritHistory(FutureShards.History history) {
    sender.inheritLog(history.log(), completedSuperstep, history.firstNewShardId());
    history
        .digests()
        .forEach(
            (superstep, digest) ->
                reports.put(
                    superstep,
                    ShardReport.newBuilder()
                        .setShard(assignment.getId())
                        .setSuperstep(superstep)
                        .setDigest(digest)
                        .setHasOutbox(true)
                        .build()));
  }

  /** Takes the log and the reports of the saved shard whose states this shard has. */
  void inheritSavedLog(MessageLog log, List<ShardReport> savedReports) {
    sender.getLog().takeSegments(log);
    sender.getLog().listSegments(completedSuperstep).forEach(context.logSink::appendSegment);
    for (ShardReport report : savedReports) {
      reports.put(
          report.getSuperstep(),
          report.toBuilder()
              .setShard(assignment.getId())
              .clearComputeCounts()
              .addComputeCounts(0)
              .build());
    }
  }

  /** Returns the segments before the current outboxes, which are part of the states. */
  List<LogSegment> listEarlierSegments() {
    return sender.getLog().listSegments(completedSuperstep - 1);
  }

  ShardAssignment getAssignment() {
    return assignment;
  }

  /** Becomes a new shard with the same range, without loading the topology again. */
  void rollBack(ShardAssignment newAssignment, @Nullable StateSource checkpoint) {
    closeStartedSuperstep();
    sender.close();
    sender = new ShardSender(context, newAssignment.getId(), exchange, partitions);
    assignment = newAssignment;
    exchange.setShard(newAssignment);
    reports.clear();
    completedSuperstep = getRestoredSuperstep(checkpoint);
    contents.discardStates();
    contents.readPartitions(checkpoint, Set.of(), () -> false);
  }

  /** Closes this shard, but leaves its partitions to {@code reusable}. */
  void closeForReuse(ReusablePartitions reusable) {
    contents.releasePartitions(reusable, getStateSuperstep());
    close();
  }

  /** Returns the superstep of the states. Those of a suspended shard match no checkpoint. */
  int getStateSuperstep() {
    return started == null ? completedSuperstep : Integer.MIN_VALUE;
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
    if (superstep < completedSuperstep || (superstep == completedSuperstep && started != null)) {
      sender.replayOutboxes(superstep, delivery);
    } else {
      checkSuperstep(superstep);
      sender.sendOutboxes(superstep, delivery);
    }
  }

  /**
   * Starts the superstep after {@code previous}, whose outboxes this shard has delivered.
   *
   * @param chunks the whole input in source partition order. The caller closes what remains.
   * @param nextDelivery where the new outboxes go, if that is known; see {@link #hasSentEarly}
   */
  void startSuperstep(
      @Nullable SuperstepRecord previous, List<Chunk> chunks, @Nullable Delivery nextDelivery) {
    checkSuperstep(previous == null ? -1 : previous.getSuperstep());
    sender.passBarrier(completedSuperstep);
    started =
        new StartedSuperstep(context, exchange, sender, partitions, previous, chunks, nextDelivery);
  }

  /** Returns the superstep that has started and not completed, if there is one. */
  OptionalInt getStartedSuperstep() {
    return started == null ? OptionalInt.empty() : OptionalInt.of(completedSuperstep + 1);
  }

  /**
   * Computes the started superstep. Returns null if {@code shouldSuspend} stopped it early, or if
   * it needs a lookup.
   */
  @Nullable ShardReport continueSuperstep(BooleanSupplier shouldSuspend) {
    StartedSuperstep current = Objects.requireNonNull(started);
    ShardReport.Builder measurements = current.computePartitions(shouldSuspend);
    if (measurements == null) {
      return null;
    }
    hasSentEarly = current.hasSentEarly();
    closeStartedSuperstep();
    reports.computeIfPresent(
        completedSuperstep,
        (superstep, report) ->
            ShardReport.newBuilder()
                .setShard(report.getShard())
                .setSuperstep(superstep)
                .setDigest(report.getDigest())
                .build());
    completedSuperstep++;
    ShardReport report = buildReport(measurements);
    reports.put(completedSuperstep, report);
    return report;
  }

  IndexLookup planLookup(List<ShardAssignment> shards) {
    return Objects.requireNonNull(started).planLookup(shards);
  }

  /** Returns whether the last superstep has made its {@code nextDelivery}. */
  boolean hasSentEarly() {
    return hasSentEarly;
  }

  boolean hasSmallOutboxes() {
    return FrontierReports.hasSmallOutboxes(context.channels, partitions);
  }

  void prepareCheckpoint(int superstep) {
    checkSuperstep(superstep);
    sender.prepareCheckpoint(superstep);
  }

  void prepareKeyframe(int superstep) {
    if (getStateSuperstep() == superstep) {
      prepareCheckpoint(superstep);
    } else {
      sender.prepareReplayedKeyframe(superstep);
    }
  }

  ShardSnapshot takeSnapshot(int baseSuperstep, boolean hasCopy) {
    return new ShardSnapshot(partitions, baseSuperstep, hasCopy, context.executor);
  }

  void addStates(PeerSnapshot snapshot, int baseSuperstep) {
    context.runLoop(
        partitions.length,
        (_, index) ->
            snapshot.addState(
                assignment.getFirstPartition() + index,
                OptionalAllocations.runWork(
                    () ->
                        partitions[index]
                            .getIncrementalCodec()
                            .encodeState(completedSuperstep, baseSuperstep))));
  }

  /** Drops what a recovery from a committed checkpoint does not need. */
  void releaseLog(int checkpointSuperstep) {
    sender.releaseLog(checkpointSuperstep);
    reports.headMap(Math.min(checkpointSuperstep + 1, completedSuperstep)).clear();
  }

  /** Called before the output, which needs the memory. */
  void discardInboxes() {
    exchange.discardInboxes();
  }

  @Override
  public void close() {
    closeStartedSuperstep();
    sender.close();
    exchange.close();
    contents.close();
  }

  private void closeStartedSuperstep() {
    if (started != null) {
      started.close();
      started = null;
    }
  }

  private void checkSuperstep(int expectedSuperstep) {
    if (completedSuperstep != expectedSuperstep) {
      throw new IllegalStateException(
          "shard %d has completed superstep %d, expected %d"
              .formatted(assignment.getId(), completedSuperstep, expectedSuperstep));
    }
  }

  private ShardReport buildReport(ShardReport.Builder report) {
    report.setShard(assignment.getId()).setSuperstep(completedSuperstep);
    long digest = 0;
    int lastComputeCount = contents.getComputeCount(partitions.length - 1);
    int listedCount = 1;
    for (int index = 0; index < partitions.length; index++) {
      Partition partition = partitions[index];
      digest += partition.getResult().digest();
      listedCount = contents.getComputeCount(index) == lastComputeCount ? listedCount : index + 2;
      // An idle partition has only identities, which change no aggregate.
      if (!partition.wasIdle()) {
        for (long bits : partition.getResult().aggregates()) {
          report.addAggregates(bits);
        }
        report
            .setComputedVertexCount(
                report.getComputedVertexCount() + partition.getResult().computedVertexCount())
            .setHasActiveVertex(report.getHasActiveVertex() || partition.hasActiveVertex());
      }
    }
    report.setDigest(digest);
    for (int index = 0; index < listedCount; index++) {
      report.addComputeCounts(contents.getComputeCount(index));
    }
    FrontierReports.addFrontiers(context.channels, partitions, report);
    return report.build();
  }
}
