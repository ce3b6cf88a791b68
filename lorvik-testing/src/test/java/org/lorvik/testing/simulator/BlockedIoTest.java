package org.lorvik.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.testing.simulator.EventQueue.MILLISECOND;
import static org.lorvik.testing.simulator.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.proto.JobStatus;
import org.lorvik.engine.protocol.Scheduler.ExecutorKind;
import org.lorvik.storage.BlockingCall;
import org.lorvik.storage.BlockingCall.Operation;

/** I/O hangs or is slow for 150 s. The invariants reject every eviction that is not expected. */
class BlockedIoTest {
  private static final long DURATION = 150 * SECOND;
  private static final Scenario.JobPlan JOB =
      Scenario.JobPlan.createDefault(
          new Workload(Workload.Program.PAGERANK, Workload.MEDIUM_GRAPH), 3);

  // It outlasts an upload that takes DURATION.
  private static final Scenario.JobPlan LONG_JOB =
      Scenario.JobPlan.createDefault(JOB.workload(), 100).withMinSuperstepMillis(12_000);

  /** The work that blocks. */
  enum Work {
    IMPORT(JobState.LOADING, ExecutorKind.CONCURRENT, Operation.READ, "mem:/input/0.txt"),
    LOG(JobState.RUNNING, ExecutorKind.LOG, Operation.WRITE, WorkerNode.DISK_LOCATION + "/log"),
    SUPERSTEP(JobState.RUNNING, ExecutorKind.COMPUTE, Operation.READ, "mem:/input/0.txt"),
    CHECKPOINT(JobState.RUNNING, ExecutorKind.CONCURRENT, Operation.SYNC, "mem:/cluster/block");

    final JobState state;
    final ExecutorKind executorKind;
    final Operation operation;
    final String location;

    Work(JobState state, ExecutorKind executorKind, Operation operation, String location) {
      this.state = state;
      this.executorKind = executorKind;
      this.operation = operation;
      this.location = location;
    }

    List<BlockingCall> createCalls(long byteCount) {
      return BlockedIoTest.createCalls(operation, location, byteCount);
    }

    void blockWorker(WorkerNode worker, long duration, long byteCount) {
      List<BlockingCall> calls = createCalls(byteCount);
      worker.process.blockExecutor(executorKind, duration, () -> calls);
    }
  }

  // One per second of the fault.
  private final List<JobStatus> statuses = new ArrayList<>();
  private long faultSeconds = DURATION / SECOND;
  private int lastMemberCount;
  private List<JobState> lastJobStates = List.of();
  private Scenario.JobPlan secondJob = JOB.withMinWorkers(3);

  @ParameterizedTest
  @EnumSource
  void jobCompletesWithoutBlockedWorkers(Work work) {
    Cluster result =
        runFault(
            JOB,
            work,
            cluster -> {
              cluster.expectedEvictionCause = work.location;
              cluster
                  .workers
                  .subList(0, 2)
                  .forEach(worker -> work.blockWorker(worker, DURATION, 0));
            });

    assertThat(statuses.getLast().getState()).isEqualTo(JobState.COMPLETED);
    assertThat(lastMemberCount).isOne();
    assertThat(result.getEventCount("expected eviction")).isEqualTo(2);
    assertThat(result.members).hasSize(3);
  }

  @ParameterizedTest
  @EnumSource
  void jobPausesIfAllWorkersBlock(Work work) {
    runFault(
        JOB,
        work,
        cluster -> {
          for (int index = 0; index < 3; index++) {
            work.blockWorker(cluster.workers.get(index), DURATION + 5 * SECOND * index, 0);
          }
        });

    assertPaused(work);
  }

  /** Calls return before, during and after the probes and evictions. */
  @Property(tries = 20, seed = "1")
  void allWorkersReturnAfterAnyStalls(
      @ForAll Work work,
      @ForAll @Size(2) List<@IntRange(min = 20, max = 100) Integer> durationSeconds) {
    statuses.clear();
    Cluster result =
        runFault(
            JOB,
            work,
            cluster -> {
              cluster.expectedEvictionCause = work.location;
              work.blockWorker(cluster.workers.get(0), DURATION, 0);
              work.blockWorker(cluster.workers.get(1), durationSeconds.getFirst() * SECOND, 0);
              work.blockWorker(cluster.workers.get(2), durationSeconds.getLast() * SECOND, 0);
            });

    assertThat(result.members).hasSize(3);
  }

