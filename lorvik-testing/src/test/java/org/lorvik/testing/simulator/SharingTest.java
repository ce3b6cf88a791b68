package org.lorvik.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.lorvik.testing.simulator.EventQueue.MILLISECOND;
import static org.lorvik.testing.simulator.EventQueue.SECOND;
import static org.lorvik.testing.simulator.PausedJobTest.getLeader;
import static org.lorvik.testing.simulator.PausedJobTest.getStatus;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.engine.proto.ErrorCode;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.proto.JobStatus;
import org.lorvik.engine.proto.PartitionStatus;
import org.lorvik.engine.proto.WorkerStatus;
import org.lorvik.engine.protocol.Scheduler.ExecutorKind;
import org.lorvik.storage.FileSystemFaultException;
import org.lorvik.testing.simulator.PausedJobTest.Step;

/**
 * Jobs are suspended, preempted and run side by side on four workers. The invariants check that no
 * live worker repeats a call, that the workers are disjoint, and that every output is exact.
 */
class SharingTest {
  private static final Workload WORKLOAD =
      new Workload(Workload.Program.PAGERANK, Workload.MEDIUM_GRAPH);
  private static final Scenario.JobPlan LONG_JOB =
      Scenario.JobPlan.createDefault(WORKLOAD, 100).withMinSuperstepMillis(1000);
  private static final Scenario.JobPlan SHORT_JOB =
      Scenario.JobPlan.createDefault(WORKLOAD, 100).withMinSuperstepMillis(200);
  // The first job is then in the middle of a superstep.
  private static final long LATE_SUBMISSION_TIME = 7500 * MILLISECOND;

