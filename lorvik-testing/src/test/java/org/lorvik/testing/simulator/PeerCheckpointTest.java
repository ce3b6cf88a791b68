package org.lorvik.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.testing.simulator.EventQueue.MILLISECOND;
import static org.lorvik.testing.simulator.FaultScripts.killWorkers;
import static org.lorvik.testing.simulator.FaultScripts.runAfterEvent;

import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.lorvik.engine.proto.WorkerStatus;
import org.lorvik.engine.protocol.Scheduler;

/** Scripts the losses that a peer checkpoint must survive, and those that it cannot. */
class PeerCheckpointTest {
  private static final int WORKER_COUNT = 7;
  private static final String CHECKPOINT = "peer checkpoint";
  private static final String RECOVERY = "recovery from peers";
  private static final String FALLBACK = "discarded peer checkpoint";
  private static final String ROLLBACK = "restarted recovery";

  static LongStream listSeeds() {
    return LongStream.range(0, 10);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void threeLossesAtOnceNeedNoStorageCheckpoint(long seed) {
    assertThat(runJob(seed, cluster -> killWorkers(cluster, 3)))
        .containsKey(RECOVERY)
        .doesNotContainKey(FALLBACK);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void twoMoreLossesDuringRecoveryRollNothingBack(long seed) {
    assertThat(runJob(seed, cluster -> interruptRecovery(cluster, 2))).doesNotContainKey(FALLBACK);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void lossesBeyondTheParityStayConfined(long seed) {
    assertThat(runJob(seed, cluster -> killWorkers(cluster, WORKER_COUNT - 1)))
        .containsKey(FALLBACK)
        .doesNotContainKey(ROLLBACK);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void lossesBeyondTheParityDuringRecoveryFallBackToStorage(long seed) {
    assertThat(runJob(seed, cluster -> interruptRecovery(cluster, WORKER_COUNT - 2)))
        .containsKey(FALLBACK);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void storageCheckpointFollowsRecoveryFromPeers(long seed) {
    Consumer<Cluster> faults =
        cluster -> {
          killWorkers(cluster, 1);
          runAfterEvent(
              cluster,
              "WRITING_OUTPUT",
              () -> assertThat(cluster.eventCounts).containsKey("full checkpoint"));
        };
    assertThat(runJob(seed, faults)).containsKeys(RECOVERY, "full checkpoint");
    assertThat(runJob(seed, _ -> {})).doesNotContainKey("full checkpoint");
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void renewedCopiesSurviveThreeMoreLosses(long seed) {
    Consumer<Cluster> faults =
        cluster -> {
          killWorkers(cluster, 3);
          runAfterEvent(
              cluster,
              RECOVERY,
              () -> runAfterEvent(cluster, CHECKPOINT, () -> killWorkers(cluster, 3)));
        };

    assertThat(runJob(seed, faults)).doesNotContainKey(FALLBACK);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void lossesBeyondTheParityDuringTheOutputRollNothingBack(long seed) {
    Consumer<Cluster> faults =
        cluster -> {
          runAfterEvent(cluster, "WRITING_OUTPUT", () -> interruptLongOutput(cluster));
          runAfterEvent(cluster, "completed recovery", () -> killAllButOneAdopter(cluster));
        };
    assertThat(runJob(seed, faults))
        .containsKeys(RECOVERY, FALLBACK, "replay shard")
        .doesNotContainKeys(ROLLBACK, "full checkpoint");
  }

  /** {@link ObservedJob#checkEvents} requires the last recovery's completion event. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void recoveryWithoutRedoCompletesDuringTheOutput(long seed) {
    interruptOutputTwice(seed, /* slowLoadDuration= */ 0);
  }

  @Test
  void recoveryWhoseLoadOutlastsTheStartOfTheOutputCompletes() {
    runSeedsUntil("output during load", seed -> interruptOutputTwice(seed, 30 * EventQueue.SECOND));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void noticeBesideLossesDuringTheOutputSavesShards(long seed) {
    Consumer<Cluster> faults =
        cluster -> {
          runAfterEvent(
              cluster,
              "WRITING_OUTPUT",
              () -> {
                interruptLongOutput(cluster);
                findLiveWorker(cluster).leaveCluster(25 * EventQueue.SECOND, () -> {});
              });
          runAfterEvent(
              cluster,
              "saved shard",
              () -> IntStream.range(0, WORKER_COUNT).forEach(_ -> cluster.addWorker()));
        };
    assertThat(runJob(seed, /* minWorkers= */ WORKER_COUNT, faults))
        .containsKeys("saved shard", "worker left", "completed recovery")
        .doesNotContainKey(ROLLBACK);
  }

  private static WorkerNode findLiveWorker(Cluster cluster) {
    return cluster.workers.stream()
        .filter(worker -> worker.process.isAlive())
        .findFirst()
        .orElseThrow();
  }

  private static Map<String, Integer> interruptOutputTwice(long seed, long slowLoadDuration) {
    Consumer<Cluster> faults =
        cluster -> {
          // The drain of a paused job takes a checkpoint of the last superstep.
          runAfterEvent(
              cluster,
              "WRITING_OUTPUT",
              () -> {
                interruptLongOutput(cluster);
                WorkerNode drainedWorker = findLiveWorker(cluster);
                drainedWorker.isLeaving = true;
                var _ = PausedJobTest.getLeader(cluster).drainWorker(drainedWorker.getId());
              });
          runAfterEvent(
              cluster,
              "move",
              () -> {
                IntStream.range(0, WORKER_COUNT).forEach(_ -> cluster.addWorker());
                for (WorkerNode worker : cluster.workers) {
                  worker.process.slowExecutor(Scheduler.ExecutorKind.CONCURRENT, slowLoadDuration);
                }
                runAfterEvent(
                    cluster,
                    "WRITING_OUTPUT",
                    () ->
                        cluster.workers.stream()
                            .filter(worker -> worker.process.isAlive() && !worker.isLeaving)
                            .findFirst()
                            .orElseThrow()
                            .killProcess());
              });
        };
    Map<String, Integer> counts = runJob(seed, /* minWorkers= */ WORKER_COUNT, faults);
    assertThat(counts)
        .containsKeys(RECOVERY, "full checkpoint")
        .hasEntrySatisfying("completed recovery", count -> assertThat(count).isGreaterThan(1));
    return counts;
  }

  @ParameterizedTest
  @EnumSource
  void parityReplacesDamagedCopiesOfTwoHolders(SimulatedLogDisk.CopyDamage damage) {
    // Some pairs hold no block of the killed worker.
    assertThat(
            IntStream.of(1, 3, 5)
                .mapToObj(
                    first ->
                        runJob(
                            0,
                            cluster ->
                                damageCopiesAndKillWorker(cluster, damage, first, first + 2))))
        .allMatch(counts -> counts.containsKey(RECOVERY) && !counts.containsKey(FALLBACK))
        .anyMatch(counts -> counts.containsKey("BLOCK_MISSING"));
  }

  @ParameterizedTest
  @EnumSource
  void damagedCopiesOfAllHoldersFallBackToStorage(SimulatedLogDisk.CopyDamage damage) {
    assertThat(runJob(0, cluster -> damageCopiesAndKillWorker(cluster, damage, 1, WORKER_COUNT)))
        .containsKey(FALLBACK);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void lossesAfterCompletedRecoveryRollNothingBack(long seed) {
    Consumer<Cluster> faults =
        cluster -> {
          killWorkers(cluster, 1);
          if (seed % 2 == 0) {
            runAfterEvent(cluster, RECOVERY, () -> cluster.faults.injectFault(Fault.CHANGE_LEADER));
          }
          runAfterEvent(
              cluster, "completed recovery", () -> killWorkers(cluster, WORKER_COUNT - 2));
        };
    assertThat(runJob(seed, faults))
        .containsKeys(RECOVERY, "completed recovery")
        .doesNotContainKey(ROLLBACK);
  }

  /** Only few seeds give the recovery the drain's shards, and replay shards in addition. */
  @Test
  void lossesBeyondTheParityDuringPreparedDrainEvictNoSurvivor() {
    Consumer<Cluster> faults =
        cluster -> {
          cluster.storage.errorInjector =
              location ->
                  location.contains("/checkpoint") && cluster.getEventCount(FALLBACK) == 0
                      ? Optional.of(new IOException("injected outage"))
                      : Optional.empty();
          cluster.workers.forEach(worker -> worker.disk.refusesCopies = true);
          killWorkers(cluster, 3);
          runAfterEvent(cluster, "completed recovery", () -> killDuringDrain(cluster));
        };
    runSeedsUntil("prepared placement with replay shards", seed -> runJob(seed, faults));
  }

  @Test
  void recoveryFromPeersNeedsNoStorageForItsCheckpoint() {
    Consumer<Cluster> faults =
        cluster -> {
          cluster.storage.errorInjector =
              location ->
                  location.contains("/checkpoint")
                      ? Optional.of(new IOException("injected outage"))
                      : Optional.empty();
          killWorkers(cluster, 1);
        };
    assertThat(runJob(0, faults))
        .containsKeys(RECOVERY, "completed recovery", "storage checkpoint request")
        .doesNotContainKey("full checkpoint");
  }

  @Test
  void checkpointAfterRefusedOneStartsNewChain() {
    Consumer<Cluster> faults =
        cluster -> {
          cluster.workers.forEach(worker -> worker.disk.refusesCopies = true);
          runAfterEvent(
              cluster,
              "BLOCKS_REFUSED",
              () -> cluster.workers.forEach(worker -> worker.disk.refusesCopies = false));
          runAfterEvent(cluster, CHECKPOINT, () -> killWorkers(cluster, 1));
        };
    // With some seeds the job ends before its next checkpoint.
    assertThat(LongStream.range(0, 4).mapToObj(seed -> runJob(seed, faults)))
        .allSatisfy(counts -> assertThat(counts).doesNotContainKey(FALLBACK))
        .anySatisfy(counts -> assertThat(counts).containsKeys("BLOCKS_REFUSED", RECOVERY));
  }

  /** Waits for the third checkpoint, so that a restore reads a chain. */
  private static void damageCopiesAndKillWorker(
      Cluster cluster, SimulatedLogDisk.CopyDamage damage, int firstHolder, int endHolder) {
    SecondFaultTest.runWhen(
        cluster,
        _ -> cluster.getEventCount(CHECKPOINT) >= 3,
        () -> {
          for (WorkerNode holder : cluster.workers.subList(firstHolder, endHolder)) {
            cluster.countEvent(Fault.DAMAGE_COPIES.name());
            holder.disk.damageCopies(damage);
          }
          cluster.workers.getFirst().killProcess();
        });
  }

  /** Injects {@code faults} after the first peer checkpoint, and returns the event counts. */
  private static Map<String, Integer> runJob(long seed, Consumer<Cluster> faults) {
    return runJob(seed, /* minWorkers= */ 1, faults);
  }

  private static Map<String, Integer> runJob(long seed, int minWorkers, Consumer<Cluster> faults) {
    Workload workload =
        IntStream.rangeClosed(0, Workload.MEDIUM_GRAPH)
            .mapToObj(index -> new Workload(Workload.Program.PAGERANK, index))
            .max(
                Comparator.comparingInt(
                    each -> Simulation.getReferenceResult(each).partitionMemoryBytes().size()))
            .orElseThrow();
    Scenario.JobPlan job =
        Scenario.JobPlan.createDefault(workload, /* checkpointInterval= */ 100)
            .withMinWorkers(minWorkers);
    Cluster result =
        Simulation.runScenario(
            new EventQueue(seed, false),
            Scenario.createWithoutFaults(
                WORKER_COUNT, 20 * MILLISECOND, Scenario.AMPLE_LOG_BYTES, job),
            cluster -> {
              cluster.peerCheckpointInterval = 2;
              cluster.submitsInOrder = true;
              runAfterEvent(cluster, CHECKPOINT, () -> faults.accept(cluster));
            });
    assertThat(result.eventCounts).containsKeys(CHECKPOINT, "COMPLETED");
    return result.eventCounts;
  }

  /** Runs seeds until one has {@code eventName}. A fixed seed misses it after most changes. */
  private static void runSeedsUntil(String eventName, LongFunction<Map<String, Integer>> runSeed) {
    assertThat(
            LongStream.range(0, 1000).anyMatch(seed -> runSeed.apply(seed).containsKey(eventName)))
        .as("a seed has the event '%s'", eventName)
        .isTrue();
  }

  private static void interruptRecovery(Cluster cluster, int lossCount) {
    killWorkers(cluster, 1);
    runAfterEvent(cluster, RECOVERY, () -> killWorkers(cluster, lossCount));
  }

  /** Kills a leaving worker once the subscriptions of its drain are complete. */
  private static void killDuringDrain(Cluster cluster) {
    WorkerStatus owner =
        Collections.min(
            Objects.requireNonNull(cluster.log.findLeader()).coordinator.listWorkers().stream()
                .filter(worker -> worker.getAlive() && worker.getShardsCount() > 0)
                .toList(),
            Comparator.comparingInt(WorkerStatus::getShardsCount));
    WorkerNode leaver = cluster.getWorker(owner.getInfo());
    leaver.leaveCluster(25 * EventQueue.SECOND, () -> {});
    runAfterEvent(
        cluster,
        "advance subscription",
        () -> cluster.queue.scheduleEvent(30 * MILLISECOND, leaver::killProcess));
  }

  private static void killAllButOneAdopter(Cluster cluster) {
    WorkerStatus adopter =
        Collections.max(
            Objects.requireNonNull(cluster.log.findLeader()).coordinator.listWorkers().stream()
                .filter(WorkerStatus::getAlive)
                .toList(),
            Comparator.comparingInt(WorkerStatus::getShardsCount));
    cluster.workers.stream()
        .filter(worker -> !worker.equals(cluster.getWorker(adopter.getInfo())))
        .forEach(WorkerNode::killProcess);
  }

  /** A short output could end the job before the checkpoint commits. */
  private static void interruptLongOutput(Cluster cluster) {
    for (WorkerNode worker : cluster.workers) {
      worker.process.slowExecutor(Scheduler.ExecutorKind.COMPUTE, 150 * EventQueue.SECOND);
    }
    killWorkers(cluster, 3);
  }
}
