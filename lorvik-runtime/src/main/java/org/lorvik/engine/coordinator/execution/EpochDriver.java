package org.lorvik.engine.coordinator.execution;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.lorvik.engine.coordinator.checkpoint.BarrierRequests;
import org.lorvik.engine.coordinator.checkpoint.CheckpointRetention;
import org.lorvik.engine.coordinator.context.ActiveJob;
import org.lorvik.engine.coordinator.context.JobMessages;
import org.lorvik.engine.coordinator.context.LeaderContext;
import org.lorvik.engine.coordinator.context.Timeouts;
import org.lorvik.engine.coordinator.execution.ExecutionState.Committing;
import org.lorvik.engine.coordinator.execution.ExecutionState.Planning;
import org.lorvik.engine.coordinator.execution.ExecutionState.Running;
import org.lorvik.engine.coordinator.failover.Decision.Retry;
import org.lorvik.engine.coordinator.failover.FailedWork;
import org.lorvik.engine.coordinator.failover.JobFailureHandler;
import org.lorvik.engine.coordinator.failover.ShardExits;
import org.lorvik.engine.coordinator.membership.WorkerRegistry;
import org.lorvik.engine.coordinator.metadata.ClusterState;
import org.lorvik.engine.coordinator.metadata.JobError;
import org.lorvik.engine.coordinator.metadata.PeerCheckpoints;
import org.lorvik.engine.coordinator.metadata.ReplayShards;
import org.lorvik.engine.coordinator.metadata.SavedShards;
import org.lorvik.engine.coordinator.rebalance.HostSpeeds;
import org.lorvik.engine.coordinator.rebalance.MoveScheduler;
import org.lorvik.engine.coordinator.rebalance.ShardPlanner;
import org.lorvik.engine.coordinator.rebalance.SpeculativeLoads;
import org.lorvik.engine.coordinator.resource.JobMemory;
import org.lorvik.engine.job.CheckpointIntervals;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.placement.AdopterMap;
import org.lorvik.engine.program.JobMaster;
import org.lorvik.engine.proto.AbandonShards;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.DropShards;
import org.lorvik.engine.proto.ErrorCode;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.proto.RecoveryStrategy;
import org.lorvik.engine.proto.SavedShard;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.StartEpoch;
import org.lorvik.engine.proto.UnloadPartitions;
import org.lorvik.engine.proto.WorkerInfo;
import org.lorvik.engine.proto.WorkerMessage;

/** Starts a new epoch whenever the current one cannot go on, with the placement that it needs. */
final class EpochDriver {
  private enum JarCopy {
    NO_FAILURE,
    /** A worker could not copy the jar, and no epoch has loaded it since. */
    FAILED,
    /** The job has yielded since. Only another epoch can show that the disks have space again. */
    FAILED_BEFORE_YIELD
  }

  private final JobStateMachine machine;
  private final ActiveJob job;
  private final LeaderContext context;
  private final ClusterState cluster;
  private final WorkerRegistry membership;
  private final JobMessages messages;
  private final JobMemory memory;
  private final EpochFactory factory;
  private final RecordSequence records;
  private final ShardSaver saver;
  private final SpeculativeLoads speculativeLoads;
  private final JobFailureHandler failures;
  private final ShardExits exits;
  private MoveScheduler moves;
  private JarCopy jarCopy = JarCopy.NO_FAILURE;
  // Shown until the recovery completes, which may take several epochs.
  private String recoveryReason = "";
  private boolean isSaving;