  /** A job, with its options and submission time. */
  private record Submission(Scenario.JobPlan plan, int priority, int maxWorkers, long time) {
    Submission(Scenario.JobPlan plan, int maxWorkers) {
      this(plan, /* priority= */ 0, maxWorkers, 2 * SECOND);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void suspendedJobFreesItsWorkersAndSurvivesRestartWithFewer(int checkpointInterval) {
    Scenario.JobPlan plan =
        Scenario.JobPlan.createDefault(WORKLOAD, checkpointInterval).withMinSuperstepMillis(200);
    Cluster cluster =
        runJobs(
            List.of(new Submission(plan, 0), new Submission(SHORT_JOB, 0)),
            new Step(hasSuperstep(0, 5), each -> each.jobs.getFirst().requestSuspension()),
            new Step(hasState(1, JobState.COMPLETED), _ -> {}),
            new Step(
                each -> each.queue.getTime() > 20 * SECOND,
                each -> {
                  assertThat(getStatus(each, 0).getErrorCode()).isEqualTo(ErrorCode.SUSPENDED);
                  assertThat(getLeader(each).listWorkers())
                      .map(WorkerStatus::getMetrics)
                      .allMatch(used -> used.getNativeMemoryBytes() + used.getLogBytes() == 0);
                  each.workers.forEach(WorkerNode::killProcess);
                  each.log.electLeader();
                  each.addWorker();
                }),
            new Step(
                each -> each.queue.getTime() > 60 * SECOND,
                each -> {
                  assertThat(getStatus(each, 0).getErrorCode()).isEqualTo(ErrorCode.SUSPENDED);
                  each.jobs.getFirst().requestResumption();
                }));

    assertCompletionWithoutRedo(cluster);
    assertThat(getStatus(cluster, 0).getEventTotals().getSuperstepMs()).isLessThan(10_000);
  }

  @Test
  void jobThatIsSuspendedInTheQueueStartsOnlyAfterItsResumption() {
    Cluster cluster =
        runJobs(
            List.of(new Submission(SHORT_JOB, 0), new Submission(SHORT_JOB, 0)),
            new Step(hasSuperstep(0, 1), each -> each.jobs.get(1).requestSuspension()),
            new Step(hasState(0, JobState.COMPLETED), each -> each.log.electLeader()),
            new Step(
                each -> each.queue.getTime() > 30 * SECOND,
                each -> {
                  assertThat(getStatus(each, 1).getErrorCode()).isEqualTo(ErrorCode.SUSPENDED);
                  assertThat(each.log.takeSnapshot().getJobs(1).hasClaim()).isFalse();
                  each.jobs.get(1).requestResumption();
                }));

    assertCompletionWithoutRedo(cluster);
  }

  @Test
  void suspendedJobWithLostPartitionsKeepsItsSurvivorsUntilItCanCheckpoint() {
    Cluster cluster =
        runJobs(
            List.of(new Submission(SHORT_JOB.withMinWorkers(4), 0), new Submission(LONG_JOB, 0)),
            new Step(hasSuperstep(0, 5), each -> each.workers.getFirst().killProcess()),
            new Step(hasState(0, JobState.PAUSED), each -> each.jobs.get(0).requestSuspension()),
            new Step(
                hasSuperstep(1, 3),
                each -> {
                  assertThat(getStatus(each, 0).getReason()).contains("stay on the workers");
                  each.addWorker();
                }),
            new Step(
                each -> each.getEventCount("UNLOAD_PARTITIONS") == 1,
                each -> assertThat(getStatus(each, 1).getSuperstep()).isLessThan(8)),
            new Step(
                hasState(1, JobState.COMPLETED), each -> each.jobs.get(0).requestResumption()));

    assertThat(cluster.eventCounts).containsEntry("COMPLETED", 2).containsEntry("recovery", 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void jobWhoseOutputIsAbsentUnloadsAfterCheckpoint(int checkpointInterval) {
    String output = "mem:/output-0";
    Cluster cluster =
        runJobs(
            List.of(
                new Submission(Scenario.JobPlan.createDefault(WORKLOAD, checkpointInterval), 0),
                new Submission(LONG_JOB, 0)),
            new Step(
                hasSuperstep(0, 1),
                each -> {
                  var files = each.storage.mountPointFiles;
                  assertThatCode(() -> files.writeFile(output + "/NOT_MOUNTED", new byte[0]))
                      .doesNotThrowAnyException();
                  each.storage.isUnmounted =
                      (host, location) -> host == 0 && location.startsWith(output);
                  IOException error = new NoSuchFileException(output);
                  each.storage.errorInjector =
                      location -> Optional.of(error).filter(_ -> location.startsWith(output));
                }),
            new Step(
                each -> each.queue.getTime() > 12 * SECOND,
                each -> {
                  assertThat(getStatus(each, 0).getErrorCode())
                      .isEqualTo(ErrorCode.OUTPUT_UNAVAILABLE);
                  each.jobs.get(0).requestSuspension();
                }),
            new Step(
                each -> getStatus(each, 0).getReason().equals("suspended by a client"),
                each -> {
                  each.storage.isUnmounted = (_, _) -> false;
                  each.storage.errorInjector = _ -> Optional.empty();
                  each.jobs.get(0).requestResumption();
                }));

    assertCompletionWithoutRedo(cluster);
  }

  @Test
  void higherPriorityStartsWithinOneSuperstepAndOneCheckpoint() {
    AtomicInteger superstep = new AtomicInteger();
    Cluster cluster =
        runJobs(
            List.of(
                new Submission(LONG_JOB, 0), new Submission(SHORT_JOB, 1, 0, LATE_SUBMISSION_TIME)),
            new Step(_ -> true, each -> superstep.set(getStatus(each, 0).getSuperstep())),
            new Step(
                hasState(1, JobState.RUNNING),
                each -> {
                  JobStatus preempted = getStatus(each, 0);
                  assertThat(preempted.getErrorCode()).isEqualTo(ErrorCode.PREEMPTED);
                  assertThat(preempted.getCheckpointSuperstep()).isEqualTo(superstep.get() + 1);
                  each.log.electLeader();
                }),
            new Step(
                hasState(1, JobState.COMPLETED),
                each ->
                    assertThat(getStatus(each, 0).getSuperstep()).isEqualTo(superstep.get() + 1)));

    assertCompletionWithoutRedo(cluster);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void importYieldsBetweenTasksAndRepeatsNone(int delaySeconds) {
    List<Integer> taskCounts = new ArrayList<>();
    for (int priority : List.of(0, 1)) {
      AtomicInteger taskCount = new AtomicInteger();
      AtomicInteger earlierTaskCount = new AtomicInteger();
      runJobs(
          each -> {
            each.splitImportTasks();
            each.taskListener =
                _ -> {
                  taskCount.incrementAndGet();
                  each.getComputingWorker().process.delayResult(SECOND);
                };
          },
          List.of(
              new Submission(SHORT_JOB, 0),
              new Submission(SHORT_JOB, priority, 0, LATE_SUBMISSION_TIME + delaySeconds * SECOND)),
          new Step(_ -> true, _ -> earlierTaskCount.set(taskCount.get())),
          new Step(
              hasState(1, JobState.LOADING),
              _ -> assertThat(taskCount.get() == earlierTaskCount.get()).isEqualTo(priority == 1)),
          new Step(
              hasState(1, JobState.COMPLETED),
              each ->
                  assertThat(getStatus(each, 0).getStageName().isEmpty())
                      .isEqualTo(priority == 0)));
      taskCounts.add(taskCount.get());
    }

    assertThat(taskCounts.getLast()).isEqualTo(taskCounts.getFirst());
  }

  /** The third job reads the second one's output, so the second one preempts the first. */
  @Test
  void readerWaitsForItsWriterAndLendsItItsPriority() {
    JobSpec.Builder reader = JobSpec.newBuilder().setOutputLocation("mem:/output-2").setPriority(5);
    reader.getImportGraphBuilder().setLocation("mem:/output-1");
    Cluster cluster =
        runJobs(
            List.of(new Submission(LONG_JOB, 0), new Submission(SHORT_JOB, 0)),
            new Step(
                hasSuperstep(0, 2),
                each -> {
                  var _ = getLeader(each).submitJob(reader.build());
                }),
            new Step(
                hasSuperstep(1, 3),
                each -> {
                  assertThat(getStatus(each, 0).getErrorCode()).isEqualTo(ErrorCode.PREEMPTED);
                  each.jobs.get(1).requestSuspension();
                }),
            new Step(
                hasSuperstep(0, 10),
                each -> {
                  assertThat(getStatus(each, 2).getState()).isEqualTo(JobState.QUEUED);
                  assertThat(getStatus(each, 2).getReason()).startsWith("waiting for job-2");
                  var _ = getLeader(each).cancelJob(getStatus(each, 2).getId());
                  each.jobs.get(1).requestResumption();
                }));

    assertCompletionWithoutRedo(cluster);
  }

  @Test
  void higherPriorityDoesNotWaitForCheckpointThatStorageRefuses() {
    Cluster cluster =
        runJobs(
            each ->
                each.storage.requestListener =
                    (_, location) -> {
                      if (location.contains("/checkpoint-") && !each.jobs.get(1).hasEnded()) {
                        each.storage.startOutage(1, 1);
                      }
                    },
            List.of(
                new Submission(LONG_JOB, 0), new Submission(SHORT_JOB, 1, 0, LATE_SUBMISSION_TIME)),
            new Step(
                hasState(1, JobState.COMPLETED),
                each -> assertThat(getStatus(each, 0).getCheckpointSuperstep()).isEqualTo(-1)));

    assertCompletionWithoutRedo(cluster);
  }

  /** The other job has started later epochs, so its workers would drop the older epoch's frames. */
  @Test
  void unlimitedJobRunsBesideLimitedOnesAndThenGetsTheirWorkers() {
    Scenario.JobPlan movingJob =
        Scenario.JobPlan.createDefault(WORKLOAD, 2).withMinSuperstepMillis(1000);
    Cluster cluster =
        runJobs(
            List.of(new Submission(SHORT_JOB, 2), new Submission(movingJob, 0)),
            new Step(
                hasSuperstep(1, 0),
                each -> {
                  assertThat(getOwners(each, 0))
                      .hasSize(2)
                      .doesNotContainAnyElementsOf(getOwners(each, 1));
                  each.workers.stream()
                      .filter(worker -> getOwners(each, 0).contains(worker.getId()))
                      .forEach(WorkerNode::resetConnection);
                }));

    assertCompletionWithoutRedo(cluster);
    assertThat(getOwners(cluster, 1)).hasSize(4);
  }

  /** That worker has seen a later epoch, and rejoins when the first job has all the others. */
  @Test
  void unlimitedJobGetsEvictedWorkerOfEndedJob() {
    Scenario.JobPlan movingJob =
        Scenario.JobPlan.createDefault(WORKLOAD, 2).withMinSuperstepMillis(2000);
    List<WorkerNode> owners = new ArrayList<>();
    Cluster cluster =
        runJobs(
            List.of(new Submission(LONG_JOB, 2), new Submission(movingJob, 0)),
            new Step(
                hasSuperstep(1, 0),
                each -> {
                  each.workers.stream()
                      .filter(worker -> getOwners(each, 0).contains(worker.getId()))
                      .forEach(owners::add);
                  owners.getFirst().killProcess();
                }),
            new Step(
                each -> each.getEventCount("completed recovery") == 1,
                _ -> owners.getLast().process.pauseProcess(10 * SECOND)),
            new Step(hasState(0, JobState.PAUSED), each -> each.jobs.get(0).requestCancellation()));

    assertThat(getOwners(cluster, 1)).hasSize(3);
  }

  @Test
  void lossInOneJobDoesNotDisturbAnotherAndGetsFreeWorker() {
    AtomicLong epoch = new AtomicLong();
    Cluster cluster =
        runJobs(
            List.of(new Submission(SHORT_JOB, 1), new Submission(LONG_JOB, 2)),
            new Step(
                hasSuperstep(1, 1),
                each -> {
                  epoch.set(each.log.takeSnapshot().getJobs(1).getEpoch());
                  each.workers.stream()
                      .filter(worker -> getOwners(each, 0).contains(worker.getId()))
                      .forEach(WorkerNode::killProcess);
                }));

    assertThat(cluster.eventCounts).containsEntry("COMPLETED", 2).containsEntry("recovery", 1);
    assertThat(cluster.log.takeSnapshot().getJobs(1).getEpoch()).isEqualTo(epoch.get());
    assertThat(getStatus(cluster, 1).getEventTotals().getLostWorkerCount()).isZero();
  }

  @Test
  void preemptedJobContinuesOnTheWorkersThatHigherPriorityLeaves() {
    Cluster cluster =
        runJobs(
            List.of(
                new Submission(LONG_JOB, 0), new Submission(SHORT_JOB, 1, 1, LATE_SUBMISSION_TIME)),
            new Step(
                hasSuperstep(1, 10),
                each -> {
                  assertThat(getStatus(each, 0).getState()).isEqualTo(JobState.RUNNING);
                  assertThat(getOwners(each, 0)).hasSize(3);
                }));

    assertCompletionWithoutRedo(cluster);
  }

  @Test
  void holdSavesRunningJobAndTheOneThatItHasOvertaken() {
    Cluster cluster =
        runJobs(
            List.of(new Submission(SHORT_JOB.withMinWorkers(4), 0), new Submission(LONG_JOB, 0)),
            new Step(hasSuperstep(0, 5), each -> each.workers.getFirst().killProcess()),
            new Step(hasSuperstep(1, 3), Cluster::addWorker),
            new Step(
                each -> getStatus(each, 0).getErrorCode() == ErrorCode.WAITING_FOR_JOB, _ -> {}),
            new Step(
                each -> getLeader(each).holdJobs(),
                each ->
                    assertThat(getLeader(each).listJobs())
                        .allMatch(job -> job.getCheckpointSuperstep() == job.getSuperstep())
                        .allMatch(job -> job.getSuperstep() < 10)));

    assertThat(cluster.eventCounts)
        .containsEntry("COMPLETED", 2)
        .containsEntry("completed recovery", 1);
  }

  @Test
  void workersReturnToTheInterruptedJobAfterDrainsOfTwoOthers() {
    runJobs(
        List.of(
            new Submission(LONG_JOB.withMinWorkers(4), 0),
            new Submission(SHORT_JOB.withMinWorkers(3), 0),
            new Submission(SHORT_JOB.withMinWorkers(2), 0),
            new Submission(SHORT_JOB, 0)),
        new Step(hasSuperstep(0, 3), each -> each.workers.get(0).killProcess()),
        new Step(hasSuperstep(1, 3), each -> each.workers.get(1).killProcess()),
        new Step(hasSuperstep(2, 3), each -> each.workers.get(2).killProcess()),
        new Step(hasSuperstep(3, 1), each -> IntStream.range(0, 4).forEach(_ -> each.addWorker())),
        new Step(
            hasSuperstep(0, 6),
            each -> {
              var _ = getLeader(each).drainWorker(each.workers.get(3).getId());
            }),
        new Step(each -> getStatus(each, 0).getReason().startsWith("waiting for job-3"), _ -> {}),
        new Step(
            hasState(0, JobState.COMPLETED),
            each ->
                assertThat(getLeader(each).listJobs().subList(1, 3))
                    .allMatch(job -> job.getSuperstep() < 10)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void limitedJobLeavesFullOwnerForLargerWorker(boolean isDiskFull) {
    Cluster cluster =
        runJobs(
            List.of(new Submission(SHORT_JOB, 1), new Submission(SHORT_JOB, 0, 1, 3 * SECOND)),
            new Step(
                hasSuperstep(0, 8),
                each -> {
                  each.spillCapacityBytes = 16 * Scenario.AMPLE_MEMORY_BYTES;
                  each.addWorker();
                  WorkerNode owner = findOwner(each, 0);
                  if (isDiskFull) {
                    owner.fillSpillDisk(200 * SECOND);
                    each.queue.scheduleEvent(
                        45 * SECOND, () -> each.exhaustedMembers.add(owner.incarnation));
                    return;
                  }
                  each.computeListener =
                      _ -> {
                        if (!each.getComputingWorker().equals(each.workers.getLast())
                            && getOwners(each, 0).contains(each.getComputingWorker().getId())) {
                          each.queue.scheduleEvent(0, each.getComputingWorker()::useSpillReserve);
                        }
                      };
                }),
            new Step(
                hasState(0, JobState.COMPLETED),
                each -> {
                  assertThat(each.queue.getTime()).isLessThan(90 * SECOND);
                  assertThat(getOwners(each, 0)).containsExactly(each.workers.getLast().getId());
                }));

    assertThat(cluster.eventCounts).containsEntry("COMPLETED", 2);
    assertThat(cluster.getEventCount("RESET_WORKER")).isEqualTo(isDiskFull ? 1 : 0);
  }

  @Test
  void limitedJobKeepsFaultyWorkerUntilAnotherIsFree() {
    Cluster cluster =
        runJobs(
            List.of(
                new Submission(LONG_JOB.withMinSuperstepMillis(4000), 3),
                new Submission(SHORT_JOB, 1)),
            new Step(hasSuperstep(1, 3), each -> injectStaleOutput(each, 1)),
            new Step(
                each -> getStatus(each, 0).getState() == JobState.WRITING_OUTPUT,
                each -> {
                  assertThat(getStatus(each, 1).getState()).isEqualTo(JobState.PAUSED);
                  assertThat(each.evictionCauses).isEmpty();
                }));

    assertThat(cluster.eventCounts).containsEntry("COMPLETED", 2);
    assertThat(cluster.evictionCauses).hasSize(1);
  }

  @Test
  void limitedJobPreemptsForReplacementOfFaultyWorker() {
    Cluster cluster =
        runJobs(
            List.of(
                new Submission(LONG_JOB.withMinSuperstepMillis(7000), 3),
                new Submission(SHORT_JOB, 1, 1, LATE_SUBMISSION_TIME)),
            new Step(hasSuperstep(1, 3), each -> injectStaleOutput(each, 1)),
            new Step(
                hasState(1, JobState.COMPLETED),
                each -> assertThat(getStatus(each, 0).getSuperstep()).isLessThan(10)));

    assertThat(cluster.eventCounts).containsEntry("COMPLETED", 2);
    assertThat(cluster.evictionCauses).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void limitedJobLeavesWorkerThatReceivesNoLargeMessage(boolean hasFreeWorker) {
    Cluster cluster =
        runJobs(
            each -> each.expectedEvictionCause = "no large messages",
            List.of(
                new Submission(LONG_JOB.withMinSuperstepMillis(6000), hasFreeWorker ? 2 : 3),
                new Submission(SHORT_JOB, 0, 1, LATE_SUBMISSION_TIME)),
            new Step(
                each -> !listAllocatedWorkers(each, 1).isEmpty(),
                each -> listAllocatedWorkers(each, 1).getFirst().dropsLargeMessages = true),
            new Step(
                each -> each.queue.getTime() > 90 * SECOND,
                each -> {
                  assertThat(each.getEventCount("START_LINK_QUARANTINE")).isOne();
                  assertThat(getStatus(each, 0).getState()).isEqualTo(JobState.RUNNING);
                  assertThat(getStatus(each, 1).getState())
                      .isEqualTo(hasFreeWorker ? JobState.COMPLETED : JobState.PAUSED);
                  assertThat(getStatus(each, 1).getReason().contains("on the blocklist"))
                      .isEqualTo(!hasFreeWorker);
                }),
            new Step(
                hasState(1, JobState.COMPLETED),
                each -> each.workers.forEach(worker -> worker.dropsLargeMessages = false)));

    assertThat(cluster.eventCounts).containsEntry("COMPLETED", 2);
  }

  /** A job without a log cannot end its epoch for the exchange, which must not block the queue. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void runningJobExchangesBlockedWorkerWithoutShards(int checkpointInterval) {
    Scenario.JobPlan plan =
        Scenario.JobPlan.createDefault(WORKLOAD, checkpointInterval).withMinSuperstepMillis(5000);
    List<WorkerNode> faultyWorkers = new ArrayList<>();
    Cluster cluster =
        runJobs(
            each -> each.expectedEvictionCause = "no large messages",
            List.of(
                new Submission(LONG_JOB.withMinSuperstepMillis(4000), 2),
                new Submission(plan, 0, 2, LATE_SUBMISSION_TIME),
                new Submission(SHORT_JOB, 0, 1, 2 * LATE_SUBMISSION_TIME)),
            new Step(
                each -> listAllocatedWorkers(each, 1).size() == 2,
                each -> {
                  faultyWorkers.add(listAllocatedWorkers(each, 1).getFirst());
                  faultyWorkers.getFirst().dropsLargeMessages = true;
                }),
            new Step(
                hasSuperstep(1, 0),
                each -> assertThat(listAllocatedWorkers(each, 1)).containsAll(faultyWorkers)),
            new Step(
                each -> each.jobs.get(2).hasEnded(),
                each -> {
                  assertThat(getStatus(each, 1).getState()).isEqualTo(JobState.RUNNING);
                  assertThat(listAllocatedWorkers(each, 1)).hasSize(2);
                  assertThat(listAllocatedWorkers(each, 1).containsAll(faultyWorkers))
                      .isEqualTo(checkpointInterval == 0);
                  faultyWorkers.getFirst().dropsLargeMessages = false;
                }));

    assertThat(cluster.eventCounts).containsEntry("COMPLETED", 3);
  }

  @Test
  void blockedMasterDelaysNoConcurrentJob() {
    runJobs(
        List.of(new Submission(SHORT_JOB, 2), new Submission(SHORT_JOB, 2)),
        new Step(
            hasSuperstep(0, 3).and(hasSuperstep(1, 3)),
            each ->
                each.coordinators
                    .getFirst()
                    .process
                    .blockExecutor(ExecutorKind.COMPUTE, 30 * SECOND, List::of)),
        new Step(
            hasState(0, JobState.COMPLETED).or(hasState(1, JobState.COMPLETED)),
            each -> assertThat(each.queue.getTime()).isLessThan(20 * SECOND)));
  }

  private static void injectStaleOutput(Cluster cluster, int jobIndex) {
    int faultyHost = findOwner(cluster, jobIndex).host;
    cluster.expectedEvictionCause = "that the leader can";
    cluster.storage.hostErrorInjector =
        (host, location) ->
            Optional.of(location)
                .filter(_ -> host == faultyHost && location.contains("/output-" + jobIndex + "/"))
                .map(_ -> new FileSystemFaultException(location, 0, 0, "Stale file handle", null));
  }

  private static List<WorkerNode> listAllocatedWorkers(Cluster cluster, int jobIndex) {
    List<Long> incarnations =
        cluster.log.takeSnapshot().getAllocationsList().stream()
            .filter(each -> each.getJobId().equals(getStatus(cluster, jobIndex).getId()))
            .flatMap(each -> each.getIncarnationsList().stream())
            .toList();
    return cluster.workers.stream()
        .filter(worker -> incarnations.contains(worker.incarnation))
        .toList();
  }

  private static WorkerNode findOwner(Cluster cluster, int jobIndex) {
    return cluster.workers.stream()
        .filter(worker -> getOwners(cluster, jobIndex).contains(worker.getId()))
        .findFirst()
        .orElseThrow();
  }

  private static void assertCompletionWithoutRedo(Cluster cluster) {
    assertThat(cluster.eventCounts).containsEntry("COMPLETED", 2).doesNotContainKey("recovery");
    for (int index = 0; index < 2; index++) {
      JobStatus status = getStatusWithPartitions(cluster, index);
      assertThat(status.getPartitionsList())
          .allMatch(partition -> partition.getComputeCount() == status.getSuperstep() + 1);
    }
  }

  private static Predicate<Cluster> hasSuperstep(int jobIndex, int superstep) {
    return cluster -> getStatus(cluster, jobIndex).getSuperstep() >= superstep;
  }

  private static Predicate<Cluster> hasState(int jobIndex, JobState state) {
    return cluster -> getStatus(cluster, jobIndex).getState() == state;
  }

  private static Set<String> getOwners(Cluster cluster, int jobIndex) {
    return getStatusWithPartitions(cluster, jobIndex).getPartitionsList().stream()
        .map(PartitionStatus::getWorker)
        .collect(Collectors.toSet());
  }

  private static JobStatus getStatusWithPartitions(Cluster cluster, int jobIndex) {
    return getLeader(cluster).getJobStatus(getStatus(cluster, jobIndex).getId()).orElseThrow();
  }

  private static Cluster runJobs(List<Submission> submissions, Step... steps) {
    return runJobs(_ -> {}, submissions, steps);
  }

  private static Cluster runJobs(
      Consumer<Cluster> setup, List<Submission> submissions, Step... steps) {
    return PausedJobTest.runJobs(
        /* seed= */ 0,
        Scenario.createWithoutFaults(
            /* workerCount= */ 4,
            10 * MILLISECOND,
            Scenario.AMPLE_LOG_BYTES,
            submissions.stream().map(Submission::plan).toArray(Scenario.JobPlan[]::new)),
        cluster -> {
          cluster.specEditor =
              (spec, index) -> {
                Submission submission = submissions.get(index);
                spec.setPriority(submission.priority()).setMaxWorkers(submission.maxWorkers());
                cluster.submissionTimes.put(index, submission.time() + index);
              };
          setup.accept(cluster);
        },
        steps);
  }
}
