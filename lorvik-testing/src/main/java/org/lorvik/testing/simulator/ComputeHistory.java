package org.lorvik.testing.simulator;

import static org.lorvik.testing.simulator.Violation.checkThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.graph.PartitionRange;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.graph.VertexTable;
import org.lorvik.engine.job.MemoryLimitException;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.JobStatus;
import org.lorvik.engine.proto.PreparedGraph;
import org.lorvik.engine.proto.RecoveryStrategy;
import org.lorvik.engine.proto.RemoveWorker;
import org.lorvik.engine.proto.SavedShard;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.StartEpoch;

/** Checks one job's calls of computeVertex against the committed commands and the reference run. */
final class ComputeHistory {
  private static final String INJECTED_FAILURE = "injected failure";

  // Owns the calls whose results must be in storage, and is never lost.
  private static final long STORAGE_INCARNATION = 0;
  // No worker has an even incarnation.
  private static final long LOST_INCARNATION = 2;

  /** {@code rollbackEpoch} is the last permitted rollback of every partition before the call. */
  private record Execution(
      JobResult.Call call, long rollbackEpoch, Optional<Integer> replayShardId) {}

  /** The worker that made a call, and the epoch in which it started that work. */
  private record Caller(long incarnation, long epoch) {}

  private final Cluster cluster;
  private final Scenario.JobPlan plan;
  private final @Nullable JobResult expected;
  private final JobResult.@Nullable Call failingCall;
  private final Map<JobResult.Call, Long> values = new HashMap<>();
  private final Map<Execution, List<Caller>> callers = new HashMap<>();
  // The shards of the running recovery.
  private final Set<ShardAssignment> adoptedShards = new HashSet<>();
  // Those whose owner's disk was full at this job's pause in this epoch. Another job may run since.
  private final Set<ShardAssignment> refusedShards = new HashSet<>();
  // Lost since the last epoch. A worker that missed its admission returns with its incarnation.
  private final Set<ShardAssignment> evictedShards = new HashSet<>();
  // For each of those, the last record that was made without it.
  private final Map<ShardAssignment, Integer> lastEarlierRecords = new HashMap<>();
  // The epoch in which a live worker lost a shard that it had not yet recovered.
  private final Map<ShardAssignment, Long> revocationEpochs = new HashMap<>();
  // The ranges of the saved shards that no epoch has placed yet.
  private final Set<PartitionRange> savedRanges = new HashSet<>();
  private final Map<Long, Integer> partitionsById = new HashMap<>();
  private final TreeSet<Long> rollbackEpochs = new TreeSet<>(List.of(0L));
  private final TreeMap<Long, List<ShardAssignment>> replayShardsByEpoch =
      new TreeMap<>(Map.of(0L, List.of()));
  private final BitSet recoveringPartitions = new BitSet();
  private final PeerCheckpointHistory peerCheckpoints;
  private List<ShardAssignment> shards = List.of();
  private @Nullable Violation violation;
  private int committedSuperstep = -1;
  // The last superstep that a leader has started while the job had its minimum of workers.
  private int startedSuperstep;
  private int lastSentRecord = -1;
  private long callCount;
  private String stateReason = "";
  private boolean isRecovering;
  private boolean hasOutcome;
  private boolean hasChangedPlacement;
  private boolean hasRepeatedCall;
  private boolean hasRedoneCommittedCall;

  ComputeHistory(Cluster cluster, Scenario.JobPlan plan, @Nullable JobResult expected) {
    this.cluster = cluster;
    this.plan = plan;
    this.peerCheckpoints = new PeerCheckpointHistory(cluster, plan.strategy());
    this.expected = expected;
    this.failingCall = plan.defect() == Scenario.Defect.THROWS ? findLastCall(expected) : null;
  }

  Map<JobResult.Call, Long> getValues() {
    return values;
  }

  /** Returns whether the partition has lost its state since the last completed recovery. */
  boolean isRecovering(int partition) {
    return recoveringPartitions.get(partition);
  }

  /** Ends a committed recovery once a status shows its result. */
  void removeRecoveredPartitions(JobStatus status) {
    if (!isRecovering
        && status.getPartitionsList().stream()
            .allMatch(each -> each.getCompletedSuperstep() == committedSuperstep)) {
      recoveringPartitions.clear();
    }
  }

  String getStateReason() {
    return stateReason;
  }

  boolean hasChangedPlacement() {
    return hasChangedPlacement;
  }

