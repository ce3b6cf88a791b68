package org.lorvik.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.testing.simulator.EventQueue.MILLISECOND;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.lorvik.engine.proto.RecoveryStrategy;
import org.lorvik.engine.proto.Routing;

/** The graph's files are deleted before a worker exits, so only standby copies can recover it. */
class StandbyRecoveryTest {
  // Long enough to complete the copies in one superstep.
  private static final int SUPERSTEP_MILLIS = 2000;

  @ParameterizedTest
  @EnumSource
  void recoveryReadsNoGraphFile(Workload.Program program) {
    // Louvain's many supersteps must fit in the termination timeout. Every loss comes after 6 s.
    int superstepMillis = SUPERSTEP_MILLIS / (program == Workload.Program.LOUVAIN ? 8 : 1);
    int lossSuperstep = 3 * SUPERSTEP_MILLIS / superstepMillis - 1;
    Cluster result =
        Simulation.runScenario(
            new EventQueue(0, false),
            createScenario(program, superstepMillis),
            cluster ->
                runAfterSuperstep(cluster, lossSuperstep, () -> killWorkerWithoutGraph(cluster)));

    assertThat(result.eventCounts).containsKeys("recovery", "COMPLETED");
  }

  @ParameterizedTest
  @EnumSource(names = {"PAGERANK", "CDLP"})
  void copiesAreRenewedAfterALossAndAMove(Workload.Program program) {
    Cluster result =
        Simulation.runScenario(
            new EventQueue(0, false),
            createScenario(program),
            cluster -> {
              runAfterSuperstep(cluster, 2, () -> cluster.workers.get(1).killProcess());
              runAfterSuperstep(cluster, 3, cluster::addWorker);
              runAfterSuperstep(cluster, 12, () -> killWorkerWithoutGraph(cluster));
            });

    assertThat(result.eventCounts).containsEntry("recovery", 2).containsKeys("move", "COMPLETED");
  }

  static Scenario createScenario(Workload.Program program) {
    return createScenario(program, SUPERSTEP_MILLIS);
  }

  private static Scenario createScenario(Workload.Program program, int superstepMillis) {
    return Scenario.createWithoutFaults(
        /* workerCount= */ 4,
        MILLISECOND,
        Scenario.AMPLE_LOG_BYTES,
        new Scenario.JobPlan(
            new Workload(program, Workload.MEDIUM_GRAPH),
            Scenario.Defect.NONE,
            /* checkpointInterval= */ 2,
            /* minWorkers= */ 1,
            superstepMillis,
            RecoveryStrategy.PLANNED,
            Routing.DIRECT));
  }

  private static void runAfterSuperstep(Cluster cluster, int superstep, Runnable action) {
    SecondFaultTest.runWhen(cluster, status -> status.getSuperstep() == superstep, action);
  }

  private static void killWorkerWithoutGraph(Cluster cluster) {
    deleteGraphFiles(cluster);
    cluster.workers.getFirst().killProcess();
  }

  static void deleteGraphFiles(Cluster cluster) {
    var locations =
        cluster.storage.files.listAllFiles().stream()
            .filter(location -> location.matches(".*-(ids|edges|exports|rows)-\\d{5}-[^/]*"))
            .toList();
    assertThat(locations).isNotEmpty();
    locations.forEach(cluster.storage.files::deleteRecursively);
  }
}
