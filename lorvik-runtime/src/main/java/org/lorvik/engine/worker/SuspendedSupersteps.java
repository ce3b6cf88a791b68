package org.lorvik.engine.worker;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.ShardReport;
import org.lorvik.engine.shard.ShardSet;

/**
 * The supersteps that shards started in earlier epochs. They continue whenever the epoch has no
 * step to run, and the next step suspends them again.
 */
final class SuspendedSupersteps {
  private final ShardSet shardSet;
  private final ShardExecutor executor;
  private final Runnable onProgress;
  private final EpochSteps steps;
  private final IndexClient indexes;
  private final Consumer<List<ShardReport>> onCompleted;
  private final Map<Integer, Integer> superstepsByShard = new TreeMap<>();
  private boolean isComputing;

  SuspendedSupersteps(
      ShardSet shardSet,
      ShardExecutor executor,
      Runnable onProgress,
      EpochSteps steps,
      IndexClient indexes,
      Consumer<List<ShardReport>> onCompleted) {
    this.shardSet = shardSet;
    this.executor = executor;
    this.onProgress = onProgress;
    this.steps = steps;
    this.indexes = indexes;
    this.onCompleted = onCompleted;
  }

  /** Returns the modifiable map from shard id to superstep. */
  Map<Integer, Integer> getSupersteps() {
    return superstepsByShard;
  }

  /** Returns whether {@code shard} has the outboxes that {@code superstep} consumes. */
  boolean canDeliver(ShardAssignment shard, int superstep) {
    return superstepsByShard.getOrDefault(shard.getId(), superstep) >= superstep;
  }

  /** Continues the earliest superstep, unless a step is running. */
  void resumeIfIdle() {
    if (superstepsByShard.isEmpty() || isComputing || !steps.canStartStep()) {
      return;
    }
    int earliest = Collections.min(superstepsByShard.values());
    List<Integer> shardIds =
        superstepsByShard.entrySet().stream()
            .filter(entry -> entry.getValue() == earliest)
            .map(Map.Entry::getKey)
            .toList();
    isComputing = true;
    executor.runOnShards(
        () -> shardSet.getSupersteps().continueSupersteps(shardIds, executor::hasWaitingStep),
        reports -> {
          isComputing = reports.size() < shardIds.size();
          if (isComputing) {
            indexes.resolveIds(shardIds.get(reports.size()), this::finishLookup);
          }
          if (!reports.isEmpty()) {
            reports.forEach(report -> superstepsByShard.remove(report.getShard()));
            onCompleted.accept(reports);
          }
          onProgress.run();
        },
        // The failure of a superstep is permanent, so it is reported and never retried.
        throwable -> steps.scheduleRetry(throwable, 1, () -> {}));
  }

  private void finishLookup() {
    isComputing = false;
    onProgress.run();
  }
}