  EpochDriver(
      JobStateMachine machine,
      ActiveJob job,
      LeaderContext context,
      ClusterState cluster,
      WorkerRegistry membership,
      JobFailureHandler failures,
      JobMessages messages,
      JobMemory memory,
      HostSpeeds hostSpeeds,
      JobMaster master) {
    this.machine = machine;
    this.job = job;
    this.context = context;
    this.cluster = cluster;
    this.membership = membership;
    this.messages = messages;
    this.failures = failures;
    this.exits = failures.getShardExits();
    this.memory = memory;
    this.factory =
        new EpochFactory(job, context, cluster, membership, failures, messages, memory, hostSpeeds);
    this.records = factory.createRecordSequence(master);
    this.saver = new ShardSaver(job, context, membership, failures, messages, records);
    this.moves = factory.createMoveScheduler();
    this.speculativeLoads = new SpeculativeLoads(job, cluster, membership, messages, memory);
  }

  void advanceEpochs() {
    if (!advanceSaves()) {
      advanceEpochs(/* isPaused= */ false);
    }
  }

  /** Moves the partitions of a paused job from any draining workers, or takes its checkpoint. */
  void advanceDrain(boolean needsCheckpoint, BooleanSupplier isGraphPinned) {
    if (advanceSaves()) {
      return;
    }
    if ((needsCheckpoint || !findDrainableOwners().isEmpty()) && isGraphPinned.getAsBoolean()) {
      // A move starts only at a barrier, to which a new epoch returns.
      if (findBarrier().filter(EpochBarrier::isWritingOutput).isPresent() && canEndEpoch()) {
        machine.enterState(new Planning());
      }
      advanceEpochs(/* isPaused= */ true);
    } else {
      findBarrier().ifPresent(EpochBarrier::releaseFormerOwners);
    }
  }

  /**
   * Returns the live draining owners, or none if their partitions can be neither moved nor saved.
   */
  List<Long> findDrainableOwners() {
    List<ShardAssignment> shards = job.getShards();
    return !cluster.hasDrainingOwner(shards)
            || (membership.getUsableWorkers(job.getReplicated()).isEmpty()
                && (factory.getRequests().listLeavingOwners().isEmpty() || !canSaveWork()))
        ? List.of()
        : shards.stream()
            .map(ShardAssignment::getIncarnation)
            .filter(owner -> cluster.isDraining(owner) && membership.isLive(owner))
            .toList();
  }

  /** Returns whether the owners that have announced their exit can still save this job any work. */
  boolean needsLeavingOwners() {
    if (isSavedAndHeld() && factory.getRequests().isLastBarrierOfOwner()) {
      return false;
    }
    return !membership.areAllDraining(job.getReplicated())
        || canSaveWork()
        || (hasConnectedEpoch() && cluster.getAllocations().isActive(job.getReplicated()));
  }

  BarrierRequests getRequests() {
    return factory.getRequests();
  }

  /** Returns whether a hold would add supersteps to the storage checkpoint. */
  boolean hasUnsavedSupersteps() {
    return job.getReplicated().getCheckpointSuperstep() < records.getCount() - 1
        && !isSavedAndHeld();
  }

  /** A worker that has run a later epoch of another job would drop the frames of this one. */
  void handleNewWorkers() {
    if (machine.getState() instanceof Running && canEndEpoch()) {
      machine.enterState(new Planning());
    }
  }

  private boolean isSavedAndHeld() {
    return hasConnectedEpoch() && findBarrier().filter(EpochBarrier::isSavedAndHeld).isPresent();
  }

  /** Returns whether a checkpoint or a save can add the owners' supersteps to storage. */
  private boolean canSaveWork() {
    return job.getReplicated().getCheckpointSuperstep() < records.getLastStartedSuperstep()
        && (!hasUnownedShard() || !listOwnersWithoutBarrier().isEmpty());
  }

  private boolean hasUnownedShard() {
    return !job.getShards().stream().allMatch(shard -> membership.isLive(shard.getIncarnation()));
  }

  /** Returns the leaving owners with healthy shards whose next barrier follows a recovery. */
  private List<Long> listOwnersWithoutBarrier() {
    List<Long> owners = saver.filterSavableOwners(getRequests().listLeavingOwners());
    if (owners.isEmpty()) {
      return owners;
    }
    boolean isRecovering =
        findBarrier()
            .map(EpochBarrier::isRecovering)
            .orElse(!job.getReplicated().getRecoveringShards().isEmpty());
    boolean hasRedo = job.getReplicated().getRestoreSuperstep() < records.getCount() - 1;
    return (isRecovering || hasUnownedShard()) && (hasRedo || getRequests().isLastBarrierOfOwner())
        ? owners
        : List.of();
  }

