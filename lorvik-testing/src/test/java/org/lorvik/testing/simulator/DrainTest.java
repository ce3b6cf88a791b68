package org.lorvik.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.lorvik.testing.simulator.EventQueue.MILLISECOND;
import static org.lorvik.testing.simulator.EventQueue.SECOND;
import static org.lorvik.testing.simulator.FaultScripts.runAfterEvent;
import static org.lorvik.testing.simulator.FaultScripts.runOnceJobIsRunning;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.lorvik.engine.coordinator.Coordinator;
import org.lorvik.engine.job.CheckpointIntervals;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.proto.JobStatus;
import org.lorvik.engine.proto.RecoveryStrategy;
import org.lorvik.engine.proto.Routing;
import org.lorvik.engine.proto.WorkerStatus;

/** Drains workers of paused, overtaken and unlogged jobs, and workers that then rejoin. */
class DrainTest {
  private static final int WORKER_COUNT = 3;

  @ParameterizedTest
  @EnumSource(Workload.Program.class)
  void drainWithoutLogRecomputesNothing(Workload.Program program) {
    assertThat(runJobs(cluster -> stopWorker(cluster, 0, () -> {}), createJob(program, 0)))
        .containsKeys("move", "worker left")
        .containsEntry("full checkpoint", 1)
        .doesNotContainKey("recovery");
  }

  @Test
  void jobWithoutLogRecoversAfterDrain() {
    Consumer<Cluster> script =
        cluster -> stopWorker(cluster, 0, cluster.workers.get(1)::killProcess);
    assertThat(runJobs(script, createJob(Workload.Program.PAGERANK, 0)))
        .containsKeys("move", "recovery");
  }

  @Test
  void drainOutlastsEviction() {
    List<WorkerStatus> statuses = new ArrayList<>();
    Consumer<Cluster> script =
        cluster -> {
          WorkerNode worker = cluster.workers.getFirst();
          statuses.add(getStatus(cluster, worker));
          var _ = getLeader(cluster).drainWorker(worker.getId());
          cluster.countEvent(Fault.PAUSE_WORKER.name());
          cluster.queue.scheduleEvent(SECOND, () -> worker.process.pauseProcess(10 * SECOND));
          cluster.queue.scheduleEvent(15 * SECOND, () -> statuses.add(getStatus(cluster, worker)));
          cluster.queue.scheduleEvent(16 * SECOND, cluster::addWorker);
        };
    Scenario.JobPlan job = createJob(Workload.Program.PAGERANK, CheckpointIntervals.AUTOMATIC);
    runJobs(script, job, job.withMinWorkers(WORKER_COUNT + 1));
    assertThat(statuses.getLast().getInfo()).isNotEqualTo(statuses.getFirst().getInfo());
    assertThat(statuses.getLast().getDraining()).isTrue();
  }

