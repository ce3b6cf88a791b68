package org.lorvik.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.testing.simulator.EventQueue.MILLISECOND;
import static org.lorvik.testing.simulator.EventQueue.SECOND;

import java.util.Objects;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.lorvik.engine.coordinator.Coordinator;

/**
 * Half of the log budget is reserved for redo. The job ends before its first regular checkpoint.
 */
class LogBudgetTest {
  private static final long BUDGET_BYTES = 12_000;

  @Test
  void takesCheckpointBeforeItIsDue() {
    Cluster cluster = runJob(_ -> {});

    assertThat(getLeader(cluster).listJobs().getFirst().getCheckpointSuperstep()).isPositive();
  }

  @Test
  void pausesAtHalfOfBudgetWhileStorageIsUnavailable() {
    Cluster cluster = runJob(LogBudgetTest::startOutageOnceRunning);

    assertThat(cluster.eventCounts).containsKeys("checked pause", "COMPLETED");
  }

  private static Cluster runJob(Consumer<Cluster> script) {
    Scenario.JobPlan job =
        Scenario.JobPlan.createDefault(
            new Workload(Workload.Program.PAGERANK, Workload.MEDIUM_GRAPH),
            /* checkpointInterval= */ 100);
    Scenario scenario = Scenario.createWithoutFaults(2, 10 * MILLISECOND, BUDGET_BYTES, job);
    return Simulation.runScenario(new EventQueue(0, false), scenario, script);
  }

  private static void startOutageOnceRunning(Cluster cluster) {
    if (cluster.getEventCount("RUNNING") == 0) {
      cluster.queue.scheduleEvent(MILLISECOND, () -> startOutageOnceRunning(cluster));
      return;
    }
    cluster.storage.startOutage(30 * SECOND, 1);
    cluster.queue.scheduleEvent(
        20 * SECOND,
        () -> {
          cluster.checkPause("the log budget is spent");
          long logBytes =
              getLeader(cluster).listWorkers().stream()
                  .mapToLong(worker -> worker.getMetrics().getLogBytes())
                  .max()
                  .orElseThrow();
          assertThat(logBytes).isBetween(BUDGET_BYTES / 2, BUDGET_BYTES * 3 / 4);
        });
  }

  private static Coordinator getLeader(Cluster cluster) {
    return Objects.requireNonNull(cluster.log.findLeader()).coordinator;
  }
}
