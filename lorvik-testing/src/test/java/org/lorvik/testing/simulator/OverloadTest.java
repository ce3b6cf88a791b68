package org.lorvik.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.testing.simulator.EventQueue.MILLISECOND;
import static org.lorvik.testing.simulator.EventQueue.SECOND;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OverloadTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2})
  void completesJobOnWorkerThatKeepsMissingHeartbeatTimeout(long seed) {
    Scenario.JobPlan job =
        Scenario.JobPlan.createDefault(new Workload(Workload.Program.PAGERANK, 3), 0);
    Scenario scenario =
        Scenario.createWithoutFaults(
            1, /* maxWorkDuration= */ 500 * MILLISECOND, Scenario.AMPLE_LOG_BYTES, job);

    Cluster cluster =
        Simulation.runScenario(
            new EventQueue(seed, false), scenario, OverloadTest::pauseWorkerUntilCompletion);

    assertThat(cluster.eventCounts).containsKey("COMPLETED");
    assertThat(cluster.getEventCount(Fault.PAUSE_WORKER.name())).isGreaterThan(2);
  }

  private static void pauseWorkerUntilCompletion(Cluster cluster) {
    if (cluster.getEventCount("COMPLETED") == 0) {
      cluster.countEvent(Fault.PAUSE_WORKER.name());
      cluster.workers.getFirst().process.pauseProcess(6 * SECOND);
      cluster.queue.scheduleEvent(8 * SECOND, () -> pauseWorkerUntilCompletion(cluster));
    }
  }
}