  @Test
  void drainingWorkerShowsPartitionsOfOvertakenJob() {
    List<WorkerStatus> statuses = new ArrayList<>();
    Consumer<Cluster> script =
        cluster -> {
          WorkerNode worker = cluster.workers.getLast();
          cluster.workers.getFirst().killProcess();
          runAfterEvent(
              cluster,
              "ACTIVATE_JOB",
              () -> {
                var _ = getLeader(cluster).drainWorker(worker.getId());
                cluster.queue.scheduleEvent(SECOND, () -> statuses.add(getStatus(cluster, worker)));
                cluster.addWorker();
              });
        };
    Scenario.JobPlan job = createJob(Workload.Program.PAGERANK, CheckpointIntervals.AUTOMATIC);
    assertThat(runJobs(script, job.withMinWorkers(WORKER_COUNT), job)).containsKey("move");
    assertThat(statuses.getFirst().getShardsList()).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({"5, 0", "5, 1", "5, 2", "100, 0", "100, 2"})
  void drainMovesPartitionsOfOvertakenJob(int checkpointInterval, int addedWorkerCount) {
    List<JobStatus> statuses = new ArrayList<>();
    Consumer<Cluster> drain =
        cluster -> {
          IntStream.range(0, addedWorkerCount).forEach(_ -> cluster.addWorker());
          stopWorker(
              cluster,
              1,
              () ->
                  cluster.queue.scheduleEvent(
                      SECOND,
                      () -> {
                        statuses.addAll(getLeader(cluster).listJobs());
                        IntStream.range(addedWorkerCount, 2).forEach(_ -> cluster.addWorker());
                      }));
        };
    Consumer<Cluster> script =
        cluster -> {
          cluster.workers.getFirst().killProcess();
          runAfterEvent(
              cluster,
              "ACTIVATE_JOB",
              () -> cluster.queue.scheduleEvent(3 * SECOND, () -> drain.accept(cluster)));
        };
    Scenario.JobPlan job = createJob(Workload.Program.PAGERANK, checkpointInterval);
    assertThat(runJobs(script, job.withMinWorkers(WORKER_COUNT), job))
        .containsEntry("COMPLETED", 2)
        .containsEntry("recovery", 1);
    assertThat(statuses)
        .extracting(JobStatus::getState)
        .containsExactly(JobState.PAUSED, JobState.RUNNING);
    assertThat(statuses.getFirst().getEventTotals().getLostWorkerCount()).isOne();
  }

  @Test
  void preemptedJobResumesAfterLeaderChange() {
    List<JobStatus> earlyStatuses = new ArrayList<>();
    List<JobStatus> statuses = new ArrayList<>();
    Consumer<Cluster> changeLeader =
        cluster -> {
          cluster.log.electLeader();
          recordStatusesAtFirstCompletion(cluster, statuses);
          cluster.queue.scheduleEvent(
              4 * SECOND, () -> earlyStatuses.addAll(getLeader(cluster).listJobs()));
        };
    Consumer<Cluster> drain =
        cluster -> {
          cluster.addWorker();
          cluster.addWorker();
          var _ = getLeader(cluster).drainWorker(cluster.workers.get(1).getId());
          runAfterEvent(cluster, "ACTIVATE_JOB", () -> changeLeader.accept(cluster));
        };
    Consumer<Cluster> script =
        cluster -> {
          cluster.workers.getFirst().killProcess();
          runAfterEvent(
              cluster,
              "ACTIVATE_JOB",
              () -> cluster.queue.scheduleEvent(3 * SECOND, () -> drain.accept(cluster)));
        };
    Scenario.JobPlan job = createJob(Workload.Program.PAGERANK, 5);
    assertThat(runJobs(script, job.withMinWorkers(WORKER_COUNT), job))
        .containsEntry("COMPLETED", 2);
    assertThat(statuses)
        .extracting(status -> status.getState() == JobState.COMPLETED)
        .containsExactly(false, true);
    assertThat(earlyStatuses)
        .extracting(JobStatus::getState)
        .containsExactly(JobState.PAUSED, JobState.RUNNING);
  }

  private static void recordStatusesAtFirstCompletion(Cluster cluster, List<JobStatus> statuses) {
    CoordinatorNode leader = cluster.log.findLeader();
    List<JobStatus> jobs = leader == null ? List.of() : leader.coordinator.listJobs();
    if (jobs.stream().anyMatch(job -> job.getState() == JobState.COMPLETED)) {
      statuses.addAll(jobs);
    } else {
      cluster.queue.scheduleEvent(
          SECOND / 100, () -> recordStatusesAtFirstCompletion(cluster, statuses));
    }
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "5, false", "5, true", "100, false", "100, true"})
  void drainMovesPartitionsOfPausedJob(int checkpointInterval, boolean isPausedByCrash) {
    Consumer<Cluster> script =
        cluster -> {
          if (isPausedByCrash) {
            cluster.workers.getFirst().killProcess();
            drainPausedJob(cluster);
          } else {
            stopWorker(cluster, 0, () -> drainPausedJob(cluster));
          }
        };
    Scenario.JobPlan job = createJob(Workload.Program.PAGERANK, checkpointInterval);
    assertThat(runJobs(script, job.withMinWorkers(WORKER_COUNT)))
        .containsKeys("left while paused", "checked pause");
  }

  @ParameterizedTest
  @EnumSource(Workload.Program.class)
  void drainMovesPartitionsOfJobThatPausedDuringOutput(Workload.Program program) {
    Scenario.JobPlan job = createJob(program, 20).withMinWorkers(WORKER_COUNT);
    Consumer<Cluster> script =
        cluster ->
            SecondFaultTest.runWhen(
                cluster,
                status -> status.getState() == JobState.WRITING_OUTPUT,
                () -> {
                  cluster.workers.getFirst().killProcess();
                  drainPausedJob(cluster);
                });
    assertThat(runJobs(script, job)).containsKeys("left while paused", "checked pause");
  }

