package org.lorvik.engine.coordinator.metadata;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lorvik.engine.checkpoint.PeerChains;
import org.lorvik.engine.graph.PartitionRange;
import org.lorvik.engine.proto.Adopters;
import org.lorvik.engine.proto.CheckpointBlock;
import org.lorvik.engine.proto.CheckpointCommitted;
import org.lorvik.engine.proto.CheckpointManifest;
import org.lorvik.engine.proto.ClaimedOutput;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.CommitCheckpoint;
import org.lorvik.engine.proto.EventTotals;
import org.lorvik.engine.proto.Handover;
import org.lorvik.engine.proto.JobData;
import org.lorvik.engine.proto.JobEvent;
import org.lorvik.engine.proto.JobOutcome;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.proto.JobTotals;
import org.lorvik.engine.proto.PartitionsMoved;
import org.lorvik.engine.proto.PeerCheckpoint;
import org.lorvik.engine.proto.PreparedGraph;
import org.lorvik.engine.proto.PreparedPublication;
import org.lorvik.engine.proto.RecoveryCompleted;
import org.lorvik.engine.proto.RecoveryStarted;
import org.lorvik.engine.proto.SavedShard;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.Stage;
import org.lorvik.engine.proto.StartEpoch;
import org.lorvik.engine.proto.StateChanged;
import org.lorvik.engine.proto.SuperstepRecord;
import org.lorvik.engine.proto.TopValue;
import org.lorvik.engine.proto.UnloadPartitions;
import org.lorvik.engine.proto.WorkerInfo;
import org.lorvik.engine.proto.WorkerLost;

/**
 * One job's part of the replicated state, and the events that its changes produce. Only {@link
 * ClusterState} changes it. {@code JobData} in command.proto describes the fields.
 */
public final class ReplicatedJob {
  private static final int MAX_SUSPENSION_KEY_COUNT = 1024;

  private final JobData.Builder data;
  private final JobHistory history;
  private final StageHistory stages;
  private final TimeBreakdown timeBreakdown;

  ReplicatedJob(JobData data) {
    this.data =
        data.toBuilder()
            .setMetadataVersion(MetadataVersion.fromJob(data).getNumber())
            .clearHasMountRecords();
    this.history = new JobHistory(this.data);
    this.stages = new StageHistory(this.data);
    this.timeBreakdown = new TimeBreakdown(this.data);
    if (hasEnded()) {
      // Release 0.1.0 kept the records of ended jobs.
      history.dropRecordsBefore(history.getRecordCount());
    }
  }

  static ReplicatedJob createJob(long number, String id, Command submission) {
    ReplicatedJob job =
        new ReplicatedJob(
            JobData.newBuilder()
                .setNumber(number)
                .setId(id)
                .setSpec(submission.getSubmitJob())
                .addAllMountPoints(submission.getMountPointsList())
                .setMetadataVersion(MetadataVersion.fromCommand(submission).getNumber())
                .setSubmitTimeMs(submission.getTimeMs())
                .build());
    job.addEvent(
        submission.getTimeMs(), JobEvent.newBuilder().setStateChanged(job.data.getState()));
    return job;
  }

  public MetadataVersion getMetadataVersion() {
    return MetadataVersion.fromJob(data);
  }

  public long getNumber() {
    return data.getNumber();
  }

  public String getId() {
    return data.getId();
  }

  public JobSpec getSpec() {
    return data.getSpec();
  }

  public long getSubmitTimeMs() {
    return data.getSubmitTimeMs();
  }

  public long getEndNumber() {
    return data.getEndNumber();
  }

  public StateChanged getState() {
    return data.getState();
  }

  /** Returns "" for a job without a jar, and until a leader has loaded it. */
  public String getJarSha256() {
    return data.getJarSha256();
  }

  public boolean hasStage() {
    return data.hasStage();
  }

  public Stage getStage() {
    return data.getStage();
  }

  public StageHistory getStageHistory() {
    return stages;
  }

  public boolean hasGraph() {
    return data.hasGraph();
  }

  public PreparedGraph getGraph() {
    return data.getGraph();
  }

  public long getEpoch() {
    return data.getEpoch();
  }

  public List<ShardAssignment> getShards() {
    return data.getShardsList();
  }

