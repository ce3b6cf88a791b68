package org.lorvik.engine.coordinator;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.lorvik.engine.placement.Placement;
import org.lorvik.engine.placement.Planner;
import org.lorvik.engine.placement.WorkerCapacity;
import org.lorvik.engine.proto.PreparedGraph;
import org.lorvik.engine.proto.RecoveryStrategy;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.WorkerInfo;

/** Translates between the job's shards and workers and the planner's runs and indexes. */
final class ShardPlanner {
  /** The shards of a new epoch, or the reason why there are none. */
  record Plan(List<ShardAssignment> shards, String obstacle) {}

  private final ActiveJob job;
  private final Planner planner;
  private final List<WorkerInfo> workers;
  private final List<WorkerCapacity> capacities = new ArrayList<>();
  private final Map<Long, Integer> workerIndexes = new HashMap<>();

  /** Takes a snapshot of the membership. */
  ShardPlanner(ActiveJob job) {
    PreparedGraph graph = job.data.getGraph();
    this.job = job;
    this.planner = new Planner(graph.getPartitionCostsList(), graph.getPartitionMemoryBytesList());
    this.workers = job.membership.getLiveWorkers();
    Set<WorkerInfo> usableWorkers = new HashSet<>(job.membership.getUsableWorkers());
    for (WorkerInfo worker : workers) {
      workerIndexes.put(worker.getIncarnation(), capacities.size());
      capacities.add(
          new WorkerCapacity(
              usableWorkers.contains(worker) ? worker.getThreadCount() : 0,
              worker.getMemoryBytes()));
    }
  }

  /**
   * Places the partitions that have no live owner.
   *
   * @param restoresAll whether the live owners get new shards too, which rolls them back
   */
  Plan planRecovery(boolean restoresAll) {
    List<Placement> kept = new ArrayList<>();
    List<Placement> unplaced = new ArrayList<>();
    for (ShardAssignment shard : job.data.getShardsList()) {
      Placement run = convertShard(shard);
      (run.worker() < 0 ? unplaced : kept).add(run);
    }
    if (job.data.getShardsCount() == 0) {
      unplaced.add(new Placement(0, job.data.getGraph().getPartitionCostsCount(), -1));
    }
    boolean usesOneWorker =
        job.getRun().getRecoveryStrategy() == RecoveryStrategy.ONE_REPLACEMENT && !kept.isEmpty();
    Optional<List<Placement>> placed =
        usesOneWorker
            ? planner.placeOnOneWorker(unplaced, kept, capacities)
            : planner.scatterRuns(unplaced, kept, capacities);
    if (placed.isEmpty()) {
      return new Plan(List.of(), describeObstacle(unplaced, kept));
    }
    kept.addAll(placed.get());
    return new Plan(assignShards(kept, !restoresAll), "");
  }

  /** Returns better balanced shards, if there are any. Every owner must be alive. */
  Optional<List<ShardAssignment>> planMoves() {
    return planner
        .planMoves(job.data.getShardsList().stream().map(this::convertShard).toList(), capacities)
        .map(runs -> assignShards(runs, true));
  }

  private String describeObstacle(List<Placement> unplaced, List<Placement> kept) {
    if (capacities.stream().allMatch(capacity -> capacity.speed() == 0)) {
      return "every live worker is draining";
    }
    long availableBytes =
        capacities.stream()
                .filter(capacity -> capacity.speed() > 0)
                .mapToLong(WorkerCapacity::memoryBytes)
                .sum()
            - planner.getMemoryBytes(
                kept.stream().filter(run -> capacities.get(run.worker()).speed() > 0).toList());
    long requiredBytes = planner.getMemoryBytes(unplaced);
    return "not enough memory: the partitions require %d bytes, and the workers have %d bytes available%s"
        .formatted(
            requiredBytes,
            availableBytes,
            requiredBytes > availableBytes
                ? ""
                : ", but too little on any one of them for a whole partition");
  }

  private Placement convertShard(ShardAssignment shard) {
    return new Placement(
        shard.getFirstPartition(),
        shard.getPartitionCount(),
        workerIndexes.getOrDefault(shard.getIncarnation(), -1));
  }

  /** Returns the runs as shards in partition order. A new id makes the owner load the shard. */
  private List<ShardAssignment> assignShards(List<Placement> runs, boolean reusesShards) {
    Map<Placement, ShardAssignment> existing = new HashMap<>();
    if (reusesShards) {
      job.data.getShardsList().forEach(shard -> existing.put(convertShard(shard), shard));
    }
    List<ShardAssignment> shards = new ArrayList<>();
    int nextId = job.data.getNextShardId();
    for (Placement run :
        runs.stream().sorted(Comparator.comparingInt(Placement::firstPartition)).toList()) {
      WorkerInfo worker = workers.get(run.worker());
      ShardAssignment shard = existing.get(run);
      shards.add(
          shard != null
              ? shard
              : ShardAssignment.newBuilder()
                  .setId(nextId++)
                  .setFirstPartition(run.firstPartition())
                  .setPartitionCount(run.partitionCount())
                  .setIncarnation(worker.getIncarnation())
                  .setWorkerId(worker.getId())
                  .build());
    }
    return shards;
  }
}
