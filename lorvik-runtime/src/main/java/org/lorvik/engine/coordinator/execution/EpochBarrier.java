package org.lorvik.engine.coordinator.execution;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.coordinator.checkpoint.BarrierRequests;
import org.lorvik.engine.coordinator.checkpoint.CheckpointScheduler;
import org.lorvik.engine.coordinator.commit.StagedFiles;
import org.lorvik.engine.coordinator.context.ActiveJob;
import org.lorvik.engine.coordinator.context.JobMessages;
import org.lorvik.engine.coordinator.context.LeaderContext;
import org.lorvik.engine.coordinator.execution.EpochPhase.Supersteps;
import org.lorvik.engine.coordinator.execution.EpochPhase.Syncing;
import org.lorvik.engine.coordinator.execution.EpochPhase.WritingOutput;
import org.lorvik.engine.coordinator.health.StorageErrors;
import org.lorvik.engine.coordinator.metadata.JobError;
import org.lorvik.engine.coordinator.metadata.ReplicatedJob;
import org.lorvik.engine.coordinator.rebalance.MoveScheduler;
import org.lorvik.engine.coordinator.rebalance.RecoveryRebalancer;
import org.lorvik.engine.coordinator.rebalance.ShardPlanner;
import org.lorvik.engine.coordinator.rebalance.WorkerSpeeds;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.ErrorCode;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.proto.OutputManifest;
import org.lorvik.engine.proto.Progress;
import org.lorvik.engine.proto.RecoveryCompleted;
import org.lorvik.engine.proto.RunSuperstep;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.StartEpoch;
import org.lorvik.engine.proto.SuperstepCompleted;
import org.lorvik.engine.proto.SuperstepRecord;
import org.lorvik.engine.proto.WorkerInfo;
import org.lorvik.engine.proto.WorkerMessage;
import org.lorvik.engine.proto.WriteOutput;

/**
 * Runs the supersteps of one epoch by one rule: a superstep starts as soon as the record before it
 * exists, for the shards that have not completed it. In normal execution that is a barrier. In a
 * redo the records exist already, so the supersteps stream without one.
 */
final class EpochBarrier {
  // These bound the replayed frames that wait in the memory of a worker that redoes supersteps.
  private static final int MIN_WINDOW_LENGTH = 16;
  private static final int WINDOW_LENGTH_PER_ADOPTER = 4;

  private final ActiveJob job;
  private final LeaderContext context;
  private final JobMessages messages;
  private final WorkerSpeeds workerSpeeds;
  private final StagedFiles stagedFiles;
  private final RecordSequence records;
  private final EpochOwners owners;
  private final ShardProgress progress;
  private final CheckpointScheduler checkpoints;
  private final BarrierRequests requests;
  private final RecoveryRebalancer rebalancer;
  private final MoveScheduler moves;
  private final int windowLength;
  private final boolean redoesAllShards;
  private final int firstNewShardId;
  private final EpochRecovery recovery;
  private final StorageErrors storageErrors = new StorageErrors();
  private EpochPhase phase;
  private AttachedBatches batches = new AttachedBatches();
  private int nextSuperstep;
  // The superstep from which this epoch's redo has started.
  private int syncedSuperstep;
  // Whether every shard waits at a barrier because of a request.
  private boolean isHeld;

  EpochBarrier(
      ActiveJob job,
      LeaderContext context,
      JobMessages messages,
      WorkerSpeeds workerSpeeds,
      StagedFiles stagedFiles,
      RecordSequence records,
      EpochOwners owners,
      MoveScheduler moves,
      CheckpointScheduler checkpoints,
      BarrierRequests requests,
      RecoveryRebalancer rebalancer,
      int windowLength,
      int firstNewShardId,
      long startNanos) {
    this.job = job;
    this.context = context;
    this.messages = messages;
    this.workerSpeeds = workerSpeeds;
    this.stagedFiles = stagedFiles;
    this.records = records;
    this.owners = owners;
    this.moves = moves;
    this.progress =
        new ShardProgress(
            job.getShards(),
            job.getReplicated().getReplayShards(),
            job.getReplicated().getRestoreSuperstep(),
            job.getReplicated()::getLogStart);
    this.checkpoints = checkpoints;
    this.requests = requests;
    this.rebalancer = rebalancer;
    this.redoesAllShards =
        Set.copyOf(job.getReplicated().getRecoveringShards()).containsAll(job.getShards());
    // Without a survivor's replay to overlap, barriers cost a redo no more than the first
    // execution.
    this.windowLength = redoesAllShards ? 1 : windowLength;
    this.firstNewShardId = firstNewShardId;
    this.phase = new Syncing(owners.getIncarnations());
    this.recovery =
        new EpochRecovery(!job.getReplicated().getRecoveringShards().isEmpty(), startNanos);
    owners.broadcastConfiguration(
        progress.getShards(), moves.startEpoch(owners.getIncarnations()), moves.endPreparePhase());
  }

