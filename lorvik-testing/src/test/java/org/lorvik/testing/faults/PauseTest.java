package org.lorvik.testing.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.client.JobRequest;
import org.lorvik.client.JobState;

/** A job that cannot proceed says why, and resumes by itself. */
final class PauseTest extends FaultTestBase {
  @Override
  FaultyCluster startCluster(Path directory) throws Exception {
    // A job pauses at half of the budget, and sssp logs about 31 KiB per worker.
    return new FaultyCluster(directory, 1, 2, "--log-budget", "32K");
  }

  @ParameterizedTest
  @ValueSource(strings = {"pagerank", "bfs"})
  void pausesBelowMinWorkers(String algorithm) throws Exception {
    JobRequest request = createRequest(algorithm).setField("run.min_workers", 2);
    String worker = runUntil(algorithm, request, FAULT_SUPERSTEP);
    cluster.destroyProcess(job, worker);
    gate.releaseSuperstep(FAULT_SUPERSTEP);
    checkPause("at least 2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"pagerank", "bfs"})
  void pausesWithoutMemoryForLostPartitions(String algorithm) throws Exception {
    runUntil(algorithm, FAULT_SUPERSTEP);
    List<String> owners = cluster.listProcessIds("w");
    cluster.getProcesses().addWorkers(1, "--worker-memory", "32K");
    for (String worker : owners) {
      cluster.destroyProcess(job, worker);
    }
    String smallWorker = cluster.listProcessIds("w").getFirst();
    gate.releaseSuperstep(FAULT_SUPERSTEP);
    try {
      checkPause("not enough memory");
    } finally {
      cluster.getProcesses().destroyProcess(smallWorker);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"pagerank", "sssp"})
  void pausesWhenStorageIsDownAndLogBudgetIsSpent(String algorithm) throws Exception {
    runUntil(algorithm, 2);
    cluster.disconnectStorage(job);
    gate.releaseSuperstep(2);
    checkPause(cluster.getStorageDirectory().toString());
    assertThat(getEvents("worker_lost")).isEmpty();
  }

  @Test
  void pausesWhenStorageIsDownWhileASuperstepReadsEdges() throws Exception {
    JobRequest request =
        workload
            .useTextInput(createRequest("bfs"), "bfs")
            .setField("run.program.parameters.weight_superstep", "2");
    runUntil("bfs", request, 2);
    cluster.disconnectStorage(job);
    gate.releaseSuperstep(2);
    assertThat(awaitState(JobState.PAUSED).superstep()).isEqualTo(1);
    checkPause("storage is unavailable");
    assertThat(getEvents("worker_lost")).isEmpty();
  }

  private void checkPause(String expectedReason) throws Exception {
    awaitStatus(
        status -> status.state() == JobState.PAUSED && status.reason().contains(expectedReason));
    assertThat(getOutputDirectory().resolve("_SUCCESS")).doesNotExist();
    cluster.repairCluster();
    checkCompletion();
  }
}
