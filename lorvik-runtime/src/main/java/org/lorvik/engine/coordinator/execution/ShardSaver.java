package org.lorvik.engine.coordinator.execution;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.coordinator.checkpoint.CheckpointRetention;
import org.lorvik.engine.coordinator.context.ActiveJob;
import org.lorvik.engine.coordinator.context.JobMessages;
import org.lorvik.engine.coordinator.context.LeaderContext;
import org.lorvik.engine.coordinator.context.Timeouts;
import org.lorvik.engine.coordinator.failover.JobFailureHandler;
import org.lorvik.engine.coordinator.membership.WorkerRegistry;
import org.lorvik.engine.coordinator.metadata.JobError;
import org.lorvik.engine.coordinator.metadata.ReplicatedJob;
import org.lorvik.engine.coordinator.metadata.SavedShards;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.proto.SaveShards;
import org.lorvik.engine.proto.SavedShard;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.ShardsSaved;
import org.lorvik.engine.proto.SuperstepRecord;
import org.lorvik.engine.proto.WorkerInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the owners that cannot wait for a barrier save their healthy shards. The job has no epoch
 * meanwhile. See {@link SavedShards}.
 */
final class ShardSaver {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardSaver.class);

  private static final class Attempt {
    final String directory;
    final long connectionId;
    final String cause;
    @Nullable ShardsSaved result;

    Attempt(String directory, long connectionId, String cause) {
      this.cause = cause;
      this.directory = directory;
      this.connectionId = connectionId;
    }
  }

  private final ActiveJob job;
  private final LeaderContext context;
  private final WorkerRegistry workers;
  private final JobFailureHandler failures;
  private final JobMessages messages;
  private final RecordSequence records;
  private final Map<Long, Attempt> attemptsByOwner = new LinkedHashMap<>();
  private final Map<Long, Long> retryMillisByOwner = new HashMap<>();
  // Of the owners' last attempts.
  private final Map<Long, Failure> outagesByOwner = new LinkedHashMap<>();
  private int attemptCount;

  ShardSaver(
      ActiveJob job,
      LeaderContext context,
      WorkerRegistry workers,
      JobFailureHandler failures,
      JobMessages messages,
      RecordSequence records) {
    this.job = job;
    this.context = context;
    this.workers = workers;
    this.failures = failures;
    this.messages = messages;
    this.records = records;
  }

  /** Returns those of {@code owners} that have a shard to save. */
  List<Long> filterSavableOwners(List<Long> owners) {
    return SavedShards.canSaveShards(job.getReplicated())
        ? owners.stream().distinct().filter(owner -> !listHealthyShards(owner).isEmpty()).toList()
        : List.of();
  }

  /**
   * Returns the owners whose saves the next epoch must wait for.
   *
   * @param leavingOwners those whose notices need a save
   */
  List<Long> listAwaitedOwners(List<Long> leavingOwners) {
    attemptsByOwner
        .entrySet()
        .removeIf(
            entry -> workers.getConnectionId(entry.getKey()) != entry.getValue().connectionId);
    List<Long> owners = new ArrayList<>(attemptsByOwner.keySet());
    // After another failure than an outage, an epoch may remove its cause.
    leavingOwners.stream()
        .filter(owner -> outagesByOwner.containsKey(owner) || isRetryDue(owner))
        .forEach(owners::add);
    failures.getEvictionGate().getDeferredWorkers().stream()
        .filter(owner -> !job.getReplicated().getShardsOf(owner).isEmpty())
        .forEach(owners::add);
    outagesByOwner.keySet().retainAll(owners);
    return owners.isEmpty()
        ? owners
        : workers.getLiveWorkers(job.getReplicated()).stream()
            .map(WorkerInfo::getIncarnation)
            .filter(owners::contains)
            .toList();
  }

  /** Requests the missing saves of {@code owners}, and returns the commit of a completed one. */
  Optional<Command.Builder> advanceSaves(List<Long> owners) {
    for (long owner : owners) {
      Attempt attempt = attemptsByOwner.get(owner);
      if (attempt == null && isRetryDue(owner) && workers.isConnected(owner)) {
        requestSave(owner);
      } else if (attempt != null && attempt.result != null) {
        attemptsByOwner.remove(owner);
        Optional<Command.Builder> command = finishAttempt(owner, attempt.result, attempt.cause);
        if (command.isPresent()) {
          return command;
        }
      }
    }
    reportState(owners);
    return Optional.empty();
  }

  void addResult(WorkerInfo owner, ShardsSaved result) {
    Attempt attempt = attemptsByOwner.get(owner.getIncarnation());
    if (attempt != null && attempt.directory.equals(result.getDirectory())) {
      attempt.result = result;
    }
  }

  private boolean isRetryDue(long owner) {
    return context.getNowMillis() >= retryMillisByOwner.getOrDefault(owner, Long.MIN_VALUE);
  }

  private List<ShardAssignment> listHealthyShards(long owner) {
    return job.getReplicated().getShardsOf(owner).stream()
        .filter(shard -> !job.getReplicated().getRecoveringShards().contains(shard))
        .filter(shard -> !failures.getMemory().isAbandoned(shard))
        .toList();
  }

  private void requestSave(long owner) {
    String directory =
        CheckpointRetention.getSaveDirectory(job, context.getTerm() + "-" + attemptCount++);
    String cause =
        failures.getEvictionGate().findDeferredCause(owner).orElse(WorkerRegistry.RELEASE_CAUSE);
    attemptsByOwner.put(owner, new Attempt(directory, workers.getConnectionId(owner), cause));
    SaveShards.Builder request =
        SaveShards.newBuilder()
            .setDirectory(directory)
            .setCheckpointSuperstep(job.getReplicated().getCheckpointSuperstep());
    listHealthyShards(owner).forEach(shard -> request.addShardIds(shard.getId()));
    workers.sendMessage(owner, messages.createMessage().setSaveShards(request).build());
  }

  private Optional<Command.Builder> finishAttempt(long owner, ShardsSaved result, String cause) {
    outagesByOwner.remove(owner);
    // The saved shards have only the digests from which no master could make these records again.
    records.adoptRecords(
        result.getUncommittedRecordsList().stream()
            .collect(Collectors.toMap(SuperstepRecord::getSuperstep, record -> record)));
    if (result.hasFailure()) {
      failAttempt(owner, result.getFailure());
      return Optional.empty();
    }
    ReplicatedJob data = job.getReplicated();
    Command.Builder command = Command.newBuilder().setResetWorker(owner).setResetCause(cause);
    for (ShardAssignment shard : listHealthyShards(owner)) {
      // A resumed shard that its owner has not loaded keeps its save.
      Optional<SavedShard> save =
          result.getShardsList().stream()
              .filter(each -> each.getShard().getId() == shard.getId())
              .findFirst()
              .or(() -> SavedShards.findSave(data, shard));
      if (save.isPresent()) {
        command.addSavedShards(
            save.get().toBuilder()
                .setShard(shard.toBuilder().clearIncarnation())
                .setLogStart(data.getLogStart(shard)));
      } else if (data.getRestoredSupersteps().getOrDefault(shard.getId(), -1)
          > data.getCheckpointSuperstep()) {
        failAttempt(owner, Failure.newBuilder().setMessage("it has not loaded a shard").build());
        return Optional.empty();
      }
    }
    return Optional.of(command);
  }

  private void failAttempt(long owner, Failure failure) {
    LOGGER.warn(
        "worker {} cannot save its partitions of {}: {}",
        workers.getWorker(owner).getId(),
        job.getId(),
        failure.getMessage());
    retryMillisByOwner.put(owner, context.getNowMillis() + Timeouts.SAVE_RETRY_DELAY_MILLIS);
    if (failure.getKind() == Failure.Kind.STORAGE_UNAVAILABLE) {
      outagesByOwner.put(owner, failure);
    } else {
      failures.getEvictionGate().failSave(owner);
    }
  }

  private void reportState(List<Long> owners) {
    if (!outagesByOwner.isEmpty()) {
      failures.handleError(JobError.fromStorageOutage(outagesByOwner.values().iterator().next()));
    } else if (workers.isLive(owners.getFirst())) {
      String workerId = workers.getWorker(owners.getFirst()).getId();
      job.proposeState(JobState.RECOVERING, "worker " + workerId + " saves its partitions");
    }
  }
}
