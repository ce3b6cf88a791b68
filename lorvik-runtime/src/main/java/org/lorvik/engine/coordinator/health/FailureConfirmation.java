package org.lorvik.engine.coordinator.health;

/**
 * Decides whether an indirect probe's success shows that only one process cannot make a call. A
 * call that fails instead of blocking needs a success both before and after further failures.
 */
final class FailureConfirmation {
  // The first of them may have started before an outage ended.
  private static final int CONFIRMING_FAILURE_COUNT = 2;

  private int requiredFailureCount;

  /** Returns whether the next probe must wait until {@code failureCount} has grown. */
  boolean awaitsFailures(int failureCount) {
    return failureCount < requiredFailureCount;
  }

  /** Returns whether the fault is confirmed. A blocked call has a {@code failureCount} of 0. */
  boolean recordProbeSuccess(int failureCount) {
    if (failureCount > 0 && requiredFailureCount == 0) {
      requiredFailureCount = failureCount + CONFIRMING_FAILURE_COUNT;
    }
    return !awaitsFailures(failureCount);
  }
}
