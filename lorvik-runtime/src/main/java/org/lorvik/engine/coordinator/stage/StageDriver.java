package org.lorvik.engine.coordinator.stage;

import static org.lorvik.engine.coordinator.metadata.StageHistory.PLANNING_TASK;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.coordinator.context.ActiveJob;
import org.lorvik.engine.coordinator.context.JobMessages;
import org.lorvik.engine.coordinator.context.LeaderContext;
import org.lorvik.engine.coordinator.failover.Decision.Retry;
import org.lorvik.engine.coordinator.failover.FailedWork;
import org.lorvik.engine.coordinator.failover.JobFailureHandler;
import org.lorvik.engine.coordinator.failover.RepeatedExitPolicy;
import org.lorvik.engine.coordinator.membership.WorkerRegistry;
import org.lorvik.engine.coordinator.metadata.JobError;
import org.lorvik.engine.coordinator.metadata.StageHistory;
import org.lorvik.engine.coordinator.rebalance.HostSpeeds;
import org.lorvik.engine.coordinator.resource.JobMemory;
import org.lorvik.engine.coordinator.stage.TaskAttempts.Attempt;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.proto.GraphRequirements;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.proto.RunTask;
import org.lorvik.engine.proto.Stage;
import org.lorvik.engine.proto.StagePlan;
import org.lorvik.engine.proto.TaskOutput;
import org.lorvik.engine.proto.TaskResult;
import org.lorvik.engine.proto.WorkerInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the stages that generate, import or prepare a graph, and repeats the tasks that are lost.
 */
public final class StageDriver {
  private static final Logger LOGGER = LoggerFactory.getLogger(StageDriver.class);
  // Well below the limit of a log entry. Without such a result, a loss restarts the stages.
  private static final int MAX_LOGGED_RESULT_BYTES = 32 << 20;

  /**
   * After this many restarts, temporary files go to storage, where no loss of a worker affects
   * them.
   */
  private static final int MAX_LOCAL_RESTART_COUNT = 2;

  /** Local files need a connection between each pair of workers. */
  private static final int MAX_CONNECTIONS_PER_HOST = 8192;

  private static final long SLOW_TASK_CHECK_MILLIS = 250;

  private final ActiveJob job;
  private final LeaderContext context;
  private final WorkerRegistry membership;
  private final JobMemory memory;
  private final TaskMemory taskMemory;
  private final TaskSpeeds speeds;
  private final JobFailureHandler failures;
  private GraphRequirements requirements;
  private final TaskQueue waitingTasks = new TaskQueue();
  private final TaskAttempts attempts;
  private StageLineage lineage = new StageLineage(List.of(), List.of());
  private StragglerDetector stragglers = new StragglerDetector();
  private long slowTaskCheckMillis;

  /**
   * The last plan, which waits until cancelled attempts have freed their memory and stopped
   * writing.
   */
  private @Nullable StagePlan finalPlan;

  private final StageResults results = new StageResults();
  private final Map<Integer, Integer> failureCounts = new HashMap<>();
  private final RepeatedExitPolicy exits;
  // The attempts whose workers are disconnected, and may turn out to have exited.
  private final List<Attempt> lostAttempts = new ArrayList<>();

  private long stageNumber;
  private long planningNumber;
  private long stageStartMillis;
  private long planningStartMillis;
  private long membershipVersion = -1;
  private boolean hasNewWork;
  private boolean isStageFinished;
  private boolean needsAnnouncement;
  private @Nullable JobError pauseError;

  public StageDriver(
      ActiveJob job,
      LeaderContext context,
      WorkerRegistry membership,
      JobFailureHandler failures,
      JobMessages messages,
      JobMemory memory,
      HostSpeeds hostSpeeds,
      GraphRequirements requirements) {
    this.job = job;
    this.context = context;
    this.membership = membership;
    this.memory = memory;
    this.failures = failures;
    this.exits = failures.getTaskExits();
    this.taskMemory =
        new TaskMemory(
            () -> membership.getUsableWorkers(job.getReplicated()),
            memory::getUnevictableBytes,
            job.getReplicated().getStage().getMaxTaskMemoryBytes());
    this.speeds = new TaskSpeeds(hostSpeeds);
    attempts = new TaskAttempts(context, membership, messages);
    this.requirements = requirements;
    beginStage();
  }

