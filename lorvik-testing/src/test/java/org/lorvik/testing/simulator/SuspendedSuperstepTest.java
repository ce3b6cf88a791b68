package org.lorvik.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.testing.simulator.EventQueue.MILLISECOND;
import static org.lorvik.testing.simulator.EventQueue.SECOND;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.protocol.Scheduler;

/** Work takes far longer than a change of epoch, so most epochs start during a computation. */
class SuspendedSuperstepTest {
  private static final int SEED_COUNT = 10;
  private static final int WORKER_COUNT = 3;
  private static final int INTERRUPTION_COUNT = 20;
  private static final long MAX_WORK_DURATION = 500 * MILLISECOND;

  @ParameterizedTest
  @EnumSource
  void keepsEveryInvariant(Workload.Program program) {
    runInterruptedJobs(program, /* isClustered= */ false);
  }

  @ParameterizedTest
  @EnumSource(names = {"EARLY_DELIVERY", "ORDERED_API"})
  void nextEpochRepeatsInterruptedIndexLookup(Workload.Program program) {
    runInterruptedJobs(program, /* isClustered= */ true);
  }

  private static void runInterruptedJobs(Workload.Program program, boolean isClustered) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Scenario.JobPlan job =
          Scenario.JobPlan.createDefault(
              new Workload(program, seed, isClustered), /* checkpointInterval= */ 1 + seed % 3);
      Scenario scenario =
          Scenario.createWithoutFaults(
              WORKER_COUNT, MAX_WORK_DURATION, Scenario.AMPLE_LOG_BYTES, job);

      Cluster cluster =
          Simulation.runScenario(
              new EventQueue(seed, false),
              scenario,
              each -> interruptEpochs(each, INTERRUPTION_COUNT));

      assertThat(cluster.eventCounts).containsKey("COMPLETED");
    }
  }

  /** The survivor has overwritten some of the outboxes that the redo needs, so it reads its log. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9})
  void suspendedShardReplaysItsLog(long seed) {
    Scenario.JobPlan job =
        Scenario.JobPlan.createDefault(
            new Workload(Workload.Program.API, 1), /* checkpointInterval= */ 1);
    Scenario scenario = Scenario.createWithoutFaults(2, MILLISECOND, Scenario.AMPLE_LOG_BYTES, job);
    // Either worker may be the one that has yet to compute.
    for (int workerIndex : new int[] {0, 1}) {
      Cluster cluster =
          Simulation.runScenario(
              new EventQueue(seed, false),
              scenario,
              each -> killWorkerInSuperstep(each, workerIndex, 2));

      assertThat(cluster.eventCounts).containsKeys("recovery", "COMPLETED");
    }
  }

  /** Kills a worker as soon as any worker has computed {@code superstep}. */
  private static void killWorkerInSuperstep(Cluster cluster, int workerIndex, int superstep) {
    if (cluster.jobs.stream()
        .flatMap(job -> job.history.getValues().keySet().stream())
        .anyMatch(call -> call.superstep() == superstep)) {
      cluster.workers.get(workerIndex).killProcess();
    } else {
      // Otherwise the survivor would finish its superstep while it loads the adopted shard.
      cluster.workers.forEach(
          worker -> worker.process.slowExecutor(Scheduler.ExecutorKind.COMPUTE, 30 * SECOND));
      cluster.queue.scheduleEvent(
          10 * MILLISECOND, () -> killWorkerInSuperstep(cluster, workerIndex, superstep));
    }
  }

  /** Ends {@code count} epochs of the running job, by a reset or by the exit of one worker. */
  private static void interruptEpochs(Cluster cluster, int count) {
    CoordinatorNode leader = cluster.log.findLeader();
    boolean isRunning =
        leader != null
            && leader.coordinator.listJobs().stream()
                .anyMatch(
                    job ->
                        job.getState() == JobState.RUNNING
                            || job.getState() == JobState.RECOVERING);
    if (isRunning && cluster.queue.drawBoolean(0.2)) {
      cluster.countEvent("worker exit");
      cluster.workers.getFirst().killProcess();
    } else if (isRunning) {
      cluster.workers.getLast().resetConnection();
    }
    int remainingCount = isRunning ? count - 1 : count;
    if (remainingCount > 0) {
      cluster.queue.scheduleEvent(
          cluster.queue.random.nextLong(4 * MAX_WORK_DURATION),
          () -> interruptEpochs(cluster, remainingCount));
    }
  }
}