  boolean areOwnersConnected() {
    return owners.areAllConnected();
  }

  boolean isSynced() {
    return !(phase instanceof Syncing);
  }

  boolean isWritingOutput() {
    return phase instanceof WritingOutput;
  }

  long getStartNanos() {
    return recovery.getStartNanos();
  }

  boolean isRecovering() {
    return recovery.isRunning();
  }

  /** Returns whether the shards are held at a barrier whose storage checkpoint has committed. */
  boolean isSavedAndHeld() {
    return isHeld
        && phase != Supersteps.COPYING
        && job.getReplicated().getCheckpointSuperstep() == progress.getMinSuperstep();
  }

  /** Returns whether the storage checkpoint has all that the shards have computed. */
  boolean canUnloadPartitions() {
    ReplicatedJob data = job.getReplicated();
    return data.getRecoveringShards().isEmpty()
        && data.getCheckpointSuperstep() == records.getCount() - 1
        && (isSynced() ? isHeld : loadsAllShards());
  }

  /** Returns whether this epoch is the first one, or follows the unload of all partitions. */
  boolean loadsAllShards() {
    return !isRecovering()
        && job.getReplicated().getHandover().getShardIdsList().isEmpty()
        && job.getReplicated().getSavedShards().isEmpty()
        && job.getShards().stream().allMatch(shard -> shard.getId() >= firstNewShardId);
  }

  /** Returns the epoch that follows this one without a failure: a move, or the end of a replay. */
  Optional<StartEpoch.Builder> findNextEpoch() {
    if (isReplayComplete()) {
      return Optional.of(StartEpoch.newBuilder().addAllShards(job.getShards()));
    }
    if (phase == Supersteps.COPYING) {
      return moves.takeReadyMove(progress.getMinSuperstep());
    }
    List<ShardAssignment> shards = isRecovering() ? List.of() : checkpoints.getReadyDrain();
    return shards.isEmpty()
        ? Optional.empty()
        : Optional.of(StartEpoch.newBuilder().addAllShards(shards));
  }

  private boolean isReplayComplete() {
    return progress.getMinSuperstep() >= progress.getReplayEndSuperstep();
  }

  /** Returns a placement that shares the recovery with idle workers, once its progress is saved. */
  Optional<ShardPlanner.Plan> findSharedRecovery() {
    return canSaveRedo()
        ? Optional.empty()
        : planSharedRecovery(/* canAwaitBarrier= */ redoesAllShards && !isHeld);
  }

  private Optional<ShardPlanner.Plan> planSharedRecovery(boolean canAwaitBarrier) {
    if (!isRecovering() || !rebalancer.hasIdleWorker()) {
      return Optional.empty();
    }
    ReplicatedJob data = job.getReplicated();
    Set<ShardAssignment> recoveringShards = Set.copyOf(data.getRecoveringShards());
    List<ShardAssignment> laggingShards =
        job.getShards().stream()
            .filter(recoveringShards::contains)
            .filter(this::isLagging)
            .toList();
    int minSuperstep = progress.getMinSuperstep();
    boolean isLoaded = isSynced() && !recovery.isLoading();
    long nowNanos = context.getNowNanos();
    return rebalancer.findPlan(
        new RecoveryRebalancer.RedoProgress(
            laggingShards,
            isSynced() ? Math.max(0, minSuperstep - syncedSuperstep) : 0,
            records.getCount() - 1 - minSuperstep,
            canSaveRedo() ? 0 : minSuperstep - data.getRestoreSuperstep(),
            recovery.getLoadMillis(isLoaded, nowNanos),
            isLoaded ? recovery.getRedoMillis(nowNanos) : 0),
        canAwaitBarrier);
  }

  /** Before the sync, only a shard of this epoch is known not to have caught up. */
  private boolean isLagging(ShardAssignment shard) {
    return isSynced()
        ? progress.getCompletedSuperstep(shard.getId()) < records.getCount() - 1
        : shard.getId() >= firstNewShardId;
  }