  public List<ShardAssignment> getRecoveringShards() {
    return data.getRecoveringShardsList();
  }

  /** Returns the shards that their owners may have freed, and that no epoch may keep. */
  public List<ShardAssignment> getAbandonedShards() {
    return data.getAbandonedShardsList();
  }

  public List<ShardAssignment> getReplayShards() {
    return data.getReplayShardsList();
  }

  /** See {@link SavedShards}. */
  public List<SavedShard> getSavedShards() {
    return data.getSavedShardsList();
  }

  public Handover getHandover() {
    return data.getHandover();
  }

  /**
   * Returns the first superstep whose outboxes {@code shard} can send, unless a checkpoint has
   * released it.
   */
  public int getLogStart(ShardAssignment shard) {
    int superstep = data.getRestoredSuperstepsOrDefault(shard.getId(), getCheckpointSuperstep());
    boolean isMoved =
        data.hasHandover()
            && superstep == data.getHandover().getSuperstep()
            && data.getHandover().getShardIdsList().contains(shard.getId());
    return isMoved
        ? getCheckpointSuperstep()
        : SavedShards.findSave(this, shard).map(SavedShard::getLogStart).orElse(superstep);
  }

  public int getNextShardId() {
    return data.getNextShardId();
  }

  public List<Integer> getRetiredComputeCounts() {
    return data.getRetiredComputeCountsList();
  }

  public Map<Integer, Integer> getRestoredSupersteps() {
    return data.getRestoredSuperstepsMap();
  }

  /** Returns the last epoch whose state the worker must drop, or 0. */
  long getResetEpoch(long incarnation) {
    return Math.max(data.getUnloadedEpoch(), data.getResetEpochsOrDefault(incarnation, 0));
  }

  public Adopters getAdopters() {
    return data.getAdopters();
  }

  public boolean hasCheckpoint() {
    return data.hasCheckpoint();
  }

  public CheckpointManifest getCheckpoint() {
    return data.getCheckpoint();
  }

  public boolean hasPreviousCheckpoint() {
    return data.hasPreviousCheckpoint();
  }

  public CheckpointManifest getPreviousCheckpoint() {
    return data.getPreviousCheckpoint();
  }

  public boolean hasPeerCheckpoint() {
    return data.hasPeerCheckpoint();
  }

  public PeerCheckpoint getPeerCheckpoint() {
    return data.getPeerCheckpoint();
  }

  public EventTotals getEventTotals() {
    return data.getEventTotals();
  }

  public List<String> getMountPoints() {
    return data.getMountPointsList();
  }

  public String getResolvedOutput() {
    return data.getResolvedOutput();
  }

  public boolean hasClaim() {
    return data.hasClaim();
  }

  public ClaimedOutput getClaim() {
    return data.getClaim();
  }

  public boolean hasOutcome() {
    return data.hasOutcome();
  }

  public JobOutcome getOutcome() {
    return data.getOutcome();
  }

  public boolean hasPublication() {
    return data.hasPublication();
  }

  public PreparedPublication getPublication() {
    return data.getPublication();
  }

  public boolean hasPublicationResult() {
    return data.hasPublicationResult();
  }

  public StateChanged getPublicationResult() {
    return data.getPublicationResult();
  }

  public Map<String, String> getSummary() {
    return data.getSummaryMap();
  }

  public List<TopValue> getTopValues() {
    return data.getTopValuesList();
  }

  /** Returns the duration of the committed supersteps after the storage checkpoint. */
  public double getMillisSinceCheckpoint() {
    return data.getEventTotals().getSuperstepMs() - data.getCheckpointedSuperstepMs();
  }

  public JobHistory getHistory() {
    return history;
  }

  /** Returns the milliseconds by category number, until {@code nowMs} or the job's end. */
  public Map<Integer, Long> computeTimeBreakdown(long nowMs) {
    return timeBreakdown.computeTotals(nowMs);
  }

  public JobData takeSnapshot() {
    return data.build();
  }

  public boolean hasEnded() {
    return switch (data.getState().getState()) {
      case COMPLETED, FAILED, CANCELLED -> true;
      default -> false;
    };
  }

  /** Returns the superstep of the last committed record, or -1. */
  public int getCommittedSuperstep() {
    return history.getRecordCount() - 1;
  }

