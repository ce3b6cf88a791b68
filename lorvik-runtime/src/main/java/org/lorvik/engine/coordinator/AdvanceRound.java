package org.lorvik.engine.coordinator;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.lorvik.engine.proto.Configure;
import org.lorvik.engine.proto.CoordinatorMessage;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.protocol.Frame;

/**
 * Runs the exchanges that precede a move's epoch: the new subscriptions before its barrier, and the
 * moved states beside its checkpoint. After a timeout, that epoch does their work.
 */
final class AdvanceRound {
  private static final long MIN_TIMEOUT_MILLIS = 3000;
  // A busy worker sends its subscriptions between two steps of a superstep.
  private static final int TIMEOUT_SUPERSTEP_COUNT = 2;

  private final ActiveJob job;
  private final Set<Long> awaitedOwners = new HashSet<>();
  private List<ShardAssignment> shards = List.of();
  private int number = Frame.OUTPUT_ROUND;
  private double deadlineMillis;
  // The superstep of the last handover, which follows complete subscriptions, or -1.
  private int handoverSuperstep = -1;

  AdvanceRound(ActiveJob job) {
    this.job = job;
  }

  /** Starts a round for {@code newShards}, unless the last round has them. */
  void requestRound(List<ShardAssignment> newShards) {
    if (!newShards.equals(shards)) {
      shards = newShards;
      handoverSuperstep = -1;
      startRound(job.createConfiguration(shards), shards);
    }
  }

  /** Starts the handover of the states if it can, and returns whether the barrier waits for it. */
  boolean awaitHandover(List<ShardAssignment> movedShards, int superstep) {
    if (movedShards.isEmpty() || !hasSubscriptions(movedShards)) {
      return false;
    }
    if (superstep != handoverSuperstep) {
      handoverSuperstep = superstep;
      startRound(
          job.createConfiguration(shards).setHandoverSuperstep(superstep),
          Stream.concat(job.data.getShardsList().stream(), shards.stream()).toList());
    }
    return isRunning();
  }

  private void startRound(Configure.Builder move, List<ShardAssignment> participantShards) {
    deadlineMillis =
        job.context.getNowMillis()
            + MIN_TIMEOUT_MILLIS
            + TIMEOUT_SUPERSTEP_COUNT * job.speeds.getSuperstepMillis();
    move.setAdvanceRound(--number);
    CoordinatorMessage message =
        job.createMessage().setEpoch(job.data.getEpoch()).setPrepareMove(move).build();
    awaitedOwners.clear();
    for (ShardAssignment shard : participantShards) {
      if (awaitedOwners.add(shard.getIncarnation())) {
        job.membership.sendMessage(shard.getIncarnation(), message);
      }
    }
  }

  void confirmRound(long incarnation, int roundNumber) {
    if (roundNumber == number) {
      awaitedOwners.remove(incarnation);
    }
  }

  /** Returns whether the subscription round of {@code plannedShards} has completed or timed out. */
  boolean hasEnded(List<ShardAssignment> plannedShards) {
    return plannedShards.equals(shards) && (handoverSuperstep >= 0 || !isRunning());
  }

  /** Forgets the round. Returns its number if it has completed for the new epoch's shards, or 0. */
  int startEpoch() {
    boolean isComplete = hasSubscriptions(job.data.getShardsList());
    shards = List.of();
    return isComplete ? number : 0;
  }

  private boolean hasSubscriptions(List<ShardAssignment> movedShards) {
    return shards.equals(movedShards) && (handoverSuperstep >= 0 || awaitedOwners.isEmpty());
  }

  private boolean isRunning() {
    return !awaitedOwners.isEmpty() && job.context.getNowMillis() <= deadlineMillis;
  }
}