  boolean mustFail() {
    return plan.defect() == Scenario.Defect.THROWS
        || (plan.defect() == Scenario.Defect.NONDETERMINISTIC && hasRedoneCommittedCall);
  }

  boolean explainsFailure(String reason) {
    return switch (plan.defect()) {
      case NONE -> false;
      case THROWS -> reason.contains(INJECTED_FAILURE) && reason.contains("for vertex ");
      case NONDETERMINISTIC -> hasRepeatedCall && reason.contains("not deterministic");
    };
  }

  /** Throws what a call found. Inside the call, the engine would catch it. */
  void throwViolation() {
    if (violation != null) {
      throw violation;
    }
  }

  /** A deposed leader does not know the number of workers. */
  void observeSuperstepStart(int superstep, boolean isSenderDeposed) {
    lastSentRecord = Math.max(lastSentRecord, superstep - 1);
    if (isSenderDeposed || cluster.members.size() >= plan.minWorkers()) {
      startedSuperstep = Math.max(startedSuperstep, superstep);
    }
  }

  /** A paused job completes its running superstep, or superstep 0, to reach a move's barrier. */
  private boolean isNeededForDrain(int superstep) {
    return superstep <= startedSuperstep
        && shards.stream()
            .anyMatch(shard -> cluster.drainedMembers.contains(shard.getIncarnation()));
  }

  void observeCommand(Command command) {
    if (hasOutcome) {
      return;
    }
    hasOutcome = command.hasDecideOutcome();
    peerCheckpoints.observeCommit(command, shards);
    if (command.hasAppendRecord()) {
      if (!isRecovering && command.getAppendRecord().getSuperstep() > committedSuperstep) {
        shards.forEach(shard -> cluster.fullDiskMembers.remove(shard.getIncarnation()));
      }
      committedSuperstep = Math.max(committedSuperstep, command.getAppendRecord().getSuperstep());
      checkThat(
          cluster.members.size() >= plan.minWorkers() || isNeededForDrain(committedSuperstep),
          Invariant.COMPLETE_OUTPUT,
          () ->
              "superstep "
                  + committedSuperstep
                  + " committed with "
                  + cluster.members.size()
                  + " workers");
    } else if (command.hasCompleteRecovery()) {
      isRecovering = false;
      adoptedShards.clear();
    } else if (command.hasSetState()) {
      stateReason = command.getSetState().getReason();
      adoptedShards.stream()
          .filter(shard -> cluster.fullDiskMembers.contains(shard.getIncarnation()))
          .filter(_ -> stateReason.startsWith("not enough memory"))
          .forEach(refusedShards::add);
    } else if (command.hasSetGraph()) {
      readPartitions(command.getSetGraph());
    } else if (command.hasStartEpoch()) {
      observeEpoch(command.getStartEpoch());
    } else if (command.hasRemoveWorker()) {
      if (mustHaveSaved(command.getRemoveWorker())) {
        transferCallsToStorage(command.getRemoveWorker().getIncarnation());
      }
      shards.stream()
          .filter(shard -> isLost(shard) && !savedRanges.contains(PartitionRange.of(shard)))
          .forEach(evictedShards::add);
      evictedShards.forEach(this::markRecovering);
    } else if (command.hasResetWorker()
        && cluster.savingMembers.contains(command.getResetWorker())
        && !command.getResetCause().startsWith("not enough memory")) {
      observeSave(command);
    } else if (command.hasResetWorker()) {
      observeReset(command.getResetWorker());
    } else if (command.hasDiscardSavedShard()) {
      observeDiscardedSave(command.getDiscardSavedShard());
    }
  }