  /** Returns the duration of the last committed superstep of an unfinished job, or 0. */
  public double getLastSuperstepMillis() {
    return getCommittedSuperstep() < 0
        ? 0
        : history.getRecord(getCommittedSuperstep()).getMetrics().getDurationMs();
  }

  public JobTotals getTotals() {
    return data.getOutcome().hasTotals()
        ? data.getOutcome().getTotals()
        : JobTotals.newBuilder()
            .setSuperstep(getCommittedSuperstep())
            .setVertexCount(data.getGraph().getVertexCount())
            .setEdgeCount(data.getGraph().getEdgeCount())
            .build();
  }

  /** Returns the superstep of the committed checkpoint, or -1 for the input. */
  public int getCheckpointSuperstep() {
    return data.hasCheckpoint() ? data.getCheckpoint().getSuperstep() : -1;
  }

  /** Returns the superstep at which a new shard starts, from peers or else from storage. */
  public int getRestoreSuperstep() {
    return data.hasPeerCheckpoint()
        ? data.getPeerCheckpoint().getSuperstep()
        : getCheckpointSuperstep();
  }

  public List<ShardAssignment> getShardsOf(long incarnation) {
    return data.getShardsList().stream()
        .filter(shard -> shard.getIncarnation() == incarnation)
        .toList();
  }

  /** Returns whether the worker has a shard that is not being recovered. */
  public boolean hasHealthyShardsOn(long incarnation) {
    return !data.getRecoveringShardsList().containsAll(getShardsOf(incarnation));
  }

  public int getMinWorkerCount() {
    return Math.max(1, data.getSpec().getRun().getMinWorkers());
  }

  public boolean hasWorkerLimit() {
    return data.getSpec().getMaxWorkers() > 0;
  }

  public int getMaxWorkerCount() {
    return hasWorkerLimit() ? data.getSpec().getMaxWorkers() : Integer.MAX_VALUE;
  }

  public int getPriority() {
    return data.getSpec().getPriority();
  }

  /** Returns whether a client has suspended the job. That has no effect once it has an outcome. */
  public boolean isSuspended() {
    return data.getIsSuspended() && !data.hasOutcome();
  }

  boolean isSuspendedInQueue() {
    return data.getIsSuspendedInQueue();
  }

  /** Returns whether the job's partitions are only in its storage checkpoint, with none lost. */
  public boolean isUnloaded() {
    return data.getUnloadedEpoch() > 0 && data.getUnloadedEpoch() == data.getEpoch();
  }

  /** Returns the incarnations that have shards which the job needs. Some may be lost. */
  public Set<Long> getOwners() {
    return data.hasOutcome()
        ? Set.of()
        : getShards().stream()
            .filter(shard -> !getAbandonedShards().contains(shard))
            .map(ShardAssignment::getIncarnation)
            .collect(Collectors.toSet());
  }

  /** Returns the estimated size of the job's partitions on a worker. */
  public long getMemoryBytesOn(long incarnation) {
    return getShardsOf(incarnation).stream()
        .flatMapToInt(shard -> PartitionRange.of(shard).streamPartitions())
        .mapToLong(data.getGraph()::getPartitionMemoryBytes)
        .sum();
  }