  /** Returns whether the redo has completed supersteps, and barriers at which to save them. */
  private boolean canSaveRedo() {
    return redoesAllShards
        && progress.getMinSuperstep() > job.getReplicated().getRestoreSuperstep();
  }

  /** Returns why no superstep can run. */
  Optional<JobError> findPauseError() {
    boolean isBlocked = phase == Supersteps.BLOCKED || phase == Supersteps.COPYING;
    boolean needsStorage =
        phase != Supersteps.RUNNING || storageErrors.blocksSuperstep() || recovery.isLoading();
    String error = storageErrors.findOldestError();
    if (error == null || !needsStorage) {
      return isBlocked && checkpoints.isOverdue() && checkpoints.isLogBudgetSpent()
          ? Optional.of(
              new JobError(
                  ErrorCode.STORAGE_UNAVAILABLE,
                  "the log budget is spent, and the checkpoint is still being written"))
          : records.findPauseError();
    }
    String prefix =
        isBlocked && checkpoints.isLogBudgetSpent() ? "the log budget is spent, and " : "";
    return Optional.of(
        new JobError(ErrorCode.STORAGE_UNAVAILABLE, prefix + "storage is unavailable: " + error));
  }

  void handleMessage(WorkerInfo worker, WorkerMessage message) {
    long incarnation = worker.getIncarnation();
    if (message.hasFailure()) {
      storageErrors.addFailure(incarnation, message.getFailure());
      checkpoints.markFailing();
    } else if (message.hasSuperstepDone()) {
      storageErrors.unblockOwner(incarnation);
      addProgress(message.getSuperstepDone());
      batches.addBatches(message.getSuperstepDone());
      if (isNormalSuperstep(message.getSuperstepDone().getReports(0).getSuperstep())) {
        owners.addMeasurements(worker, message.getSuperstepDone());
      }
    } else if (message.hasLoaded()) {
      storageErrors.clearError(incarnation);
      recovery.confirmLoad(incarnation, context.getNowNanos());
    } else if (message.hasMovePrepared()) {
      checkpoints.addLogPressure(message.getLogPressure());
      moves.confirmRound(worker, message.getMovePrepared(), message.getPrecopyError());
    } else if (message.hasStatesReceived()) {
      moves.confirmReceipt(incarnation, message.getStatesReceived());
    } else if (message.hasPeerCopyWritten()) {
      checkpoints.addPeerCopy(message.getPeerCopyWritten());
    } else if (message.hasFileStaged()) {
      stagedFiles.addFile(message.getFileStaged());
    } else if (message.hasCheckpointWritten()) {
      storageErrors.unblockOwner(incarnation);
      storageErrors.clearError(incarnation);
      checkpoints.addBlocks(message.getCheckpointWritten().getBlocksList());
    } else if (phase instanceof WritingOutput writing && message.hasOutputWritten()) {
      writing.addReport(incarnation, message.getOutputWritten());
      storageErrors.unblockOwner(incarnation);
      storageErrors.clearError(incarnation);
    } else if (phase instanceof Syncing syncing
        && syncing.addReport(incarnation, message.getSynced())) {
      storageErrors.unblockOwner(incarnation);
      storageErrors.clearError(incarnation);
      addProgress(message.getSynced());
      if (message.getSynced().getIsLoading()) {
        recovery.addLoadingOwner(incarnation);
      }
    }
  }

  void releaseFormerOwners() {
    owners.releaseFormerOwners();
  }

  /**
   * Starts what can run now.
   *
   * @param isPaused whether the shards stay at their next barrier, for checkpoints and moves only
   */
  void advanceSupersteps(boolean isPaused) {
    isHeld = false;
    releaseFormerOwners();
    switch (phase) {
      case Syncing syncing -> {
        if (syncing.isComplete()) {
          finishSync(syncing);
          runSupersteps(isPaused);
        }
      }
      case Supersteps _ -> runSupersteps(isPaused);
      case WritingOutput writing -> {
        // With nothing to redo, the output starts while the adopters still load.
        completeRecoveryIfDone();
        if (!writing.isComplete() && requests.requiresHold()) {
          // The state no longer changes, so the output continues.
          holdBarrier(progress.getMinSuperstep());
        }
        if (isPaused) {
          // Only a job without a log drains in this phase, since it keeps its epoch.
          checkpoints.passBarrier(progress.getMinSuperstep());
        } else if (writing.isComplete()) {
          job.decideOutcome(JobState.COMPLETED, "", writing.buildManifest());
        }
      }
    }
  }

