package org.lorvik.engine.worker;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.checkpoint.CheckpointReader;
import org.lorvik.engine.graph.PartitionRange;
import org.lorvik.engine.proto.Configure;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.protocol.Scheduler;
import org.lorvik.engine.shard.ShardLoad;

/**
 * Loads adopted shards in the background and across epochs. A shard subscribes as soon as its
 * imports are read, so the replay overlaps the rest of its load (journal/recovery-path.md).
 *
 * <p>A failure is ignored here. The compute lane repeats that step, with retries and reports.
 */
final class ShardLoader {
  @FunctionalInterface
  private interface Step {
    void run() throws IOException;
  }

  private static final class Adoption {
    final ShardLoad load;
    final @Nullable CheckpointReader reader;
    final AtomicBoolean isObsolete;
    boolean isBuildingExchange = true;
    int runningStepCount;

    Adoption(ShardLoad load, @Nullable CheckpointReader reader, AtomicBoolean isObsolete) {
      this.load = load;
      this.reader = reader;
      this.isObsolete = isObsolete;
    }

    boolean isRunning() {
      return runningStepCount > 0;
    }

    void freeMemory() {
      load.close();
      if (reader != null) {
        reader.freeStates();
      }
    }
  }

  private final WorkerJob job;
  private final Map<ShardAssignment, Adoption> adoptions = new LinkedHashMap<>();

  ShardLoader(WorkerJob job) {
    this.job = job;
  }

  /** Starts to load {@code shard}, unless the job has never been configured on this worker. */
  void startLoad(ShardAssignment shard, Configure configuration) {
    AtomicBoolean isObsolete = new AtomicBoolean();
    ShardLoad load = job.shards.createLoad(shard, isObsolete::get);
    if (load == null) {
      return;
    }
    // States from peers are in memory, and the load's last step decodes them.
    boolean usesPeers = configuration.getPeerCheckpoint().getCopiesCount() > 0;
    CheckpointReader reader =
        configuration.hasCheckpoint() && !usesPeers
            ? new CheckpointReader(job.resources.storage(), configuration.getCheckpoint())
            : null;
    Adoption adoption = new Adoption(load, reader, isObsolete);
    adoptions.put(shard, adoption);
    runStep(
        adoption,
        load::readImports,
        hasImports -> {
          adoption.isBuildingExchange = hasImports;
          if (hasImports) {
            buildExchange(
                adoption, usesPeers ? load::readTopologies : () -> load.readPartitions(reader));
          }
        });
    if (reader != null) {
      runStep(adoption, () -> reader.prefetchStates(PartitionRange.of(shard)), _ -> {});
    }
  }

  /** Cancels the loads of all other shards. */
  void retainLoads(List<ShardAssignment> shards) {
    getShards().stream()
        .filter(shard -> !shards.contains(shard))
        .toList()
        .forEach(this::removeLoad);
  }

  /** Forgets the load of {@code shard}, if it has one, and frees what no shard has taken. */
  void removeLoad(ShardAssignment shard) {
    Adoption adoption = adoptions.remove(shard);
    if (adoption != null) {
      adoption.isObsolete.set(true);
      freeIfUnused(adoption);
    }
  }

  /** Returns a view of the shards that have a load. */
  Set<ShardAssignment> getShards() {
    return adoptions.keySet();
  }

  Map<Integer, ShardLoad> getLoadsByShardId() {
    return adoptions.entrySet().stream()
        .collect(Collectors.toMap(entry -> entry.getKey().getId(), entry -> entry.getValue().load));
  }

  boolean isIdle() {
    return adoptions.isEmpty();
  }

  boolean canSubscribe() {
    return adoptions.values().stream().noneMatch(adoption -> adoption.isBuildingExchange);
  }

  /** Returns a shard whose background steps have ended, or null. */
  @Nullable ShardAssignment findEndedLoad() {
    for (Map.Entry<ShardAssignment, Adoption> entry : adoptions.entrySet()) {
      if (!entry.getValue().isRunning()) {
        return entry.getKey();
      }
    }
    return null;
  }

  /**
   * Builds the inboxes, and then runs {@code readStep}. Every survivor's replay waits for the
   * subscriptions, so concurrent reads would take the cores from the critical path.
   */
  private void buildExchange(Adoption adoption, Step readStep) {
    runStep(
        adoption,
        adoption.load::buildExchange,
        _ -> {
          adoption.isBuildingExchange = false;
          runStep(adoption, readStep, _ -> {});
        });
  }

  /** Runs {@code step} in the background, and then passes {@code onEnd} whether it succeeded. */
  private void runStep(Adoption adoption, Step step, Consumer<Boolean> onEnd) {
    adoption.runningStepCount++;
    Consumer<Boolean> endStep =
        hasSucceeded -> {
          adoption.runningStepCount--;
          onEnd.accept(hasSucceeded);
          freeIfUnused(adoption);
          job.advanceEpoch();
        };
    job.channel.submitWork(
        Scheduler.Lane.CONCURRENT,
        () -> {
          step.run();
          return true;
        },
        endStep,
        _ -> endStep.accept(false));
  }

  private void freeIfUnused(Adoption adoption) {
    if (adoption.isObsolete.get() && !adoption.isRunning()) {
      // A step of an ended epoch may still use the load on the compute lane.
      job.runCleanup(adoption::freeMemory);
    }
  }
}
