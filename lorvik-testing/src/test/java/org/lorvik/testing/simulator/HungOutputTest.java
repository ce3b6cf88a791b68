package org.lorvik.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.testing.simulator.EventQueue.SECOND;

import java.net.ConnectException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lorvik.engine.proto.GenerateSpec;
import org.lorvik.engine.proto.JobData;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.protocol.Scheduler.ExecutorKind;
import org.lorvik.storage.BlockingCall;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.FileSystemFaultException;

/** The first job's output hangs, fails or is slow. */
@ExtendWith(SimulationLock.class)
class HungOutputTest {
  private static final String OUTPUT = "mem:/share/output";
  private static final String REMOTE_OUTPUT = "s3://bucket/output";
  private static final long DURATION = 150 * SECOND;

  private final Cluster cluster =
      new Cluster(
          new EventQueue(0, false),
          Scenario.createWithoutFaults(
              /* workerCount= */ 2, /* maxWorkDuration= */ 100, Scenario.AMPLE_LOG_BYTES));
  private final List<BlockingCall> pendingCalls = new ArrayList<>();

  @Test
  void hungPublicationPausesAndLetsNextJobRun() {
    submitJob(OUTPUT);
    submitJob("mem:/other");
    blockOutputAfter(JobData::hasPublication);

    runEventsUntil(() -> getState(1) == JobState.COMPLETED);
    assertThat(cluster.queue.getTime()).isLessThan(45 * SECOND);
    assertThat(getState(0)).isEqualTo(JobState.PAUSED);
    assertThat(getJob(0).getState().getReason())
        .isEqualTo("the leader is blocked in a call to write " + OUTPUT + "/file");

    cluster.storage.errorInjector = _ -> Optional.empty();
    runEventsUntil(() -> getState(0) == JobState.COMPLETED);
  }

