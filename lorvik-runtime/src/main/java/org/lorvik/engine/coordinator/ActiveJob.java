package org.lorvik.engine.coordinator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.graph.PartitionRange;
import org.lorvik.engine.job.Failures;
import org.lorvik.engine.job.JobLocations;
import org.lorvik.engine.placement.MemoryReserve;
import org.lorvik.engine.placement.PartitionSizes;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.Configure;
import org.lorvik.engine.proto.CoordinatorMessage;
import org.lorvik.engine.proto.JobDataOrBuilder;
import org.lorvik.engine.proto.JobOutcome;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.proto.OutputManifest;
import org.lorvik.engine.proto.RunSpec;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.StateChanged;
import org.lorvik.engine.proto.WorkerInfo;

/** The leader's handle on a started job, which the drivers of its phases share. */
final class ActiveJob {
  /** The same for a worker's next incarnation, unless that has more or less memory for the job. */
  private record WorkerSize(String id, long memoryBytes) {}

  final LeaderContext context;
  final Membership membership;
  final ReplicatedJob replicated;
  final JobDataOrBuilder data;
  final ComputeCounts computeCounts;
  final WorkerSpeeds speeds;
  final ShardRevocations revocations = new ShardRevocations(this);
  final MoveCosts moveCosts = new MoveCosts();
  final StagedFiles stagedFiles = new StagedFiles();
  final RedoPredictor redo;
  final CheckpointTrigger peerTrigger = new CheckpointTrigger();
  final CheckpointTrigger storageTrigger = new CheckpointTrigger();
  private @Nullable PartitionCosts partitionCosts;
  private final Map<WorkerSize, Long> memoryLimits = new HashMap<>();
  private StateChanged proposedState;
  private boolean isOutcomeProposed;
  private long memoryShortageVersion = -1;

  ActiveJob(LeaderContext context, Membership membership, ReplicatedJob replicated) {
    this.context = context;
    this.membership = membership;
    this.speeds = new WorkerSpeeds(context.hostSpeeds);
    this.replicated = replicated;
    this.data = replicated.getData();
    this.computeCounts = new ComputeCounts(replicated);
    this.redo = new RedoPredictor(data.getSpec().getRun(), replicated.getCheckpointSuperstep());
    this.proposedState = data.getState();
  }

  RunSpec getRun() {
    return data.getSpec().getRun();
  }

  /** Returns the costs of the prepared graph's partitions. */
  PartitionCosts getPartitionCosts() {
    if (partitionCosts == null) {
      partitionCosts = new PartitionCosts(data.getGraph());
    }
    return partitionCosts;
  }

  PartitionSizes getPartitionSizes() {
    return getPartitionCosts().getSizes();
  }

  long getMemoryBytes(List<ShardAssignment> shards) {
    return shards.stream()
        .map(PartitionRange::of)
        .mapToLong(range -> getPartitionSizes().getMemoryBytes(range.first(), range.end()))
        .sum();
  }

  /** Returns the estimated size of the partitions that {@code worker} may own. */
  long getMemoryLimit(WorkerInfo worker) {
    return memoryLimits.getOrDefault(
        getWorkerSize(worker), MemoryReserve.getPartitionBytes(getAvailableBytes(worker)));
  }

  /** Returns the worker's memory less the partitions of other jobs and their reserve. */
  long getAvailableBytes(WorkerInfo worker) {
    return worker.getMemoryBytes() - MemoryReserve.getRequiredBytes(getOtherJobsBytes(worker), 0);
  }

  /** Returns the size of the other jobs' partitions on {@code worker}. */
  long getOtherJobsBytes(WorkerInfo worker) {
    return context.state.getStartedJobs().stream()
        .filter(other -> !other.equals(replicated))
        .mapToLong(other -> other.getMemoryBytesOn(worker.getIncarnation()))
        .sum();
  }

  long getOtherJobsBytes() {
    return membership.getLiveWorkers().stream().mapToLong(this::getOtherJobsBytes).sum();
  }