  @Test
  void jobPausesIfItNeedsBlockedWorker() {
    runFault(
        JOB.withMinWorkers(3),
        Work.LOG,
        cluster -> Work.LOG.blockWorker(cluster.workers.getFirst(), DURATION, 0));

    assertPaused(Work.LOG);
  }

  @ParameterizedTest
  @EnumSource
  void seriesOfSlowCallsIsNoStall(Work work) {
    runFault(JOB, work, cluster -> slowWorkers(cluster, work));

    assertWaitsWithoutPause();
  }

  @ParameterizedTest
  @EnumSource
  void largeCallIsNoStall(Work work) {
    runFault(
        JOB,
        work,
        cluster ->
            cluster
                .workers
                .subList(0, 2)
                .forEach(worker -> work.blockWorker(worker, DURATION, 200 << 20)));

    assertWaitsWithoutPause();
  }

  @Test
  void longSuperstepIsNoStall() {
    runFault(
        JOB,
        Work.SUPERSTEP,
        cluster ->
            cluster
                .workers
                .getFirst()
                .process
                .blockExecutor(ExecutorKind.COMPUTE, DURATION, List::of));

    assertWaitsWithoutPause();
  }

  @Test
  void statusNamesWorkerOfStalledSuperstep() {
    List<JobStatus> lateStatuses = new ArrayList<>();
    runFault(
        JOB,
        Work.SUPERSTEP,
        cluster -> {
          cluster
              .workers
              .getFirst()
              .process
              .blockExecutor(ExecutorKind.COMPUTE, 168 * SECOND, List::of);
          cluster.queue.scheduleEvent(
              165 * SECOND, () -> lateStatuses.addAll(getLeader(cluster).coordinator.listJobs()));
        });

    assertThat(statuses).extracting(JobStatus::getReason).containsOnly("");
    assertThat(lateStatuses)
        .filteredOn(status -> status.getState() == JobState.RUNNING)
        .extracting(JobStatus::getReason)
        .singleElement()
        .asString()
        .matches(
            "no progress was reported for 2 min: worker w. is loading or computing partitions");
  }

  @Test
  void jobCompletesWithoutWorkerWhoseRequestsKeepFailing() {
    // This worker has no blocked call, so it rejoins at once, and the second job ends early too.
    faultSeconds = 100;
    runFault(
        JOB,
        Work.SUPERSTEP,
        cluster -> {
          cluster.expectedEvictionCause = "network errors";
          failRequests(cluster, 100 * SECOND, 100 * SECOND);
        });

    assertThat(statuses.get(95).getState()).isEqualTo(JobState.COMPLETED);
  }

  @Test
  void slowRetryAfterFailuresIsNoStall() {
    runFault(JOB, Work.SUPERSTEP, cluster -> failRequests(cluster, 45 * SECOND, DURATION));

    assertWaitsWithoutPause();
  }

  @ParameterizedTest
  @CsvSource({"0, 75, RUNNING", "2000000, 150, RUNNING", "0, 150, PAUSED"})
  void connectorReadHasLongerTimeout(long byteCount, int callSeconds, JobState expectedState) {
    Map<Long, List<BlockingCall>> callsByPeriod = new HashMap<>();
    runFault(
        JOB.withMinWorkers(3),
        Work.SUPERSTEP,
        cluster -> {
          long startTime = cluster.queue.getTime();
          Supplier<List<BlockingCall>> calls =
              () ->
                  callsByPeriod.computeIfAbsent(
                      (cluster.queue.getTime() - startTime) / (callSeconds * SECOND),
                      _ -> createCalls(Operation.READ, "gs://bucket/file", byteCount));
          cluster.workers.getFirst().process.blockExecutor(ExecutorKind.COMPUTE, DURATION, calls);
        });

    assertThat(statuses.subList(0, 80))
        .extracting(JobStatus::getState)
        .containsOnly(JobState.RUNNING);
    assertThat(statuses.subList(90, statuses.size()))
        .extracting(JobStatus::getState)
        .containsOnly(expectedState);
  }