  /** Applies a command. {@code newEpoch} is the number of the epoch that it starts, if it does. */
  void applyCommand(Command command, long newEpoch) {
    long timeMs = command.getTimeMs();
    if (command.hasChangeLeader()) {
      addEvent(timeMs, JobEvent.newBuilder().setLeaderChanged(command.getChangeLeader()));
      return;
    }
    if (applyOutputCommand(command)) {
      return;
    }
    // After the outcome is decided, only its publication can still pause or finish.
    if (data.hasOutcome() && !command.hasFinishJob() && !command.hasSetState()) {
      return;
    }
    switch (command.getTypeCase()) {
      case SET_STATE -> changeState(command.getSetState(), timeMs);
      case START_STAGE -> stages.startStage(command.getStartStage());
      case COMPLETE_TASK -> stages.addOutput(command.getCompleteTask());
      case SET_GRAPH -> {
        stages.clearStages();
        data.setGraph(command.getSetGraph());
      }
      case PIN_JAR -> data.setJarSha256(command.getPinJar());
      case SET_MEMORY_FLAGS -> {}
      case RESET_WORKER -> resetWorker(command);
      case DISCARD_SAVED_SHARD ->
          clearOwners(shard -> shard.getId() == command.getDiscardSavedShard());
      case ABANDON_SHARDS ->
          data.clearAbandonedShards()
              .addAllAbandonedShards(command.getAbandonShards().getShardsList());
      case SET_SUSPENDED -> {
        if (recordSuspensionKey(command.getRequestKey())) {
          setSuspended(command.getSetSuspended(), timeMs);
        }
      }
      case UNLOAD_PARTITIONS -> unloadPartitions(command.getUnloadPartitions());
      case START_EPOCH -> startEpoch(command.getStartEpoch(), newEpoch, timeMs);
      case APPEND_RECORD -> appendRecord(command.getAppendRecord());
      case ARCHIVE_RECORDS -> history.archiveRecordsBefore(command.getArchiveRecords());
      case COMMIT_CHECKPOINT -> commitCheckpoint(command, timeMs);
      case COMMIT_PEER_CHECKPOINT ->
          commitPeerCheckpoint(command.getCommitPeerCheckpoint(), timeMs);
      case COMPLETE_RECOVERY -> completeRecovery(command.getCompleteRecovery(), timeMs);
      case DECIDE_OUTCOME -> data.setOutcome(command.getDecideOutcome());
      case FINISH_JOB -> {
        if (command.hasStoredOutcome()) {
          data.clearSummary().setOutcome(command.getStoredOutcome());
        }
        finishJob(command.getFinishJob(), timeMs);
      }
      default -> throw new IllegalArgumentException("unknown command " + command.getTypeCase());
    }
    if (command.hasSetGraph() || command.hasDecideOutcome()) {
      timeBreakdown.enterState(data.getState().getState(), timeMs);
    }
  }

  /** Returns whether {@code command} concerns the output. The first of each kind takes effect. */
  private boolean applyOutputCommand(Command command) {
    switch (command.getTypeCase()) {
      case ADD_MOUNT_POINTS ->
          data.addAllMountPoints(command.getMountPointsList())
              .setResolvedOutput(command.getResolvedOutput());
      case CLAIM_OUTPUT ->
          data.setClaim(data.hasClaim() ? data.getClaim() : command.getClaimOutput())
              .addAllMountPoints(command.getMountPointsList());
      case PREPARE_PUBLICATION ->
          data.setPublication(
              data.hasPublication() ? data.getPublication() : command.getPreparePublication());
      case CONFIRM_MOVES ->
          data.getPublicationBuilder().setMovedFilesDigest(command.getConfirmMoves());
      case END_PUBLICATION -> endPublication(command.getEndPublication());
      default -> {
        return false;
      }
    }
    return true;
  }

  private void endPublication(StateChanged result) {
    // The leader of an earlier release moves _SUCCESS without confirming the other moves first.
    boolean mayHaveSuccessFile =
        !getMetadataVersion().confirmsMoves()
            || !data.getPublication().getMovedFilesDigest().isEmpty();
    if (!data.hasPublicationResult()
        && !(result.getState() == JobState.CANCELLED && mayHaveSuccessFile)) {
      data.setPublicationResult(result);
    }
  }

  void recordLostWorker(WorkerInfo worker, Command removal) {
    addLossEvent(
        worker.getId(),
        getShardsOf(worker.getIncarnation()),
        removal.getRemoveWorker().getCause(),
        removal.getTimeMs());
  }

  private void addLossEvent(
      String workerId, List<ShardAssignment> shards, String cause, long timeMs) {
    addEvent(
        timeMs,
        JobEvent.newBuilder()
            .setWorkerLost(
                WorkerLost.newBuilder().setWorker(workerId).addAllShards(shards).setCause(cause)));
  }

  /** Returns the outcome's summary with the program's, whose entries take precedence. */
  public Map<String, String> mergeSummaries() {
    Map<String, String> summary = new TreeMap<>(data.getOutcome().getOutput().getSummaryMap());
    summary.putAll(data.getSummaryMap());
    return summary;
  }

