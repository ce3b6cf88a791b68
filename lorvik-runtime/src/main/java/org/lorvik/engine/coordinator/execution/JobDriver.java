package org.lorvik.engine.coordinator.execution;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.coordinator.commit.JobFinisher;
import org.lorvik.engine.coordinator.commit.OutputClaimer;
import org.lorvik.engine.coordinator.context.ActiveJob;
import org.lorvik.engine.coordinator.context.JobMessages;
import org.lorvik.engine.coordinator.context.LeaderContext;
import org.lorvik.engine.coordinator.context.Timeouts;
import org.lorvik.engine.coordinator.execution.ExecutionState.Finishing;
import org.lorvik.engine.coordinator.execution.ExecutionState.Initializing;
import org.lorvik.engine.coordinator.execution.ExecutionState.Planning;
import org.lorvik.engine.coordinator.execution.ExecutionState.Preparing;
import org.lorvik.engine.coordinator.failover.FailureHandler;
import org.lorvik.engine.coordinator.failover.InputOutage;
import org.lorvik.engine.coordinator.failover.JobFailureHandler;
import org.lorvik.engine.coordinator.health.ProgressMonitor;
import org.lorvik.engine.coordinator.membership.WorkerRegistry;
import org.lorvik.engine.coordinator.metadata.ClusterState;
import org.lorvik.engine.coordinator.metadata.JobError;
import org.lorvik.engine.coordinator.rebalance.HostSpeeds;
import org.lorvik.engine.coordinator.resource.JobMemory;
import org.lorvik.engine.coordinator.stage.StageDriver;
import org.lorvik.engine.job.CheckpointIntervals;
import org.lorvik.engine.job.ResolvedLocations;
import org.lorvik.engine.program.JobMaster;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.CoordinatorMessage;
import org.lorvik.engine.proto.ErrorCode;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.proto.GraphRequirements;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.proto.ProgramHeap;
import org.lorvik.engine.proto.WorkerInfo;
import org.lorvik.engine.proto.WorkerMessage;

/** Takes a started job through its phases: stages, supersteps, and publication or cleanup. */
public final class JobDriver {
  private final JobStateMachine machine = new JobStateMachine();
  private final ActiveJob job;
  private final LeaderContext context;
  private final ClusterState cluster;
  private final WorkerRegistry membership;
  private final HostSpeeds hostSpeeds;
  private final JobMessages messages;
  private final JobMemory memory;
  private final OutputClaimer claimer;
  private final ManifestPinner pinner;
  private final JobFinisher finisher;
  private final ProgressMonitor progress;
  private final JobFailureHandler failures;
  private final WorkerShortage workerShortage;
  // The draining owners for which this job has had the workers.
  private final Set<Long> attemptedDrains = new HashSet<>();
  // Those for which it asks for the workers while it is inactive.
  private List<Long> requestedDrains = List.of();
  // The job's owners when it last released a worker.
  private Set<Long> ownersAtRelease = Set.of();
  // Whether an earlier leader may have left hung attempts, which this one does not know.
  private boolean mayHaveInheritedAttempts;
  private @Nullable JobMaster master;
  private @Nullable StageDriver stages;
  private @Nullable EpochDriver epochs;
  // The topics with which the program is loaded, or null while it is loading.
  private @Nullable List<String> programTopics = List.of();
  private ProgramHeap programHeap = ProgramHeap.getDefaultInstance();
  // Lasts until the leader's call returns, so that no new epoch blocks further threads.
  private boolean isOutputHung;
  private long lastUnblockedMillis;
  private long nextClaimCheckMillis = Long.MIN_VALUE;
  private long drainDeadlineMillis;
  // Applies only while the job lacks its output, so that its state shows no other pause.
  private long checkpointDeadlineMillis;
  // Why the job waits while it is inactive, or why it must yield while it is active.
  private Optional<JobError> waitError = Optional.empty();
  private long lastUnpausedMillis;
  // The last yield that the job's own pause has caused, and their number since any progress.
  private long pausedYieldMillis;
  private int pausedYieldCount;
  private boolean hasYieldedForDisk;
  private boolean hasYieldedForInput;