  @Test
  void slowRemoteListingPausesNoJob() {
    List<BlockingCall> calls = createCalls(Operation.LIST, "gs://bucket/input", 0);
    runFault(
        JOB,
        Work.IMPORT,
        cluster ->
            cluster.workers.forEach(
                worker ->
                    worker.process.blockExecutor(ExecutorKind.CONCURRENT, DURATION, () -> calls)));
    assertWaitsWithoutPause();
  }

  @Test
  void memoryShortageBehindCallOfEndedJobEvictsWorker() {
    Cluster result =
        runFault(
            JOB.withMinWorkers(3),
            Work.SUPERSTEP,
            cluster -> {
              WorkerNode worker = blockReadBeyondFirstJob(cluster);
              cluster.expectedEvictionCause = "an ended job keeps its memory";
              failAllocationOfSecondJob(cluster, worker);
            });
    assertThat(result.getEventCount("expected eviction")).isOne();
    assertThat(lastMemberCount).isEqualTo(2);
  }

  @Test
  void fullHeapBehindCallOfEndedJobEvictsOnlyItsWorker() {
    Cluster result =
        runFault(
            JOB.withMinWorkers(3),
            Work.SUPERSTEP,
            cluster -> {
              var _ = blockReadBeyondFirstJob(cluster);
              cluster.workers.forEach(worker -> worker.isHeapFull = true);
              cluster.programHeapBytes = WorkerNode.HEAP_BYTES / 2;
              cluster.expectedEvictionCause = "an ended job keeps its memory";
            });
    assertThat(result.getEventCount("expected eviction")).isOne();
    assertThat(lastMemberCount).isEqualTo(2);
  }

  @Test
  void callOfEndedJobEvictsNoWorker() {
    secondJob = JOB;
    Cluster result = runFaultAfterEndedJob(cluster -> blockLastWorker(cluster, 60 * SECOND));
    assertThat(result.evictionCauses).isEmpty();
  }

  @Test
  void workerWithCallOfEndedJobAnswersIndirectProbe() {
    secondJob = JOB;
    Cluster result =
        runFaultAfterEndedJob(
            cluster -> {
              cluster.expectedEvictionCause = Work.LOG.location;
              cluster
                  .workers
                  .subList(1, 3)
                  .forEach(worker -> Work.LOG.blockWorker(worker, 90 * SECOND, 0));
            });
    assertThat(result.getEventCount("expected eviction")).isEqualTo(2);
  }

  @Test
  void workerWithCallOfEndedJobRejoins() {
    Cluster result =
        runFaultAfterEndedJob(
            cluster -> cluster.workers.getFirst().process.pauseProcess(20 * SECOND));
    assertThat(result.evictionCauses).hasSize(1);
    assertThat(lastMemberCount).isEqualTo(3);
    // The read has not returned by then.
    assertThat(lastJobStates).containsExactly(JobState.COMPLETED, JobState.COMPLETED);
  }

  private Cluster runFaultAfterEndedJob(Consumer<Cluster> fault) {
    return runFault(
        JOB.withMinWorkers(3),
        Work.SUPERSTEP,
        cluster -> {
          var _ = blockReadBeyondFirstJob(cluster);
          runInSecondJob(cluster, () -> fault.accept(cluster));
        });
  }

  /** Returns the worker whose read outlasts the first job, which ends after that read's timeout. */
  private static WorkerNode blockReadBeyondFirstJob(Cluster cluster) {
    WorkerNode worker = cluster.workers.getFirst();
    Work.IMPORT.blockWorker(worker, DURATION, 0);
    worker.process.submitWork(ExecutorKind.CONCURRENT, () -> true, _ -> {}, _ -> {});
    Work.IMPORT.blockWorker(worker, 0, 0);
    blockLastWorker(cluster, 35 * SECOND);
    return worker;
  }

  private static void blockLastWorker(Cluster cluster, long duration) {
    cluster.workers.getLast().process.blockExecutor(ExecutorKind.COMPUTE, duration, List::of);
  }