  /** Returns whether the next epoch waits for a save. */
  private boolean advanceSaves() {
    if (machine.getState() instanceof Committing) {
      return false;
    }
    List<Long> owners = saver.listAwaitedOwners(listOwnersWithoutBarrier());
    if (isSaving && owners.isEmpty()) {
      job.clearConcealedReason();
    }
    isSaving = !owners.isEmpty();
    if (!isSaving) {
      return false;
    }
    if (machine.getState() instanceof Running) {
      endEpoch();
    }
    if (machine.getState() instanceof Planning planning && !job.hasPendingRecoveryInput()) {
      saver.advanceSaves(owners).ifPresent(command -> commitReset(command, planning));
    }
    return true;
  }

  private void advanceEpochs(boolean isPaused) {
    if (machine.getState() instanceof Running && !hasConnectedEpoch()) {
      machine.enterState(new Planning());
    }
    switch (machine.getState()) {
      case Running running -> advanceBarrier(running, isPaused);
      case Planning planning -> planEpoch(planning);
      default -> {}
    }
  }

  private Optional<EpochBarrier> findBarrier() {
    return machine.getState() instanceof Running running
        ? Optional.of(running.getBarrier())
        : Optional.empty();
  }

  private boolean hasConnectedEpoch() {
    return machine.getState() instanceof Running running
        && running.getBarrier().areOwnersConnected();
  }

  /** Returns whether a failed jar copy or repeated exits delay the next epoch for long. */
  boolean isBlocked() {
    return jarCopy == JarCopy.FAILED || exits.isBlocked();
  }

  boolean hasJarCopyFailed() {
    return jarCopy != JarCopy.NO_FAILURE;
  }

  /** A job without a log keeps an intact epoch, and so its workers. */
  boolean canEndEpoch() {
    return !(machine.getState() instanceof Committing)
        && (CheckpointIntervals.keepsLog(job.getRun()) || !hasConnectedEpoch());
  }

  /** Matches {@code WorkerJob.deactivateJob}, which closes the epoch and drops the preloads. */
  void endEpoch() {
    if (jarCopy == JarCopy.FAILED) {
      jarCopy = JarCopy.FAILED_BEFORE_YIELD;
    }
    if (machine.getState() instanceof Running) {
      machine.enterState(new Planning());
    }
    moves = factory.createMoveScheduler();
  }

  void handleMessage(WorkerInfo worker, WorkerMessage message) {
    if (message.hasShardsSaved()) {
      saver.addResult(worker, message.getShardsSaved());
      return;
    }
    if (message.hasPreloadFailure()) {
      moves.failPreload(message.getPreloaded(), message.getPreloadFailure().getMessage());
      return;
    }
    if (message.hasPreloaded()) {
      moves.confirmPreload(message.getPreloaded());
      return;
    }
    if (!(machine.getState() instanceof Running running) || message.getEpoch() != job.getEpoch()) {
      return;
    }

    Failure failure = message.getFailure();
    if (message.hasPeerUnreachable()) {
      failures.handleUnreachablePeer(worker, message, records.getCount(), new FailedEpoch(running));
    } else if (!message.hasFailure() || failure.getKind() == Failure.Kind.STORAGE_UNAVAILABLE) {
      failures.observeOwnerMessage(worker, message);
      running.getBarrier().handleMessage(worker, message);
    } else {
      failures.handleOwnerFailure(worker, failure, records.getCount(), new FailedEpoch(running));
    }
  }

  private void resetWorker(WorkerInfo worker, String cause) {
    recoveryReason = cause + "; worker " + worker.getId() + " dropped this job's partitions";
    commitReset(
        Command.newBuilder().setResetWorker(worker.getIncarnation()).setResetCause(cause),
        new Planning());
  }