  public JobDriver(
      ActiveJob job,
      LeaderContext context,
      ClusterState cluster,
      WorkerRegistry membership,
      FailureHandler failureHandler,
      HostSpeeds hostSpeeds) {
    this.job = job;
    this.context = context;
    this.cluster = cluster;
    this.membership = membership;
    this.failures = failureHandler.createJobHandler(job);
    this.hostSpeeds = hostSpeeds;
    this.messages = new JobMessages(context.getTerm(), cluster, job.getReplicated());
    this.memory = failures.getMemory();
    this.workerShortage = new WorkerShortage(job.getReplicated(), membership);
    this.mayHaveInheritedAttempts =
        !job.getSpec().hasRun()
            && job.getReplicated().hasStage()
            && !job.getReplicated().isSuspended()
            && job.getReplicated().getState().getErrorCode() != ErrorCode.PREEMPTED;
    this.lastUnblockedMillis = context.getNowMillis();
    this.lastUnpausedMillis = lastUnblockedMillis;
    this.checkpointDeadlineMillis = lastUnblockedMillis + Timeouts.DRAIN_TIMEOUT_MILLIS;
    this.progress = new ProgressMonitor(context, membership, messages);

    this.claimer = new OutputClaimer(job, context, cluster, failures);
    this.pinner = new ManifestPinner(job, context, failures);
    this.finisher = new JobFinisher(job, context, membership, failures, messages);
    if (job.getReplicated().getState().getState() == JobState.QUEUED) {
      job.proposeState(JobState.LOADING, "");
    }
    if (job.getSpec().hasRun()) {
      loadProgram();
    } else {
      startStages(GraphRequirements.getDefaultInstance());
    }
  }

  public ActiveJob getJob() {
    return job;
  }

  public boolean isActive() {
    return cluster.getAllocations().isActive(job.getReplicated());
  }

  public boolean lacksMemory() {
    return memory.lacksMemory();
  }

  public CoordinatorMessage createEndMessage() {
    return messages.createEndMessage();
  }

  /** Returns why the job is about to yield, or else what it has long been waiting for, or "". */
  public String describeWait() {
    return waitError
        .filter(_ -> isActive() && !job.isOutcomeProposed())
        .map(error -> "stopping at the next checkpoint or task: " + error.message())
        .orElseGet(this::describeStall);
  }

  private String describeStall() {
    return progress.describeStall(
        job.isOutcomeProposed()
            ? "the leader is publishing or deleting " + job.getSpec().getOutputLocation()
            : machine.getState() instanceof Initializing
                ? "the leader is loading the program"
                : "every worker is waiting for the leader or for another worker");
  }

  /** Returns whether the publication is paused, or has taken unusually long. */
  public boolean isPublicationStuck() {
    return finisher.isPublicationPaused()
        || (finisher.isPublishing() && !describeStall().isEmpty());
  }

  public int getCompletedTaskCount() {
    return stages == null ? 0 : stages.getCompletedTaskCount();
  }

  /** Starts whatever the current state allows. Safe to call at any time. */
  public void advanceJob() {
    progress.requestActivities();
    isOutputHung = (isOutputHung || !hasRecentProgress()) && findOutputStall().isPresent();
    updateStall();
    boolean canProceed = claimer.advanceClaim();
    followReplicatedState();
    if (!job.isOutcomeProposed()) {
      job.setSuspension(findSuspension());
    }
    switch (machine.getState()) {
      case Finishing _ -> {
        closeMaster();
        if (canProceed) {
          finisher.advanceCleanup();
        }
      }
      case Initializing _ -> {}
      default -> {
        if (canProceed && !job.isOutcomeProposed()) {
          findSuspension()
              .or(this::describeWaitCause)
              .ifPresentOrElse(this::pauseAndDrain, this::advanceWork);
        }
      }
    }
    if (isActive() && !isBlocked()) {
      lastUnblockedMillis = context.getNowMillis();
    }
    if (!isActive() || !showsOwnPause()) {
      lastUnpausedMillis = context.getNowMillis();
    }
  }