  private static void failAllocationOfSecondJob(Cluster cluster, WorkerNode worker) {
    runInSecondJob(
        cluster,
        () -> {
          // A heartbeat precedes the failure.
          blockLastWorker(cluster, 3 * SECOND);
          cluster.queue.scheduleEvent(
              2 * SECOND, () -> refuseAllocationsUntilEviction(cluster, worker));
        });
  }

  private static void runInSecondJob(Cluster cluster, Runnable action) {
    cluster.eventListener =
        () -> {
          var snapshot = getLeader(cluster).coordinator.takeSnapshot();
          if (snapshot.getJobsCount() == 2 && snapshot.getJobs(1).hasGraph()) {
            cluster.eventListener = () -> {};
            action.run();
          }
        };
  }

  private static void refuseAllocationsUntilEviction(Cluster cluster, WorkerNode worker) {
    boolean hasEffect =
        cluster.getEventCount("expected eviction") + cluster.getEventCount("FAILED") > 0;
    worker.bufferManager.freeUnusedBuffers();
    worker.process.limitNextComputation(hasEffect ? 0 : 1);
    if (!hasEffect) {
      cluster.queue.scheduleEvent(
          MILLISECOND, () -> refuseAllocationsUntilEviction(cluster, worker));
    }
  }

  static List<BlockingCall> createCalls(Operation operation, String location, long byteCount) {
    try (BlockingCall call = BlockingCall.startCall(operation, location, byteCount)) {
      return List.of(call);
    }
  }

  /** The first worker's request fails every 10 s for {@code duration}, and its retry is slow. */
  private static void failRequests(Cluster cluster, long duration, long blockDuration) {
    long startTime = cluster.queue.getTime();
    List<BlockingCall> calls = Work.SUPERSTEP.createCalls(0);
    cluster
        .workers
        .getFirst()
        .process
        .blockExecutor(
            ExecutorKind.COMPUTE,
            blockDuration,
            () -> {
              long failingTime = Math.min(duration, cluster.queue.getTime() - startTime);
              calls.getFirst().setFailureCount(1 + (int) (failingTime / (10 * SECOND)));
              return calls;
            });
  }

  @Test
  void callOfStarvedProcessIsNoStall() {
    runFault(
        JOB,
        Work.LOG,
        cluster -> {
          WorkerNode worker = cluster.workers.getFirst();
          Work.LOG.blockWorker(worker, DURATION, 0);
          for (long delay = SECOND; delay < DURATION; delay += 3 * SECOND) {
            cluster.queue.scheduleEvent(
                delay, () -> worker.process.starveProcess(2900 * MILLISECOND));
          }
        });

    assertWaitsWithoutPause();
  }

  @Test
  void drainMovesAfterSlowCheckpoint() {
    Cluster result =
        runFault(
            LONG_JOB,
            Work.CHECKPOINT,
            cluster -> {
              cluster.faults.extendEndTime(DURATION);
              var _ = getLeader(cluster).coordinator.drainWorker(cluster.workers.getLast().getId());
              cluster.storage.errorInjector =
                  location -> {
                    if (location.contains("/checkpoint-")
                        && cluster.getEventCount("full checkpoint") == 0) {
                      cluster.workers.stream()
                          .filter(worker -> worker.process.isWorking())
                          .forEach(worker -> worker.process.delayResult(DURATION));
                    }
                    return Optional.empty();
                  };
            });

    assertWaitsWithoutPause();
    assertThat(statuses.getLast().getSuperstep()).isGreaterThan(statuses.get(45).getSuperstep());
    assertThat(result.eventCounts).containsKey("move after supersteps");
  }

  @Test
  void superstepsContinueIfCheckpointOfMoveBlocks() {
    blockCheckpointOfDrain(LONG_JOB, _ -> {});
    assertThat(statuses.get(45).getSuperstep()).isGreaterThan(statuses.get(25).getSuperstep());
  }

  /** Only such a job's barrier waits for the upload, until a worker reports the blocked call. */
  @Test
  void jobWithoutLogContinuesIfCheckpointOfDrainBlocks() {
    blockCheckpointOfDrain(LONG_JOB.withCheckpointInterval(0), _ -> {});
    assertThat(statuses.get(100).getSuperstep()).isGreaterThan(statuses.get(70).getSuperstep());
  }

