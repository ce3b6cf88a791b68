package org.lorvik.engine.coordinator;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.proto.Failure;

/** The storage errors that one epoch's owners have reported and not yet recovered from. */
final class StorageErrors {
  private final Map<Long, String> errorsByOwner = new LinkedHashMap<>();
  // The owners whose superstep waits for storage.
  private final Set<Long> blockedOwners = new HashSet<>();

  void addFailure(long incarnation, Failure failure) {
    errorsByOwner.putIfAbsent(incarnation, failure.getMessage());
    if (failure.getBlocksSuperstep()) {
      blockedOwners.add(incarnation);
    }
  }

  /** Clears the owner's error if it blocked a superstep. */
  void unblockOwner(long incarnation) {
    if (blockedOwners.remove(incarnation)) {
      clearError(incarnation);
    }
  }

  void clearError(long incarnation) {
    errorsByOwner.remove(incarnation);
  }

  boolean blocksSuperstep() {
    return !blockedOwners.isEmpty();
  }

  @Nullable String findOldestError() {
    return errorsByOwner.isEmpty() ? null : errorsByOwner.values().iterator().next();
  }
}