  /** Starts the timeouts of a pause, drain or checkpoint once the job has got the workers. */
  public void startTimeouts() {
    if (!isActive() || !isCheckpointRequested()) {
      checkpointDeadlineMillis = context.getNowMillis() + Timeouts.DRAIN_TIMEOUT_MILLIS;
    }
    if (!isActive()) {
      // An inactive job does not advance while an allocation is proposed.
      lastUnpausedMillis = context.getNowMillis();
      requestedDrains = findDrainableOwners();
      return;
    }
    if (attemptedDrains.addAll(findDrainableOwners())) {
      drainDeadlineMillis = context.getNowMillis() + Timeouts.DRAIN_TIMEOUT_MILLIS;
    }
    // A grant without a successor for the owners counts too, or the job would ask again at once.
    attemptedDrains.addAll(requestedDrains);
    mayHaveInheritedAttempts = false;
  }

  /**
   * An active job with an error starts no further task or superstep, and unloads its partitions.
   */
  public void setWaitError(Optional<JobError> error) {
    waitError = error;
  }

  /** Returns whether this job is inactive, and its cancelled attempts may still hold memory. */
  public boolean hasHungAttempts() {
    return !isActive()
        && !job.isOutcomeProposed()
        && (mayHaveInheritedAttempts || (stages != null && stages.hasRunningAttempt()));
  }

  /** Sets whether {@link #hasHungAttempts} is true for any job. */
  public void setOtherJobsTasks(boolean hasTasks) {
    memory.setOtherJobsTasks(hasTasks);
  }

  public void handleNewWorkers() {
    memory.clearShortages();
    if (stages != null) {
      stages.handleNewWorkers();
    }
    if (epochs != null) {
      epochs.handleNewWorkers();
    }
  }

  private Optional<JobError> findSuspension() {
    if (isActive() || !waitError.equals(Optional.of(JobError.SUSPENSION))) {
      return Optional.empty();
    }
    return hasResidentShard()
        ? Optional.of(
            new JobError(
                ErrorCode.SUSPENDED,
                JobError.SUSPENSION.message()
                    + "; its partitions stay on the workers until it can take a checkpoint"
                    + describeWaitCause().map(error -> ": " + error.message()).orElse("")))
        : waitError;
  }

  private void followReplicatedState() {
    ExecutionState state = machine.getState();
    if (job.getReplicated().hasOutcome() && !(state instanceof Finishing)) {
      machine.enterState(new Finishing());
    } else if (state instanceof Preparing
        && programTopics != null
        && epochs != null
        && job.getReplicated().hasGraph()) {
      machine.enterState(new Planning());
    }
  }

  /** Returns what the job lacks, whether it is active or not. */
  public WaitCause findWaitCause() {
    if (job.isOutcomeProposed()) {
      return finisher.isPublicationPaused() || claimer.hasForeignClaim()
          ? WaitCause.OUTPUT
          : WaitCause.NONE;
    }
    WaitCause cause = workerShortage.findCause(this::needsPlacement);
    if (cause != WaitCause.NONE) {
      return cause;
    }
    cause = findOutputError().isPresent() ? WaitCause.OUTPUT : findWorkerLimitation();
    return cause == WaitCause.NONE && isWaitingForInput() ? WaitCause.INPUT : cause;
  }

  private boolean isWaitingForInput() {
    InputOutage outage = failures.getInputOutage();
    // Unlike a hung task, a hung load keeps memory that the next job cannot account for.
    return isActive()
        && showsOwnPause()
        && (job.getReplicated().hasGraph() ? outage.hasFailedRequest() : outage.isOngoing());
  }

