package org.lorvik.engine.coordinator.execution;

/**
 * What a job lacks, apart from its turn. It refers to an active job's own workers, and otherwise to
 * all. Both the job's error and the allocation of workers follow from it.
 */
public enum WaitCause {
  NONE,
  /** Fewer workers than its minimum. */
  TOO_FEW_WORKERS,
  /** It has tasks or partitions to place, and every worker is draining. */
  DRAINING_WORKERS,
  /** It has tasks or partitions to place, and only other jobs' workers are not on the blocklist. */
  BLOCKED_WORKERS,
  /** None of its workers can read its input, and another one has yet to try. */
  UNFIT_WORKERS,
  /** Its output's storage is absent, unreachable or hung, or refuses the publication. */
  OUTPUT,
  /** Its tasks hang in its input, or a server that holds only its input or jar is unavailable. */
  INPUT,
  /** Its tasks or partitions fit into neither the memory nor the disks. */
  MEMORY,
  /** Other jobs' program instances retain too much heap. */
  HEAP,
  /** A failed jar copy or repeated exits delay its next attempt. */
  BACKOFF;

  /** Returns whether further or other workers may end the wait. */
  public boolean needsWorkers() {
    return switch (this) {
      case TOO_FEW_WORKERS, DRAINING_WORKERS, BLOCKED_WORKERS, UNFIT_WORKERS, MEMORY -> true;
      case NONE, OUTPUT, INPUT, HEAP, BACKOFF -> false;
    };
  }
}
