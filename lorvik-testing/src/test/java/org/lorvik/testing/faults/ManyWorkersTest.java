package org.lorvik.testing.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lorvik.client.JobRequest;
import org.lorvik.testing.cluster.Signal;

/**
 * More workers than cores, each of them a relay of the grid. The expected outputs come from jobs
 * with direct routing.
 */
final class ManyWorkersTest extends FaultTestBase {
  private static final int WORKER_COUNT =
      Math.clamp(2L * Runtime.getRuntime().availableProcessors(), 9, 16);

  @Override
  FaultyCluster startCluster(Path directory) throws Exception {
    return new FaultyCluster(directory, 1, WORKER_COUNT);
  }

  @Override
  JobRequest createRequest(String algorithm) {
    return super.createRequest(algorithm).setField("run.routing", "GRID");
  }

  @ParameterizedTest
  @CsvSource({"pagerank, 1", "sssp, 3"})
  void survivesLossOfRelays(String algorithm, int lostCount) throws Exception {
    runUntil(algorithm, FAULT_SUPERSTEP);
    List<String> lostWorkers =
        awaitBlockedWorkers(FAULT_SUPERSTEP, lostCount).subList(0, lostCount);
    for (String worker : lostWorkers) {
      cluster.destroyProcess(job, worker);
    }
    gate.releaseSuperstep(FAULT_SUPERSTEP);
    checkCompletion();
    assertThat(listLostWorkers()).containsExactlyInAnyOrderElementsOf(lostWorkers);
  }

  @Test
  void evictsOnlyThePausedRelay() throws Exception {
    String pausedWorker = stopWorkerAfter("cdlp", REDO_SUPERSTEP);
    waitUntil("a worker is lost", () -> !listLostWorkers().isEmpty());
    cluster.sendSignal(job, pausedWorker, Signal.CONT);
    checkCompletion();
    assertThat(listLostWorkers()).containsExactly(pausedWorker);
  }

  private List<String> listLostWorkers() {
    return getEvents("worker_lost").stream().map(event -> event.getString("worker")).toList();
  }
}