  private WaitCause findWorkerLimitation() {
    if (memory.lacksMemory()) {
      return WaitCause.MEMORY;
    } else if (!describeHeapShortage().isEmpty()) {
      return WaitCause.HEAP;
    } else if ((stages != null && stages.isBlockedByExits())
        || (epochs != null && epochs.isBlocked())) {
      return WaitCause.BACKOFF;
    }
    return failures.needsOtherPlanner() ? WaitCause.UNFIT_WORKERS : WaitCause.NONE;
  }

  /** Returns the error of a cause that stops all work. Attempts find and report the others. */
  private Optional<JobError> describeWaitCause() {
    WaitCause cause = findWaitCause();
    return cause == WaitCause.OUTPUT ? findOutputError() : workerShortage.describeCause(cause);
  }

  /** Returns the stall for which the inactive job has yielded, while it lasts. */
  private Optional<JobError> findHungInput() {
    return hasYieldedForInput && !isActive() && failures.getInputOutage().isOngoing()
        ? failures.getHealth().findStall()
        : Optional.empty();
  }

  private Optional<JobError> findOutputError() {
    return claimer.findAbsenceError().or(() -> isOutputHung ? findOutputStall() : Optional.empty());
  }

  private boolean needsPlacement() {
    if (!job.getReplicated().hasGraph()) {
      return stages == null || stages.needsPlacement();
    }
    return job.getShards().isEmpty()
        || job.getShards().stream().anyMatch(shard -> !membership.isLive(shard.getIncarnation()));
  }

  /** Returns the workers on which the active job, which waits for {@code cause}, cannot run. */
  public Set<Long> findUnfitWorkers(WaitCause cause) {
    UnfitWorkers workers = new UnfitWorkers(job.getReplicated(), membership, failures);
    if (cause == WaitCause.UNFIT_WORKERS) {
      return workers.selectByInput();
    }
    // Only an attempt shows whether other workers have the space.
    return cause == WaitCause.MEMORY && isActive() && allowsBackfill() && hasYieldBackoffEnded()
        ? workers.selectByCapacity()
        : Set.of();
  }

  private void advanceWork() {
    if (!isActive() || (waitError.isPresent() && hasVacatedWorkers())) {
      progress.recordProgress();
      findHungInput().or(() -> waitError).ifPresent(failures::handleError);
    } else if (!describeHeapShortage().isEmpty()) {
      failures.handleError(ErrorCode.INSUFFICIENT_HEAP, describeHeapShortage());
    } else if (machine.getState() instanceof Preparing
        && !getSourceTopics().equals(programTopics)) {
      // The first stage has found topics, which change the program's declarations.
      if (programTopics != null) {
        loadProgram();
      }
    } else if (machine.getState() instanceof Preparing) {
      Objects.requireNonNull(stages).advanceStages(/* startsTasks= */ waitError.isEmpty());
    } else if (pinner.advancePinning()) {
      Objects.requireNonNull(epochs).getRequests().setUnloadRequested(waitError.isPresent());
      epochs.advanceEpochs();
    }
  }

  private void pauseAndDrain(JobError error) {
    failures.handleError(error);
    if (error.code() == ErrorCode.SUSPENDED) {
      progress.recordProgress();
    }
    EpochDriver current = epochs;
    if (current != null && isActive() && !job.getShards().isEmpty()) {
      current.getRequests().setUnloadRequested(waitError.isPresent());
      boolean needsCheckpoint = needsWorkersForCheckpoint() && !lacksCapacity();
      job.runWithoutStateChange(
          () -> current.advanceDrain(needsCheckpoint, pinner::advancePinning));
    }
  }

  public boolean isBlocked() {
    return findWaitCause() != WaitCause.NONE;
  }

  /** Returns whether the job cannot even take a checkpoint, which needs no output. */
  private boolean lacksCapacity() {
    return workerShortage.findCause(this::needsPlacement) != WaitCause.NONE
        || findWorkerLimitation() != WaitCause.NONE;
  }

  /** Returns when the job last attempted to run, if it lacked disk space or its input then. */
  public @Nullable Long findDiskFailureMillis() {
    boolean hasFailed =
        (epochs != null && epochs.hasJarCopyFailed())
            || ((hasYieldedForDisk || hasYieldedForInput)
                && !isActive()
                && !hasYieldBackoffEnded());
    return hasFailed ? lastUnblockedMillis : null;
  }