  /** Applies to the tasks that start later. */
  public void setRequirements(GraphRequirements newRequirements) {
    requirements = newRequirements;
  }

  public int getCompletedTaskCount() {
    return results.getCount();
  }

  public boolean hasRunningAttempt() {
    return attempts.hasRunningAttempt();
  }

  /** Returns whether tasks wait for a worker, and none is running. */
  public boolean needsPlacement() {
    return !waitingTasks.isEmpty() && attempts.streamActive().findAny().isEmpty();
  }

  public boolean isBlockedByExits() {
    return exits.isBlocked();
  }

  /** Cancels the attempts. Their tasks start again in {@link #advanceStages}. */
  public void suspendAttempts() {
    attempts.cancelAttempts(_ -> true).forEach(this::requeueTask);
    hasNewWork = true;
    needsAnnouncement = true;
  }

  /** Lets the waiting tasks start on workers that the job has just got. */
  public void handleNewWorkers() {
    hasNewWork = true;
    needsAnnouncement = true;
  }

  /** {@code startsTasks} is false while the running attempts should be the last ones. */
  public void advanceStages(boolean startsTasks) {
    if (memory.lacksMemory()) {
      return;
    }
    if (membershipVersion != membership.getVersion()) {
      membershipVersion = membership.getVersion();
      requeueLostAttempts();
      recoverLostFiles();
    }
    if (needsAnnouncement) {
      needsAnnouncement = false;
      attempts.announceResumption(
          Set.copyOf(membership.getLiveWorkers(job.getReplicated()))::contains);
    }
    if (finalPlan != null && attempts.isEmpty()) {
      followFinalPlan(finalPlan);
      finalPlan = null;
      return;
    }
    if (!exits.checkAttempt(
        taskIndex -> "ran task %d of stage '%s'".formatted(taskIndex, getStage().getName()))) {
      return;
    }
    if (startsTasks) {
      if (hasNewWork && membership.areAllConnected()) {
        hasNewWork = false;
        startAttempts();
      }
      checkSlowTasks();
    }
    if (attempts.isEmpty() && !hasNewWork && !waitingTasks.isEmpty()) {
      // Otherwise the job's WaitCause says why it has no usable worker.
      if (!membership.getUsableWorkers(job.getReplicated()).isEmpty()) {
        failures.handleTaskShortage(taskMemory.describeShortage());
      }
    } else if (pauseError != null) {
      failures.handleError(pauseError);
    } else {
      job.proposeState(JobState.LOADING, "");
    }
  }

  public void handleResult(TaskResult result) {
    hasNewWork = true;
    if (result.hasFailure() && membershipVersion != membership.getVersion()) {
      // A paused job has not yet dropped the attempts that a reconnection cancelled.
      requeueLostAttempts();
    }
    Attempt attempt = attempts.finishAttempt(result.getAttemptName());
    if (attempt == null) {
      return;
    }
    if (failures.shouldRequeueAttempt(
        attempt.task().getTaskIndex(), attempt.startMillis(), result.getFailure())) {
      // The holder may be starved. If it is evicted instead, only its own tasks are repeated.
      requeueTask(attempt);
      return;
    }
    int taskIndex = attempt.task().getTaskIndex();
    long incarnation = attempt.worker().getIncarnation();
    if (attempt.restoredOutput() != null) {
      if (result.getFailure().getKind() == Failure.Kind.MEMORY_LIMIT
          && taskMemory.raiseMemory(attempt.worker(), attempt.task())) {
        // The output is still lost, so its task starts again.
        return;
      }
      Optional<TaskOutput> restored =
          lineage.restoreOutput(attempt.restoredOutput(), incarnation, result);
      restored.ifPresent(this::logOutput);
      if (restored.isEmpty()) {
        failures.handleLostFiles(
            result.hasFailure()
                ? result.getFailure().getMessage()
                : "a repeated task had another result",
            new FailedTask(taskIndex));
      }
      return;
    }
    if (result.hasFailure()) {
      if (!attempts.isTaskActive(taskIndex)) {
        handleFailure(attempt.worker(), attempt.task(), result.getFailure());
      }
      return;
    }
    pauseError = null;
    failures.recordTaskSuccess(attempt.worker(), taskIndex);
    lineage.recordProgress();
    TaskOutput output = createOutput(attempt, result);
    if (!result.hasPlan() || !output.getLocalRoot().isEmpty()) {
      logOutput(output);
    }
    if (result.hasPlan()) {
      followPlan(result.getPlan());
    } else {
      results.addResult(output);
      attempts.cancelAttempts(other -> other.runsTask(taskIndex));
      stragglers.recordCompletion(context.getNowMillis() - attempt.startMillis());
      speeds.addTask(attempt.worker(), context.getNowMillis() - attempt.startMillis());
      waitingTasks.recordCompletion(taskIndex, incarnation);
      enqueuePlanningIfDone();
    }
  }