  @ParameterizedTest
  @EnumSource(Workload.Program.class)
  void drainWithoutLogMovesPartitionsDuringAbsenceOfOutput(Workload.Program program) {
    Consumer<Cluster> script =
        cluster -> {
          String output = getLeader(cluster).listJobs().getFirst().getSpec().getOutputLocation();
          var files = cluster.storage.mountPointFiles;
          assertThatCode(() -> files.writeFile(output + "/NOT_MOUNTED", new byte[0]))
              .doesNotThrowAnyException();
          cluster.storage.isUnmounted =
              (host, location) -> host == 0 && location.startsWith(output);
          IOException error = new NoSuchFileException(output);
          cluster.storage.errorInjector =
              location -> Optional.of(error).filter(_ -> location.startsWith(output));
          Runnable mountShare =
              () -> {
                cluster.storage.isUnmounted = (_, _) -> false;
                cluster.storage.errorInjector = _ -> Optional.empty();
              };
          SecondFaultTest.runWhen(
              cluster,
              status -> status.getState() == JobState.PAUSED,
              () -> cluster.queue.scheduleEvent(SECOND, () -> stopWorker(cluster, 0, mountShare)));
        };
    assertThat(runJobs(script, createJob(program, 0)))
        .containsKeys("move", "worker left")
        .doesNotContainKey("recovery");
  }

  /** See journal/bugs/pause-hides-recovery-reason.md. */
  @Test
  void pausedJobShowsWhyAWorkerGivesUpItsRecovery() {
    Consumer<Cluster> script =
        cluster -> {
          cluster.workers.getFirst().killProcess();
          cluster.computeListener =
              _ -> {
                if (cluster.getEventCount("recovery") == 1) {
                  cluster.countEvent(Fault.FAIL_ALLOCATION.name());
                  cluster.queue.scheduleEvent(0, cluster.workers.get(2)::useSpillReserve);
                }
              };
          SecondFaultTest.runWhen(
              cluster,
              status -> status.getState() == JobState.PAUSED,
              () -> stopWorker(cluster, 1, cluster::addWorker));
          cluster.queue.scheduleEvent(30 * SECOND, cluster::addWorker);
        };
    assertThat(
            runJobs(
                /* workerCount= */ 4,
                script,
                createJob(Workload.Program.PAGERANK, 100).withMinWorkers(4)))
        .containsKey("revoked shard");
  }

  /** Stops the second worker once the job is paused, and adds two workers 30 s later. */
  private static void drainPausedJob(Cluster cluster) {
    SecondFaultTest.runWhen(
        cluster,
        status -> status.getState() == JobState.PAUSED,
        () -> {
          stopWorker(cluster, 1, () -> {});
          cluster.queue.scheduleEvent(
              30 * SECOND,
              () -> {
                cluster.checkPause("1 workers are alive");
                if (getLeader(cluster).listWorkers().stream()
                    .noneMatch(
                        status ->
                            status.getInfo().getId().equals(cluster.workers.get(1).getId()))) {
                  cluster.countEvent("left while paused");
                }
                cluster.addWorker();
                cluster.addWorker();
              });
        });
  }

  private static Coordinator getLeader(Cluster cluster) {
    return Objects.requireNonNull(cluster.log.findLeader()).coordinator;
  }

  private static WorkerStatus getStatus(Cluster cluster, WorkerNode worker) {
    return getLeader(cluster).listWorkers().stream()
        .filter(status -> status.getInfo().getId().equals(worker.getId()))
        .findFirst()
        .orElseThrow();
  }

  private static void stopWorker(Cluster cluster, int index, Runnable onExited) {
    WorkerNode worker = cluster.workers.get(index);
    worker.leaveCluster(
        25 * SECOND,
        () -> {
          worker.killProcess();
          onExited.run();
        });
  }

  private static Scenario.JobPlan createJob(Workload.Program program, int checkpointInterval) {
    return new Scenario.JobPlan(
        new Workload(program, Workload.MEDIUM_GRAPH),
        Scenario.Defect.NONE,
        checkpointInterval,
        /* minWorkers= */ 1,
        /* minSuperstepMillis= */ 500,
        RecoveryStrategy.PLANNED,
        Routing.DIRECT);
  }

  private static Map<String, Integer> runJobs(Consumer<Cluster> script, Scenario.JobPlan... jobs) {
    return runJobs(WORKER_COUNT, script, jobs);
  }

  private static Map<String, Integer> runJobs(
      int workerCount, Consumer<Cluster> script, Scenario.JobPlan... jobs) {
    Cluster result =
        Simulation.runScenario(
            new EventQueue(0, false),
            Scenario.createWithoutFaults(
                workerCount, 20 * MILLISECOND, Scenario.AMPLE_LOG_BYTES, jobs),
            cluster -> {
              cluster.submitsInOrder = true;
              runOnceJobIsRunning(cluster, script);
            });
    assertThat(result.eventCounts).containsKey("COMPLETED");
    return result.eventCounts;
  }
}