  /** Pauses the job. It lacks memory until the workers or the partitions on them change. */
  void pauseForMemory(String reason) {
    memoryShortageVersion = getCapacityVersion();
    long otherBytes = getOtherJobsBytes();
    proposeState(
        JobState.PAUSED,
        otherBytes == 0 ? reason : reason + "; other paused jobs hold " + otherBytes + " bytes");
  }

  boolean lacksMemory() {
    return memoryShortageVersion == getCapacityVersion();
  }

  boolean isActive() {
    return replicated.equals(context.state.getActiveJob());
  }

  /**
   * Records that the worker's partitions did not fit, although their estimate did. The new limit is
   * a quarter below their size, or {@code revokedBytes} if that is less.
   */
  void lowerMemoryLimit(WorkerInfo worker, long revokedBytes) {
    long usedBytes = replicated.getMemoryBytesOn(worker.getIncarnation());
    memoryLimits.put(getWorkerSize(worker), Math.max(usedBytes - revokedBytes, usedBytes * 3 / 4));
  }

  boolean hasLoweredMemoryLimit(WorkerInfo worker) {
    return memoryLimits.containsKey(getWorkerSize(worker));
  }

  JobLocations getLocations() {
    return context.getJobLocations(data);
  }

  boolean isOutcomeProposed() {
    return isOutcomeProposed || data.hasOutcome();
  }

  CoordinatorMessage.Builder createMessage() {
    return CoordinatorMessage.newBuilder().setTerm(context.term).setJobNumber(data.getNumber());
  }

  CoordinatorMessage createEndMessage() {
    return createMessage()
        .setEndJob(true)
        .addAllUnfinishedJobNumbers(context.state.getUnfinishedNumbersBelow(data.getNumber()))
        .build();
  }

  Configure.Builder createConfiguration() {
    Configure.Builder configuration =
        Configure.newBuilder()
            .setRun(getRun())
            .setGraphDescriptor(data.getGraph().getGraphDescriptor());
    return data.hasCheckpoint() ? configuration.setCheckpoint(data.getCheckpoint()) : configuration;
  }

  /** Returns a configuration with {@code shards} and the addresses of their owners. */
  Configure.Builder createConfiguration(List<ShardAssignment> shards) {
    Configure.Builder configuration = createConfiguration().addAllShards(shards);
    for (long incarnation :
        shards.stream().map(ShardAssignment::getIncarnation).distinct().toList()) {
      WorkerInfo owner = Objects.requireNonNull(context.state.getWorkers().get(incarnation));
      configuration
          .addOwnersBuilder()
          .setIncarnation(incarnation)
          .setHost(owner.getHost())
          .setPort(owner.getPort());
    }
    return configuration;
  }

  void proposeCommand(Command.Builder command, Runnable onApplied) {
    context.proposeCommand(command.setJobId(data.getId()), onApplied);
  }

  /** Proposes the state that clients see, unless it equals the last proposed one. */
  void proposeState(JobState state, String reason) {
    if (state != proposedState.getState() || !reason.equals(proposedState.getReason())) {
      proposedState = StateChanged.newBuilder().setState(state).setReason(reason).build();
      proposeCommand(Command.newBuilder().setSetState(proposedState), () -> {});
    }
  }

  void failJob(String reason) {
    decideOutcome(
        JobState.FAILED, Failures.truncateReason(reason), OutputManifest.getDefaultInstance());
  }

  /** Proposes how the job ends. The first call wins. */
  void decideOutcome(JobState state, String reason, OutputManifest output) {
    if (!isOutcomeProposed()) {
      isOutcomeProposed = true;
      proposeCommand(
          Command.newBuilder()
              .setDecideOutcome(
                  JobOutcome.newBuilder()
                      .setFinalState(StateChanged.newBuilder().setState(state).setReason(reason))
                      .setOutput(output)
                      .addAllComputeCounts(computeCounts.getTotalCounts(data.getShardsList()))),
          () -> {});
    }
  }

  private WorkerSize getWorkerSize(WorkerInfo worker) {
    return new WorkerSize(worker.getId(), getAvailableBytes(worker));
  }

  /** Returns a number that grows whenever memory may have become available. */
  private long getCapacityVersion() {
    return membership.getVersion()
        + context.state.getEndedJobCount()
        + context.state.getLastEpoch();
  }
}