  @Test
  void blockedCheckpointEndsThePrecopy() {
    List<Integer> roundCounts = new ArrayList<>();
    blockCheckpointOfDrain(
        LONG_JOB,
        cluster -> {
          for (int seconds : List.of(70, 100)) {
            cluster.queue.scheduleEvent(
                seconds * SECOND, () -> roundCounts.add(cluster.getEventCount("precopy")));
          }
        });
    assertThat(roundCounts.getLast()).isPositive().isEqualTo(roundCounts.getFirst());
  }

  private void blockCheckpointOfDrain(Scenario.JobPlan job, Consumer<Cluster> observer) {
    runFault(
        job,
        Work.CHECKPOINT,
        cluster -> {
          cluster.faults.extendEndTime(DURATION);
          cluster.eventListener =
              () -> {
                if (cluster.getEventCount("storage checkpoint request") > 0) {
                  cluster.eventListener = () -> {};
                  cluster.workers.forEach(
                      worker -> Work.CHECKPOINT.blockWorker(worker, DURATION, 0));
                }
              };
          var _ = getLeader(cluster).coordinator.drainWorker(cluster.workers.getLast().getId());
          observer.accept(cluster);
        });
  }

  private static void slowWorkers(Cluster cluster, Work work) {
    Map<Long, List<BlockingCall>> callsByPeriod = new HashMap<>();
    Supplier<List<BlockingCall>> calls =
        () ->
            callsByPeriod.computeIfAbsent(
                cluster.queue.getTime() / (40 * SECOND), _ -> work.createCalls(0));
    cluster
        .workers
        .subList(0, 2)
        .forEach(worker -> worker.process.blockExecutor(work.executorKind, DURATION, calls));
  }

  private void assertPaused(Work work) {
    assertThat(statuses.subList(60, statuses.size()))
        .allSatisfy(
            status -> {
              assertThat(status.getState()).isEqualTo(JobState.PAUSED);
              assertThat(status.getReason())
                  .matches("worker w. is blocked in a call to [a-z]+ " + work.location);
            });
  }

  private void assertWaitsWithoutPause() {
    assertThat(statuses)
        .extracting(JobStatus::getState)
        .isSubsetOf(JobState.LOADING, JobState.RUNNING, JobState.WRITING_OUTPUT);
  }

  private static CoordinatorNode getLeader(Cluster cluster) {
    return Objects.requireNonNull(cluster.log.findLeader());
  }

  /** By default the second job needs all workers, so the simulation lasts until they rejoin. */
  private Cluster runFault(Scenario.JobPlan job, Work work, Consumer<Cluster> fault) {
    Predicate<Cluster> isDue =
        cluster ->
            cluster.log.findLeader() != null
                && getLeader(cluster).coordinator.listJobs().stream()
                    .anyMatch(status -> status.getState() == work.state);
    Cluster result =
        Simulation.runScenario(
            new EventQueue(0, false),
            Scenario.createWithoutFaults(
                3, 10 * MILLISECOND, Scenario.AMPLE_LOG_BYTES, job, secondJob),
            cluster -> {
              cluster.submitsInOrder = true;
              cluster.eventListener =
                  () -> {
                    if (isDue.test(cluster)) {
                      cluster.eventListener = () -> {};
                      fault.accept(cluster);
                      scheduleSamples(cluster);
                    }
                  };
            });
    assertThat(result.eventCounts).containsEntry("COMPLETED", 2);
    assertThat(statuses).hasSize((int) faultSeconds);
    return result;
  }

  private void scheduleSamples(Cluster cluster) {
    cluster.minEndTime = cluster.queue.getTime() + faultSeconds * SECOND;
    for (long delay = 0; delay < faultSeconds * SECOND; delay += SECOND) {
      cluster.queue.scheduleEvent(
          delay,
          () -> {
            statuses.add(
                getLeader(cluster).coordinator.listJobs().stream()
                    .filter(status -> status.getId().startsWith("job-1-"))
                    .findAny()
                    .orElseThrow());
            lastMemberCount = cluster.members.size();
            lastJobStates =
                getLeader(cluster).coordinator.listJobs().stream()
                    .map(JobStatus::getState)
                    .toList();
          });
    }
  }
}
