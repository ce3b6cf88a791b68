package org.lorvik.engine.coordinator.scheduler;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.coordinator.metadata.ReplicatedJob;

/**
 * What the allocation of workers needs to know about a job that has workers or may get some.
 *
 * @param priority the job's own, or that of a job which waits for it if that is higher
 * @param isUrgent whether the job needs its owners for a drain or a checkpoint
 * @param isBlocked whether the job lacks workers, memory or storage
 * @param allowsBackfill whether it has been blocked for so long that any job may have its workers
 * @param mayPreempt false during the backoff after a yield that the job's own pause has caused
 * @param diskFailureMillis when it last ran, if a disk lacked space for its jar or its spill file
 *     then
 */
record QueueEntry(
    ReplicatedJob job,
    int priority,
    boolean isActive,
    boolean isInterrupted,
    boolean isUrgent,
    boolean isBlocked,
    boolean allowsBackfill,
    boolean mayPreempt,
    @Nullable Long diskFailureMillis) {
  /**
   * The order in which jobs get workers. Those that lacked disk space take turns after all others,
   * since only an attempt shows whether the disks have space.
   */
  static final Comparator<QueueEntry> RANK_ORDER =
      Comparator.comparing((QueueEntry entry) -> !entry.isUrgent)
          .thenComparing(
              QueueEntry::diskFailureMillis, Comparator.nullsFirst(Comparator.naturalOrder()))
          .thenComparing(QueueEntry::priority, Comparator.reverseOrder())
          .thenComparing(entry -> !entry.isInterrupted)
          .thenComparing(entry -> !entry.isActive)
          .thenComparingLong(entry -> entry.job.getNumber());

  /** Returns whether this job may take any worker of the active job {@code other}. */
  boolean canDisplace(QueueEntry other) {
    return !other.isUrgent
        && ((mayPreempt && priority > other.priority) || (!isActive && other.allowsBackfill));
  }

  /** Returns whether this job may take its own owners from {@code other}, without a checkpoint. */
  boolean canInterrupt(QueueEntry other) {
    return !other.isUrgent && (isUrgent || (isInterrupted && priority >= other.priority));
  }
}
