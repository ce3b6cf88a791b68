package org.lorvik.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Order(0)
class SimulatorTest {
  private static final int SEED_COUNT = 1000;

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void seedsKeepEveryInvariantUnderEveryFault() throws Exception {
    int coreCount = Runtime.getRuntime().availableProcessors();
    Simulator.Report report =
        Simulator.runProcesses(
            0, SEED_COUNT, Math.clamp(coreCount / 4, Math.min(4, coreCount), coreCount));

    assertThat(report.failures()).isEmpty();
    assertThat(report.eventCounts())
        .containsEntry("passed seed", SEED_COUNT)
        .containsKeys(Stream.of(Fault.values()).map(Fault::name).toArray(String[]::new))
        .containsKeys(
            "COMPLETED",
            "FAILED",
            "CANCELLED",
            "ACTIVATE_JOB",
            "UNLOAD_PARTITIONS",
            "concurrent jobs",
            "ARCHIVE_EVENTS",
            "ARCHIVE_RECORDS",
            "recovery",
            "move",
            "preload on owner",
            "preload across epochs",
            "redelivery",
            "stale frame",
            "relayed frame",
            "discarded checkpoint",
            "recovery from peers",
            "discarded peer checkpoint",
            "replay shard",
            "move after supersteps",
            "BLOCKS_REFUSED",
            "BLOCK_MISSING",
            "full spill disk",
            "snapshot restore",
            "checked pause");
  }

  @ParameterizedTest
  @ValueSource(
      longs = {1, 2, 3, 4, 5, 109, 840, 7037, 9538, 28490, 1035607, 3007629, 3019997, 8015302})
  void seedReplaysExactly(long seed) {
    Cluster first = Simulation.runSeed(seed, false);
    Cluster second = Simulation.runSeed(seed, false);

    assertThat(second.queue.getHistoryHash()).isEqualTo(first.queue.getHistoryHash());
    assertThat(second.eventCounts).isEqualTo(first.eventCounts);
  }

  /** See journal/bugs/starting-job-lacks-memory.md. */
  @Test
  void completesJobThatNeedsBlockedWorker() {
    assertThat(Simulation.runSeed(7009639, false).eventCounts).containsKey("COMPLETED");
  }

  @Test
  void cancelledAttemptFailsNoPausedImport() {
    assertThatCode(() -> Simulation.runSeed(7013478, false)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(longs = {4008447, 4010670})
  void pausedLeaderEvictsNoHealthyWorker(long seed) {
    assertThatCode(() -> Simulation.runSeed(seed, false)).doesNotThrowAnyException();
  }

  /** See journal/bugs/paused-jobs-exchange-workers.md. */
  @Test
  void jobsThatWaitForFullDisksComplete() {
    assertThatCode(() -> Simulation.runSeed(407363, false)).doesNotThrowAnyException();
  }

  /** See journal/bugs/repaired-link-evicts-worker.md. */
  @ParameterizedTest
  @ValueSource(longs = {200500309, 200501363})
  void linkRepairDuringSaveCancelsEviction(long seed) {
    assertThatCode(() -> Simulation.runSeed(seed, false)).doesNotThrowAnyException();
  }

  /** See journal/bugs/notices-lose-started-superstep.md. */
  @ParameterizedTest
  @ValueSource(longs = {403345, 406553})
  void noticesForAllWorkersSaveStartedSuperstep(long seed) {
    assertThatCode(() -> Simulation.runSeed(seed, false)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @EnumSource(names = {"SSSP", "BFS", "WCC", "CDLP"})
  void outputFilesIgnoreTheVertexOrder(Workload.Program program) {
    for (int graphIndex = 0; graphIndex <= Workload.MEDIUM_GRAPH; graphIndex++) {
      Workload clustered = new Workload(program, graphIndex, /* isClustered= */ true);
      assertThat(Simulation.getReferenceResult(clustered).output())
          .isEqualTo(Simulation.getReferenceResult(new Workload(program, graphIndex)).output());
    }
  }

  @ParameterizedTest
  @EnumSource(
      names = {"ORDERED_API", "LOUVAIN"},
      mode = EnumSource.Mode.EXCLUDE)
  void referenceRunMatchesTheNaiveModel(Workload.Program program) {
    for (int index = 0; index < 2 * (Workload.MEDIUM_GRAPH + 1); index++) {
      Workload workload = new Workload(program, index / 2, /* isClustered= */ index % 2 == 1);
      Map<Long, String> output =
          Simulation.getReferenceResult(workload).output().values().stream()
              .flatMap(String::lines)
              .map(line -> line.split("\\s"))
              .collect(Collectors.toMap(fields -> Long.valueOf(fields[0]), fields -> fields[1]));
      Map<Long, Number> expected = NaiveModel.runWorkload(workload);

      assertThat(output.keySet()).isEqualTo(expected.keySet());
      expected.forEach(
          (id, value) -> {
            if (value instanceof Double number) {
              assertThat(Double.valueOf(output.get(id)))
                  .as("%s, vertex %d", workload, id)
                  .isBetween(number - 1e-12, number + 1e-12);
            } else {
              assertThat(Long.valueOf(output.get(id)))
                  .as("%s, vertex %d", workload, id)
                  .isEqualTo(value);
            }
          });
    }
  }
}
