package org.lorvik.engine.coordinator.failover;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.lorvik.engine.coordinator.context.ActiveJob;
import org.lorvik.engine.coordinator.context.LeaderContext;
import org.lorvik.engine.coordinator.context.Timeouts;
import org.lorvik.engine.coordinator.failover.Decision.Evict;
import org.lorvik.engine.coordinator.failover.Decision.Fail;
import org.lorvik.engine.coordinator.failover.Decision.ResetWorker;
import org.lorvik.engine.coordinator.failover.Decision.Retry;
import org.lorvik.engine.coordinator.health.WorkerStallDetector;
import org.lorvik.engine.coordinator.membership.WorkerRegistry;
import org.lorvik.engine.coordinator.metadata.JobError;
import org.lorvik.engine.coordinator.resource.JobMemory;
import org.lorvik.engine.job.Backoff;
import org.lorvik.engine.job.CheckpointIntervals;
import org.lorvik.engine.proto.ErrorCode;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.WorkerInfo;

/**
 * Responds to a <i>shortage</i>: a worker whose memory and disk cannot hold its partitions. Its
 * partitions go to the others, the healthy ones only at a checkpoint unless their state is lost or
 * cannot be saved, and the job pauses if they fit nowhere. It fails only for limits that no
 * returning worker or freed disk would lift. See journal/memory-placement.md.
 */
final class MemoryPolicy {
  // The first attempts may start from the uneven placement that a recovery has left.
  private static final int MAX_ATTEMPT_COUNT = 3;
  // A shortage is reported twice before a release, so an attempt may complete some supersteps.
  private static final int MAX_ATTEMPT_SUPERSTEP_COUNT = 4;
  private static final Retry NEW_EPOCH = new Retry(/* delayMillis= */ 0);
  private static final Backoff RETRY_BACKOFF_MILLIS = new Backoff(10_000, 2, 120_000);

  private final ActiveJob job;
  private final LeaderContext context;
  private final WorkerRegistry workers;
  private final WorkerStallDetector stalls;
  private final JobMemory memory;
  private final DiskWaits diskWaits;
  // The workers that have had an attempt to save their shards since the last new superstep.
  private final Set<WorkerInfo> savingWorkers = new HashSet<>();
  private int attemptCount;
  private int lastAttemptSuperstep = -1;
  // These counts start again with each new superstep.
  private int workingSetRefusalCount;
  private int retryCount;
  private int countedSuperstep = -1;
  private boolean isRetryScheduled;

  MemoryPolicy(
      ActiveJob job,
      LeaderContext context,
      WorkerRegistry workers,
      WorkerStallDetector stalls,
      JobMemory memory) {
    this.job = job;
    this.context = context;
    this.workers = workers;
    this.stalls = stalls;
    this.memory = memory;
    this.diskWaits = new DiskWaits(context::getNowMillis, memory);
  }

  /** {@code isRecovering} is false once the end of the recovery has been proposed. */
  List<Decision> decideResponse(WorkerInfo worker, Failure failure, boolean isRecovering) {
    if (memory.exceedsLargestWorker(failure.getRefusedBytes())) {
      return List.of(new Fail(JobError.fromFailure(failure)));
    }
    if (stalls.hasStallOfEndedJob(worker)) {
      // It rejoins with all its memory once the call returns.
      return List.of(
          Evict.forWorkerFault(
              worker.getIncarnation(),
              "an ended job keeps its memory in a blocked call: " + failure.getMessage()));
    }
    if (failure.getUsesReserve() && !CheckpointIntervals.keepsLog(job.getRun())) {
      // This job has no preloads to drop, and any release of a shard would restart it.
      return List.of();
    }
    List<ShardAssignment> shards = job.getReplicated().getShardsOf(worker.getIncarnation());
    List<ShardAssignment> recoveringShards =
        shards.stream()
            .filter(
                shard -> isRecovering && job.getReplicated().getRecoveringShards().contains(shard))
            .toList();
    resetCountsOnProgress();
    if (failure.hasDiskWaitMs()) {
      return decideOnDiskWait(worker, failure, shards, recoveringShards);
    }
    if (!recoveringShards.isEmpty() || shards.isEmpty()) {
      return abandonRecovery(worker, failure, shards, recoveringShards);
    }
    if (!failure.getUsesReserve()) {
      boolean canSave = !failure.getHasLostState() && CheckpointIntervals.keepsLog(job.getRun());
      return canSave && savingWorkers.add(worker)
          ? startSave(worker, failure)
          : resetWorker(worker, failure);
    }
    boolean isRepeated = memory.hasShortage(worker);
    recordShortage(worker, failure);
    if (!isRepeated) {
      // A new epoch drops the preloads, speculative loads and uncommitted peer copies.
      return List.of(NEW_EPOCH);
    }
    // During a recovery, the cause may be the shards that it has just given up.
    if (!isRecovering) {
      memory.requestRelease(worker);
    }
    return List.of();
  }

  /**
   * Keeps the healthy shards of a worker that waits for disk space. It counts as failed only if the
   * others have long had the space to go on without it, and no checkpoint has saved it meanwhile.
   */
  private List<Decision> decideOnDiskWait(
      WorkerInfo worker,
      Failure failure,
      List<ShardAssignment> shards,
      List<ShardAssignment> recoveringShards) {
    long avoidableMillis = diskWaits.addReport(worker, failure);
    boolean hasHealthyShard = recoveringShards.size() < shards.size();
    if (failure.getDiskWaitMs() < Timeouts.DISK_WAIT_GRACE_MILLIS
        || !CheckpointIntervals.keepsLog(job.getRun())) {
      return List.of();
    } else if (!recoveringShards.isEmpty() && hasHealthyShard) {
      return abandonRecovery(worker, failure, shards, recoveringShards);
    } else if (avoidableMillis >= Timeouts.DISK_FAULT_TIMEOUT_MILLIS) {
      return resetWorker(worker, failure);
    } else if (avoidableMillis >= Timeouts.DISK_RELEASE_DELAY_MILLIS && savingWorkers.add(worker)) {
      return hasHealthyShard ? startSave(worker, failure) : resetWorker(worker, failure);
    }
    return List.of();
  }

