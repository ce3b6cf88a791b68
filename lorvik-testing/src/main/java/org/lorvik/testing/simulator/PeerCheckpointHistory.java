package org.lorvik.testing.simulator;

import static org.lorvik.testing.simulator.Violation.checkThat;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lorvik.engine.graph.PartitionRange;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.RecoveryStrategy;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.StartEpoch;

/** Checks that one job discards a peer checkpoint only after losses beyond its parity. */
final class PeerCheckpointHistory {
  // An owner, and two holders of its state.
  private static final int TOLERATED_LOSS_COUNT = 3;

  private final Cluster cluster;
  private final RecoveryStrategy strategy;
  // The shards that the running recovery has restored from peers.
  private final Set<ShardAssignment> restoredShards = new HashSet<>();
  // The supersteps of all shards that were restored from peers since the storage checkpoint.
  private final Map<ShardAssignment, Integer> logStarts = new HashMap<>();
  private Set<Long> holders = Set.of();
  // The workers that partitions have moved to since the peer checkpoint.
  private final Set<Long> receivers = new HashSet<>();
  private final Set<Long> resetWorkers = new HashSet<>();
  private int superstep = -1;
  private int storageSuperstep = -1;
  private long epoch;

  PeerCheckpointHistory(Cluster cluster, RecoveryStrategy strategy) {
    this.cluster = cluster;
    this.strategy = strategy;
  }

  void observeCommit(Command command, List<ShardAssignment> shards) {
    if (command.hasCommitPeerCheckpoint()
        && command.getCommitPeerCheckpoint().getEpoch() == epoch) {
      cluster.countEvent("peer checkpoint");
      superstep = command.getCommitPeerCheckpoint().getSuperstep();
      holders = collectOwners(shards);
      receivers.clear();
      resetWorkers.clear();
    } else if (command.hasResetWorker()) {
      resetWorkers.add(command.getResetWorker());
    } else if (command.hasCompleteRecovery()) {
      cluster.countEvent("completed recovery");
      restoredShards.clear();
    } else if (command.hasCommitCheckpoint() && command.getCommitCheckpoint().getEpoch() == epoch) {
      restoredShards.clear();
      logStarts.clear();
      storageSuperstep = command.getCommitCheckpoint().getManifest().getSuperstep();
      if (superstep < storageSuperstep) {
        superstep = -1;
      }
    }
  }

  /** Returns which of the previous {@code shards} the epoch may roll back. */
  Set<ShardAssignment> observeEpoch(
      StartEpoch start,
      List<ShardAssignment> shards,
      List<ShardAssignment> resumedShards,
      boolean mayRollBackAll) {
    epoch = cluster.log.getLastEpoch();
    for (ShardAssignment shard : shards) {
      resumedShards.stream()
          .filter(resumed -> resumed.getFirstPartition() == shard.getFirstPartition())
          .forEach(resumed -> logStarts.put(resumed, findLogStart(shard.getId())));
    }
    Set<ShardAssignment> resettableShards = Set.of();
    if (start.getDiscardsPeerCheckpoint() && !mayRollBackAll) {
      checkLosses(collectOwners(start.getShardsList()));
      resettableShards = Set.copyOf(restoredShards);
    }
    checkReplayShards(start);
    if (start.hasHandover()) {
      cluster.countEvent(
          start.getHandover().getSuperstep() > storageSuperstep
              ? "move after supersteps"
              : "move at checkpoint");
    }
    if (start.getDiscardsPeerCheckpoint() || start.getDiscardsCheckpoint() || start.hasHandover()) {
      superstep = -1;
      restoredShards.clear();
    } else if (superstep >= 0) {
      List<ShardAssignment> newShards =
          start.getShardsList().stream()
              .filter(shard -> !shards.contains(shard) && !resumedShards.contains(shard))
              .toList();
      if (start.getIsRecovery()) {
        cluster.countEvent("recovery from peers");
        restoredShards.addAll(newShards);
        newShards.forEach(shard -> logStarts.put(shard, superstep));
      } else if (!newShards.isEmpty()) {
        receivers.addAll(collectOwners(newShards));
        checkThat(
            superstep <= storageSuperstep,
            Invariant.CONFINED_RECOVERY,
            () ->
                "partitions moved at superstep " + superstep + ", which has no storage checkpoint");
      }
    }
    if (start.getDiscardsCheckpoint()) {
      storageSuperstep = -1;
    }
    return resettableShards;
  }

  private int findLogStart(int shardId) {
    return logStarts.entrySet().stream()
        .filter(entry -> entry.getKey().getId() == shardId)
        .mapToInt(Map.Entry::getValue)
        .findFirst()
        .orElse(-1);
  }

  /** Only the supersteps that a failed worker took with it may run in a replay shard. */
  private void checkReplayShards(StartEpoch start) {
    for (ShardAssignment replay : start.getReplayShardsList()) {
      cluster.countEvent("replay shard");
      checkThat(
          start.getShardsList().stream()
              .anyMatch(
                  shard ->
                      PartitionRange.of(shard).equals(PartitionRange.of(replay))
                          && logStarts.getOrDefault(shard, -1) == replay.getReplayEndSuperstep()),
          Invariant.CONFINED_RECOVERY,
          () -> "partitions that had not failed got the replay shard " + replay.getId());
    }
  }

  private void checkLosses(Set<Long> owners) {
    cluster.countEvent("discarded peer checkpoint");
    List<Long> losses =
        Stream.concat(holders.stream(), receivers.stream())
            .distinct()
            .filter(
                worker ->
                    !owners.contains(worker)
                        || resetWorkers.contains(worker)
                        || hasDamagedCopy(worker))
            .toList();
    int lossCount = losses.size();
    Set<String> lostDomains = collectDomains(losses);
    checkThat(
        lostDomains.size() != 1
            || lostDomains.equals(collectDomains(holders))
            // A partition that has moved is in the copy of its former owner.
            || !receivers.isEmpty()
            || strategy == RecoveryStrategy.GLOBAL_ROLLBACK,
        Invariant.CONFINED_RECOVERY,
        () -> "a peer checkpoint was discarded after losses in only the domain " + lostDomains);
    checkThat(
        lossCount > Math.min(TOLERATED_LOSS_COUNT, holders.size() - 1)
            // That strategy also restores the live owners, whose own states the parity omits.
            || strategy == RecoveryStrategy.GLOBAL_ROLLBACK,
        Invariant.CONFINED_RECOVERY,
        () ->
            "a peer checkpoint was discarded after "
                + lossCount
                + " of "
                + holders.size()
                + " losses");
  }

  private Set<String> collectDomains(Collection<Long> incarnations) {
    return incarnations.stream().map(cluster.domainsByIncarnation::get).collect(Collectors.toSet());
  }

  private boolean hasDamagedCopy(long incarnation) {
    return cluster.workers.stream()
        .anyMatch(worker -> worker.incarnation == incarnation && worker.disk.hasDamagedCopy);
  }

  private static Set<Long> collectOwners(List<ShardAssignment> shards) {
    return shards.stream().map(ShardAssignment::getIncarnation).collect(Collectors.toSet());
  }
}