  private TaskOutput createOutput(Attempt attempt, TaskResult result) {
    RunTask task = attempt.task();
    return TaskOutput.newBuilder()
        .setStageIndex(lineage.getCurrentStageIndex())
        .setTaskIndex(task.getTaskIndex())
        .setAttemptName(task.getAttemptName())
        .setClusterThreadCount(task.getClusterThreadCount())
        .setTaskMemoryBytes(task.getTaskMemoryBytes())
        .setAllowsLocalFiles(task.getAllowsLocalFiles())
        .setResult(StageLineage.serializeResult(result))
        .setOriginalRoot(result.getLocalRoot())
        .setLocalRoot(result.getLocalRoot())
        .setHolder(attempt.worker().getIncarnation())
        .build();
  }

  /** Nothing waits for the commit, since a new leader repeats a task whose output it lacks. */
  private void logOutput(TaskOutput output) {
    if (output.getResult().size() <= MAX_LOGGED_RESULT_BYTES) {
      job.proposeCommand(Command.newBuilder().setCompleteTask(output), () -> {});
    }
  }

  private void beginStage() {
    StageHistory history = job.getReplicated().getStageHistory();
    Collection<TaskOutput> outputs = history.listOutputs();
    lineage = new StageLineage(history.getFinishedStages(), outputs);
    stragglers = new StragglerDetector();
    stageStartMillis = context.getNowMillis();
    isStageFinished = false;
    // A holder may have been lost while the stage was proposed.
    membershipVersion = -1;
    waitingTasks.startStage(getStage());
    // An earlier leader may have completed a part of this stage.
    for (TaskOutput output : outputs) {
      if (output.getStageIndex() == lineage.getCurrentStageIndex()
          && output.getTaskIndex() != PLANNING_TASK) {
        results.addResult(output);
        waitingTasks.removeTask(output.getTaskIndex());
        waitingTasks.recordCompletion(output.getTaskIndex(), output.getHolder());
      }
    }
    enqueuePlanningIfDone();
    hasNewWork = true;
  }

  private Stage getStage() {
    return job.getReplicated().getStage();
  }