  @Test
  void hungTasksYieldWorkersAndAreReportedAfterResumption() {
    runEventsUntil(() -> cluster.members.size() == 2);
    List<BlockingCall> workerCalls = new ArrayList<>();
    blockWorkers(DURATION, workerCalls);
    submitJob(OUTPUT);
    submitJob("mem:/other");
    runEventsUntil(() -> cluster.queue.getTime() > 5 * SECOND);
    String file = cluster.storage.files.listDirectory(OUTPUT).getFirst().location() + "/file";
    try (var call = BlockingCall.startCall(BlockingCall.Operation.WRITE, file, 0)) {
      workerCalls.add(call);
    }
    // Only the first job's tasks stay blocked.
    blockWorkers(0, workerCalls);
    blockOutputAfter(_ -> true);

    runEventsUntil(() -> getState(1) == JobState.COMPLETED);
    assertThat(cluster.queue.getTime()).isLessThan(60 * SECOND);
    assertThat(getState(0)).isEqualTo(JobState.PAUSED);

    cluster.storage.errorInjector = _ -> Optional.empty();
    pendingCalls.clear();
    cluster.expectedEvictionCause = "is blocked in a call to write " + file;
    runEventsUntil(() -> getState(0) == JobState.COMPLETED);
    assertThat(cluster.getEventCount("expected eviction")).isEqualTo(1);
    assertThat(cluster.queue.getTime()).isLessThan(DURATION);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void unreachableServerOfOutputLetsNextJobRun(boolean hasClaim, boolean isHung) {
    submitJob(REMOTE_OUTPUT);
    runEventsUntil(() -> getJob(0).hasClaim() == hasClaim);
    SimulatedProcess leader = getLeader().process;
    cluster.storage.errorInjector =
        location -> {
          if (!location.startsWith(REMOTE_OUTPUT)) {
            return Optional.empty();
          }
          if (isHung && leader.isWorking()) {
            leader.delayResult(120 * SECOND);
          }
          return Optional.of(new ConnectException("injected"));
        };
    assertOnlyNextJobCompletes();
  }

  @Test
  void staleMountOfOutputLetsNextJobRun() {
    submitJob(OUTPUT);
    cluster.storage.hostErrorInjector =
        (_, location) ->
            Optional.of(location)
                .filter(_ -> location.startsWith(OUTPUT))
                .map(_ -> new FileSystemFaultException(location, 0, 0, "Stale file handle", null));
    assertOnlyNextJobCompletes();
  }

  /** Then ends the fault, and waits for the first job. */
  private void assertOnlyNextJobCompletes() {
    submitJob("mem:/other");
    runEventsUntil(() -> getState(1) == JobState.COMPLETED);
    assertThat(cluster.queue.getTime()).isLessThan(30 * SECOND);
    assertThat(getState(0)).isEqualTo(JobState.PAUSED);
    assertThat(getJob(0).getState().getReason())
        .containsAnyOf("injected", "has not answered", "Stale file handle");
    cluster.storage.errorInjector = _ -> Optional.empty();
    cluster.storage.hostErrorInjector = (_, _) -> Optional.empty();
    runEventsUntil(() -> getState(0) == JobState.COMPLETED);
  }

  @Test
  void slowPublicationNeitherPausesNorIsCancelled() {
    submitJob(OUTPUT);
    submitJob("mem:/other");
    blockOutputAfter(JobData::hasPublication);

    while (cluster.queue.getTime() < DURATION - 25 * SECOND) {
      long endTime = cluster.queue.getTime() + 25 * SECOND;
      runEventsUntil(() -> cluster.queue.getTime() >= endTime);
      assertThat(getState(0)).isNotEqualTo(JobState.PAUSED);
      assertThat(getState(1)).isEqualTo(JobState.QUEUED);
      cancelFirstJob();
      startCall();
    }

    cluster.storage.errorInjector = _ -> Optional.empty();
    runEventsUntil(() -> getState(0) == JobState.COMPLETED);
  }

  @ParameterizedTest
  @CsvSource({"0, CANCELLED", "1, CANCELLED", "2, COMPLETED"})
  void cancelsPausedPublicationUnlessSuccessFileMayExist(int stepCount, JobState expectedState) {
    submitJob(OUTPUT);
    blockOutputAfter(
        job ->
            switch (stepCount) {
              case 0 -> job.hasOutcome();
              case 1 -> job.hasPublication();
              default -> !job.getPublication().getMovedFilesDigest().isEmpty();
            });
    runEventsUntil(() -> getState(0) == JobState.PAUSED);

    cancelFirstJob();
    assertThat(getState(0) == JobState.CANCELLED).isEqualTo(expectedState == JobState.CANCELLED);
    cluster.storage.errorInjector = _ -> Optional.empty();
    runEventsUntil(() -> cluster.queue.getTime() > DURATION + 20 * SECOND);

    assertThat(getState(0)).isEqualTo(expectedState);
    List<String> names =
        cluster.storage.files.listDirectory(OUTPUT).stream().map(FileStatus::getName).toList();
    assertThat(names.contains("_SUCCESS")).isEqualTo(expectedState == JobState.COMPLETED);
    // Only a partial output keeps its claim, which has no staged file.
    boolean isPartial = names.contains("part-00000") && !names.contains("_SUCCESS");
    assertThat(names).filteredOn(name -> name.startsWith("_staging")).hasSize(isPartial ? 1 : 0);
    assertThat(cluster.storage.files.listAllFiles())
        .filteredOn(location -> location.startsWith(OUTPUT + "/_staging"))
        .allMatch(location -> location.endsWith(".claim/_owner"));
  }

  @Test
  void cancellationBeforeConfirmationOfMovesPreventsSuccessFile() {
    submitJob(OUTPUT);
    runEventsUntil(() -> getJob(0).hasOutcome());
    cluster.storage.startOutage(SECOND, 1);
    // The moves are done, and their confirmation is not yet proposed.
    runEventsUntil(() -> cluster.storage.files.listDirectory(OUTPUT).size() > 1);
    assertThat(getState(0)).isEqualTo(JobState.PAUSED);
    List<String> accessedLocations = new ArrayList<>();
    cluster.storage.errorInjector =
        location -> {
          accessedLocations.add(location);
          return Optional.empty();
        };

    cancelFirstJob();
    runEventsUntil(() -> cluster.queue.getTime() > 30 * SECOND);

    assertThat(getState(0)).isEqualTo(JobState.CANCELLED);
    assertThat(getJob(0).getPublication().getMovedFilesDigest()).isNotEmpty();
    assertThat(accessedLocations).doesNotContain(OUTPUT + "/_SUCCESS");
  }

  @Test
  void hungDeletionsBlockNoOtherSweep() {
    int jobCount = 6;
    for (int index = 0; index < jobCount; index++) {
      submitJob(OUTPUT + index);
    }
    runEventsUntil(() -> getState(jobCount - 1) == JobState.COMPLETED);
    Set<String> sweptOutputs = new HashSet<>();
    cluster.storage.errorInjector =
        location -> {
          if (location.matches(OUTPUT + "\\d")) {
            sweptOutputs.add(location);
            getLeader().process.delayResult(DURATION);
          }
          return Optional.empty();
        };

    runEventsUntil(() -> cluster.queue.getTime() > 40 * SECOND);

    assertThat(sweptOutputs).hasSize(jobCount);
  }

  /** From then on, the leader's work on the output takes {@code DURATION}. */
  private void blockOutputAfter(Predicate<JobData> condition) {
    runEventsUntil(() -> condition.test(getJob(0)));
    SimulatedProcess process = getLeader().process;
    cluster.storage.errorInjector =
        location -> {
          if (location.startsWith(OUTPUT) && process.isWorking()) {
            process.delayResult(DURATION);
          }
          return Optional.empty();
        };
    startCall();
    // The leader has no other work on this executor.
    process.blockExecutor(ExecutorKind.LOG, DURATION, () -> pendingCalls);
    process.submitWork(ExecutorKind.LOG, () -> true, _ -> {}, _ -> {});
  }

  private void blockWorkers(long duration, List<BlockingCall> calls) {
    for (WorkerNode worker : cluster.workers) {
      worker.process.blockExecutor(ExecutorKind.CONCURRENT, duration, () -> calls);
    }
  }

  private void startCall() {
    try (var call = BlockingCall.startCall(BlockingCall.Operation.WRITE, OUTPUT + "/file", 0)) {
      pendingCalls.clear();
      pendingCalls.add(call);
    }
  }

  private void submitJob(String output) {
    runEventsUntil(() -> cluster.members.size() == 2);
    GenerateSpec.Builder graph =
        GenerateSpec.newBuilder().setModel("rmat").setVertexCount(16).setEdgeCount(64);
    JobSpec spec = JobSpec.newBuilder().setOutputLocation(output).setGenerate(graph).build();
    runEventsUntil(getLeader().coordinator.submitJob(spec)::isDone);
  }

  private void cancelFirstJob() {
    runEventsUntil(getLeader().coordinator.cancelJob(getJob(0).getId())::isDone);
  }

  private JobState getState(int index) {
    return getJob(index).getState().getState();
  }

  private JobData getJob(int index) {
    return getLeader().coordinator.takeSnapshot().getJobs(index);
  }

  private CoordinatorNode getLeader() {
    return Objects.requireNonNull(cluster.log.findLeader());
  }

  private void runEventsUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      assertThat(cluster.queue.getTime()).isLessThan(2 * DURATION);
      cluster.queue.runNextEvent();
    }
  }
}