  /** Returns whether the active job has waited for so long that any other may have its workers. */
  public boolean allowsBackfill() {
    long millis = context.getNowMillis() - lastUnblockedMillis;
    return ((isBlocked() && millis >= Timeouts.BACKFILL_DELAY_MILLIS) || isWaitingForDisk())
        && canEndWork();
  }

  /** Unlike a blocked job, this one has an epoch, and only its next one shows the wait's end. */
  private boolean isWaitingForDisk() {
    return job.getReplicated().getState().getErrorCode() == ErrorCode.INSUFFICIENT_MEMORY
        && isStalled()
        && !isBlocked();
  }

  /**
   * Returns whether the job can become inactive now. It keeps partitions on its workers only if it
   * is paused, or if {@code isInterrupted} says that it gets them back soon.
   */
  public boolean canYieldWorkers(boolean isInterrupted) {
    if (job.isOutcomeProposed()) {
      return finisher.isPublishing();
    }
    return canEndWork() && (hasVacatedWorkers() || isInterrupted || isBlocked() || isStalled());
  }

  /** Returns whether the job can release workers without shards, at the cost of running tasks. */
  public boolean canReleaseBlockedWorkers() {
    return !job.isOutcomeProposed() && (epochs == null || epochs.canEndEpoch());
  }

  /**
   * Returns whether the job should exchange its blocked workers. One that can run does so once for
   * each set of owners, since an owner with a link fault would get every replacement blocked.
   */
  public boolean shouldExchangeBlockedWorkers(WaitCause cause) {
    return canReleaseBlockedWorkers()
        && (cause != WaitCause.NONE
            || ownersAtRelease.isEmpty()
            || !ownersAtRelease.equals(job.getReplicated().getOwners()));
  }

  /** Called before the job loses workers without shards, and stays active. */
  public void releaseWorkers() {
    ownersAtRelease = Set.copyOf(job.getReplicated().getOwners());
    yieldWorkers();
  }

  /** Returns whether another job can use the workers without any loss of this one's results. */
  private boolean canEndWork() {
    return finisher.isPublicationPaused()
        || ((stages == null || !stages.hasRunningAttempt() || areTasksHung())
            && (epochs == null || epochs.canEndEpoch()));
  }

  private boolean hasVacatedWorkers() {
    return (stages == null || !stages.hasRunningAttempt())
        && !(machine.getState() instanceof ExecutionState.Committing)
        && !hasResidentShard();
  }

  private boolean hasResidentShard() {
    return job.getShards().stream().anyMatch(shard -> membership.isLive(shard.getIncarnation()));
  }

  /** Only the tasks of an import or a generation write to the output. */
  private boolean areTasksHung() {
    return (isOutputHung && !job.getSpec().hasRun())
        || isWaitingForInput()
        || membership.areAllBlocked(job.getReplicated())
        || (waitError.isPresent() && isStalled());
  }

  /** Returns whether the active job has been paused for so long that no job should wait for it. */
  private boolean isStalled() {
    return context.getNowMillis() - lastUnpausedMillis >= Timeouts.BACKFILL_DELAY_MILLIS
        && showsOwnPause()
        && (describeWaitCause().isEmpty() || context.getNowMillis() >= checkpointDeadlineMillis);
  }

  private boolean showsOwnPause() {
    return switch (job.getReplicated().getState().getErrorCode()) {
      case NO_ERROR_CODE, WAITING_FOR_JOB, SUSPENDED, PREEMPTED -> false;
      default -> true;
    };
  }

  /** Only an attempt shows whether some pauses have ended, and it costs another job a reload. */
  public boolean hasYieldBackoffEnded() {
    long elapsedMillis = context.getNowMillis() - pausedYieldMillis;
    return pausedYieldCount == 0
        || elapsedMillis >= Timeouts.YIELD_BACKOFF.getDelay(pausedYieldCount - 1)
        || membership.getMillisSinceLastJoin() < elapsedMillis;
  }