  /** Enters a terminal state, and drops what only a running job needs. */
  void finishJob(StateChanged finalState, long timeMs) {
    stages.clearStages();
    data.putAllSummary(mergeSummaries())
        .addAllTopValues(
            finalState.getState() == JobState.COMPLETED
                ? data.getOutcome().getOutput().getTopValuesList()
                : List.of())
        .setOutcome(data.getOutcome().toBuilder().clearOutput())
        .clearPreviousCheckpoint()
        .clearAdopters()
        .clearReplayShards()
        .clearHandover()
        .clearSavedShards()
        .clearRecordSegmentEnds()
        .clearSuspensionKeys()
        .clearPeerCheckpoint();
    // Otherwise each deletion of the job's claim must first abort the prepared moves.
    if (finalState.getState() == JobState.COMPLETED) {
      data.clearPublication();
    }
    if (data.hasGraph()) {
      data.setGraph(
          data.getGraph().toBuilder()
              .clearGraphDescriptor()
              .clearPartitionCosts()
              .clearPartitionMemoryBytes());
    }
    history.dropRecordsBefore(history.getRecordCount());
    changeState(finalState, timeMs);
  }

  long getExpiryNumber() {
    return data.getExpiryNumber();
  }

  void setEndNumber(long endNumber, boolean expiresInEndOrder) {
    data.setEndNumber(endNumber).setExpiryNumber(expiresInEndOrder ? endNumber : 0);
  }

  private void changeState(StateChanged state, long timeMs) {
    if (!state.equals(data.getState())) {
      data.setState(state);
      addEvent(timeMs, JobEvent.newBuilder().setStateChanged(state));
    }
  }

  void suspendInQueue(long timeMs) {
    data.setIsSuspendedInQueue(true);
    changeState(JobError.SUSPENSION.toState(JobState.PAUSED), timeMs);
  }

  /** Returns false for the duplicate of an applied request. */
  private boolean recordSuspensionKey(String key) {
    if (data.getSuspensionKeysList().contains(key)) {
      return false;
    }
    if (!key.isEmpty()) {
      List<String> keptKeys =
          data.getSuspensionKeysList().stream()
              .skip(Math.max(0, data.getSuspensionKeysCount() + 1 - MAX_SUSPENSION_KEY_COUNT))
              .toList();
      data.clearSuspensionKeys().addAllSuspensionKeys(keptKeys).addSuspensionKeys(key);
    }
    return true;
  }

  private void setSuspended(boolean isSuspended, long timeMs) {
    data.setIsSuspended(isSuspended);
    if (!isSuspended && isSuspendedInQueue()) {
      data.clearIsSuspendedInQueue();
      changeState(StateChanged.newBuilder().setState(JobState.QUEUED).build(), timeMs);
    }
  }

  private void unloadPartitions(UnloadPartitions unload) {
    int shardId = data.getNextShardId();
    data.setUnloadedEpoch(data.getEpoch())
        .clearShards()
        .addShards(
            ShardAssignment.newBuilder()
                .setId(shardId)
                .setPartitionCount(unload.getComputeCountsCount()))
        .setNextShardId(shardId + 1)
        .clearRestoredSupersteps()
        .putRestoredSupersteps(shardId, getCheckpointSuperstep())
        .clearRetiredComputeCounts()
        .addAllRetiredComputeCounts(unload.getComputeCountsList())
        .clearResetEpochs()
        .clearAdopters()
        .clearPeerCheckpoint()
        .clearReplayShards()
        .clearSavedShards()
        .clearHandover();
  }

  /** Makes the worker's shards saved or lost ones. */
  private void resetWorker(Command command) {
    long incarnation = command.getResetWorker();
    List<ShardAssignment> lostShards = new ArrayList<>(getShardsOf(incarnation));
    for (SavedShard save : command.getSavedShardsList()) {
      lostShards.removeIf(shard -> shard.getId() == save.getShard().getId());
    }
    if (!command.getResetCause().isEmpty() && !lostShards.isEmpty()) {
      addLossEvent(
          lostShards.getFirst().getWorkerId(),
          lostShards,
          command.getResetCause(),
          command.getTimeMs());
    }
    clearOwners(shard -> shard.getIncarnation() == incarnation);
    data.putResetEpochs(incarnation, data.getEpoch())
        .addAllSavedShards(command.getSavedShardsList());
  }

