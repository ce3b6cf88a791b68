package org.lorvik.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.testing.simulator.EventQueue.MILLISECOND;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.proto.RecoveryStrategy;
import org.lorvik.engine.proto.Routing;

/** Work takes far longer than a change of epoch, so most epochs start during a computation. */
class SuspendedSuperstepTest {
  private static final int SEED_COUNT = 10;
  private static final int WORKER_COUNT = 3;
  private static final int INTERRUPTION_COUNT = 20;
  private static final long MAX_WORK_DURATION = 500 * MILLISECOND;

  @ParameterizedTest
  @EnumSource
  void keepsEveryInvariant(Workload.Program program) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Workload workload = new Workload(program, seed);
      Scenario.JobPlan job =
          new Scenario.JobPlan(
              workload,
              Scenario.Defect.NONE,
              /* checkpointInterval= */ 1 + seed % 3,
              1,
              0,
              RecoveryStrategy.PLANNED,
              Routing.DIRECT);
      Scenario scenario = Scenario.createWithoutFaults(WORKER_COUNT, MAX_WORK_DURATION, job);

      Cluster cluster =
          Simulation.runScenario(
              new EventQueue(seed, false),
              scenario,
              each -> interruptEpochs(each, INTERRUPTION_COUNT));

      assertThat(cluster.eventCounts).containsKey("COMPLETED");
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
