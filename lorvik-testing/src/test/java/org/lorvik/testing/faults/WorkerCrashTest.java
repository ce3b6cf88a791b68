package org.lorvik.testing.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.testing.cluster.FileTrees.listFiles;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.client.ClusterStatus;
import org.lorvik.client.JobState;
import org.lorvik.testing.cluster.Signal;

/** Destroys a worker in each phase of a job. */
final class WorkerCrashTest extends FaultTestBase {
  /** The stopped worker may get the planning task. {@link ImportCrashTest} fixes the phase. */
  @ParameterizedTest
  @ValueSource(strings = {"pagerank", "bfs"})
  void survivesPauseAndCrashAtStartOfImport(String algorithm) throws Exception {
    workload.getExpectation(client, algorithm);
    List<ClusterStatus.Worker> workers = cluster.getProcesses().listLiveWorkers();
    String stoppedWorker = workers.getFirst().id();
    gate.holdSuperstep(0);
    cluster.getProcesses().sendSignal(stoppedWorker, Signal.STOP);
    job =
        workload.startJob(
            client, algorithm, workload.useTextInput(createRequest(algorithm), algorithm));
    job.recordFault("SIGSTOP", stoppedWorker);
    awaitStatus(status -> status.state() != JobState.QUEUED);
    cluster.destroyProcess(job, workers.getLast().id());
    waitUntil("both workers are lost", () -> getEvents("worker_lost").size() >= 2);
    cluster.destroyProcess(job, stoppedWorker);
    gate.releaseSuperstep(0);
    checkCompletion();
    assertThat(getEvents("worker_lost")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"pagerank", "bfs"})
  void survivesCrashBeforeFirstCheckpoint(String algorithm) throws Exception {
    String worker = runUntil(algorithm, 5);
    cluster.destroyProcess(job, worker);
    gate.releaseSuperstep(5);
    checkCompletion();
    assertThat(listStatesAtWorkerLoss()).containsExactly(JobState.RUNNING);
    assertThat(listRestoredCheckpoints()).containsExactly(-1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"pagerank", "sssp"})
  void survivesCrashDuringCheckpoint(String algorithm) throws Exception {
    int superstep = 2 * CHECKPOINT_SUPERSTEP;
    gate.holdSuperstep(superstep + 1);
    String worker = stopWorkerAfter(algorithm, superstep);
    waitUntil(
        "another worker has written its part of the checkpoint",
        () -> !listFiles(cluster.getStorageDirectory(), superstep + "/partitions-").isEmpty());
    cluster.destroyProcess(job, worker);
    gate.releaseSuperstep(superstep + 1);
    checkCompletion();
    assertThat(listRestoredCheckpoints()).containsExactly(CHECKPOINT_SUPERSTEP);
    assertThat(getEvents("recovery_started").getFirst().getLong("target_superstep"))
        .isEqualTo(superstep);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cdlp", "bfs"})
  void survivesCrashDuringRedo(String algorithm) throws Exception {
    String worker = runUntilRedo(algorithm);
    cluster.destroyProcess(job, worker);
    gate.releaseSuperstep(REDO_SUPERSTEP);
    checkCompletion();
    assertThat(listStatesAtWorkerLoss()).containsExactly(JobState.RUNNING, JobState.RECOVERING);
    assertThat(getEvents("recovery_completed")).hasSize(1);
  }

  /** The second recovery reads the restored outbox from the log of the first. */
  @ParameterizedTest
  @ValueSource(strings = {"pagerank", "sssp"})
  void survivesSecondCrashBeforeNextCheckpoint(String algorithm) throws Exception {
    String worker = runUntil(algorithm, REDO_SUPERSTEP);
    gate.holdSuperstep(FAULT_SUPERSTEP);
    cluster.destroyProcess(job, worker);
    gate.releaseSuperstep(REDO_SUPERSTEP);
    String secondWorker = awaitBlockedWorkers(FAULT_SUPERSTEP, 1).getFirst();
    awaitState(JobState.RUNNING);
    cluster.destroyProcess(job, secondWorker);
    gate.releaseSuperstep(FAULT_SUPERSTEP);
    checkCompletion();
    assertThat(getEvents("recovery_completed")).hasSize(2);
    assertThat(listRestoredCheckpoints())
        .containsExactly(CHECKPOINT_SUPERSTEP, CHECKPOINT_SUPERSTEP);
  }

  @ParameterizedTest
  @ValueSource(strings = {"pagerank", "bfs"})
  void survivesCrashInLastSuperstep(String algorithm) throws Exception {
    int lastSuperstep = workload.getExpectation(client, algorithm).getLastSuperstep();
    String worker = runUntil(algorithm, lastSuperstep);
    cluster.destroyProcess(job, worker);
    gate.releaseSuperstep(lastSuperstep);
    checkCompletion();
    assertThat(getEvents("recovery_started"))
        .extracting(event -> event.getLong("target_superstep"))
        .containsExactly(lastSuperstep - 1L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"pagerank", "sssp"})
  void survivesCrashWhileOutputIsWritten(String algorithm) throws Exception {
    String worker =
        stopWorkerAfter(algorithm, workload.getExpectation(client, algorithm).getLastSuperstep());
    awaitState(JobState.WRITING_OUTPUT);
    waitUntil(
        "another worker has staged a file",
        () -> !listFiles(getOutputDirectory(), "/part-").isEmpty());
    cluster.destroyProcess(job, worker);
    checkCompletion();
    assertThat(listStatesAtWorkerLoss()).containsExactly(JobState.WRITING_OUTPUT);
    assertThat(listFiles(getOutputDirectory(), "_staging")).isEmpty();
  }
}
