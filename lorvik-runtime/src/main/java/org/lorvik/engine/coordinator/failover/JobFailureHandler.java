package org.lorvik.engine.coordinator.failover;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.lorvik.engine.coordinator.context.ActiveJob;
import org.lorvik.engine.coordinator.context.LeaderContext;
import org.lorvik.engine.coordinator.context.Timeouts;
import org.lorvik.engine.coordinator.failover.Decision.ClusterDecision;
import org.lorvik.engine.coordinator.failover.Decision.Diagnose;
import org.lorvik.engine.coordinator.failover.Decision.DiscardSave;
import org.lorvik.engine.coordinator.failover.Decision.Evict;
import org.lorvik.engine.coordinator.failover.Decision.Fail;
import org.lorvik.engine.coordinator.failover.Decision.Pause;
import org.lorvik.engine.coordinator.failover.Decision.ResetWorker;
import org.lorvik.engine.coordinator.failover.Decision.Retry;
import org.lorvik.engine.coordinator.health.AccessFaultDetector;
import org.lorvik.engine.coordinator.health.FailureReport.ClusterReport;
import org.lorvik.engine.coordinator.health.FailureReport.WorkFailed;
import org.lorvik.engine.coordinator.health.FailureReport.WorkReport;
import org.lorvik.engine.coordinator.health.FailureReport.WorkerAccessFault;
import org.lorvik.engine.coordinator.health.HealthMonitor;
import org.lorvik.engine.coordinator.membership.HeartbeatManager;
import org.lorvik.engine.coordinator.membership.WorkerRegistry;
import org.lorvik.engine.coordinator.metadata.ClusterState;
import org.lorvik.engine.coordinator.metadata.JobError;
import org.lorvik.engine.coordinator.resource.JobMemory;
import org.lorvik.engine.job.Failures;
import org.lorvik.engine.proto.ErrorCode;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.proto.WorkerInfo;
import org.lorvik.engine.proto.WorkerMessage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes the failures of one job's work to their policies, and applies the decisions. */
public final class JobFailureHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(JobFailureHandler.class);

  private final ActiveJob job;
  private final LeaderContext context;
  private final ClusterState cluster;
  private final WorkerRegistry workers;
  private final FailureHandler clusterHandler;
  // A task's fault says nothing about the files that an owner uses.
  private final AccessFaultDetector taskAccess;
  private final AccessFaultDetector ownerAccess;
  private final InputPolicy inputs;
  private final InputOutage inputOutage;
  private final AttributionPolicy attribution;
  private final TaskFailurePolicy taskPolicy;
  private final OwnerFailurePolicy ownerPolicy;
  private final RedeliveryPolicy redeliveries = new RedeliveryPolicy();
  private final RepeatedExitPolicy taskExits;
  private final ShardExits shardExits;
  private final JobMemory memory;
  private final MemoryPolicy memoryPolicy;

  JobFailureHandler(
      ActiveJob job,
      LeaderContext context,
      ClusterState cluster,
      WorkerRegistry workers,
      FailureHandler clusterHandler) {
    this.job = job;
    this.context = context;
    this.cluster = cluster;
    this.workers = workers;
    this.clusterHandler = clusterHandler;
    taskAccess = clusterHandler.getHealth().createAccessFaultDetector(job);
    ownerAccess = clusterHandler.getHealth().createAccessFaultDetector(job);
    inputs = new InputPolicy(job, context);
    inputOutage =
        new InputOutage(
            job.getSpec(),
            context.getConfig().storageLocation(),
            clusterHandler.getHealth().getIoStalls());
    memory = new JobMemory(job, cluster, workers);
    memoryPolicy =
        new MemoryPolicy(job, context, workers, clusterHandler.getHealth().getIoStalls(), memory);
    attribution = new AttributionPolicy(job, context, cluster, workers, inputs);
    taskPolicy = new TaskFailurePolicy(workers.getHeartbeats(), inputs, attribution);
    ownerPolicy = new OwnerFailurePolicy(job, context, cluster, workers, attribution);
    taskExits =
        new RepeatedExitPolicy(
            job.getReplicated(), context, workers, /* runsUserCode= */ false, this::handleError);
    boolean hasJar = !job.getRun().getProgram().getJarLocation().isEmpty();
    shardExits =
        new ShardExits(
            job,
            context,
            new RepeatedExitPolicy(
                job.getReplicated(), context, workers, hasJar, this::handleError));
  }

  public HealthMonitor getHealth() {
    return clusterHandler.getHealth();
  }

  public EvictionGate getEvictionGate() {
    return clusterHandler.getEvictionGate();
  }

  public JobMemory getMemory() {
    return memory;
  }

  public InputOutage getInputOutage() {
    return inputOutage;
  }

  public RepeatedExitPolicy getTaskExits() {
    return taskExits;
  }

  public ShardExits getShardExits() {
    return shardExits;
  }

  public void handleFailure(ClusterReport report) {
    clusterHandler.handleFailure(report);
  }

  /** Fails the job if {@code error} is permanent, and otherwise pauses it. */
  public void handleError(JobError error) {
    if (error.code().getNumber() >= ErrorCode.USER_ERROR_VALUE) {
      job.failJob(error);
    } else if (!job.isOutcomeProposed() || error.code() == ErrorCode.OUTPUT_UNAVAILABLE) {
      // The publication follows the outcome.
      job.pauseJob(error);
    }
  }

  public void handleError(ErrorCode code, String message) {
    handleError(new JobError(code, message));
  }

  /**
   * Runs the leader's storage {@code work} until it succeeds or the job ends. An outage pauses the
   * job, with a reason that starts with {@code pausePrefix}.
   */
  public <T> void runLeaderWork(Callable<T> work, Consumer<T> onSuccess, String pausePrefix) {
    context.runWithRetries(
        work,
        result -> {
          inputOutage.clearFailures();
          onSuccess.accept(result);
        },
        (failure, isRetried) -> {
          inputOutage.recordFailure(failure);
          // A job with a stage has read its jar before.
          handleError(
              isRetried && (job.getReplicated().hasStage() || !inputs.isUnusableInput(failure))
                  ? new JobError(ErrorCode.STORAGE_UNAVAILABLE, pausePrefix + failure.getMessage())
                  : JobError.fromFailure(failure));
          return !job.isOutcomeProposed();
        });
  }

  /**
   * Pauses the job with {@code pause}, schedules {@code retry} and returns true, unless {@code
   * failure} is permanent.
   */
  public boolean handleLeaderFailure(
      Failure failure, int attemptCount, JobError pause, Runnable retry) {
    boolean isTransient =
        LeaderContext.shouldRetry(failure, attemptCount) && !inputs.isUnusableInput(failure);
    if (isTransient) {
      job.pauseJob(pause);
      context.scheduleCallback(Failures.RETRY_BACKOFF.getDelay(attemptCount), retry);
    }
    return isTransient;
  }

  /** Forgets the failures of the previous stage's tasks. */
  public void startStage() {
    taskPolicy.startStage();
    taskExits.clearExits();
  }

  /** Returns those of {@code candidates} that may get a task. */
  public List<WorkerInfo> selectTaskWorkers(List<WorkerInfo> candidates) {
    return attribution.selectTaskWorkers(candidates);
  }

  /** Returns whether {@code worker} has failed to read an input that no worker has read yet. */
  public boolean hasFailedPlanning(WorkerInfo worker) {
    return attribution.hasFailedPlanning(worker);
  }

  /** See {@link AttributionPolicy#needsOtherPlanner}. */
  public boolean needsOtherPlanner() {
    return attribution.needsOtherPlanner();
  }

  public void recordTaskSuccess(WorkerInfo worker, int taskIndex) {
    taskAccess.recordSuccess(worker);
    inputs.restartTimeouts();
    inputOutage.clearFailures();
    attribution.recordTaskSuccess();
    taskExits.clearExits(taskIndex);
  }

  /** Returns whether the attempt that started at {@code startMillis} counts as lost, not failed. */
  public boolean shouldRequeueAttempt(int taskIndex, long startMillis, Failure failure) {
    return taskPolicy.countUnansweredRead(taskIndex, startMillis, failure);
  }

  public void handleTaskFailure(
      WorkerInfo worker, Failure failure, int taskIndex, int attemptCount, FailedWork task) {
    if (taskPolicy.isTransient(failure, attemptCount)) {
      inputOutage.recordFailure(failure);
      taskAccess.observeRetry(worker, failure, this::handleAccessFault);
    }
    handleReport(
        new WorkFailed(worker, failure),
        taskAccess,
        report -> taskPolicy.decideResponse(report, taskIndex, attemptCount, task.isCurrent()),
        task);
  }

  /** Handles temporary files that {@code task} needs, and that no repeated task has restored. */
  public void handleLostFiles(String cause, FailedWork task) {
    applyDecision(TaskFailurePolicy.decideOnLostFiles(cause), task);
  }

  /**
   * Takes an owner's progress in the current epoch, or a storage failure that it retries itself.
   */
  public void observeOwnerMessage(WorkerInfo worker, WorkerMessage message) {
    shardExits.observeMessage(worker.getIncarnation(), message);
    ownerAccess.observeRetry(worker, message.getFailure(), this::handleAccessFault);
    ownerAccess.observeProgress(worker, message);
    if (message.hasLoaded() || message.hasSuperstepDone()) {
      inputOutage.clearFailures();
    }
    inputOutage.recordFailure(message.getFailure());
  }

  /** Handles a failure that has stopped an owner after {@code recordCount} supersteps. */
  public void handleOwnerFailure(
      WorkerInfo worker, Failure failure, int recordCount, FailedWork epoch) {
    handleReport(
        new WorkFailed(worker, failure),
        ownerAccess,
        report ->
            failure.getKind() == Failure.Kind.MEMORY_LIMIT
                ? memoryPolicy.decideResponse(worker, failure, epoch.isRecovering())
                : ownerPolicy.decideResponse(report, recordCount),
        epoch);
  }

  /** Called while every shard of {@code epoch} waits at the barrier of a committed checkpoint. */
  public void releaseShard(WorkerInfo worker, FailedWork epoch) {
    applyDecision(memoryPolicy.decideRelease(worker), epoch);
  }

  /** See {@link MemoryPolicy#findDiskWaitError}. */
  public Optional<JobError> findDiskWaitError() {
    return memoryPolicy.findDiskWaitError();
  }

  /** Pauses or fails a job whose partitions fit nowhere, or returns true if it may plan again. */
  public boolean handleFailedPlacement(String reason, boolean lacksDiskSpace) {
    Optional<JobError> error = memoryPolicy.classifyFailedPlacement(reason, lacksDiskSpace);
    error.ifPresent(this::handleError);
    return error.isEmpty();
  }

  /**
   * Handles a task whose allocation was refused, and returns whether it runs again.
   *
   * @param raiseTaskMemory gives the next attempt more memory, or returns false if that is
   *     impossible
   */
  public boolean handleRefusedTask(Failure failure, BooleanSupplier raiseTaskMemory) {
    Optional<JobError> error = memoryPolicy.classifyRefusedTask(failure, raiseTaskMemory);
    error.ifPresent(this::handleError);
    return !job.isOutcomeProposed();
  }

  /** Pauses a job whose tasks lack memory, until the workers or their jobs change. */
  public void handleTaskShortage(String reason) {
    handleError(memoryPolicy.blockJob(reason, /* needsRetry= */ false));
  }

  /** Delivers the lost frames again in a new epoch, or evicts one of a pair that keeps failing. */
  public void handleUnreachablePeer(
      WorkerInfo worker, WorkerMessage message, int recordCount, FailedWork epoch) {
    long peer = message.getPeerUnreachable();
    if (redeliveries.addReport(
        worker.getIncarnation(),
        peer,
        message.getEpoch(),
        recordCount,
        message.getIsLinkTimeout())) {
      scheduleIfCurrent(
          redeliveries.getRedeliveryDelayMillis(),
          epoch,
          () -> redeliverFrames(worker, peer, epoch));
    }
  }

  private void redeliverFrames(WorkerInfo worker, long peer, FailedWork epoch) {
    retryOnceResponding(peer, epoch);
    if (workers.isLive(peer)) {
      LOGGER.warn(
          "worker {} lost its connection to worker {}; a new epoch sends the frames again",
          worker.getId(),
          workers.getWorker(peer).getId());
    }
    HeartbeatManager heartbeats = workers.getHeartbeats();
    redeliveries
        .startRedelivery(heartbeats::isResponding, cluster::ownsHealthyShards)
        .filter(_ -> !heartbeats.hasLeaderResumedWithin(Timeouts.STALE_RESULT_WINDOW_MILLIS))
        .filter(incarnation -> !getHealth().hasFailingLink(incarnation))
        .map(incarnation -> Evict.forLinkFault(incarnation, LinkFaultPolicy.EVICTION_CAUSE))
        .ifPresent(clusterHandler::applyDecision);
  }

  /** A silent owner cannot join a new epoch, and its eviction starts one anyway. */
  private void retryOnceResponding(long peer, FailedWork epoch) {
    if (workers.isLive(peer)
        && !workers.getHeartbeats().isResponding(peer)
        && !job.getReplicated().getShardsOf(peer).isEmpty()) {
      scheduleIfCurrent(Timeouts.TICK_MILLIS, epoch, () -> retryOnceResponding(peer, epoch));
    } else {
      epoch.retryWork(new Retry(/* delayMillis= */ 0));
    }
  }

  private void handleAccessFault(WorkerAccessFault fault) {
    attribution.excludeWorker(fault).forEach(clusterHandler::applyDecision);
  }

  private void handleReport(
      WorkReport report,
      AccessFaultDetector detector,
      Function<WorkReport, List<Decision>> policy,
      FailedWork work) {
    Consumer<WorkReport> onReport = next -> handleReport(next, detector, policy, work);
    for (Decision decision : policy.apply(report)) {
      switch (decision) {
        case Diagnose.VERIFY_FILE ->
            detector.verifyFile(report.worker(), report.failure(), onReport);
        case Diagnose.PROBE_LOCATIONS ->
            detector.probeLocations(report.worker(), report.failure(), onReport);
        default -> applyDecision(decision, work);
      }
    }
  }

  private void applyDecision(Decision decision, FailedWork work) {
    switch (decision) {
      case ClusterDecision clusterDecision -> clusterHandler.applyDecision(clusterDecision);
      case Fail(JobError error) -> job.failJob(error);
      case Pause _, Retry _, ResetWorker _, DiscardSave _ when !work.isCurrent() -> {}
      case ResetWorker(WorkerInfo worker, String cause) -> work.resetWorker(worker, cause);
      case DiscardSave(int shardId, String cause) -> work.discardSave(shardId, cause);
      case Pause(JobError error) -> work.pauseWork(error);
      case Retry retry when retry.delayMillis() == 0 -> work.retryWork(retry);
      case Retry retry -> scheduleIfCurrent(retry.delayMillis(), work, () -> work.retryWork(retry));
      case Diagnose _ -> throw new IllegalArgumentException(decision + " requires a report");
    }
  }

  private void scheduleIfCurrent(long delayMillis, FailedWork work, Runnable action) {
    context.scheduleCallback(
        delayMillis,
        () -> {
          if (work.isCurrent()) {
            action.run();
          }
        });
  }
}