  private List<Decision> abandonRecovery(
      WorkerInfo worker,
      Failure failure,
      List<ShardAssignment> shards,
      List<ShardAssignment> recoveringShards) {
    if (recoveringShards.size() == shards.size()) {
      return resetWorker(worker, failure);
    }
    recordShortage(worker, failure);
    memory.abandonShards(recoveringShards);
    return List.of(NEW_EPOCH);
  }

  /**
   * A new epoch ends all work that changes no shard, such as an output. If it reaches a barrier,
   * the worker gives up a shard at a checkpoint.
   */
  private List<Decision> startSave(WorkerInfo worker, Failure failure) {
    memory.recordShortage(worker, failure);
    memory.requestRelease(worker);
    return List.of(NEW_EPOCH);
  }

  private List<Decision> resetWorker(WorkerInfo worker, Failure failure) {
    recordShortage(worker, failure);
    diskWaits.removeWait(worker);
    return List.of(new ResetWorker(worker, failure.getMessage()));
  }

  /** See {@link DiskWaits#findPauseError}. */
  Optional<JobError> findDiskWaitError() {
    resetCountsOnProgress();
    return diskWaits.findPauseError();
  }

  /** Takes the newest shard from {@code worker}, while a checkpoint has its current state. */
  Decision decideRelease(WorkerInfo worker) {
    memory.endRelease(worker);
    savingWorkers.remove(worker);
    diskWaits.removeWait(worker);
    List<ShardAssignment> shards = job.getReplicated().getShardsOf(worker.getIncarnation());
    memory.abandonShards(
        List.of(Collections.max(shards, Comparator.comparingInt(ShardAssignment::getId))));
    return NEW_EPOCH;
  }

  /** Returns the error of a job whose partitions fit nowhere, or none if it may try again now. */
  Optional<JobError> classifyFailedPlacement(String reason, boolean lacksDiskSpace) {
    resetCountsOnProgress();
    if (countedSuperstep > lastAttemptSuperstep + MAX_ATTEMPT_SUPERSTEP_COUNT) {
      attemptCount = 0;
    }
    lastAttemptSuperstep = countedSuperstep;
    boolean hasShortage =
        memory.describeShortage(workers.getUsableWorkers(job.getReplicated())).isPresent();
    boolean isPermanent = !lacksDiskSpace && !memory.isCapacityReduced();
    if (isPermanent && hasShortage && ++attemptCount < MAX_ATTEMPT_COUNT) {
      memory.clearShortages();
      return Optional.empty();
    }
    boolean isRefused =
        job.getShards().isEmpty()
            && !workers.getUsableWorkers(job.getReplicated()).isEmpty()
            && (isPermanent || memory.exceedsLargestWorker(memory.getWorkingSetBytes()));
    return Optional.of(
        isRefused || (isPermanent && hasShortage)
            ? new JobError(ErrorCode.MEMORY_LIMIT_EXCEEDED, reason)
            : blockJob(reason, /* needsRetry= */ lacksDiskSpace || hasShortage));
  }

  /** Returns the error of a job whose task lacked memory, or none if the task may get more now. */
  Optional<JobError> classifyRefusedTask(Failure failure, BooleanSupplier raiseTaskMemory) {
    boolean mayFit = !memory.exceedsLargestWorker(failure.getRefusedBytes());
    if (mayFit && raiseTaskMemory.getAsBoolean()) {
      return Optional.empty();
    }
    return Optional.of(
        mayFit && memory.isHeldByOtherJobs()
            ? blockJob(failure.getMessage(), /* needsRetry= */ failure.getIsDiskFull())
            : JobError.fromFailure(failure));
  }

  /** Returns the error of the pause. {@code needsRetry} is for a cause whose end is no event. */
  JobError blockJob(String reason, boolean needsRetry) {
    memory.markBlocked();
    if (needsRetry && !isRetryScheduled) {
      isRetryScheduled = true;
      long epoch = job.getEpoch();
      context.scheduleCallback(
          RETRY_BACKOFF_MILLIS.getDelay(retryCount++),
          () -> {
            isRetryScheduled = false;
            if (memory.lacksMemory() || job.getEpoch() == epoch) {
              memory.clearShortages();
            }
          });
    }
    long otherBytes = memory.getOtherJobsBytes();
    return new JobError(
        ErrorCode.INSUFFICIENT_MEMORY,
        otherBytes == 0 ? reason : reason + "; other paused jobs hold " + otherBytes + " bytes");
  }

  /**
   * A working set that is refused twice in one superstep would be refused by every further worker
   * of that size, so none of them tries it.
   */
  private void recordShortage(WorkerInfo worker, Failure failure) {
    memory.recordShortage(worker, failure);
    if (failure.getRefusedBytes() > 0 && ++workingSetRefusalCount > 1) {
      workers.getUsableWorkers(job.getReplicated()).stream()
          .filter(other -> other.getMemoryBytes() <= worker.getMemoryBytes())
          .forEach(other -> memory.recordShortage(other, failure));
    }
  }

  private void resetCountsOnProgress() {
    if (countedSuperstep != job.getReplicated().getCommittedSuperstep()) {
      countedSuperstep = job.getReplicated().getCommittedSuperstep();
      workingSetRefusalCount = 0;
      retryCount = 0;
      savingWorkers.clear();
      diskWaits.clearWaits();
    }
  }
}