  /** Returns whether a suspension or a hold waits for a checkpoint that the job can take. */
  public boolean needsWorkersForCheckpoint() {
    return isCheckpointRequested() && (isActive() ? !isStalled() : hasYieldBackoffEnded());
  }

  private boolean isCheckpointRequested() {
    return job.getReplicated().isSuspended()
        ? canTakeCheckpoint()
        : epochs != null && epochs.getRequests().hasHoldLease() && canSaveSupersteps();
  }

  /** The job may first have to borrow the workers of a concurrent one. */
  private boolean canTakeCheckpoint() {
    return !job.isOutcomeProposed()
        && hasResidentShard()
        && !workerShortage.affectsCluster(this::needsPlacement)
        && findWorkerLimitation() == WaitCause.NONE;
  }

  private boolean canSaveSupersteps() {
    // An inactive job was held in its redo, or has nothing that a restart would lose.
    return canTakeCheckpoint()
        && (isActive() || !job.getReplicated().getRecoveringShards().containsAll(job.getShards()))
        && (epochs == null || epochs.hasUnsavedSupersteps());
  }

  /** Returns whether the job needs the workers for a drain. It gets one attempt for each owner. */
  public boolean needsWorkersForDrain() {
    List<Long> owners = findDrainableOwners();
    return isActive()
        ? !owners.isEmpty() && !memory.lacksMemory() && context.getNowMillis() < drainDeadlineMillis
        : !attemptedDrains.containsAll(owners);
  }

  /** A job without a log could not return the workers after its drain. */
  private List<Long> findDrainableOwners() {
    return epochs == null || job.isOutcomeProposed() || !CheckpointIntervals.keepsLog(job.getRun())
        ? List.of()
        : epochs.findDrainableOwners();
  }

  /** Returns whether the owners that have announced their exit should stay for this job. */
  public boolean needsLeavingOwners() {
    return epochs == null || epochs.needsLeavingOwners();
  }

  /**
   * Makes the job take a storage checkpoint at its next barrier, and wait there for a few seconds.
   * Returns whether waiting would save no more work.
   */
  public boolean holdJob() {
    if (epochs != null) {
      epochs.getRequests().renewHold();
    }
    return !canSaveSupersteps();
  }

  public void yieldWorkers() {
    hasYieldedForDisk = isWaitingForDisk();
    hasYieldedForInput = isWaitingForInput();
    failures.getInputOutage().clearFailures();
    if (lacksCapacity() || isStalled() || hasYieldedForInput) {
      pausedYieldMillis = context.getNowMillis();
      pausedYieldCount++;
    }
    if (stages != null) {
      stages.suspendAttempts();
    }
    if (epochs != null) {
      epochs.endEpoch();
    }
  }

  public void handleMessage(WorkerInfo worker, WorkerMessage message) {
    if (message.hasActivity()) {
      progress.recordActivity(worker, message.getActivity());
      return;
    }
    Failure failure =
        message.hasTaskResult() ? message.getTaskResult().getFailure() : message.getFailure();
    if (failure.getKind() == Failure.Kind.STORAGE_UNAVAILABLE) {
      claimer.checkClaim();
    }
    if (failure.equals(Failure.getDefaultInstance())) {
      progress.recordProgress();
      updateStall();
      if (isActive() && (message.hasSuperstepDone() || message.hasTaskResult())) {
        pausedYieldCount = 0;
      }
    }
    if (message.hasJobEnded()) {
      finisher.confirmStopped(worker.getIncarnation());
    } else if (job.isOutcomeProposed()) {
      return;
    } else if (message.hasSizeError()) {
      handleSizeError(message.getSizeError());
    } else if (message.hasTaskResult() && stages != null) {
      stages.handleResult(message.getTaskResult());
    } else if (epochs != null) {
      epochs.handleMessage(worker, message);
    }
  }

