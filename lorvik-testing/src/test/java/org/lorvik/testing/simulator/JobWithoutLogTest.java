package org.lorvik.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.testing.simulator.EventQueue.MILLISECOND;
import static org.lorvik.testing.simulator.FaultScripts.runOnceJobIsRunning;

import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Changes the leader within the supersteps of a job with checkpoint interval 0. */
class JobWithoutLogTest {
  private static final int WORKER_COUNT = 4;
  private static final int LEADER_CHANGE_COUNT = 6;

  @ParameterizedTest
  @EnumSource(Workload.Program.class)
  void leaderChangeRecomputesNothing(Workload.Program program) {
    assertThat(runJob(program, JobWithoutLogTest::changeLeaderRepeatedly))
        .containsKeys("COMPLETED", "leader change", "redelivery")
        .doesNotContainKey("recovery");
  }

  @ParameterizedTest
  @EnumSource(Workload.Program.class)
  void leaderChangeRestartsNoRecovery(Workload.Program program) {
    Consumer<Cluster> script =
        cluster -> {
          cluster.queue.scheduleEvent(300 * MILLISECOND, cluster.workers.getLast()::killProcess);
          FaultScripts.runAfterEvent(cluster, "recovery", () -> changeLeaderRepeatedly(cluster));
        };
    assertThat(runJob(program, script))
        .containsKeys("COMPLETED", "leader change")
        .containsEntry("recovery", 1);
  }

  /** Each change follows a compute call, so that other workers may still lack their input. */
  private static void changeLeaderRepeatedly(Cluster cluster) {
    int[] changeCount = {0};
    int[] lastSuperstep = {0};
    cluster.computeListener =
        call -> {
          if (call.superstep() > lastSuperstep[0] && changeCount[0]++ < LEADER_CHANGE_COUNT) {
            lastSuperstep[0] = call.superstep();
            cluster.queue.scheduleEvent(0, cluster.log::electLeader);
          }
        };
  }

  private static Map<String, Integer> runJob(Workload.Program program, Consumer<Cluster> script) {
    Scenario.JobPlan job =
        Scenario.JobPlan.createDefault(new Workload(program, Workload.MEDIUM_GRAPH), 0)
            .withMinSuperstepMillis(200);
    return Simulation.runScenario(
            new EventQueue(program.name().hashCode(), false),
            Scenario.createWithoutFaults(
                WORKER_COUNT, 20 * MILLISECOND, Scenario.AMPLE_LOG_BYTES, job),
            cluster -> runOnceJobIsRunning(cluster, script))
        .eventCounts;
  }
}
