package org.lorvik.engine.coordinator;

import org.jspecify.annotations.Nullable;
import org.lorvik.engine.job.JobLocations;
import org.lorvik.engine.placement.PartitionSizes;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.CoordinatorMessage;
import org.lorvik.engine.proto.JobDataOrBuilder;
import org.lorvik.engine.proto.JobOutcome;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.proto.OutputManifest;
import org.lorvik.engine.proto.RunSpec;
import org.lorvik.engine.proto.StateChanged;

/** The leader's handle on the running job, which the drivers of its phases share. */
final class ActiveJob {
  final LeaderContext context;
  final Membership membership;
  final ReplicatedJob replicated;
  final JobDataOrBuilder data;
  final ComputeCounts computeCounts;
  final WorkerSpeeds speeds = new WorkerSpeeds();
  private @Nullable PartitionSizes partitionSizes;
  private StateChanged proposedState;
  private boolean isOutcomeProposed;

  ActiveJob(LeaderContext context, Membership membership, ReplicatedJob replicated) {
    this.context = context;
    this.membership = membership;
    this.replicated = replicated;
    this.data = replicated.getData();
    this.computeCounts = new ComputeCounts(replicated);
    this.proposedState = data.getState();
  }

  RunSpec getRun() {
    return data.getSpec().getRun();
  }

  /** Returns the sizes of the prepared graph's partitions. */
  PartitionSizes getPartitionSizes() {
    if (partitionSizes == null) {
      partitionSizes =
          new PartitionSizes(
              data.getGraph().getPartitionCostsList(),
              data.getGraph().getPartitionMemoryBytesList());
    }
    return partitionSizes;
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

  void proposeCommand(Command.Builder command, Runnable onApplied) {
    context.proposeCommand(command.setJobId(data.getId()), onApplied);
  }

  /** Shows {@code state} to clients, unless they already see it. */
  void showState(JobState state, String reason) {
    if (state != proposedState.getState() || !reason.equals(proposedState.getReason())) {
      proposedState = StateChanged.newBuilder().setState(state).setReason(reason).build();
      proposeCommand(Command.newBuilder().setSetState(proposedState), () -> {});
    }
  }

  void failJob(String reason) {
    decideOutcome(JobState.FAILED, reason, OutputManifest.getDefaultInstance());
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
}
