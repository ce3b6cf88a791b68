package org.lorvik.testing.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.testing.cluster.FileTrees.listFiles;

import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.client.JobEvent;
import org.lorvik.client.JobRequest;
import org.lorvik.client.JobState;
import org.lorvik.client.JobStatus;
import org.lorvik.testing.cluster.Polling;
import org.lorvik.testing.cluster.Signal;

/** Workers that return after their eviction. */
final class FencingTest extends FaultTestBase {
  /** The stale sender must still have its outbox when it is stopped at the barrier. */
  @Override
  JobRequest createRequest(String algorithm) {
    JobRequest request = super.createRequest(algorithm);
    return switch (algorithm) {
      case "pagerank" -> request.setField("run.program.parameters.sends_after_barrier", "1");
      case "sssp" -> request.setField("run.delivery", "DELIVERY_LATE");
      default -> request;
    };
  }

  /**
   * Each eviction doubles a process's heartbeat timeout. Beyond the link timeout, a later test's
   * stale worker would get a new epoch before its eviction, and so send nothing.
   */
  @AfterEach
  void killEvictedWorkers() throws Exception {
    for (JobEvent event : getEvents("worker_lost")) {
      if (event.getString("cause").startsWith("no heartbeat")) {
        cluster.sendSignal(job, event.getString("worker"), Signal.KILL);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"pagerank", "sssp"})
  void rejectsFramesOfStaleSender(String algorithm) throws Exception {
    gate.holdSuperstep(FAULT_SUPERSTEP);
    String staleWorker = stopWorkerAfter(algorithm, REDO_SUPERSTEP);
    long rejectedCount = sumRejectedFrames(staleWorker);
    awaitBlockedWorkers(FAULT_SUPERSTEP, 3);
    Polling.waitUntil("the recovery is reported", () -> !getEvents("recovery_completed").isEmpty());

    // Without a coordinator to fence it, the worker sends its outbox. It starts the next superstep
    // unless flow control withheld a peer's frame while it was stopped.
    gate.holdSuperstep(REDO_SUPERSTEP + 1);
    cluster.sendSignal(job, "c0", Signal.STOP);
    cluster.sendSignal(job, staleWorker, Signal.CONT);
    awaitIdleWorker(staleWorker);
    assertThat(awaitBlockedWorkers(REDO_SUPERSTEP + 1, 0)).isSubsetOf(staleWorker);
    cluster.sendSignal(job, "c0", Signal.CONT);
    waitUntil("stale frames are rejected", () -> sumRejectedFrames(staleWorker) > rejectedCount);
    gate.releaseSuperstep(REDO_SUPERSTEP + 1);
    gate.releaseSuperstep(FAULT_SUPERSTEP);
    checkCompletion();
    assertThat(getEvents("worker_lost")).hasSize(1);
  }

  /** PageRank sends frames while it computes, and SSSP may attach its batches to its report. */
  @ParameterizedTest
  @ValueSource(strings = {"pagerank", "sssp"})
  void ignoresStaleSenderWithDefaultDelivery(String algorithm) throws Exception {
    gate.holdSuperstep(REDO_SUPERSTEP + 1);
    String staleWorker = runUntil(algorithm, super.createRequest(algorithm), REDO_SUPERSTEP);
    cluster.sendSignal(job, staleWorker, Signal.STOP);
    gate.releaseSuperstep(REDO_SUPERSTEP);
    waitUntil("the recovery is reported", () -> !getEvents("recovery_completed").isEmpty());
    awaitBlockedWorkers(REDO_SUPERSTEP + 1, 1);
    long rejectedCount = sumRejectedFrames(staleWorker);

    // Without a coordinator to fence it, the worker completes its superstep and sends its outbox.
    cluster.sendSignal(job, "c0", Signal.STOP);
    cluster.sendSignal(job, staleWorker, Signal.CONT);
    long stalePid = getPid(staleWorker);
    Polling.waitUntil(
        staleWorker + " has resumed", () -> gate.hasResumed(REDO_SUPERSTEP, stalePid));
    awaitIdleWorker(staleWorker);
    cluster.sendSignal(job, "c0", Signal.CONT);
    if (algorithm.equals("pagerank")) {
      waitUntil("stale frames are rejected", () -> sumRejectedFrames(staleWorker) > rejectedCount);
    }
    gate.releaseSuperstep(REDO_SUPERSTEP + 1);

    checkCompletion();
    assertThat(getEvents("worker_lost")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cdlp", "bfs"})
  void ignoresOutputOfWorkerThatWakesAfterCompletion(String algorithm) throws Exception {
    String staleWorker =
        stopWorkerAfter(algorithm, workload.getExpectation(client, algorithm).getLastSuperstep());
    awaitState(JobState.COMPLETED);
    cluster.repairCluster();
    checkCompletion();
    assertThat(listStatesAtWorkerLoss()).containsExactly(JobState.WRITING_OUTPUT);
    assertThat(getEvents("worker_lost").getFirst().getString("worker")).isEqualTo(staleWorker);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cdlp", "bfs"})
  void treatsWorkerWithOldDiskAsNew(String algorithm) throws Exception {
    String worker = runUntil(algorithm, FAULT_SUPERSTEP);
    cluster.sendSignal(job, worker, Signal.KILL);
    assertThat(listFiles(cluster.getDataDirectory(worker), "segment-")).isNotEmpty();
    cluster.repairCluster();
    gate.releaseSuperstep(FAULT_SUPERSTEP);
    checkCompletion();
    assertThat(getEvents("worker_lost")).hasSize(1);
    assertThat(listRestoredCheckpoints()).containsOnly(CHECKPOINT_SUPERSTEP).hasSizeLessThan(3);
    // The recovery starts again only if the restarted worker joins in time to share it.
    assertThat(getEvents("recovery_started").stream().skip(1))
        .allMatch(event -> event.json().getAsJsonObject("assignments").has(worker));
    assertThat(job.getStatus().partitions())
        .extracting(JobStatus.Partition::worker)
        .contains(worker);
  }

  /** One sample of the threads' states could miss work that passes from one thread to another. */
  private void awaitIdleWorker(String worker) throws Exception {
    var process = cluster.getProcesses().findLiveProcesses().get(worker);
    Polling.waitUntil(worker + " is not stopped", () -> !process.isStopped());
    for (int sample = 0; sample < 20; sample++) {
      Polling.waitUntil(worker + " is idle", () -> !process.isBusy());
    }
  }

  private long sumRejectedFrames(String excludedWorker) throws InterruptedException {
    return client.getClusterStatus().workers().stream()
        .filter(worker -> !worker.id().equals(excludedWorker))
        .mapToLong(worker -> worker.metrics().get("rejected_frame_count"))
        .sum();
  }
}