  private void commitReset(Command.Builder command, Planning next) {
    long incarnation = command.getResetWorker();
    boolean hasLostShard =
        command.getSavedShardsCount() < job.getReplicated().getShardsOf(incarnation).size();
    // The worker also loses what it has prepared for a move.
    endEpoch();
    proposeCommand(
        command,
        () -> {
          membership.sendMessage(incarnation, messages.createResetMessage(incarnation));
          failures.getEvictionGate().completeSave(incarnation, hasLostShard);
          return next;
        });
  }

  private void unloadPartitions() {
    endEpoch();
    proposeCommand(
        Command.newBuilder()
            .setUnloadPartitions(
                UnloadPartitions.newBuilder()
                    .addAllComputeCounts(job.getComputeCounts().getTotalCounts(job.getShards()))),
        () -> {
          memory.clearShortages();
          for (WorkerInfo worker : membership.getLiveWorkers()) {
            long incarnation = worker.getIncarnation();
            membership.sendMessage(incarnation, messages.createResetMessage(incarnation));
          }
          return new Planning();
        });
  }

  /** Enters the state that {@code onApplied} returns, unless the job is finishing by then. */
  private void proposeCommand(Command.Builder command, Supplier<ExecutionState> onApplied) {
    machine.enterState(new Committing());
    job.proposeCommand(
        command,
        () -> {
          ExecutionState next = onApplied.get();
          if (machine.getState() instanceof Committing) {
            machine.enterState(next);
          }
        });
  }

  private void advanceBarrier(Running running, boolean isPaused) {
    EpochBarrier current = running.getBarrier();
    speculativeLoads.requestLoads(failures.getHealth().getSuspects());
    try {
      current.advanceSupersteps(isPaused);
    } catch (JobFailedException exception) {
      failures.handleError(ErrorCode.USER_ERROR, String.valueOf(exception.getMessage()));
    }
    if (job.isOutcomeProposed()) {
      return;
    }
    if (running.findOwnerError().isEmpty() && current.isSynced()) {
      jarCopy = JarCopy.NO_FAILURE;
    }

    if (getRequests().isUnloadRequested() && current.canUnloadPartitions()) {
      unloadPartitions();
      return;
    }
    Optional<WorkerInfo> releasingWorker = memory.findReleasingWorker();
    Optional<ShardPlanner.Plan> sharedRecovery =
        isPaused ? Optional.empty() : current.findSharedRecovery();
    if (sharedRecovery.isPresent()) {
      StartEpoch.Builder start =
          StartEpoch.newBuilder()
              .addAllShards(sharedRecovery.get().shards())
              .setIsRecovery(true)
              .setPredictedMs(sharedRecovery.get().predictedMillis());
      ReplayShards.addReplayShards(job.getReplicated(), start);
      proposeEpoch(start, context.getNowNanos());
      return;
    }
    if (releasingWorker.isPresent()
        && current.isSavedAndHeld()
        && job.getReplicated().getRecoveringShards().isEmpty()) {
      failures.releaseShard(releasingWorker.get(), new FailedEpoch(running));
      return;
    }
    Optional<StartEpoch.Builder> nextEpoch = current.findNextEpoch();
    if (nextEpoch.isPresent()) {
      // The reported time of a recovery includes its replay.
      proposeEpoch(
          nextEpoch.get(),
          current.isRecovering() ? current.getStartNanos() : context.getNowNanos());
    } else {
      running
          .findOwnerError()
          .or(failures::findDiskWaitError)
          .or(current::findPauseError)
          .ifPresentOrElse(failures::handleError, () -> reportProgress(current));
    }
  }