  /** Also drops the saves of the selected shards. No worker has the incarnation 0. */
  private void clearOwners(Predicate<ShardAssignment> isSelected) {
    UnaryOperator<ShardAssignment> clearOwner =
        shard -> isSelected.test(shard) ? shard.toBuilder().clearIncarnation().build() : shard;
    List<SavedShard> saves =
        getSavedShards().stream().filter(save -> !isSelected.test(save.getShard())).toList();
    List<ShardAssignment> shards = data.getShardsList().stream().map(clearOwner).toList();
    List<ShardAssignment> recoveringShards =
        data.getRecoveringShardsList().stream().map(clearOwner).toList();
    data.clearShards()
        .addAllShards(shards)
        .clearRecoveringShards()
        .addAllRecoveringShards(recoveringShards)
        .clearSavedShards()
        .addAllSavedShards(saves);
  }

  private void startEpoch(StartEpoch start, long epoch, long timeMs) {
    boolean isFirstPlacement = data.getShardsCount() == 0;
    List<ShardAssignment> newShards =
        start.getShardsList().stream()
            .filter(shard -> shard.getId() >= data.getNextShardId())
            .toList();
    List<SavedShard> saves = SavedShards.listSavesAfter(this, start);
    List<ShardAssignment> resumedShards =
        saves.stream().map(SavedShard::getShard).filter(newShards::contains).toList();
    List<ShardAssignment> restoredShards =
        newShards.stream().filter(shard -> !resumedShards.contains(shard)).toList();
    List<ShardAssignment> newReplayShards =
        start.getReplayShardsList().stream()
            .filter(shard -> shard.getId() >= data.getNextShardId())
            .toList();
    if (start.hasHandover()) {
      data.setHandover(start.getHandover());
    }
    // A move may give a partition to the holder of its only copy.
    if (start.getDiscardsCheckpoint() || start.getDiscardsPeerCheckpoint() || start.hasHandover()) {
      data.clearPeerCheckpoint();
    }
    if (start.getDiscardsCheckpoint()) {
      discardCheckpoint();
    }
    int restoreSuperstep =
        start.hasHandover() ? start.getHandover().getSuperstep() : getRestoreSuperstep();
    Map<Integer, Integer> restoredSupersteps = new TreeMap<>();
    for (ShardAssignment shard : start.getShardsList()) {
      restoredSupersteps.put(
          shard.getId(), data.getRestoredSuperstepsOrDefault(shard.getId(), restoreSuperstep));
    }
    for (SavedShard save : saves) {
      restoredSupersteps.put(save.getShard().getId(), save.getStates().getSuperstep());
    }
    data.setEpoch(epoch)
        .clearSavedShards()
        .addAllSavedShards(saves)
        .setAdopters(start.getAdopters())
        .clearAbandonedShards()
        .clearShards()
        .addAllShards(start.getShardsList())
        .clearRestoredSupersteps()
        .putAllRestoredSupersteps(restoredSupersteps)
        .clearReplayShards()
        .addAllReplayShards(start.getReplayShardsList())
        .setNextShardId(
            Stream.concat(newShards.stream(), newReplayShards.stream())
                .mapToInt(shard -> shard.getId() + 1)
                .reduce(data.getNextShardId(), Math::max));
    if (start.getRetiredComputeCountsCount() > 0) {
      data.clearRetiredComputeCounts()
          .addAllRetiredComputeCounts(start.getRetiredComputeCountsList());
    }
    if (!resumedShards.isEmpty()) {
      addMoveEvent(resumedShards, timeMs);
    }
    if (start.getIsRecovery()) {
      data.addAllRecoveringShards(restoredShards);
      RecoveryStarted.Builder recovery =
          RecoveryStarted.newBuilder()
              .setEpoch(epoch)
              .setCheckpointSuperstep(getCheckpointSuperstep())
              .setTargetSuperstep(getCommittedSuperstep())
              .addAllAssignments(restoredShards)
              .addAllReplayShards(newReplayShards)
              .setPredictedMs(start.getPredictedMs());
      if (data.hasPeerCheckpoint()) {
        recovery.setPeerCheckpointSuperstep(getRestoreSuperstep());
      }
      addEvent(timeMs, JobEvent.newBuilder().setRecoveryStarted(recovery));
    } else if (!isFirstPlacement && !restoredShards.isEmpty()) {
      // A move from storage may give a partition to the holder of its only copy too.
      if (getRestoreSuperstep() == getCheckpointSuperstep()) {
        data.clearPeerCheckpoint();
      }
      addMoveEvent(restoredShards, timeMs);
    }
  }

