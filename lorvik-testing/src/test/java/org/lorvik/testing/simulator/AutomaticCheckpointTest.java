package org.lorvik.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.testing.simulator.EventQueue.MILLISECOND;

import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.lorvik.engine.job.CheckpointIntervals;
import org.lorvik.engine.proto.RecoveryStrategy;
import org.lorvik.engine.proto.Routing;

class AutomaticCheckpointTest {
  @Test
  void shortJobTakesNoCheckpoint() {
    assertThat(runJob(0, _ -> {}).eventCounts).doesNotContainKey("full checkpoint");
  }

  @Test
  void longRedoTriggersCheckpoints() {
    assertThat(runJob(300, _ -> {}).getEventCount("full checkpoint")).isGreaterThan(2);
  }

  @Test
  void joiningWorkerGetsPartitionsWithoutRegularCheckpoint() {
    Cluster cluster = runJob(10, AutomaticCheckpointTest::addWorkerOnceRunning);

    assertThat(cluster.eventCounts).containsKey("move").doesNotContainKey("recovery");
  }

  private static void addWorkerOnceRunning(Cluster cluster) {
    if (cluster.getEventCount("RUNNING") == 0) {
      cluster.queue.scheduleEvent(MILLISECOND, () -> addWorkerOnceRunning(cluster));
    } else {
      cluster.addWorker();
    }
  }

  /** Runs 18 supersteps. */
  private static Cluster runJob(int minSuperstepMillis, Consumer<Cluster> script) {
    Scenario.JobPlan job =
        new Scenario.JobPlan(
            new Workload(Workload.Program.PAGERANK, Workload.MEDIUM_GRAPH),
            Scenario.Defect.NONE,
            CheckpointIntervals.AUTOMATIC,
            /* minWorkers= */ 1,
            minSuperstepMillis,
            RecoveryStrategy.PLANNED,
            Routing.DIRECT);
    Scenario scenario = Scenario.createWithoutFaults(1, 100, Scenario.AMPLE_LOG_BYTES, job);
    return Simulation.runScenario(new EventQueue(0, false), scenario, script);
  }
}
