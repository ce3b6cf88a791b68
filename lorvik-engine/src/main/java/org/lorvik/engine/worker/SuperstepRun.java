package org.lorvik.engine.worker;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.exchange.Delivery;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.proto.RunSuperstep;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.ShardReport;
import org.lorvik.engine.proto.SuperstepRecord;
import org.lorvik.engine.protocol.Frame;

/**
 * One worker's part of one superstep, the same in normal execution and in redo: every shard
 * delivers its previous outboxes to the targets, and each own target computes on its whole input.
 */
final class SuperstepRun {
  private final WorkerJob job;
  private final EpochPeers peers;
  private final int superstep;
  private final @Nullable SuperstepRecord previous;
  private final List<ShardAssignment> targets;
  private final List<ShardAssignment> ownTargets;
  private final List<ShardAssignment> senders;
  private final List<ShardAssignment> undeliveredShards;
  private boolean isStarted;

  SuperstepRun(WorkerJob job, EpochPeers peers, RunSuperstep command) {
    this.job = job;
    this.peers = peers;
    this.superstep = command.getSuperstep();
    this.previous = command.hasPrevious() ? command.getPrevious() : null;
    this.targets = peers.selectShards(command.getTargetShards(), true);
    this.ownTargets = targets.stream().filter(peers::isOwn).toList();
    this.senders =
        previous == null ? List.of() : peers.selectShards(command.getSilentShards(), false);
    this.undeliveredShards = new ArrayList<>(previous == null ? List.of() : peers.getOwnShards());
  }

  /** Returns whether this is the first call. */
  boolean markStarted() {
    boolean wasStarted = isStarted;
    isStarted = true;
    return !wasStarted;
  }

  boolean isDelivered() {
    return undeliveredShards.isEmpty();
  }

  List<ShardAssignment> selectUndeliveredShards(Set<ShardAssignment> excludedShards) {
    return undeliveredShards.stream().filter(shard -> !excludedShards.contains(shard)).toList();
  }

  List<ShardAssignment> getOwnTargets() {
    return ownTargets;
  }

  /**
   * Returns whether the log is not backlogged and, for a dense superstep, every target has
   * subscribed.
   */
  boolean canDeliver(List<ShardAssignment> shards) {
    if (job.logWriter.isBacklogged()) {
      return false;
    }
    if (previous == null || previous.getDenseChannels() == 0) {
      return true;
    }
    for (ShardAssignment shard : shards) {
      Map<Integer, List<NativeBuffer>> subscriptions =
          job.subscriptions.getSubscriptions(shard.getId());
      if (!targets.stream().allMatch(target -> subscriptions.containsKey(target.getId()))) {
        return false;
      }
    }
    return true;
  }

  /** Returns the work that sends the outboxes of {@code shards}. */
  Callable<Boolean> prepareDelivery(List<ShardAssignment> shards) {
    undeliveredShards.removeAll(shards);
    Map<Integer, Delivery> deliveries = new LinkedHashMap<>();
    for (ShardAssignment shard : shards) {
      deliveries.put(
          shard.getId(),
          new Delivery(
              previous == null ? 0 : previous.getDenseChannels(),
              senders.contains(shard) ? targets : List.of(),
              Map.copyOf(job.subscriptions.getSubscriptions(shard.getId())),
              peers.createSink(Frame.Kind.MESSAGES, superstep)));
    }
    return () -> {
      deliveries.forEach((id, delivery) -> job.shards.deliverOutboxes(id, superstep - 1, delivery));
      return true;
    };
  }

  boolean hasWholeInput(EpochReceiver receiver) {
    return receiver.getCompleteTransferCount(superstep) == senders.size() * ownTargets.size();
  }

  /** Takes the input, and returns the work that computes each own target. */
  Callable<List<ShardReport>> prepareCompute(EpochReceiver receiver) {
    Map<Integer, List<NativeBuffer>> inputs = new LinkedHashMap<>();
    for (ShardAssignment target : ownTargets) {
      inputs.put(target.getId(), receiver.takeInput(superstep, senders, target));
    }
    return () -> {
      List<ShardReport> reports = new ArrayList<>();
      try {
        inputs.forEach(
            (id, input) -> reports.add(job.shards.computeSuperstep(id, previous, input)));
      } finally {
        inputs.values().forEach(input -> input.forEach(NativeBuffer::close));
      }
      return reports;
    };
  }
}
