package org.lorvik.engine.coordinator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.lorvik.engine.job.Failures;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.proto.GraphRequirements;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.proto.RunTask;
import org.lorvik.engine.proto.Stage;
import org.lorvik.engine.proto.StagePlan;
import org.lorvik.engine.proto.TaskResult;
import org.lorvik.engine.proto.WorkerInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the stages that generate, import or prepare a graph, and repeats the tasks that are lost.
 */
final class StageDriver {
  private static final Logger LOGGER = LoggerFactory.getLogger(StageDriver.class);
  private static final int PLANNING_TASK = -1;
  private static final int MAX_RESTART_COUNT = 2;

  /**
   * After this many restarts, temporary files go to storage, where no loss of a worker affects
   * them.
   */
  private static final int MAX_LOCAL_RESTART_COUNT = 2;

  /** Local files need a connection between each pair of workers. */
  private static final int MAX_CONNECTIONS_PER_HOST = 8192;

  // The rest of a worker's memory is for its JVM and for estimates that are too low.
  private static final double TASK_MEMORY_FRACTION = 0.7;

  private record Attempt(int taskIndex, long incarnation, long connectionId) {}

  private final ActiveJob job;
  private final GraphRequirements requirements;
  private final TaskQueue waitingTasks = new TaskQueue();
  private final Map<String, Attempt> attempts = new LinkedHashMap<>();

  // These occupy their threads and memory until they end, but their results are ignored.
  private final Set<String> cancelledAttemptNames = new HashSet<>();
  private final StageResults results = new StageResults();
  private final Map<Integer, Integer> failureCounts = new HashMap<>();
  private final Map<Integer, Integer> exitCounts = new HashMap<>();
  private final List<Attempt> lostAttempts = new ArrayList<>();
  // Not replicated: a power loss also ends the leadership, and so never counts toward the limit.
  private int restartCount;
  private long stageNumber;
  private long planningNumber;
  private long stageStartMillis;
  private long planningStartMillis;
  private long membershipVersion = -1;
  private boolean hasNewWork;
  private boolean isStageFinished;
  private String pauseReason = "";

  StageDriver(ActiveJob job, GraphRequirements requirements) {
    this.job = job;
    this.requirements = requirements;
    beginStage();
  }

  int getCompletedTaskCount() {
    return results.getCount();
  }

  boolean hasRunningAttempt() {
    return attempts.values().stream().anyMatch(this::isRunning);
  }

  void advanceStages() {
    if (job.lacksMemory()) {
      return;
    }
    if (membershipVersion != job.membership.getVersion()) {
      membershipVersion = job.membership.getVersion();
      requeueLostAttempts();
      recoverLostFiles();
    }
    if (hasNewWork
        && job.membership.areAllConnected()
        && exitCounts.values().stream().noneMatch(job.membership::shouldDelayAttempt)) {
      hasNewWork = false;
      startAttempts();
    }
    if (attempts.isEmpty() && !hasNewWork && !waitingTasks.isEmpty()) {
      job.proposeState(JobState.PAUSED, "every live worker is draining");
    } else {
      job.proposeState(pauseReason.isEmpty() ? JobState.LOADING : JobState.PAUSED, pauseReason);
    }
  }

  void handleResult(TaskResult result) {
    Attempt attempt = attempts.remove(result.getAttemptName());
    if (attempt == null) {
      return;
    }
    hasNewWork = true;
    if (cancelledAttemptNames.remove(result.getAttemptName())) {
      return;
    }
    if (result.hasFailure()) {
      handleFailure(attempt.taskIndex(), result.getFailure());
      return;
    }
    pauseReason = "";
    results.addResult(attempt.taskIndex(), attempt.incarnation(), result);
    if (result.hasPlan()) {
      followPlan(result.getPlan());
    } else {
      waitingTasks.recordCompletion(attempt.taskIndex(), attempt.incarnation());
      enqueuePlanningIfDone();
    }
  }

  private void beginStage() {
    stageStartMillis = job.context.getNowMillis();
    isStageFinished = false;
    // A holder may have been lost while the stage was proposed.
    membershipVersion = -1;
    waitingTasks.startStage(getStage());
    enqueuePlanningIfDone();
    hasNewWork = true;
  }

  private Stage getStage() {
    return job.data.getStage();
  }

  private void enqueuePlanningIfDone() {
    if (hasAllResults()) {
      planningStartMillis = job.context.getNowMillis();
      waitingTasks.addLastTask(PLANNING_TASK);
    }
  }