  private void addMoveEvent(List<ShardAssignment> newShards, long timeMs) {
    addEvent(
        timeMs,
        JobEvent.newBuilder()
            .setPartitionsMoved(PartitionsMoved.newBuilder().addAllAssignments(newShards)));
  }

  /** Replaces a damaged checkpoint by the previous one, or else by the input. */
  private void discardCheckpoint() {
    if (data.hasPreviousCheckpoint()) {
      data.setCheckpoint(data.getPreviousCheckpoint()).clearPreviousCheckpoint();
    } else {
      data.clearCheckpoint();
    }
    data.clearCheckpointedSuperstepMs();
  }

  private void appendRecord(SuperstepRecord record) {
    if (record.getSuperstep() == history.getRecordCount()) {
      history.addRecord(record);
      data.putAllSummary(record.getSummaryMap());
      addEvent(
          record.getMetrics().getTimeMs(),
          JobEvent.newBuilder().setSuperstepCompleted(record.getMetrics()));
    }
  }

  private void commitCheckpoint(Command command, long timeMs) {
    CommitCheckpoint commit = command.getCommitCheckpoint();
    // A manifest from an older epoch would release logs that a recovery is reading.
    if (commit.getEpoch() != data.getEpoch()) {
      return;
    }
    CheckpointManifest manifest = commit.getManifest();
    data.clearPreviousCheckpoint();
    if (MetadataVersion.fromCommand(command).keepsPreviousCheckpoint() && data.hasCheckpoint()) {
      data.setPreviousCheckpoint(data.getCheckpoint());
    }
    data.setCheckpoint(manifest)
        .setCheckpointedSuperstepMs(commit.getSuperstepMs())
        .clearSavedShards()
        .clearHandover();
    // An older peer checkpoint loses its logs now. One of this superstep stays only if it is
    // intact.
    if (getRestoreSuperstep() < manifest.getSuperstep()
        || (getRestoreSuperstep() == manifest.getSuperstep() && !PeerCheckpoints.isIntact(this))) {
      data.clearPeerCheckpoint();
    }
    long bytes = manifest.getBlocksList().stream().mapToLong(CheckpointBlock::getSize).sum();
    addEvent(
        timeMs,
        JobEvent.newBuilder()
            .setCheckpointCommitted(
                CheckpointCommitted.newBuilder()
                    .setSuperstep(manifest.getSuperstep())
                    .setBytes(bytes)));
  }

  private void commitPeerCheckpoint(PeerCheckpoint checkpoint, long timeMs) {
    // Holders drop uncommitted copies when an epoch starts, and a storage checkpoint may have
    // dropped the base.
    if (checkpoint.getEpoch() == data.getEpoch()
        && checkpoint.getSuperstep() >= getCheckpointSuperstep()
        && (data.hasPeerCheckpoint() || !checkpoint.getIsIncremental())) {
      List<PeerCheckpoint> bases =
          checkpoint.getIsIncremental()
              ? PeerChains.listChain(data.getPeerCheckpoint())
              : List.of();
      data.setPeerCheckpoint(checkpoint.toBuilder().addAllBases(bases));
      addEvent(
          timeMs,
          JobEvent.newBuilder()
              .setPeerCheckpointCommitted(PeerCheckpoints.createEvent(checkpoint)));
    }
  }

  private void completeRecovery(RecoveryCompleted completion, long timeMs) {
    // A shard that was lost again has been replaced by others that cover its partitions.
    List<ShardAssignment> recomputed =
        data.getShardsList().stream().filter(data.getRecoveringShardsList()::contains).toList();
    data.clearRecoveringShards();
    addEvent(
        timeMs,
        JobEvent.newBuilder()
            .setRecoveryCompleted(completion.toBuilder().addAllRecomputed(recomputed)));
  }

  private void addEvent(long timeMs, JobEvent.Builder event) {
    timeBreakdown.addEvent(event.setTimeMs(timeMs).build());
    history.addEvent(event.setTimeMs(timeMs).build());
  }
}