  private void runSupersteps(boolean isPaused) {
    if (!completeSupersteps() || isReplayComplete()) {
      return;
    }
    completeRecoveryIfDone();
    records.checkSuperstepLimit();
    startSupersteps(isPaused);
    if (records.hasHalted() && progress.getMinSuperstep() == records.getCount() - 1) {
      if (isPaused || requests.requiresHold()) {
        passBarrier(progress.getMinSuperstep(), /* isPaused= */ true);
      } else {
        startOutput();
      }
    }
  }

  private void completeRecoveryIfDone() {
    if (recovery.canComplete(progress.getMinSuperstep())) {
      RecoveryCompleted.Builder result = recovery.completeRecovery(context.getNowNanos());
      job.proposeCommand(
          Command.newBuilder().setCompleteRecovery(result.setEpoch(owners.getEpoch())), () -> {});
    }
  }

  private void startOutput() {
    moves.cancelPrecopy();
    WriteOutput.Builder command =
        WriteOutput.newBuilder()
            .setDirectory(job.getLocations().stagingDirectory() + "/epoch-" + owners.getEpoch())
            .setStagedFiles(stagedFiles.getIndexes());
    OutputManifest.Builder output = OutputManifest.newBuilder();
    output.addAllDirectories(stagedFiles.listDirectories());
    phase = new WritingOutput(owners.getIncarnations(), output, job.getRun().getTopCount());
    owners.broadcastMessage(messages.createMessage().setWriteOutput(command));
  }

  /** Excludes redo, and the first supersteps after a load, which are not representative. */
  private boolean isNormalSuperstep(int superstep) {
    return isSynced() && recovery.isAfterWarmUp(superstep);
  }

  /** Returns how many supersteps may be started beyond the last completed one. */
  static int computeWindowLength(ReplicatedJob data) {
    Map<Long, Integer> countsByAdopter = new HashMap<>();
    data.getRecoveringShards()
        .forEach(
            shard ->
                countsByAdopter.merge(
                    shard.getIncarnation(), shard.getPartitionCount(), Integer::sum));
    int ownerShare =
        data.getGraph().getPartitionCostsCount()
            / Math.max(1, data.getAdopters().getIncarnationsCount());
    int adopterShare = countsByAdopter.values().stream().reduce(1, Math::max);
    return Math.max(
        MIN_WINDOW_LENGTH,
        WINDOW_LENGTH_PER_ADOPTER * Math.min(countsByAdopter.size(), ownerShare / adopterShare));
  }

  private void addProgress(Progress report) {
    report.getReportsList().forEach(progress::addReport);
    progress.addSuspendedSupersteps(report.getSuspendedSuperstepsMap());
    report.getReportsList().forEach(job.getComputeCounts()::addReport);
    checkpoints.addLogPressure(report.getLogPressure());
  }

  private void finishSync(Syncing syncing) {
    phase = Supersteps.RUNNING;
    long nowNanos = context.getNowNanos();
    records.adoptRecords(syncing.getUncommittedRecords());
    if (records.getCount() == 0 || loadsAllShards()) {
      records.markLoaded();
    }
    syncedSuperstep =
        job.getShards().stream()
            .mapToInt(shard -> progress.getCompletedSuperstep(shard.getId()))
            .min()
            .orElseThrow();
    recovery.startRedo(Math.max(progress.getMaxSuperstep(), records.getCount() - 1), nowNanos);
    if (records.getCount() == 0) {
      workerSpeeds.setLoadMillis(recovery.getLoadMillis());
    }
  }

  /** Returns false while the record of a reported superstep is being computed or read. */
  private boolean completeSupersteps() {
    while (progress.isNextSuperstepReported()) {
      int superstep = progress.getMinSuperstep() + 1;
      if (superstep == records.getCount()) {
        if (!records.tryAppendRecord(progress.getLastReports(), checkpoints.getDelayCause())) {
          return false;
        }
        if (isNormalSuperstep(superstep)) {
          SuperstepCompleted metrics = records.getLastRecord().getMetrics();
          workerSpeeds.addSuperstepTime(
              metrics.getDurationMs(),
              (double) metrics.getActiveVertexCount() / (double) job.getGraph().getVertexCount());
        }
      }
      SuperstepRecord record = records.findRecord(superstep);
      if (record == null) {
        return false;
      }
      RecordSequence.verifyDigest(record, progress.completeNextSuperstep());
    }
    nextSuperstep = Math.max(nextSuperstep, progress.getMinSuperstep() + 1);
    return true;
  }

