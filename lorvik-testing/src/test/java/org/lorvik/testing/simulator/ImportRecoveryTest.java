package org.lorvik.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.testing.simulator.FaultScripts.runAfterEvent;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Losses and slow workers during an import of several stages. */
@ParameterizedClass
@ValueSource(longs = {0, 1, 2})
class ImportRecoveryTest {
  @Parameter long seed;

  @Test
  void lostHolderCostsOnlyItsOwnTasks() {
    Cluster cluster = runImport("write adjacency", state -> state.workers.getFirst().killProcess());

    assertThat(cluster.getEventCount("repeated task")).isPositive();
    assertThat(cluster.getEventCount("task after a restart")).isZero();
  }

  @Test
  void lossDuringTheRepetitionAlsoNeedsNoRestart() {
    Cluster cluster =
        runImport(
            "write adjacency",
            state -> {
              state.workers.getFirst().killProcess();
              runAfterEvent(state, "repeated task", () -> state.workers.get(2).killProcess());
            });

    assertThat(cluster.workers.get(2).process.isAlive()).isFalse();
    assertThat(cluster.getEventCount("task after a restart")).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lossesAndLeaderChangesNeedNoRestart(boolean isClustered) {
    Cluster cluster =
        runImport(isClustered, "write adjacency", state -> replaceLeaderAndWorker(state, 8));

    assertThat(cluster.getEventCount("worker exit")).isGreaterThan(4);
    assertThat(cluster.getEventCount("task after a restart")).isZero();
  }

  @Test
  void newLeaderKeepsTheResultsOfTheRunningStage() {
    List<Integer> completedCounts = new ArrayList<>();
    runImport(
        "read input",
        state ->
            SecondFaultTest.runWhen(
                state,
                status -> status.getStageCompletedTaskCount() >= 2,
                () ->
                    state.queue.scheduleEvent(
                        5 * EventQueue.MILLISECOND,
                        () -> {
                          state.log.electLeader();
                          runAfterEvent(
                              state,
                              "stage read input",
                              () ->
                                  completedCounts.add(
                                      state
                                          .coordinators
                                          .getFirst()
                                          .coordinator
                                          .listJobs()
                                          .getFirst()
                                          .getStageCompletedTaskCount()));
                        })));

    assertThat(completedCounts.getFirst()).isGreaterThanOrEqualTo(2);
  }

  private static void replaceLeaderAndWorker(Cluster cluster, int remainingCount) {
    if (remainingCount > 0) {
      cluster.log.electLeader();
      cluster.faults.restartWorker(
          cluster.workers.get(remainingCount % cluster.workers.size()), EventQueue.MILLISECOND);
      runAfterEvent(
          cluster,
          "stage write adjacency",
          () -> replaceLeaderAndWorker(cluster, remainingCount - 1));
    }
  }

  @Test
  void taskOfAPausedWorkerGetsASecondAttempt() {
    Cluster cluster =
        runImport(
            "read input",
            state -> state.workers.getFirst().process.pauseProcess(3500 * EventQueue.MILLISECOND));

    assertThat(cluster.getEventCount("cancelled attempt")).isPositive();
    assertThat(cluster.getEventCount("repeated task")).isZero();
    assertThat(cluster.getEventCount("task after a restart")).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {25, 60})
  void starvedHolderNeedsNoRestart(int starvationSeconds) {
    Cluster cluster =
        runImport(
            "write adjacency",
            state ->
                state
                    .workers
                    .getFirst()
                    .process
                    .starveProcess(starvationSeconds * EventQueue.SECOND));

    assertThat(cluster.getEventCount("unreachable shuffle file")).isPositive();
    assertThat(cluster.getEventCount("task after a restart")).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"sample neighbors", "follow parents", "write indexes", "write adjacency"})
  void lossDuringClusteringNeedsNoRestart(String stageName) {
    Cluster cluster =
        runImport(
            /* isClustered= */ true, stageName, state -> state.workers.getFirst().killProcess());

    assertThat(cluster.getEventCount("repeated task")).isPositive();
    assertThat(cluster.getEventCount("task after a restart")).isZero();
  }

  private Cluster runImport(String stageName, Consumer<Cluster> fault) {
    return runImport(/* isClustered= */ false, stageName, fault);
  }

  private Cluster runImport(boolean isClustered, String stageName, Consumer<Cluster> fault) {
    var job =
        Scenario.JobPlan.createDefault(
            new Workload(Workload.Program.PAGERANK, Workload.MEDIUM_GRAPH, isClustered), 3);
    return Simulation.runScenario(
        new EventQueue(seed, false),
        Scenario.createWithoutFaults(
            5, /* maxWorkDuration= */ 100 * EventQueue.MILLISECOND, Scenario.AMPLE_LOG_BYTES, job),
        cluster -> {
          cluster.splitImportTasks();
          runAfterEvent(cluster, "stage " + stageName, () -> fault.accept(cluster));
        });
  }
}
