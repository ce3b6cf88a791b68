package org.lorvik.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.testing.simulator.EventQueue.MILLISECOND;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.proto.WorkerStatus;

/** Failures of the whole cluster do not count against the task that was running. */
class MassFailureTest {
  private static final int WORKER_COUNT = 10;
  private static final int POWER_LOSS_COUNT = 4;
  private static final long KILL_INTERVAL = 3 * MILLISECOND;

  static LongStream listSeeds() {
    return LongStream.range(0, 10);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void preparationSurvivesExitOfAllWorkers(long seed) {
    Scenario.JobPlan job =
        Scenario.JobPlan.createDefault(new Workload(Workload.Program.PAGERANK, 3), 0);
    Scenario scenario =
        Scenario.createWithoutFaults(
            WORKER_COUNT, /* maxWorkDuration= */ 500 * MILLISECOND, Scenario.AMPLE_LOG_BYTES, job);

    Cluster cluster =
        Simulation.runScenario(
            new EventQueue(seed, false), scenario, MassFailureTest::killWorkersOnceLoading);

    assertThat(cluster.eventCounts)
        .containsEntry("worker exit", WORKER_COUNT)
        .containsKey("COMPLETED");
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void importSurvivesRepeatedPowerLoss(long seed) {
    Scenario.JobPlan job =
        Scenario.JobPlan.createDefault(new Workload(Workload.Program.WCC, Workload.LARGE_GRAPH), 0);
    Scenario scenario =
        Scenario.createWithoutFaults(
            1, /* maxWorkDuration= */ 500 * MILLISECOND, Scenario.AMPLE_LOG_BYTES, job);

    Cluster cluster =
        Simulation.runScenario(
            new EventQueue(seed, false),
            scenario,
            each -> powerOffDuringImport(each, POWER_LOSS_COUNT, ""));

    assertThat(cluster.eventCounts).containsKeys("power loss", "COMPLETED");
  }

  /** Cuts the power whenever the import reaches the stage that reads its temporary files. */
  private static void powerOffDuringImport(Cluster cluster, int remainingCount, String lastStage) {
    CoordinatorNode leader = cluster.log.findLeader();
    String stage =
        leader == null || leader.coordinator.listJobs().isEmpty()
            ? lastStage
            : leader.coordinator.listJobs().getFirst().getStageName();
    boolean isDue = stage.equals("write adjacency") && !stage.equals(lastStage);
    if (isDue) {
      cluster.countEvent("power loss");
      cluster.faults.injectFault(Fault.POWER_OFF_CLUSTER);
    }
    int nextCount = remainingCount - (isDue ? 1 : 0);
    if (nextCount > 0) {
      cluster.queue.scheduleEvent(
          MILLISECOND, () -> powerOffDuringImport(cluster, nextCount, stage));
    }
  }

  /** Kills the workers in the order in which they get tasks, and then adds one. */
  private static void killWorkersOnceLoading(Cluster cluster) {
    CoordinatorNode leader = cluster.log.findLeader();
    if (leader == null
        || leader.coordinator.listWorkers().size() < WORKER_COUNT
        || leader.coordinator.listJobs().stream()
            .noneMatch(job -> job.getState() == JobState.LOADING)) {
      cluster.queue.scheduleEvent(MILLISECOND, () -> killWorkersOnceLoading(cluster));
      return;
    }
    long delay = 0;
    for (WorkerStatus worker : leader.coordinator.listWorkers()) {
      delay += KILL_INTERVAL;
      cluster.countEvent("worker exit");
      cluster.queue.scheduleEvent(delay, cluster.getWorker(worker.getInfo())::killProcess);
    }
    cluster.queue.scheduleEvent(delay, cluster::addWorker);
  }
}
