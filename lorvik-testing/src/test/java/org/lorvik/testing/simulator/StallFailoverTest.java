package org.lorvik.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.testing.simulator.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.protocol.Scheduler.ExecutorKind;
import org.lorvik.storage.BlockingCall;
import org.lorvik.storage.BlockingCall.Operation;

/** The coordinators' calls to a job's output hang or are slow. */
@ExtendWith(SimulationLock.class)
class StallFailoverTest {
  private static final String OUTPUT = "mem:/share/output";
  private static final long DURATION = 400 * SECOND;

  private final Cluster cluster =
      new Cluster(
          new EventQueue(0, false),
          Scenario.createWithoutFaults(
              /* coordinatorCount= */ 3,
              /* workerCount= */ 2,
              /* maxWorkDuration= */ 100,
              Scenario.AMPLE_LOG_BYTES));

  @ParameterizedTest
  @CsvSource({"READ, mem:/share", "LIST, mem:/share/output", "WRITE, mem:/share/output/file"})
  void jobCompletesWithAnotherLeader(Operation operation, String location) {
    submitJob();
    blockCoordinator(getLeader(), operation, location, DURATION);
    runEventsUntil(70 * SECOND);
    assertThat(getState()).isEqualTo(JobState.COMPLETED);
    assertThat(cluster.getEventCount("leader change")).isOne();
  }

  @Test
  void leaderStaysIfItsCallsReturnWithinDelay() {
    submitJob();
    blockCoordinator(getLeader(), Operation.READ, OUTPUT, 40 * SECOND);
    runEventsUntil(150 * SECOND);
    assertThat(cluster.getEventCount("leader change")).isZero();
  }

  @Test
  void leaderStaysIfCallBelongsToNoJob() {
    submitJob();
    blockCoordinator(getLeader(), Operation.READ, "mem:/other", DURATION);
    runEventsUntil(150 * SECOND);
    assertThat(cluster.getEventCount("leader change")).isZero();
  }

  @Test
  void leaderStaysIfProbesHang() {
    submitJob();
    cluster.workers.forEach(
        worker -> worker.process.blockExecutor(ExecutorKind.CONCURRENT, DURATION, List::of));
    blockCoordinator(getLeader(), Operation.READ, OUTPUT, DURATION);
    runEventsUntil(150 * SECOND);
    assertThat(getState()).isEqualTo(JobState.PAUSED);
    assertThat(cluster.getEventCount("leader change")).isZero();
  }

  @Test
  void eachCoordinatorYieldsAtMostOnce() {
    submitJob();
    cluster.coordinators.forEach(each -> blockCoordinator(each, Operation.READ, OUTPUT, DURATION));
    runEventsUntil(DURATION);
    assertThat(getState()).isEqualTo(JobState.PAUSED);
    assertThat(cluster.getEventCount("leader change")).isBetween(1, 3);
  }

  @ParameterizedTest
  @CsvSource({"READ, 400, 1", "WRITE, 400, 1", "READ, 45, 0"})
  void leaderYieldsIfItsRequestsKeepFailing(
      Operation operation, int failingSeconds, int expectedChangeCount) {
    submitJob();
    // The first failed request to a server may belong to no job.
    List<BlockingCall> calls = BlockedIoTest.createCalls(operation, "mem:/other/file", 0);
    List<String> probedLocations = new ArrayList<>();
    cluster.storage.requestListener = (_, location) -> probedLocations.add(location);
    getLeader()
        .process
        .blockExecutor(
            ExecutorKind.CONCURRENT,
            DURATION,
            () -> {
              long seconds = Math.min(failingSeconds, cluster.queue.getTime() / SECOND);
              calls.getFirst().setFailureCount(1 + (int) seconds / 10);
              return calls;
            });
    runEventsUntil(100 * SECOND);
    assertThat(cluster.getEventCount("leader change")).isEqualTo(expectedChangeCount);
    assertThat(getState() == JobState.COMPLETED).isEqualTo(expectedChangeCount > 0);
    assertThat(probedLocations.stream().anyMatch(location -> location.startsWith("mem:/other")))
        .isEqualTo(operation == Operation.READ);
  }

  /** Its work waits for {@code DURATION}, in calls that each take {@code callDuration}. */
  private void blockCoordinator(
      CoordinatorNode node, Operation operation, String location, long callDuration) {
    Map<Long, List<BlockingCall>> callsByPeriod = new HashMap<>();
    node.process.blockExecutor(
        ExecutorKind.CONCURRENT,
        DURATION,
        () ->
            callsByPeriod.computeIfAbsent(
                cluster.queue.getTime() / callDuration,
                _ -> BlockedIoTest.createCalls(operation, location, 0)));
  }

  private void submitJob() {
    runEventsUntil(5 * SECOND);
    JobSpec.Builder spec = JobSpec.newBuilder().setOutputLocation(OUTPUT);
    spec.getGenerateBuilder().setModel("rmat").setVertexCount(16).setEdgeCount(64);
    var _ = getLeader().coordinator.submitJob(spec.build());
  }

  private JobState getState() {
    return getLeader().coordinator.listJobs().getFirst().getState();
  }

  private CoordinatorNode getLeader() {
    return Objects.requireNonNull(cluster.log.findLeader());
  }

  private void runEventsUntil(long time) {
    while (cluster.queue.getTime() < time) {
      cluster.queue.runNextEvent();
    }
  }
}