  private void enqueuePlanningIfDone() {
    if (hasAllResults()) {
      planningStartMillis = context.getNowMillis();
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
    List<Integer> lostTasks = results.removeLostResults(membership::isLive);
    if (!lostTasks.isEmpty()) {
      lostTasks.forEach(waitingTasks::addFirstTask);
      planningNumber++;
      waitingTasks.removeTask(PLANNING_TASK);
      attempts.cancelAttempts(attempt -> attempt.runsTask(PLANNING_TASK));
    }
    if (hasAllResults()) {
      return;
    }
    int previousLossCount = lineage.getLossCount();
    if (!lineage.markLostOutputs(getStage(), membership::isLive)) {
      failures.handleLostFiles(
          "a worker with temporary files was lost", new FailedTask(PLANNING_TASK));
    } else if (lineage.getLossCount() > previousLossCount) {
      // The running attempts wait for the lost files, and do not know where those will be.
      attempts.cancelAttempts(_ -> true).forEach(this::requeueTask);
    }
  }

  private void followPlan(StagePlan plan) {
    LOGGER.info(
        "job={} stage='{}' task_count={} tasks_ms={} planning_ms={} {}",
        job.getId(),
        getStage().getName(),
        getStage().getTaskCount(),
        planningStartMillis - stageStartMillis,
        context.getNowMillis() - planningStartMillis,
        stragglers.describeDurations());
    isStageFinished = true;
    speeds.endStage();
    if (plan.hasStage()) {
      proposeStage(StageResults.linkStage(getStage(), plan.getStage()));
    } else {
      finalPlan = plan;
    }
  }

  private void followFinalPlan(StagePlan plan) {
    if (plan.hasGraph()) {
      memory.setWriters(results.listHolders());
      job.proposeCommand(Command.newBuilder().setSetGraph(plan.getGraph()), this::deleteRuns);
    } else {
      job.decideOutcome(JobState.COMPLETED, "", plan.getOutput());
    }
  }

  /** No leader repeats a stage once the graph is committed. */
  private void deleteRuns() {
    String directory = job.getLocations().getShuffleDirectory();
    context.runCleanup(
        () -> {
          context.getStorage().deleteRecursively(directory);
          return true;
        });
  }

  private void proposeStage(Stage stage) {
    stageNumber++;
    isStageFinished = true;
    waitingTasks.startStage(Stage.getDefaultInstance());
    attempts.cancelAttempts(_ -> true);
    results.clearResults();
    failureCounts.clear();
    taskMemory.startStage();
    failures.startStage();
    lostAttempts.clear();
    job.proposeCommand(
        Command.newBuilder()
            .setStartStage(
                stage.toBuilder().setMaxTaskMemoryBytes(taskMemory.getMaxGrantedBytes())),
        this::beginStage);
  }

  private void handleFailure(WorkerInfo worker, RunTask task, Failure failure) {
    int taskIndex = task.getTaskIndex();
    int failureCount = failureCounts.merge(taskIndex, 1, Integer::sum);
    if (failure.getKind() == Failure.Kind.MEMORY_LIMIT) {
      if (failures.handleRefusedTask(
          failure,
          () ->
              taskMemory.raiseMemory(worker, task)
                  || (!memory.isHeldByOtherJobs()
                      && taskMemory.requireLargerWorker(worker, memory.getPeakWorkerBytes())))) {
        enqueueTask(taskIndex);
      }
    } else {
      failures.handleTaskFailure(
          worker, failure, taskIndex, failureCount, new FailedTask(taskIndex));
    }
  }

  private void enqueueTask(int taskIndex) {
    waitingTasks.addLastTask(taskIndex);
    hasNewWork = true;
  }

  private void requeueLostAttempts() {
    hasNewWork = true;
    for (Attempt attempt : attempts.removeLostAttempts()) {
      requeueTask(attempt);
      if (attempt.restoredOutput() == null) {
        lostAttempts.add(attempt);
      }
    }
    exits.countExits(this::listLostWork);
    lostAttempts.removeIf(
        attempt ->
            !membership.isLive(attempt.worker().getIncarnation())
                || membership.isConnected(attempt.worker().getIncarnation()));
  }

  private void requeueTask(Attempt ended) {
    int taskIndex = ended.task().getTaskIndex();
    if (ended.restoredOutput() == null && !attempts.isTaskActive(taskIndex)) {
      waitingTasks.addFirstTask(taskIndex);
    }
  }

  private List<RepeatedExitPolicy.Work> listLostWork(long incarnation) {
    return lostAttempts.stream()
        .filter(attempt -> attempt.worker().getIncarnation() == incarnation)
        .map(
            attempt ->
                new RepeatedExitPolicy.Work(
                    attempt.task().getTaskIndex(),
                    /* superstep= */ -1,
                    attempt.startMillis(),
                    /* hasReported= */ false))
        .toList();
  }

  private void startAttempts() {
    List<WorkerInfo> workers = failures.selectTaskWorkers(taskMemory.listEligibleWorkers());
    if (workers.isEmpty() || waitingTasks.isEmpty()) {
      return;
    }
    List<TaskOutput> lostOutputs = lineage.listRepeatableOutputs();
    if (!lostOutputs.isEmpty()) {
      repeatTasks(workers, lostOutputs);
      return;
    }
    RunTask template = createTaskTemplate(workers);
    waitingTasks.assignOwners(workers);
    for (WorkerInfo worker : listFreeThreads(workers)) {
      waitingTasks
          .takePreferringTask(worker)
          .ifPresent(taskIndex -> startAttempt(worker, template, taskIndex));
    }
    Map<Long, Long> threadMillis = attempts.estimateThreadMillis();
    for (WorkerInfo worker : listFreeThreads(workers)) {
      Optional<Integer> taskIndex = waitingTasks.stealTask(threadMillis);
      if (taskIndex.isEmpty()) {
        break;
      }
      startAttempt(worker, template, taskIndex.get());
    }
  }

  private void startAttempt(WorkerInfo worker, RunTask template, int taskIndex) {
    RunTask.Builder task = template.toBuilder().setTaskIndex(taskIndex);
    if (taskIndex == PLANNING_TASK) {
      task.addAllResults(results.listResults());
      StageResults.copyPins(getStage(), task.getStageBuilder());
    }
    attempts.startAttempt(worker, task, null);
  }

  /** Lists each worker once per free thread, in rounds, so that few tasks spread widely. */
  private List<WorkerInfo> listFreeThreads(List<WorkerInfo> workers) {
    Map<Long, Integer> runningCounts = attempts.countByIncarnation();
    int maxThreadCount = workers.stream().mapToInt(WorkerInfo::getThreadCount).max().orElseThrow();
    Map<Long, Integer> maxCounts = taskMemory.computeConcurrency(workers);
    List<WorkerInfo> threads = new ArrayList<>();
    for (int round = 0; round < maxThreadCount; round++) {
      for (WorkerInfo worker : workers) {
        if (round < maxCounts.getOrDefault(worker.getIncarnation(), 0)
            && round >= runningCounts.getOrDefault(worker.getIncarnation(), 0)) {
          threads.add(worker);
        }
      }
    }
    return threads;
  }

  private void repeatTasks(List<WorkerInfo> workers, List<TaskOutput> lostOutputs) {
    Iterator<WorkerInfo> threads = listFreeThreads(workers).iterator();
    for (TaskOutput output : lostOutputs) {
      if (threads.hasNext()
          && attempts
              .streamActive()
              .noneMatch(attempt -> output.equals(attempt.restoredOutput()))) {
        LOGGER.info(
            "job={} repeats task {} of stage '{}', whose files were lost",
            job.getId(),
            output.getTaskIndex(),
            lineage.getStage(output).getName());
        RunTask.Builder task =
            createTask(lineage.getStage(output))
                .setTaskIndex(output.getTaskIndex())
                .setClusterThreadCount(output.getClusterThreadCount())
                .setTaskMemoryBytes(output.getTaskMemoryBytes())
                .setAllowsLocalFiles(output.getAllowsLocalFiles())
                .setRepeatedAttemptName(output.getAttemptName())
                .setRepeatedRoot(output.getOriginalRoot());
        if (output.getTaskIndex() == PLANNING_TASK) {
          task.addAllResults(lineage.listResults(output));
          StageResults.copyPins(lineage.getStage(output), task.getStageBuilder());
        }
        attempts.startAttempt(threads.next(), task, output);
      }
    }
  }

  /** Lets free threads steal the tasks that wait for a slow worker, or else duplicate its tasks. */
  private void checkSlowTasks() {
    if (context.getNowMillis() - slowTaskCheckMillis < SLOW_TASK_CHECK_MILLIS
        || !membership.areAllConnected()) {
      return;
    }
    slowTaskCheckMillis = context.getNowMillis();
    if (waitingTasks.isEmpty()) {
      duplicateSlowTasks();
    } else if (getStage().getLocalInputBytes() > 0) {
      startAttempts();
    }
  }

  /**
   * Starts a second attempt of each slow task on an idle worker of another host, if possible the
   * one that has its input.
   */
  private void duplicateSlowTasks() {
    Map<Long, Integer> runningCounts = attempts.countByIncarnation();
    List<WorkerInfo> idleWorkers =
        new ArrayList<>(failures.selectTaskWorkers(taskMemory.listEligibleWorkers()));
    idleWorkers.removeIf(worker -> runningCounts.containsKey(worker.getIncarnation()));
    for (Attempt attempt : attempts.streamActive().toList()) {
      int taskIndex = attempt.task().getTaskIndex();
      long elapsedMillis = context.getNowMillis() - attempt.startMillis();
      LongPredicate isSlow =
          transferMillis ->
              stragglers.needsSecondAttempt(
                  taskIndex, elapsedMillis - transferMillis, getStage().getTaskCount());
      if (isSlow.test(0)) {
        idleWorkers.stream()
            .filter(worker -> !worker.getHost().equals(attempt.worker().getHost()))
            .min(
                Comparator.comparingLong(
                    worker -> waitingTasks.getTransferMillis(taskIndex, worker)))
            .filter(worker -> isSlow.test(waitingTasks.getTransferMillis(taskIndex, worker)))
            .ifPresent(
                worker -> {
                  LOGGER.info(
                      "job={} starts a second attempt of task {} of stage '{}', which is slow on"
                          + " {}",
                      job.getId(),
                      taskIndex,
                      getStage().getName(),
                      attempt.worker().getId());
                  idleWorkers.remove(worker);
                  stragglers.recordSecondAttempt(taskIndex);
                  attempts.startAttempt(worker, attempt.task().toBuilder(), null);
                });
      }
    }
  }

  private RunTask.Builder createTask(Stage stage) {
    return RunTask.newBuilder()
        .setSpec(job.getSpec())
        .setRequirements(JobMessages.buildRequirements(job.getReplicated(), requirements))
        .setJobDirectory(job.getLocations().jobDirectory())
        .setStagingDirectory(job.getLocations().stagingDirectory())
        .setStage(
            stage.toBuilder()
                .clearRestartStage()
                .clearPinnedInputs()
                .clearHolderIncarnations()
                .clearInputHosts()
                .clearAffinityKeys())
        .putAllRelocatedRoots(lineage.getRelocatedRoots());
  }

  private RunTask createTaskTemplate(List<WorkerInfo> workers) {
    long hostCount = workers.stream().map(WorkerInfo::getHost).distinct().count();
    return createTask(getStage())
        .setAllowsLocalFiles(
            getStage().getRestartCount() < MAX_LOCAL_RESTART_COUNT
                && (long) workers.size() * workers.size() <= hostCount * MAX_CONNECTIONS_PER_HOST)
        .setClusterThreadCount(workers.stream().mapToInt(WorkerInfo::getThreadCount).sum())
        .setTaskMemoryBytes(taskMemory.grantMemory())
        .build();
  }

  private final class FailedTask implements FailedWork {
    private final int taskIndex;
    private final long failedStageNumber = stageNumber;
    private final long failedPlanningNumber = planningNumber;

    FailedTask(int taskIndex) {
      this.taskIndex = taskIndex;
    }

    @Override
    public boolean isCurrent() {
      return stageNumber == failedStageNumber
          && (taskIndex != PLANNING_TASK || planningNumber == failedPlanningNumber);
    }

    @Override
    public void retryWork(Retry retry) {
      switch (retry.scope()) {
        case ALL_STAGES -> restartStages(Stage.getDefaultInstance(), retry.reason());
        case STAGE_CHAIN -> restartStages(StageResults.getRestartStage(getStage()), retry.reason());
        default -> enqueueTask(taskIndex);
      }
    }

    private void restartStages(Stage first, String cause) {
      LOGGER.warn(
          "job={} stage='{}' restarts at stage '{}': {}",
          job.getId(),
          getStage().getName(),
          first.getName(),
          cause);
      proposeStage(StageResults.linkRestart(getStage(), first));
    }

    @Override
    public void pauseWork(JobError error) {
      pauseError = Objects.requireNonNullElse(pauseError, error);
    }
  }
}
