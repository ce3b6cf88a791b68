package org.lorvik.engine.coordinator.failover;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.lorvik.engine.coordinator.context.LeaderContext;
import org.lorvik.engine.coordinator.context.Timeouts;
import org.lorvik.engine.coordinator.failover.Decision.Evict;
import org.lorvik.engine.coordinator.metadata.ClusterState;
import org.lorvik.engine.coordinator.metadata.ReplicatedJob;
import org.lorvik.engine.coordinator.metadata.SavedShards;

/** The check before every eviction: a worker that can save its healthy shards does that first. */
public final class EvictionGate {
  /** {@code number} distinguishes it from an earlier one of that worker, whose timer still runs. */
  private record Deferral(Evict eviction, long number) {}

  private final LeaderContext context;
  private final ClusterState cluster;
  private final Consumer<Evict> evictWorker;
  private final Map<Long, Deferral> deferredEvictions = new HashMap<>();
  private long deferralCount;

  EvictionGate(LeaderContext context, ClusterState cluster, Consumer<Evict> evictWorker) {
    this.context = context;
    this.cluster = cluster;
    this.evictWorker = evictWorker;
  }

  /** Returns the incarnations whose evictions wait for their saves. */
  public List<Long> getDeferredWorkers() {
    return List.copyOf(deferredEvictions.keySet());
  }

  /** Returns the cause of the eviction that waits for the save of {@code incarnation}. */
  public Optional<String> findDeferredCause(long incarnation) {
    return Optional.ofNullable(deferredEvictions.get(incarnation))
        .map(deferral -> deferral.eviction().cause());
  }

  /**
   * Called once a reset has taken the active job's shards from the worker. It may have those of
   * another job.
   *
   * @param hasLostShard whether that reset has reported the worker as lost, which an eviction would
   *     repeat
   */
  public void completeSave(long incarnation, boolean hasLostShard) {
    Deferral deferral = deferredEvictions.remove(incarnation);
    if (deferral != null && !hasLostShard) {
      requestEviction(deferral.eviction());
    }
  }

  /** Evicts the worker if that was deferred. */
  public void failSave(long incarnation) {
    Optional.ofNullable(deferredEvictions.remove(incarnation))
        .map(Deferral::eviction)
        .ifPresent(evictWorker);
  }

  /** Drops the deferred eviction of a worker whose links work again. A started save completes. */
  void cancelEviction(String workerId) {
    cluster.getWorkers().values().stream()
        .filter(worker -> worker.getId().equals(workerId))
        .forEach(worker -> deferredEvictions.remove(worker.getIncarnation()));
  }

  /**
   * Applies or defers {@code eviction}. Drops it if only inactive jobs have shards on a partitioned
   * worker, since its link is reported until it is repaired.
   */
  void requestEviction(Evict eviction) {
    long incarnation = eviction.incarnation();
    if (eviction.liveness() != Evict.Liveness.PARTITIONED
        || !cluster.ownsHealthyShards(incarnation)) {
      evictWorker.accept(eviction);
      return;
    }
    ReplicatedJob job = cluster.getAllocations().findJobOfWorker(incarnation);
    if (job == null || !job.getOwners().contains(incarnation)) {
      return;
    }
    if (!SavedShards.canSaveShards(job)) {
      evictWorker.accept(eviction);
    } else if (!deferredEvictions.containsKey(incarnation)) {
      Deferral deferral = new Deferral(eviction, deferralCount++);
      deferredEvictions.put(incarnation, deferral);
      // A longer wait would cost more than the redo.
      double redoMillis = job.getMillisSinceCheckpoint() + job.getLastSuperstepMillis();
      context.scheduleCallback(
          Timeouts.MIN_SAVE_TIMEOUT_MILLIS + (long) redoMillis,
          () -> {
            if (deferredEvictions.remove(incarnation, deferral)) {
              evictWorker.accept(eviction);
            }
          });
    }
  }
}