  /**
   * Records a finished call, and returns a number that differs between calls of a defective
   * program.
   */
  long recordCall(long vertexId, int superstep, long runIndex, long valueBits) {
    JobResult.Call call = new JobResult.Call(vertexId, superstep, runIndex);
    hasRepeatedCall |= values.put(call, valueBits) != null;
    Long expectedBits = expected == null ? Long.valueOf(valueBits) : expected.values().get(call);
    if (!Objects.equals(expectedBits, valueBits)) {
      violation =
          new Violation(
              Invariant.EXACT_VALUES,
              call + " gave the bits " + valueBits + ", expected " + expectedBits);
    }
    WorkerNode worker = cluster.getComputingWorker();
    if (cluster.members.contains(worker.incarnation)) {
      long rollbackEpoch = Objects.requireNonNull(rollbackEpochs.floor(worker.process.workEpoch));
      List<Caller> allCallers =
          callers.computeIfAbsent(
              new Execution(call, rollbackEpoch, findReplayShardId(worker, call)),
              _ -> new ArrayList<>());
      allCallers.add(new Caller(worker.incarnation, worker.process.workEpoch));
      allCallers.removeIf(
          caller ->
              caller.incarnation() != STORAGE_INCARNATION
                  && (!cluster.members.contains(caller.incarnation())
                      || isRevoked(caller, vertexId)));
      if (allCallers.size() > 1) {
        violation =
            new Violation(
                Invariant.CONFINED_RECOVERY,
                worker.getId() + " repeated " + call + ", which a live worker had run");
      }
      hasRedoneCommittedCall |=
          !hasOutcome && superstep <= committedSuperstep && rollbackEpoch == rollbackEpochs.last();
    }
    try {
      cluster.computeListener.accept(call);
    } catch (MemoryLimitException refusal) {
      cluster.exhaustedMembers.add(worker.incarnation);
      throw refusal;
    }
    if (call.equals(failingCall)) {
      throw new IllegalStateException(INJECTED_FAILURE);
    }
    return plan.defect() == Scenario.Defect.NONDETERMINISTIC ? ++callCount : 0;
  }

  /** A replay shard runs each of its calls once. The shard with its range has run none of them. */
  private Optional<Integer> findReplayShardId(WorkerNode worker, JobResult.Call call) {
    return replayShardsByEpoch.floorEntry(worker.process.workEpoch).getValue().stream()
        .filter(
            shard ->
                shard.getIncarnation() == worker.incarnation
                    && call.superstep() <= shard.getReplayEndSuperstep()
                    && PartitionRange.of(shard).containsPartition(findPartition(call.vertexId())))
        .map(ShardAssignment::getId)
        .findFirst();
  }

  /** The results of the earlier calls now belong to the new owner, and are lost with it. */
  private void transferCalls(StartEpoch start) {
    for (ShardAssignment shard : start.getShardsList()) {
      if (start.getHandover().getShardIdsList().contains(shard.getId())) {
        checkThat(
            !isLost(shard),
            Invariant.CONFINED_RECOVERY,
            () -> "shard " + shard.getId() + " moved to a lost worker");
        Caller owner = new Caller(shard.getIncarnation(), cluster.log.getLastEpoch());
        callers.forEach(
            (execution, allCallers) -> {
              if (execution.call().superstep() <= start.getHandover().getSuperstep()
                  && PartitionRange.of(shard)
                      .containsPartition(findPartition(execution.call().vertexId()))) {
                allCallers.clear();
                allCallers.add(owner);
              }
            });
      }
    }
  }

  /** A released worker has saved its state. So has a partitioned one, unless it has had a fault. */
  private boolean mustHaveSaved(RemoveWorker removal) {
    return removal.getCause().equals("the worker was stopped")
        || (removal.getCause().contains("exchange frames")
            && cluster.workers.stream()
                .filter(worker -> worker.incarnation == removal.getIncarnation())
                .anyMatch(cluster::canSaveShards));
  }

  /** Forbids the repetition of the calls that the healthy shards of {@code incarnation} made. */
  private void transferCallsToStorage(long incarnation) {
    shards.stream()
        .filter(shard -> shard.getIncarnation() == incarnation && !adoptedShards.contains(shard))
        .forEach(shard -> replaceCaller(shard, incarnation, STORAGE_INCARNATION));
  }

  private void replaceCaller(ShardAssignment shard, long oldIncarnation, long newIncarnation) {
    Caller replacement = new Caller(newIncarnation, cluster.log.getLastEpoch());
    callers.forEach(
        (execution, allCallers) -> {
          long vertexId = execution.call().vertexId();
          if (execution.replayShardId().isEmpty()
              && PartitionRange.of(shard).containsPartition(findPartition(vertexId))) {
            allCallers.replaceAll(
                caller ->
                    caller.incarnation() == oldIncarnation && !isRevoked(caller, vertexId)
                        ? replacement
                        : caller);
          }
        });
  }

  /** Only the shards that the worker was recovering may compute again. */
  private void observeSave(Command command) {
    long incarnation = command.getResetWorker();
    transferCallsToStorage(incarnation);
    for (SavedShard save : command.getSavedShardsList()) {
      cluster.countEvent("saved shard");
      savedRanges.add(PartitionRange.of(save.getShard()));
    }
    shards.stream()
        .filter(shard -> shard.getIncarnation() == incarnation)
        .forEach(this::clearOwner);
  }

