package org.lorvik.engine.coordinator.context;

import java.util.List;
import java.util.Optional;
import org.lorvik.engine.coordinator.metadata.JobError;
import org.lorvik.engine.coordinator.metadata.ReplicatedJob;
import org.lorvik.engine.job.Failures;
import org.lorvik.engine.job.JobLocations;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.JobOutcome;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.proto.OutputManifest;
import org.lorvik.engine.proto.PreparedGraph;
import org.lorvik.engine.proto.RunSpec;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.StateChanged;

/** The leader's handle on a job: reads its replicated state, and proposes changes to it. */
public final class ActiveJob {
  private final LeaderContext context;
  private final ReplicatedJob replicated;
  private final ComputeCounts computeCounts;
  private StateChanged proposedState;
  private StateChanged requestedState;
  private Optional<JobError> stall = Optional.empty();
  private Optional<JobError> suspension = Optional.empty();
  private boolean isOutcomeProposed;
  private boolean isStateFixed;
  // The reason of a recovery that runs while the job is shown as paused.
  private String concealedReason = "";
  private int pendingRecoveryInputCount;

  public ActiveJob(LeaderContext context, ReplicatedJob replicated) {
    this.context = context;
    this.replicated = replicated;
    this.computeCounts = new ComputeCounts(replicated);
    this.proposedState = replicated.getState();
    this.requestedState = proposedState;
  }

  public ReplicatedJob getReplicated() {
    return replicated;
  }

  public String getId() {
    return replicated.getId();
  }

  public JobSpec getSpec() {
    return replicated.getSpec();
  }

  public PreparedGraph getGraph() {
    return replicated.getGraph();
  }

  public long getEpoch() {
    return replicated.getEpoch();
  }

  public List<ShardAssignment> getShards() {
    return replicated.getShards();
  }

  public ComputeCounts getComputeCounts() {
    return computeCounts;
  }

  public RunSpec getRun() {
    return replicated.getSpec().getRun();
  }

  public JobLocations getLocations() {
    return context.getJobLocations(replicated);
  }

  public boolean isOutcomeProposed() {
    return isOutcomeProposed || replicated.hasOutcome();
  }

  /**
   * Returns whether a proposed command will change what a recovery restores, or which shards it may
   * restart.
   */
  public boolean hasPendingRecoveryInput() {
    return pendingRecoveryInputCount > 0;
  }

  public void proposeCommand(Command.Builder command, Runnable onApplied) {
    int inputCount =
        command.hasCompleteRecovery()
                || command.hasCommitCheckpoint()
                || command.hasCommitPeerCheckpoint()
            ? 1
            : 0;
    pendingRecoveryInputCount += inputCount;
    context.proposeCommand(
        command.setJobId(replicated.getId()),
        () -> {
          pendingRecoveryInputCount -= inputCount;
          onApplied.run();
        });
  }

  /** Proposes the state that clients see, unless it equals the last proposed one. */
  public void proposeState(JobState state, String reason) {
    if (state == JobState.PAUSED) {
      throw new IllegalArgumentException("PAUSED requires an error code: " + reason);
    }
    requestState(StateChanged.newBuilder().setState(state).setReason(reason).build());
  }

  public void pauseJob(JobError error) {
    requestState(error.toState(JobState.PAUSED));
  }

  private void requestState(StateChanged state) {
    if (state.getState() != JobState.PAUSED) {
      concealedReason = isStateFixed || stall.isPresent() ? state.getReason() : "";
    } else if (!isStateFixed && state.getErrorCode() != requestedState.getErrorCode()) {
      concealedReason = "";
    }
    if (!isStateFixed) {
      requestedState = state;
    }
    proposeVisibleState();
  }

  /** Runs {@code action}, and shows only the reasons of its calls of {@link #proposeState}. */
  public void runWithoutStateChange(Runnable action) {
    isStateFixed = true;
    try {
      action.run();
    } finally {
      isStateFixed = false;
    }
  }

  /** Removes the reason of a recovery or a save from the reason of the job's pause. */
  public void clearConcealedReason() {
    concealedReason = "";
    proposeVisibleState();
  }

  /** Shows the job as paused while {@code error} is present, unless it has another error. */
  public void setStall(Optional<JobError> error) {
    if (!error.equals(stall)) {
      stall = error;
      proposeVisibleState();
    }
  }

  /** Shows {@code error} while it is present, although the leader's own work may be failing. */
  public void setSuspension(Optional<JobError> error) {
    if (!error.equals(suspension)) {
      suspension = error;
      proposeVisibleState();
    }
  }

  private void proposeVisibleState() {
    StateChanged state =
        suspension
            .or(() -> stall.filter(_ -> requestedState.getState() != JobState.PAUSED))
            .map(error -> error.toState(JobState.PAUSED))
            .orElse(requestedState);
    if (state.getState() == JobState.PAUSED && !concealedReason.isEmpty()) {
      state = state.toBuilder().setReason(concealedReason + "; " + state.getReason()).build();
    }
    if (!state.equals(proposedState)) {
      proposedState = state;
      proposeCommand(Command.newBuilder().setSetState(proposedState), () -> {});
    }
  }

  public void failJob(JobError error) {
    decideOutcome(
        new JobError(error.code(), Failures.truncateReason(error.message()))
            .toState(JobState.FAILED),
        OutputManifest.getDefaultInstance());
  }

  /** Proposes how the job ends. The first call wins. */
  public void decideOutcome(JobState state, String reason, OutputManifest output) {
    decideOutcome(StateChanged.newBuilder().setState(state).setReason(reason).build(), output);
  }

  private void decideOutcome(StateChanged finalState, OutputManifest output) {
    if (!isOutcomeProposed()) {
      isOutcomeProposed = true;
      proposeCommand(
          Command.newBuilder()
              .setDecideOutcome(
                  JobOutcome.newBuilder()
                      .setFinalState(finalState)
                      .setOutput(output)
                      .addAllComputeCounts(computeCounts.getTotalCounts(replicated.getShards()))),
          () -> {});
    }
  }
}
