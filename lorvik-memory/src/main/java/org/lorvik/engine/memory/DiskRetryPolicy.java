package org.lorvik.engine.memory;

import org.lorvik.engine.job.DiskFullException;

/** Decides whether a request for memory waits for a full disk, or fails. */
@FunctionalInterface
public interface DiskRetryPolicy {
  DiskRetryPolicy NEVER = (_, _) -> false;

  /**
   * Blocks the requesting thread until its next attempt, or returns false if {@code refusal} is
   * final. {@code attemptCount} is the number of this request's failed attempts.
   */
  boolean awaitRetry(DiskFullException refusal, int attemptCount);
}
