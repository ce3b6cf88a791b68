package org.lorvik.engine.coordinator;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.job.TopValues;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.JobDataOrBuilder;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.proto.OutputManifest;
import org.lorvik.engine.proto.Progress;
import org.lorvik.engine.proto.RecoveryCompleted;
import org.lorvik.engine.proto.RunSuperstep;
import org.lorvik.engine.proto.ShardAssignment;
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
  private final RecordSequence records;
  private final EpochOwners owners;
  private final ShardProgress progress;
  private final CheckpointScheduler checkpoints;
  private final MoveScheduler moves;
  private final long startNanos;
  private final int windowLength;
  private final Set<Long> awaitedOwners;
  private final Map<Integer, SuperstepRecord> uncommittedRecords = new HashMap<>();
  private final Map<Long, String> storageErrors = new LinkedHashMap<>();
  // The owners whose superstep waits for storage.
  private final Set<Long> blockedOwners = new HashSet<>();
  // The owners that have synced, but still read an adopted shard.
  private final Set<Long> loadingOwners = new HashSet<>();
  private final OutputManifest.Builder output = OutputManifest.newBuilder();
  private AttachedBatches batches = new AttachedBatches();
  private boolean isSynced;
  private boolean isRecovering;
  private boolean isBlocked;
  private boolean isHandoverRunning;
  private boolean isWritingOutput;
  private long loadedNanos;
  private int recoveryTarget;
  private int nextSuperstep;

  EpochBarrier(
      ActiveJob job,
      RecordSequence records,
      EpochOwners owners,
      MoveScheduler moves,
      long startNanos) {
    this.job = job;
    this.records = records;
    this.owners = owners;
    this.moves = moves;
    this.progress =
        new ShardProgress(job.data.getShardsList(), job.replicated.getRestoreSuperstep());
    this.checkpoints = new CheckpointScheduler(job, owners, moves);
    this.startNanos = startNanos;
    this.windowLength = computeWindowLength(job.data);
    this.awaitedOwners = new HashSet<>(owners.getIncarnations());
    this.isRecovering = job.data.getRecoveringShardsCount() > 0;
    owners.broadcastConfiguration(
        moves.startEpoch(owners.getIncarnations()), moves.advanceRound.startEpoch());
  }

  boolean areOwnersConnected() {
    return owners.areAllConnected();
  }

  boolean isSynced() {
    return isSynced;
  }

  boolean isRecovering() {
    return isRecovering;
  }

  /** Returns the shards of a move that can start now, or an empty list. */
  List<ShardAssignment> getReadyMove() {
    return isRecovering || isHandoverRunning ? List.of() : checkpoints.getReadyMove();
  }

  /** Returns why no superstep can run, or "". */
  String getPauseReason() {
    boolean needsStorage =
        !isSynced
            || isWritingOutput
            || isBlocked
            || !blockedOwners.isEmpty()
            || !loadingOwners.isEmpty();
    if (storageErrors.isEmpty() || !needsStorage) {
      return isBlocked && checkpoints.isOverdue()
          ? "the log budget is spent, and the checkpoint is still being written"
          : records.getReadError();
    }
    String error = storageErrors.values().iterator().next();
    return (isBlocked ? "the log budget is spent, and " : "") + "storage is unavailable: " + error;
  }

  void handleMessage(WorkerInfo worker, WorkerMessage message) {
    long incarnation = worker.getIncarnation();
    if (message.hasFailure()) {
      storageErrors.putIfAbsent(incarnation, message.getFailure().getMessage());
      if (message.getFailure().getBlocksSuperstep()) {
        blockedOwners.add(incarnation);
      } else {
        checkpoints.markFailing();
      }
    } else if (message.hasSuperstepDone()) {
      if (blockedOwners.remove(incarnation)) {
        storageErrors.remove(incarnation);
      }
      addProgress(message.getSuperstepDone());
      batches.addBatches(message.getSuperstepDone());
      if (isNormalSuperstep(message.getSuperstepDone().getReports(0).getSuperstep())) {
        owners.addMeasurements(worker, message.getSuperstepDone());
      }
    } else if (message.hasLoaded()) {
      loadingOwners.remove(incarnation);
      storageErrors.remove(incarnation);
      loadedNanos = job.context.scheduler.getMonotonicNanos();
    } else if (message.hasPeerCopyWritten()) {
      checkpoints.peers.addCopy(message.getPeerCopyWritten());
    } else if (message.hasFileStaged()) {
      job.stagedFiles.addFile(message.getFileStaged());
    } else if (message.hasCheckpointWritten()) {
      storageErrors.remove(incarnation);
      checkpoints.addBlocks(message.getCheckpointWritten().getBlocksList());
    } else if (awaitedOwners.remove(incarnation)) {
      blockedOwners.remove(incarnation);
      storageErrors.remove(incarnation);
      if (message.hasOutputWritten()) {
        TopValues.mergeOutput(output, message.getOutputWritten(), job.getRun().getTopCount());
      } else {
        addProgress(message.getSynced());
        if (message.getSynced().getIsLoading()) {
          loadingOwners.add(incarnation);
        }
      }
    }
  }

  void advanceSupersteps() {
    if (!awaitedOwners.isEmpty()) {
      return;
    }
    if (isWritingOutput) {
      job.decideOutcome(JobState.COMPLETED, "", output.build());
      return;
    }
    if (!isSynced) {
      finishSync();
    }
    if (!completeSupersteps()) {
      return;
    }
    if (isRecovering && loadingOwners.isEmpty() && progress.getMinSuperstep() >= recoveryTarget) {
      completeRecovery();
    }
    records.checkSuperstepLimit();
    startSupersteps();
    if (records.hasHalted() && progress.getMinSuperstep() == records.getCount() - 1) {
      checkpoints.leaveLastBarrier(progress.getMinSuperstep());
      startOutput();
    }
  }

  private void startOutput() {
    WriteOutput.Builder command =
        WriteOutput.newBuilder()
            .setDirectory(job.getLocations().stagingDirectory() + "/epoch-" + owners.getEpoch())
            .setStagedFiles(job.stagedFiles.getIndexes());
    output.addAllDirectories(job.stagedFiles.listDirectories());
    isWritingOutput = true;
    awaitedOwners.addAll(owners.getIncarnations());
    owners.broadcastMessage(job.createMessage().setWriteOutput(command));
  }

  /** Excludes redo, and the first supersteps after a load, which are not representative. */
  private boolean isNormalSuperstep(int superstep) {
    return isSynced && superstep > recoveryTarget + 2;
  }

  /** Returns how many supersteps may be started beyond the last completed one. */
  private static int computeWindowLength(JobDataOrBuilder data) {
    Map<Long, Integer> countsByAdopter = new HashMap<>();
    data.getRecoveringShardsList()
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
    report.getReportsList().forEach(job.computeCounts::addReport);
    report
        .getUncommittedRecordsList()
        .forEach(record -> uncommittedRecords.put(record.getSuperstep(), record));
    checkpoints.addLogPressure(report.getLogPressure());
  }

  private void finishSync() {
    isSynced = true;
    loadedNanos = job.context.scheduler.getMonotonicNanos();
    records.adoptRecords(uncommittedRecords);
    records.markLoaded();
    if (records.getCount() == 0) {
      job.speeds.setLoadMillis((loadedNanos - startNanos) / 1e6);
    }
    recoveryTarget = Math.max(progress.getMaxSuperstep(), records.getCount() - 1);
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
          job.speeds.addSuperstepTime(records.getLastRecord().getMetrics().getDurationMs());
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

  private void completeRecovery() {
    isRecovering = false;
    long now = job.context.scheduler.getMonotonicNanos();
    job.proposeCommand(
        Command.newBuilder()
            .setCompleteRecovery(
                RecoveryCompleted.newBuilder()
                    .setEpoch(owners.getEpoch())
                    .setReloadMs((loadedNanos - startNanos) / 1e6)
                    .setRedoMs((now - loadedNanos) / 1e6)),
        () -> {});
  }

  private void startSupersteps() {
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
      isBlocked = !checkpoints.passBarrier(minSuperstep);
      isHandoverRunning =
          isBlocked && moves.advanceRound.awaitHandover(moves.getPreparedMove(), minSuperstep);
      if (isBlocked) {
        return;
      }
      checkpoints.leaveBarrier(minSuperstep);
    }
    while (nextSuperstep <= Math.min(lastSuperstep, minSuperstep + windowLength)) {
      SuperstepRecord previous = nextSuperstep == 0 ? null : records.findRecord(nextSuperstep - 1);
      if (previous == null && nextSuperstep > 0) {
        return;
      }
      startSuperstep(nextSuperstep++, previous);
    }
  }

  private void startSuperstep(int superstep, @Nullable SuperstepRecord previous) {
    RunSuperstep.Builder run =
        RunSuperstep.newBuilder()
            .setSuperstep(superstep)
            .setTargetShards(progress.selectTargets(superstep))
            .setCommittedSuperstep(job.replicated.getCommittedSuperstep())
            .setForwardsBatches(superstep == records.getCount());
    if (previous != null) {
      boolean isSparse = previous.getDenseChannels() == 0;
      run.setPrevious(previous)
          .setEmptyOutboxShards(
              progress.selectShards(
                  shard ->
                      batches.hasSource(shard.getId())
                          || (isSparse && progress.hasEmptyOutboxes(shard, superstep - 1))));
    }
    owners.broadcastSuperstep(run, batches.getEntriesByTarget());
    batches = new AttachedBatches();
  }
}
