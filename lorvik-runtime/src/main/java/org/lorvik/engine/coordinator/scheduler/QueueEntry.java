package org.lorvik.engine.coordinator.scheduler;

import java.util.Comparator;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.coordinator.execution.WaitCause;
import org.lorvik.engine.coordinator.metadata.ReplicatedJob;

/**
 * What the allocation of workers needs to know about a job that has workers or may get some.
 *
 * @param priority the job's own, or that of a job which waits for it if that is higher
 * @param needsDrain whether the job needs its draining owners and a successor for them
 * @param needsCheckpoint whether it needs its minimum of workers for a suspension or a hold
 * @param unfitWorkers the incarnations that are of no use to it, and own none of its shards
 * @param canReleaseBlockedWorkers whether it can now exchange those that own none of its shards
 * @param allowsBackfill whether it has been blocked for so long that any job may have its workers
 * @param mayPreempt false during the backoff after a yield that the job's own pause has caused
 * @param diskFailureMillis when it last ran, if a disk lacked space for its jar or its spill file
 *     then, or its input was unavailable
 */
record QueueEntry(
    ReplicatedJob job,
    int priority,
    boolean isActive,
    boolean isInterrupted,
    boolean needsDrain,
    boolean needsCheckpoint,
    WaitCause cause,
    Set<Long> unfitWorkers,
    boolean canReleaseBlockedWorkers,
    boolean allowsBackfill,
    boolean mayPreempt,
    @Nullable Long diskFailureMillis) {
  /**
   * The order in which jobs get workers. Those that lacked disk space or their input take turns
   * after all others, since only an attempt shows whether that has changed.
   */
  static final Comparator<QueueEntry> RANK_ORDER =
      Comparator.comparing((QueueEntry entry) -> !entry.isUrgent())
          .thenComparing(
              QueueEntry::diskFailureMillis, Comparator.nullsFirst(Comparator.naturalOrder()))
          .thenComparing(QueueEntry::priority, Comparator.reverseOrder())
          .thenComparing(entry -> !entry.isInterrupted)
          .thenComparing(entry -> !entry.isActive)
          .thenComparingLong(entry -> entry.job.getNumber());

  boolean isUrgent() {
    return needsDrain || needsCheckpoint;
  }

  /** Returns whether this job may take any worker of the active job {@code other}. */
  boolean canDisplace(QueueEntry other) {
    return !other.isUrgent()
        && (!isActive || cause.needsWorkers())
        && ((mayPreempt && priority > other.priority) || other.allowsBackfill);
  }

  /** Returns whether this job may take workers from {@code other} without a checkpoint. */
  boolean canInterrupt(QueueEntry other) {
    if (other.isUrgent()) {
      // Two jobs that each have too few workers for their checkpoint take turns.
      return needsCheckpoint && !other.needsDrain && other.cause == WaitCause.TOO_FEW_WORKERS;
    }
    return isUrgent() || (isInterrupted && priority >= other.priority);
  }
}