  private boolean hasAllResults() {
    return results.getCount() == getStage().getTaskCount();
  }

  /** Repeats the tasks of this stage whose files are lost, or restarts if earlier files are. */
  private void recoverLostFiles() {
    if (isStageFinished) {
      return;
    }
    List<Integer> lostTasks = results.removeLostResults(job.membership::isLive);
    if (!lostTasks.isEmpty()) {
      lostTasks.forEach(waitingTasks::addFirstTask);
      planningNumber++;
      waitingTasks.removeTask(PLANNING_TASK);
      cancelAttempts(attempt -> attempt.taskIndex() == PLANNING_TASK);
    }
    if (!hasAllResults()
        && !getStage().getHolderIncarnationsList().stream().allMatch(job.membership::isLive)) {
      restartStages(
          StageResults.getRestartStage(getStage()), "a worker with temporary files was lost");
    }
  }

  private void restartStages(Stage first, String cause) {
    LOGGER.warn(
        "job={} stage='{}' restarts at stage '{}': {}",
        job.data.getId(),
        getStage().getName(),
        first.getName(),
        cause);
    proposeStage(first.toBuilder().setRestartCount(getStage().getRestartCount() + 1).build());
  }

  private void cancelAttempts(Predicate<Attempt> isSelected) {
    attempts.forEach(
        (name, attempt) -> {
          if (isSelected.test(attempt) && cancelledAttemptNames.add(name)) {
            job.membership.sendMessage(
                attempt.incarnation(), job.createMessage().setCancelAttempt(name).build());
          }
        });
  }

  private void followPlan(StagePlan plan) {
    LOGGER.info(
        "job={} stage='{}' task_count={} tasks_ms={} planning_ms={}",
        job.data.getId(),
        getStage().getName(),
        getStage().getTaskCount(),
        planningStartMillis - stageStartMillis,
        job.context.getNowMillis() - planningStartMillis);
    isStageFinished = true;
    if (plan.hasStage()) {
      proposeStage(results.linkStage(getStage(), plan.getStage()));
    } else if (plan.hasGraph()) {
      job.proposeCommand(Command.newBuilder().setSetGraph(plan.getGraph()), this::deleteRuns);
    } else {
      job.decideOutcome(JobState.COMPLETED, "", plan.getOutput());
    }
  }

  /** No leader repeats a stage once the graph is committed. */
  private void deleteRuns() {
    String directory = job.getLocations().getShuffleDirectory();
    job.context.runCleanup(
        () -> {
          job.context.storage.deleteRecursively(directory);
          return true;
        });
  }

  private void proposeStage(Stage stage) {
    stageNumber++;
    isStageFinished = true;
    waitingTasks.startStage(Stage.getDefaultInstance());
    cancelAttempts(_ -> true);
    results.clearResults();
    failureCounts.clear();
    exitCounts.clear();
    job.proposeCommand(Command.newBuilder().setStartStage(stage), this::beginStage);
  }

  private void handleFailure(int taskIndex, Failure failure) {
    int failureCount = failureCounts.merge(taskIndex, 1, Integer::sum);
    if (Failures.shouldRetry(failure, failureCount)) {
      if (failureCount >= Failures.DAMAGE_ATTEMPT_COUNT && pauseReason.isEmpty()) {
        pauseReason = "storage is unavailable: " + failure.getMessage();
      }
      long failedStageNumber = stageNumber;
      long failedPlanningNumber = planningNumber;
      job.context.scheduleCallback(
          Failures.getRetryDelayMillis(failureCount, taskIndex),
          () -> {
            if (stageNumber == failedStageNumber
                && (taskIndex != PLANNING_TASK || planningNumber == failedPlanningNumber)) {
              waitingTasks.addLastTask(taskIndex);
              hasNewWork = true;
            }
          });
    } else if (failure.getKind() == Failure.Kind.DAMAGED_FILE && restartCount < MAX_RESTART_COUNT) {
      // Temporary files do not survive a power loss, but the input does.
      restartCount++;
      restartStages(Stage.getDefaultInstance(), failure.getMessage());
    } else if (failure.getKind() == Failure.Kind.LOCAL_FILE_UNAVAILABLE) {
      restartStages(StageResults.getRestartStage(getStage()), failure.getMessage());
    } else if (failure.getKind() == Failure.Kind.MEMORY_LIMIT && job.getOtherJobsBytes() > 0) {
      waitingTasks.addLastTask(taskIndex);
      job.pauseForMemory(failure.getMessage());
    } else {
      job.failJob(failure.getMessage());
    }
  }

