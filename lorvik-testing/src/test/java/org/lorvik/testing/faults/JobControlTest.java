package org.lorvik.testing.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.testing.cluster.FileTrees.listFiles;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.client.ClusterStatus;
import org.lorvik.client.JobState;
import org.lorvik.client.JobStatus;
import org.lorvik.testing.cluster.Signal;

/** Cancellation, failing programs, and moves of partitions. */
final class JobControlTest extends FaultTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"pagerank", "bfs"})
  void leavesNothingAfterCancelDuringRecovery(String algorithm) throws Exception {
    runUntilRedo(algorithm);
    client.cancelJob(job.getStatus().id());
    gate.releaseSuperstep(REDO_SUPERSTEP);
    checkAbort(JobState.CANCELLED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"pagerank", "bfs"})
  void leavesNothingAfterCancelWhileOutputIsWritten(String algorithm) throws Exception {
    String worker =
        stopWorkerAfter(algorithm, workload.getExpectation(client, algorithm).getLastSuperstep());
    // Keeps the job from completing if the stopped worker is evicted before the cancellation.
    gate.holdSuperstep(Workload.SUPERSTEP_COUNT - 1);
    waitUntil(
        "another worker has staged a file",
        () -> !listFiles(getOutputDirectory(), "/part-").isEmpty());
    client.cancelJob(job.getStatus().id());
    cluster.destroyProcess(job, worker);
    gate.releaseSuperstep(Workload.SUPERSTEP_COUNT - 1);
    checkAbort(JobState.CANCELLED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"pagerank", "bfs"})
  void failsJobWhoseProgramThrows(String algorithm) throws Exception {
    runUntil(algorithm, REDO_SUPERSTEP);
    gate.throwInSuperstep(FAULT_SUPERSTEP);
    gate.releaseSuperstep(REDO_SUPERSTEP);
    assertThat(checkAbort(JobState.FAILED))
        .contains(Gate.EXCEPTION_MESSAGE, "GatedProgram.computeVertex")
        .containsPattern("vertex -?\\d+");
    assertThat(job.getStatus().superstep()).isEqualTo(FAULT_SUPERSTEP - 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"pagerank", "bfs"})
  void failsJobWhoseRedoDiffers(String algorithm) throws Exception {
    String worker = runUntil(algorithm, FAULT_SUPERSTEP);
    gate.skipSuperstep(REDO_SUPERSTEP);
    cluster.destroyProcess(job, worker);
    gate.releaseSuperstep(FAULT_SUPERSTEP);
    assertThat(checkAbort(JobState.FAILED))
        .contains("not deterministic", "superstep " + REDO_SUPERSTEP);
  }

  @Test
  void drainsWorkerOnSigterm() throws Exception {
    String worker = runUntil("pagerank", 2);
    gate.holdSuperstep(Workload.SUPERSTEP_COUNT);

    cluster.getProcesses().sendSignal(worker, Signal.TERM);
    waitUntil(
        "the worker is draining",
        () ->
            client.getClusterStatus().workers().stream().anyMatch(ClusterStatus.Worker::draining));
    gate.releaseSuperstep(2);
    waitUntil("the worker has exited", () -> !cluster.listProcessIds("w").contains(worker));
    gate.releaseSuperstep(Workload.SUPERSTEP_COUNT);

    checkCompletion();
    assertThat(getEvents("worker_lost")).isEmpty();
    assertThat(client.getClusterStatus().workers())
        .extracting(ClusterStatus.Worker::id)
        .doesNotContain(worker);
  }

  /** The checker requires every compute_count to equal that of the failure-free run. */
  @ParameterizedTest
  @ValueSource(strings = {"pagerank", "sssp"})
  void addsAndDrainsWorkerWithoutRecomputing(String algorithm) throws Exception {
    runUntil(algorithm, 2);
    gate.holdSuperstep(FAULT_SUPERSTEP);
    List<String> oldWorkers = cluster.listProcessIds("w");
    cluster.getProcesses().addWorkers(1);
    List<String> newWorkers = new ArrayList<>(cluster.listProcessIds("w"));
    newWorkers.removeAll(oldWorkers);
    String newWorker = newWorkers.getFirst();
    try {
      gate.releaseSuperstep(2);
      assertThat(awaitBlockedWorkers(FAULT_SUPERSTEP, oldWorkers.size() + 1)).contains(newWorker);
      client.drainWorker(newWorker);
      gate.releaseSuperstep(FAULT_SUPERSTEP);
      checkCompletion();
    } finally {
      cluster.getProcesses().destroyProcess(newWorker);
    }
    assertThat(getEvents("partitions_moved")).hasSizeGreaterThanOrEqualTo(2);
    assertThat(getEvents("worker_lost")).isEmpty();
    assertThat(job.getStatus().partitions())
        .extracting(JobStatus.Partition::worker)
        .doesNotContain(newWorker);
  }
}