  private void observeDiscardedSave(int shardId) {
    cluster.countEvent("discarded save");
    ShardAssignment shard =
        shards.stream().filter(each -> each.getId() == shardId).findFirst().orElseThrow();
    checkThat(
        cluster.storage.hasDamagedFile()
            || mayLackMemory(shard.getIncarnation())
            || cluster.exhaustedMembers.contains(shard.getIncarnation()),
        Invariant.CONFINED_RECOVERY,
        () -> "the intact save of shard " + shardId + " was discarded");
    clearOwner(shard);
  }

  private void clearOwner(ShardAssignment shard) {
    if (!savedRanges.contains(PartitionRange.of(shard))) {
      markRecovering(shard);
    }
    revocationEpochs.put(shard, cluster.log.getLastEpoch() + 1);
    shards =
        shards.stream()
            .map(each -> each.equals(shard) ? each.toBuilder().clearIncarnation().build() : each)
            .toList();
  }

  /** Returns the shards that {@code start} resumes. Only scarce memory may split a saved one. */
  private List<ShardAssignment> resumeSavedShards(StartEpoch start, boolean mayRollBack) {
    List<ShardAssignment> resumedShards =
        start.getShardsList().stream()
            .filter(shard -> !mayRollBack && savedRanges.contains(PartitionRange.of(shard)))
            .toList();
    for (ShardAssignment shard : resumedShards) {
      cluster.countEvent("resumed shard");
      savedRanges.remove(PartitionRange.of(shard));
      replaceCaller(shard, STORAGE_INCARNATION, shard.getIncarnation());
    }
    for (ShardAssignment shard : shards) {
      if (savedRanges.remove(PartitionRange.of(shard))) {
        checkThat(
            mayRollBack
                || cluster.scenario.workerMemoryBytes() < Scenario.AMPLE_MEMORY_BYTES
                || mayLackMemory(shard.getIncarnation())
                || !cluster.fullDiskMembers.isEmpty(),
            Invariant.CONFINED_RECOVERY,
            () -> "the saved shard " + shard.getId() + " was not resumed");
        replaceCaller(shard, STORAGE_INCARNATION, LOST_INCARNATION);
        markRecovering(shard);
      }
    }
    return resumedShards;
  }

  private static JobResult.Call findLastCall(@Nullable JobResult expected) {
    return Collections.max(
        Objects.requireNonNull(expected).values().keySet(),
        Comparator.comparingInt(JobResult.Call::superstep)
            .thenComparingLong(JobResult.Call::vertexId)
            .thenComparingLong(JobResult.Call::runIndex));
  }

  /** Only an injected refusal on that worker permits a repeated call of its healthy shards. */
  private void observeReset(long incarnation) {
    boolean isExhausted = cluster.exhaustedMembers.remove(incarnation);
    checkThat(
        isExhausted || mayLackMemory(incarnation),
        Invariant.CONFINED_RECOVERY,
        () -> "a job was reset on a worker with enough memory");
    cluster.fullDiskMembers.remove(incarnation);
    shards = new ArrayList<>(shards);
    for (int index = 0; index < shards.size(); index++) {
      ShardAssignment shard = shards.get(index);
      if (shard.getIncarnation() == incarnation) {
        markRecovering(shard);
        checkThat(
            isExhausted || adoptedShards.contains(shard),
            Invariant.CONFINED_RECOVERY,
            () -> "the healthy shard " + shard.getId() + " was reset without a refused allocation");
        revocationEpochs.put(shard, cluster.log.getLastEpoch() + 1);
        shards.set(index, shard.toBuilder().clearIncarnation().build());
      }
    }
  }

  private boolean mayLackMemory(long incarnation) {
    return cluster.getEventCount(Fault.FAIL_ALLOCATION.name()) > 0
        || cluster.fullDiskMembers.contains(incarnation);
  }