  private void requeueLostAttempts() {
    hasNewWork = true;
    for (Map.Entry<String, Attempt> entry : List.copyOf(attempts.entrySet())) {
      Attempt attempt = entry.getValue();
      if (!isRunning(attempt)) {
        attempts.remove(entry.getKey());
        if (!cancelledAttemptNames.remove(entry.getKey())) {
          waitingTasks.addFirstTask(attempt.taskIndex());
          lostAttempts.add(attempt);
        }
      }
    }
    lostAttempts.removeIf(this::countExit);
  }

  private boolean isRunning(Attempt attempt) {
    return job.membership.getConnectionId(attempt.incarnation()) == attempt.connectionId();
  }

  /** Counts an attempt whose worker has exited. Returns false while that is still unknown. */
  private boolean countExit(Attempt attempt) {
    if (job.membership.isLive(attempt.incarnation())) {
      return job.membership.isConnected(attempt.incarnation());
    }
    if (job.membership.hasExited(attempt.incarnation())
        && exitCounts.merge(attempt.taskIndex(), 1, Integer::sum) == Membership.MAX_EXIT_COUNT) {
      job.failJob(
          "%d worker processes in a row exited while they ran task %d of stage '%s'"
              .formatted(Membership.MAX_EXIT_COUNT, attempt.taskIndex(), getStage().getName()));
    }
    return true;
  }

  /** Gives each worker up to one task per thread, in rounds, so that few tasks spread widely. */
  private void startAttempts() {
    List<WorkerInfo> workers = job.membership.getUsableWorkers();
    if (workers.isEmpty() || waitingTasks.isEmpty()) {
      return;
    }
    Map<Long, Integer> runningCounts = new HashMap<>();
    attempts
        .values()
        .forEach(attempt -> runningCounts.merge(attempt.incarnation(), 1, Integer::sum));
    RunTask template = createTaskTemplate(workers);
    int maxThreadCount = workers.stream().mapToInt(WorkerInfo::getThreadCount).max().orElseThrow();
    for (boolean requiresAffinity : List.of(true, false)) {
      for (int round = 0; round < maxThreadCount; round++) {
        for (WorkerInfo worker : workers) {
          long incarnation = worker.getIncarnation();
          if (round < worker.getThreadCount()
              && round == runningCounts.getOrDefault(incarnation, 0)) {
            waitingTasks
                .takeTask(incarnation, requiresAffinity)
                .ifPresent(
                    taskIndex -> {
                      startAttempt(incarnation, template, taskIndex);
                      runningCounts.merge(incarnation, 1, Integer::sum);
                    });
          }
        }
      }
    }
  }

  private void startAttempt(long incarnation, RunTask template, int taskIndex) {
    String name = Long.toHexString(job.context.scheduler.nextRandomLong());
    attempts.put(
        name, new Attempt(taskIndex, incarnation, job.membership.getConnectionId(incarnation)));
    RunTask.Builder task = template.toBuilder().setAttemptName(name).setTaskIndex(taskIndex);
    if (taskIndex == PLANNING_TASK) {
      task.addAllResults(results.listResults());
    }
    job.membership.sendMessage(incarnation, job.createMessage().setRunTask(task).build());
  }

  private RunTask createTaskTemplate(List<WorkerInfo> workers) {
    long bytesPerThread =
        workers.stream()
            .mapToLong(
                worker ->
                    (worker.getMemoryBytes() - job.getOtherJobsBytes(worker))
                        / worker.getThreadCount())
            .min()
            .orElseThrow();
    long hostCount = workers.stream().map(WorkerInfo::getHost).distinct().count();
    return RunTask.newBuilder()
        .setSpec(job.data.getSpec())
        .setRequirements(requirements)
        .setJobDirectory(job.getLocations().jobDirectory())
        .setStagingDirectory(job.getLocations().stagingDirectory())
        .setStage(
            getStage().toBuilder()
                .clearRestartStage()
                .clearHolderIncarnations()
                .clearAffinityKeys())
        .setAllowsLocalFiles(
            getStage().getRestartCount() < MAX_LOCAL_RESTART_COUNT
                && (long) workers.size() * workers.size() <= hostCount * MAX_CONNECTIONS_PER_HOST)
        .setClusterThreadCount(workers.stream().mapToInt(WorkerInfo::getThreadCount).sum())
        .setTaskMemoryBytes((long) (bytesPerThread * TASK_MEMORY_FRACTION))
        .setClusterMemoryBytes(workers.stream().mapToLong(WorkerInfo::getMemoryBytes).sum())
        .build();
  }
}