  public void handleSizeError(String message) {
    failures.handleError(ErrorCode.MESSAGE_TOO_LARGE, message);
  }

  /** Ends the program's code. Called when the leadership ends, or the job's outcome is decided. */
  public void closeMaster() {
    if (master != null) {
      master.close();
    }
  }

  private void updateStall() {
    if (finisher.isPublishing()) {
      job.setStall(findOutputStall());
    } else if (!job.isOutcomeProposed()) {
      job.setStall(hasRecentProgress() ? Optional.empty() : findStall());
    }
  }

  /** Supersteps may continue while an upload is blocked. */
  private boolean hasRecentProgress() {
    return progress.getMillisSinceProgress() < Timeouts.LONG_STALL_MILLIS;
  }

  private Optional<JobError> findStall() {
    if (context.getNowMillis() >= nextClaimCheckMillis
        && failures.getHealth().getIoStalls().hasStallIn(job.getSpec().getOutputLocation())) {
      nextClaimCheckMillis = context.getNowMillis() + Timeouts.CLAIM_CHECK_INTERVAL_MILLIS;
      // The job yields its workers if this read hangs too, and resumes once it returns.
      claimer.checkClaim();
    }
    JobSpec spec = job.getSpec();
    List<String> locations = new ArrayList<>(ResolvedLocations.listInputs(spec));
    locations.add(spec.getOutputLocation());
    locations.add(spec.getRun().getProgram().getJarLocation());
    locations.add(job.getLocations().jobDirectory());
    return failures
        .getHealth()
        .findStall()
        .or(
            () ->
                locations.stream()
                    .map(this::findLeaderStall)
                    .flatMap(Optional::stream)
                    .findFirst());
  }

  private String describeHeapShortage() {
    return memory.describeHeapShortage(programHeap);
  }

  private Optional<JobError> findOutputStall() {
    return findLeaderStall(job.getSpec().getOutputLocation());
  }

  private Optional<JobError> findLeaderStall(String location) {
    return JobError.fromOptionalMessage(
        ErrorCode.IO_STALLED, context.getStalls().describeStall(location));
  }

  private void startStages(GraphRequirements requirements) {
    machine.enterState(new Preparing());
    programHeap = requirements.getProgramHeap();
    stages =
        new StageDriver(
            job, context, membership, failures, messages, memory, hostSpeeds, requirements);
  }

  private List<String> getSourceTopics() {
    return job.getReplicated().hasGraph()
        ? job.getGraph().getSourceTopicsList()
        : job.getReplicated().getStage().getSourceTopicsList();
  }

  private void loadProgram() {
    List<String> topics = getSourceTopics();
    programTopics = null;
    if (master != null) {
      master.close();
    }
    JobMaster newMaster =
        context
            .getConfig()
            .masterFactory()
            .createMaster(
                JobMessages.buildProgram(job.getReplicated()).toBuilder()
                    .addAllSourceTopics(topics)
                    .build(),
                context.getStorage());
    master = newMaster;
    Consumer<GraphRequirements> startProgram =
        requirements -> {
          if (machine.getState() instanceof Initializing) {
            startStages(requirements);
          }
          if (machine.getState() instanceof Preparing) {
            programTopics = topics;
            Objects.requireNonNull(stages).setRequirements(requirements);
            epochs =
                new EpochDriver(
                    machine,
                    job,
                    context,
                    cluster,
                    membership,
                    failures,
                    messages,
                    memory,
                    hostSpeeds,
                    newMaster);
          }
        };
    failures.runLeaderWork(
        newMaster::loadProgram,
        requirements ->
            pinJar(requirements.getJarSha256(), () -> startProgram.accept(requirements)),
        "cannot read the program: ");
  }

  /** Commits the jar's hash before any worker or later leader loads the jar. */
  private void pinJar(String sha256, Runnable onPinned) {
    if (sha256.equals(job.getReplicated().getJarSha256())) {
      onPinned.run();
    } else {
      job.proposeCommand(Command.newBuilder().setPinJar(sha256), onPinned);
    }
  }
}
