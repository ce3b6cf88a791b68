package org.lorvik.engine.compute;

import java.io.IOException;

/**
 * Handles a failed read in the middle of a superstep, which cannot be abandoned and started again.
 */
@FunctionalInterface
public interface ReadRetryPolicy {
  /** Never retries. */
  ReadRetryPolicy NONE = (_, _) -> false;

  /** Blocks until the next attempt is due, or returns false if there is none. Thread-safe. */
  boolean awaitRetry(IOException failure, int attemptCount);
}