  private void reportProgress(EpochBarrier current) {
    if (current.isRecovering()) {
      job.proposeState(JobState.RECOVERING, recoveryReason);
    } else {
      recoveryReason = "";
      boolean isLoading =
          !current.isSynced() && (records.getCount() == 0 || current.loadsAllShards());
      job.proposeState(
          isLoading
              ? JobState.LOADING
              : records.hasHalted() ? JobState.WRITING_OUTPUT : JobState.RUNNING,
          "");
    }
  }

  private void planEpoch(Planning planning) {
    List<ShardAssignment> shards = job.getShards();
    List<ShardAssignment> liveShards =
        shards.stream().filter(shard -> membership.isLive(shard.getIncarnation())).toList();
    if (job.hasPendingRecoveryInput()
        || !isMembershipStable(liveShards)
        || !exits.checkPlacement(records.getCount())) {
      return;
    }
    boolean hasLostShard = liveShards.size() < shards.size();
    boolean discardsCheckpoint = planning.scope() == Retry.Scope.WITHOUT_LAST_CHECKPOINT;
    boolean restoresAll =
        discardsCheckpoint
            || (!CheckpointIntervals.keepsLog(job.getRun())
                && (hasLostShard || shards.stream().anyMatch(memory::isAbandoned)))
            || (hasLostShard
                && job.getRun().getRecoveryStrategy() == RecoveryStrategy.GLOBAL_ROLLBACK);
    ShardPlanner.Plan plan = factory.createPlanner().planRecovery(restoresAll);
    Optional<WorkerInfo> checkpointedWorker = memory.findCheckpointedWorker();
    if (plan.shards().isEmpty() && checkpointedWorker.isPresent()) {
      memory.abandonShards(
          job.getReplicated().getShardsOf(checkpointedWorker.get().getIncarnation()));
      planEpoch(planning);
      return;
    }
    while (plan.shards().isEmpty()
        && failures.handleFailedPlacement(plan.failureReason(), plan.lacksDiskSpace())) {
      plan = factory.createPlanner().planRecovery(restoresAll);
    }
    if (plan.shards().isEmpty()) {
      dropAbandonedShards(planning);
      return;
    }
    // A healthy shard is abandoned only at a checkpoint, which makes that a move.
    boolean hasAbandonedShard =
        shards.stream()
            .filter(memory::isAbandoned)
            .anyMatch(job.getReplicated().getRecoveringShards()::contains);
    Set<SavedShard> resumedSaves = new HashSet<>();
    for (ShardAssignment shard : plan.shards()) {
      SavedShards.findResumedSave(job.getReplicated(), shard).ifPresent(resumedSaves::add);
    }
    boolean restoresLostShard = liveShards.size() + resumedSaves.size() < shards.size();
    boolean isRecovery =
        !shards.isEmpty()
            && !job.getReplicated().isUnloaded()
            && (restoresLostShard || restoresAll || hasAbandonedShard);
    if (discardsCheckpoint) {
      recoveryReason =
          "recomputing every partition from "
              + CheckpointRetention.describeFallback(job.getReplicated())
              + ": "
              + planning.reason();
    } else if (hasAbandonedShard) {
      recoveryReason = "not enough memory: a worker gave up the partitions that it was recovering";
    }
    StartEpoch.Builder start =
        StartEpoch.newBuilder()
            .addAllShards(plan.shards())
            .setIsRecovery(isRecovery)
            .setPredictedMs(plan.predictedMillis())
            .setDiscardsCheckpoint(discardsCheckpoint);
    if (!discardsCheckpoint) {
      discardUnusablePeerCheckpoint(start, planning);
    }
    ReplayShards.addReplayShards(job.getReplicated(), start);
    if (start.getIsRecovery()) {
      job.proposeState(JobState.RECOVERING, recoveryReason);
    }
    proposeEpoch(start, context.getNowNanos());
  }

  /** Commits first, or a later leader could keep a shard whose state its owner has freed. */
  private void dropAbandonedShards(Planning planning) {
    List<ShardAssignment> shards = memory.takeAbandonedShards();
    if (!shards.isEmpty()) {
      proposeCommand(
          Command.newBuilder().setAbandonShards(AbandonShards.newBuilder().addAllShards(shards)),
          () -> {
            shards.forEach(this::sendDropShard);
            return planning;
          });
    }
  }