  private void observeEpoch(StartEpoch start) {
    boolean mayRollBack =
        (plan.checkpointInterval() == 0
                && (shards.isEmpty() || shards.stream().anyMatch(this::isLost)))
            || (start.getDiscardsCheckpoint() && cluster.storage.hasDamagedFileAndReplica())
            || (plan.strategy() == RecoveryStrategy.GLOBAL_ROLLBACK
                && shards.stream().anyMatch(this::isLost));
    if (mayRollBack) {
      rollbackEpochs.add(cluster.log.getLastEpoch());
      shards.forEach(this::markRecovering);
    }
    if (!shards.isEmpty()) {
      hasChangedPlacement |= !shards.equals(start.getShardsList());
      cluster.countEvent(
          start.getDiscardsCheckpoint()
              ? "discarded checkpoint"
              : start.getIsRecovery()
                  ? "recovery"
                  : shards.equals(start.getShardsList()) ? "redelivery" : "move");
    }
    List<ShardAssignment> resumedShards = resumeSavedShards(start, mayRollBack);
    Set<ShardAssignment> resettableShards =
        peerCheckpoints.observeEpoch(start, shards, resumedShards, mayRollBack);
    resettableShards.forEach(shard -> revocationEpochs.put(shard, cluster.log.getLastEpoch()));
    for (ShardAssignment shard : shards) {
      if (resettableShards.contains(shard)) {
        cluster.countEvent("restarted recovery");
        markRecovering(shard);
      } else if (adoptedShards.contains(shard)
          && !mayRollBack
          && !isLost(shard)
          && !evictedShards.contains(shard)
          && !start.getShardsList().contains(shard)) {
        if (isSharedWithJoiner(start, shard)) {
          cluster.countEvent("shared shard");
          revocationEpochs.put(shard, cluster.log.getLastEpoch());
          markRecovering(shard);
          continue;
        }
        checkThat(
            mayLackMemory(shard.getIncarnation())
                || refusedShards.contains(shard)
                || cluster.exhaustedMembers.contains(shard.getIncarnation()),
            Invariant.CONFINED_RECOVERY,
            () -> "shard " + shard.getId() + " was revoked from a worker with enough memory");
        checkThat(
            stateReason.startsWith("not enough memory"),
            Invariant.CONFINED_RECOVERY,
            () -> "shard " + shard.getId() + " was revoked with the reason '" + stateReason + "'");
        cluster.countEvent("revoked shard");
        revocationEpochs.put(shard, cluster.log.getLastEpoch());
        markRecovering(shard);
      }
    }
    if (start.getIsRecovery()) {
      start.getShardsList().stream()
          .filter(shard -> !shards.contains(shard) && !resumedShards.contains(shard))
          .forEach(
              shard -> {
                adoptedShards.add(shard);
                lastEarlierRecords.put(shard, Math.max(lastSentRecord, committedSuperstep));
              });
    }
    replayShardsByEpoch.put(cluster.log.getLastEpoch(), start.getReplayShardsList());
    transferCalls(start);
    evictedShards.clear();
    refusedShards.clear();
    shards = start.getShardsList();
  }

  /**
   * Only a shard that has taken part in no record may be placed again, and only for a new owner.
   */
  private boolean isSharedWithJoiner(StartEpoch start, ShardAssignment shard) {
    List<Long> owners = shards.stream().map(ShardAssignment::getIncarnation).toList();
    return start.getIsRecovery()
        && committedSuperstep <= Objects.requireNonNull(lastEarlierRecords.get(shard))
        && start.getShardsList().stream().anyMatch(each -> !owners.contains(each.getIncarnation()));
  }

  private void readPartitions(PreparedGraph graph) {
    try {
      StoredGraph stored = StoredGraph.open(cluster.storage.files, graph.getGraphDescriptor());
      for (int partition = 0; partition < stored.getPartitionCount(); partition++) {
        try (VertexTable vertices = stored.loadVertices(partition)) {
          for (int vertex = 0; vertex < vertices.getVertexCount(); vertex++) {
            partitionsById.put(NativeMemory.getLong(vertices.getIdsAddress(), vertex), partition);
          }
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private boolean isRevoked(Caller caller, long vertexId) {
    return !revocationEpochs.isEmpty()
        && revocationEpochs.entrySet().stream()
            .anyMatch(
                entry ->
                    entry.getKey().getIncarnation() == caller.incarnation()
                        && caller.epoch() < entry.getValue()
                        && PartitionRange.of(entry.getKey())
                            .containsPartition(findPartition(vertexId)));
  }

  private int findPartition(long vertexId) {
    return Objects.requireNonNull(partitionsById.get(vertexId));
  }

  private boolean isLost(ShardAssignment shard) {
    return !cluster.members.contains(shard.getIncarnation());
  }

  private void markRecovering(ShardAssignment shard) {
    isRecovering = true;
    recoveringPartitions.set(
        shard.getFirstPartition(), shard.getFirstPartition() + shard.getPartitionCount());
  }
}
