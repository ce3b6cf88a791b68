package org.lorvik.engine.coordinator;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.WorkerInfo;

/**
 * Selects the shards that the next epoch takes from workers that lack memory. Only a shard that is
 * still being recovered loses progress. See journal/memory-overdraft.md.
 */
final class ShardRevocations {
  private final ActiveJob job;
  private final JobMemory memory;
  private final Set<ShardAssignment> revokedShards = new LinkedHashSet<>();
  // The workers that release their newest shard once a checkpoint holds its current state.
  private final Set<WorkerInfo> waitingWorkers = new LinkedHashSet<>();

  ShardRevocations(ActiveJob job, JobMemory memory) {
    this.job = job;
    this.memory = memory;
  }

  /**
   * Revokes what {@code worker} adopted in the running recovery. Returns false if that is nothing.
   */
  boolean revokeRecoveringShards(WorkerInfo worker) {
    List<ShardAssignment> shards =
        getShards(worker).stream()
            .filter(job.getData().getRecoveringShardsList()::contains)
            .toList();
    if (!shards.isEmpty()) {
      revokeShards(worker, shards);
    }
    return !shards.isEmpty();
  }

  /** Revokes the newest shard at the next barrier, unless it is the worker's original one. */
  void revokeAfterCheckpoint(WorkerInfo worker) {
    List<ShardAssignment> shards = getShards(worker);
    if (shards.size() > 1
        || shards.stream()
            .anyMatch(
                shard -> job.getData().getRestoredSuperstepsOrDefault(shard.getId(), -1) >= 0)) {
      waitingWorkers.add(worker);
    }
  }

  boolean needsCheckpoint() {
    return !waitingWorkers.isEmpty();
  }

  /** Called while every shard waits at the barrier of the committed checkpoint. */
  void confirmCheckpoint() {
    for (WorkerInfo worker : waitingWorkers) {
      revokeShards(
          worker,
          List.of(
              Collections.max(getShards(worker), Comparator.comparingInt(ShardAssignment::getId))));
    }
  }

  boolean isRevoked(ShardAssignment shard) {
    return revokedShards.contains(shard);
  }

  boolean hasRevokedShards() {
    return !revokedShards.isEmpty();
  }

  /** Forgets the workers whose shards change. One that still lacks memory reports it again. */
  void startEpoch(List<ShardAssignment> newShards) {
    revokedShards.clear();
    waitingWorkers.removeIf(worker -> !newShards.containsAll(getShards(worker)));
  }

  private void revokeShards(WorkerInfo worker, List<ShardAssignment> shards) {
    memory.lowerMemoryLimit(worker, memory.getMemoryBytes(shards));
    revokedShards.addAll(shards);
  }

  private List<ShardAssignment> getShards(WorkerInfo worker) {
    return job.getReplicated().getShardsOf(worker.getIncarnation());
  }
}
