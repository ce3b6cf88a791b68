package org.lorvik.testing.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lorvik.cli.cluster.ClusterDirectory;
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

  @Test
  void keepsSilentRelayWhoseProcessIsBusy() throws Exception {
    String worker = runUntil("pagerank", REDO_SUPERSTEP);
    Path logFile = new ClusterDirectory(cluster.getProcesses().getDirectory()).getLogFile("c0");
    int logOffset = Files.readString(logFile).length();
    Pattern warning = Pattern.compile("worker " + worker + " sent no heartbeat .* is busy");
    SafepointStall stall = gate.stallWorker(REDO_SUPERSTEP, getPid(worker));
    try {
      gate.releaseSuperstep(REDO_SUPERSTEP);
      waitUntil(
          "the heartbeat timeout has passed",
          () ->
              warning.matcher(Files.readString(logFile)).find(logOffset)
                  || !listLostWorkers().isEmpty());
    } finally {
      stall.releaseLock();
    }
    checkCompletion();
    assertThat(listLostWorkers()).isEmpty();
  }

  private List<String> listLostWorkers() {
    return getEvents("worker_lost").stream().map(event -> event.getString("worker")).toList();
  }
}