  private void sendDropShard(ShardAssignment shard) {
    membership.sendMessage(
        shard.getIncarnation(),
        messages
            .createMessage()
            .setEpoch(job.getEpoch())
            .setDropShards(DropShards.newBuilder().addShardIds(shard.getId()))
            .build());
  }

  private void discardUnusablePeerCheckpoint(StartEpoch.Builder start, Planning planning) {
    boolean hasEnoughCopies =
        PeerCheckpoints.canRestoreShards(job.getReplicated(), start.getShardsList());
    if (!hasEnoughCopies || planning.scope() == Retry.Scope.WITHOUT_PEER_CHECKPOINT) {
      recoveryReason =
          "restoring from storage: "
              + (hasEnoughCopies
                  ? planning.reason()
                  : "more peer copies were lost than their parity can rebuild");
      PeerCheckpoints.discardCheckpoint(job.getReplicated(), start);
    }
  }

  /** Returns false while workers are expected to connect, or to be evicted. */
  private boolean isMembershipStable(List<ShardAssignment> liveShards) {
    if (!liveShards.isEmpty()) {
      // The hosts of a failure domain are evicted a few ticks apart, and need only one epoch.
      Set<Long> suspects = failures.getHealth().getSuspects();
      return liveShards.stream()
          .map(ShardAssignment::getIncarnation)
          .allMatch(owner -> membership.isConnected(owner) && !suspects.contains(owner));
    }
    return membership.areAllConnected()
        && (job.getShards().isEmpty()
            || membership.getMillisSinceLastJoin() >= Timeouts.JOIN_DELAY_MILLIS);
  }

  private void proposeEpoch(StartEpoch.Builder start, long startNanos) {
    Set<ShardAssignment> keptShards = new HashSet<>(start.getShardsList());
    List<ShardAssignment> retiredShards =
        job.getShards().stream().filter(shard -> !keptShards.contains(shard)).toList();
    if (!retiredShards.isEmpty()) {
      start.addAllRetiredComputeCounts(job.getComputeCounts().getTotalCounts(retiredShards));
    }
    start.setAdopters(
        AdopterMap.updateMap(
            job.getReplicated().getAdopters(), start.getShardsList(), cluster.getWorkers()));
    int firstNewShardId = job.getReplicated().getNextShardId();
    proposeCommand(
        Command.newBuilder().setStartEpoch(start),
        () -> {
          exits.startEpoch();
          EpochOwners owners = factory.createOwners();
          return !job.isOutcomeProposed() && owners.areAllConnected()
              ? new Running(
                  factory.createBarrier(records, owners, moves, firstNewShardId, startNanos))
              : new Planning();
        });
  }

  private final class FailedEpoch implements FailedWork {
    private final Running failed;

    FailedEpoch(Running failed) {
      this.failed = failed;
    }

    @Override
    public boolean isCurrent() {
      return failed.equals(machine.getState());
    }

    @Override
    public boolean isRecovering() {
      return failed.getBarrier().isRecovering();
    }

    @Override
    public void retryWork(Retry retry) {
      machine.enterState(new Planning(retry.scope(), retry.reason()));
    }

    @Override
    public void pauseWork(JobError error) {
      failed.setOwnerError(error);
      if (error.code() == ErrorCode.JAR_COPY_FAILED) {
        jarCopy = JarCopy.FAILED;
      }
    }

    @Override
    public void discardSave(int shardId, String cause) {
      recoveryReason = "a worker cannot load saved partitions: " + cause;
      proposeCommand(Command.newBuilder().setDiscardSavedShard(shardId), Planning::new);
    }

    @Override
    public void resetWorker(WorkerInfo worker, String cause) {
      EpochDriver.this.resetWorker(worker, cause);
    }
  }
}
