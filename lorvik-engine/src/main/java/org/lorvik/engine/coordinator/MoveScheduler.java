package org.lorvik.engine.coordinator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.lorvik.engine.proto.ShardAssignment;

/** Plans the move that ends one epoch, and has idle workers load their future shards before it. */
final class MoveScheduler {
  // A worker should have its share within two checkpoint intervals of joining.
  private static final int AWAITING_CHECKPOINT_COUNT = 2;
  // A job with shares this small may end before a second checkpoint, and their load is short.
  private static final long SMALL_SHARE_BYTES = 16 << 20;
  private static final long PRELOAD_TIMEOUT_MILLIS = 10_000;

  private final ActiveJob job;
  private final EpochOwners owners;
  // The number of unanswered preload commands, by incarnation.
  private final Map<Long, Integer> preloadCounts = new HashMap<>();
  private final Map<Long, Long> preloadConnectionIds = new HashMap<>();
  private long plannedVersion = -1;
  private List<ShardAssignment> plannedShards = List.of();
  private Set<Long> idleTargets = Set.of();
  private boolean isUrgent;
  private int checkpointsUntilWait;
  private long waitEndMillis;

  MoveScheduler(ActiveJob job, EpochOwners owners) {
    this.job = job;
    this.owners = owners;
  }

  /**
   * Plans after a change of membership and, unless a preload depends on the plan, for each
   * checkpoint.
   */
  void updatePlan(boolean isCheckpointDue) {
    if (plannedVersion == job.membership.getVersion()
        && !(isCheckpointDue && idleTargets.isEmpty())) {
      return;
    }
    plannedVersion = job.membership.getVersion();
    plannedShards = new ShardPlanner(job).planMoves().orElse(List.of());
    isUrgent = owners.getIncarnations().stream().anyMatch(job.context.state::isDraining);
    Map<Long, List<ShardAssignment>> shardsByIdleWorker =
        plannedShards.stream()
            .filter(shard -> !owners.getIncarnations().contains(shard.getIncarnation()))
            .collect(
                Collectors.groupingBy(
                    ShardAssignment::getIncarnation, TreeMap::new, Collectors.toList()));
    idleTargets = shardsByIdleWorker.keySet();
    boolean areSharesSmall =
        shardsByIdleWorker.values().stream()
            .allMatch(shards -> job.getMemoryBytes(shards) < SMALL_SHARE_BYTES);
    checkpointsUntilWait = areSharesSmall ? 1 : AWAITING_CHECKPOINT_COUNT;
    shardsByIdleWorker.forEach(this::sendPreload);
  }

  void confirmPreload(long incarnation) {
    preloadCounts.merge(incarnation, -1, Integer::sum);
  }

  void countCheckpoint() {
    checkpointsUntilWait--;
    waitEndMillis = job.context.getNowMillis() + PRELOAD_TIMEOUT_MILLIS;
  }

  /** Returns whether the barrier of the last checkpoint should wait for a running preload. */
  boolean isPreloadAwaited() {
    return checkpointsUntilWait == 0
        && !plannedShards.isEmpty()
        && getPreparedMove().isEmpty()
        && job.context.getNowMillis() < waitEndMillis;
  }

  /** Returns the shards after the move, or none if there is no move or its preloads still run. */
  List<ShardAssignment> getPreparedMove() {
    boolean isPrepared =
        idleTargets.stream().allMatch(target -> preloadCounts.getOrDefault(target, 0) <= 0);
    return isPrepared ? plannedShards : List.of();
  }

  /** Returns whether a prepared move should not wait for the next regular checkpoint. */
  boolean needsCheckpoint() {
    return isUrgent && !getPreparedMove().isEmpty();
  }

  private void sendPreload(long incarnation, List<ShardAssignment> shards) {
    // The commands and answers of an earlier connection may be lost.
    Long connectionId = job.membership.getConnectionId(incarnation);
    if (!connectionId.equals(preloadConnectionIds.put(incarnation, connectionId))) {
      preloadCounts.remove(incarnation);
    }
    preloadCounts.merge(incarnation, 1, Integer::sum);
    job.membership.sendMessage(
        incarnation,
        job.createMessage()
            .setEpoch(owners.getEpoch())
            .setPreload(job.createConfiguration(shards))
            .build());
  }
}
