package org.lorvik.engine.coordinator.execution;

import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.lorvik.engine.coordinator.membership.WorkerRegistry;
import org.lorvik.engine.coordinator.metadata.JobError;
import org.lorvik.engine.coordinator.metadata.ReplicatedJob;
import org.lorvik.engine.proto.ErrorCode;

/** Whether a queued or started job has enough workers, and its error if not. */
public record WorkerShortage(ReplicatedJob job, WorkerRegistry membership) {
  /** {@code needsPlacement} is whether the job has work that no worker has got. */
  public WaitCause findCause(BooleanSupplier needsPlacement) {
    if (membership.getLiveCount(job) < job.getMinWorkerCount()) {
      return WaitCause.TOO_FEW_WORKERS;
    }
    // A task on a blocked worker may never return, so it does not count as placed.
    if (membership.areAllBlocked(job) && (!job.hasGraph() || needsPlacement.getAsBoolean())) {
      return WaitCause.BLOCKED_WORKERS;
    }
    return membership.areAllDraining(job) && needsPlacement.getAsBoolean()
        ? WaitCause.DRAINING_WORKERS
        : WaitCause.NONE;
  }

  /** Like {@link #findCause}, if the job had all workers. */
  boolean affectsCluster(BooleanSupplier needsPlacement) {
    return membership.getLiveCount() < job.getMinWorkerCount()
        || (membership.areAllDraining() && needsPlacement.getAsBoolean());
  }

  /** Returns no error for a {@code cause} that {@link #findCause} never returns. */
  public Optional<JobError> describeCause(WaitCause cause) {
    String message =
        switch (cause) {
          case TOO_FEW_WORKERS -> describeCount(membership.getLiveCount(job));
          case DRAINING_WORKERS ->
              membership.areAllDraining()
                  ? "every live worker is draining"
                  : "every worker that is allocated to this job is draining";
          case BLOCKED_WORKERS ->
              "every worker that is allocated to this job is on the blocklist or draining";
          default -> "";
        };
    return JobError.fromOptionalMessage(ErrorCode.INSUFFICIENT_WORKERS, message);
  }

  private String describeCount(int liveCount) {
    return "%d workers are alive%s, but the job needs at least %d"
        .formatted(
            liveCount,
            liveCount < membership.getLiveCount() ? " and allocated to this job" : "",
            job.getMinWorkerCount());
  }
}