  private void startSupersteps(boolean isPaused) {
    int minSuperstep = progress.getMinSuperstep();
    int lastSuperstep = records.getCount() - (records.hasHalted() ? 1 : 0);
    if (nextSuperstep == lastSuperstep
        && nextSuperstep == minSuperstep + 1
        && !records.hasHalted()
        && progress.isAtBarrier()) {
      if (records.getCount() > 0) {
        checkpoints.observeSuperstep(records.getLastRecord());
      }
      // Every shard waits at the same superstep, which is the only time to take a checkpoint.
      if (!passBarrier(minSuperstep, isPaused)) {
        return;
      }
      checkpoints.leaveBarrier(minSuperstep);
    } else if (redoesAllShards
        && nextSuperstep == minSuperstep + 1
        && nextSuperstep < records.getCount()
        && progress.isAtBarrier()) {
      if (requests.requiresHoldInRedo()
          || planSharedRecovery(/* canAwaitBarrier= */ false).isPresent()) {
        holdBarrier(minSuperstep);
        phase = Supersteps.BLOCKED;
        return;
      }
      phase = Supersteps.RUNNING;
    }
    // No checkpoint, and so no move, precedes superstep 0.
    if (isPaused && lastSuperstep > 0 && !progress.hasStarted(records.getCount())) {
      lastSuperstep = records.getCount() - 1;
    }
    lastSuperstep = Math.min(lastSuperstep, progress.getReplayEndSuperstep());
    while (nextSuperstep <= Math.min(lastSuperstep, minSuperstep + windowLength)) {
      SuperstepRecord previous = nextSuperstep == 0 ? null : records.findRecord(nextSuperstep - 1);
      if (previous == null && nextSuperstep > 0) {
        return;
      }
      startSuperstep(nextSuperstep++, previous);
    }
  }

  /** Returns whether the superstep after {@code superstep} may start. */
  private boolean passBarrier(int superstep, boolean isPaused) {
    if (requests.requiresHold() || (superstep >= 0 && requests.hasPendingRelease())) {
      holdBarrier(superstep);
    } else {
      checkpoints.forceCheckpoint(superstep, requests.getMinCheckpointSuperstep(superstep));
    }
    boolean canLeave =
        checkpoints.passBarrier(superstep) && !isHeld && !(isPaused && superstep >= 0);
    boolean hasAllStates = superstep >= 0 && !recovery.isRunning() && !recovery.isLoading();
    if (hasAllStates
        && moves.advancePrecopy(
            records.getLastRecord(), checkpoints.findUnblockedCheckpoint(), canLeave)) {
      phase = Supersteps.COPYING;
    } else {
      phase = canLeave ? Supersteps.RUNNING : Supersteps.BLOCKED;
    }
    return phase == Supersteps.RUNNING;
  }

  /** The senders know of the keyframes that the restored checkpoint needs, but of no others. */
  private boolean needsKeyframe(int superstep) {
    Map<Integer, Integer> restoredSupersteps = job.getReplicated().getRestoredSupersteps();
    return superstep - 1 > job.getReplicated().getRestoreSuperstep()
        && job.getShards().stream()
            .anyMatch(
                shard ->
                    restoredSupersteps.getOrDefault(shard.getId(), -1) == superstep - 1
                        && progress.isTarget(shard, superstep));
  }

  private void holdBarrier(int superstep) {
    isHeld = true;
    records.markHeld(superstep);
    checkpoints.forceCheckpoint(superstep, superstep);
  }

  private void startSuperstep(int superstep, @Nullable SuperstepRecord previous) {
    records.markStarted(superstep);
    RunSuperstep.Builder run =
        RunSuperstep.newBuilder()
            .setSuperstep(superstep)
            .setTargetShards(progress.selectShards(shard -> progress.isTarget(shard, superstep)))
            .setExcludedShards(
                progress.selectShards(shard -> progress.isExcluded(shard, superstep)))
            .setNeedsKeyframe(needsKeyframe(superstep))
            .setCommittedSuperstep(job.getReplicated().getCommittedSuperstep())
            .setForwardsBatches(superstep == records.getCount());
    if (previous != null) {
      boolean isSparse = previous.getDenseChannels() == 0;
      run.setPrevious(previous)
          .setEmptyOutboxShards(
              progress.selectShards(
                  shard ->
                      batches.hasSource(shard.getId())
                          || progress.isExcluded(shard, superstep)
                          || (isSparse && progress.hasEmptyOutboxes(shard, superstep - 1))));
    }
    owners.broadcastSuperstep(run, batches.getEntriesByTarget());
    batches = new AttachedBatches();
  }
}
