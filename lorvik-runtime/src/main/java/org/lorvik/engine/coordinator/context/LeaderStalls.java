package org.lorvik.engine.coordinator.context;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.lorvik.engine.protocol.CallTimeouts;
import org.lorvik.storage.AbsentStorageException;
import org.lorvik.storage.BlockingCall;
import org.lorvik.storage.Locations;
import org.lorvik.storage.StorageGuard;

/** The leader's own I/O calls that have exceeded their timeout. */
public final class LeaderStalls {
  private static final long CHECK_INTERVAL_MILLIS = 1000;

  /** Treats {@code locations} as absent, so that a caller does not block in them too. */
  public record Guard(Set<String> locations) implements StorageGuard {
    @Override
    public boolean coversLocation(String location) {
      return locations.contains(location);
    }

    @Override
    public void checkPresence(String location) throws AbsentStorageException {
      throw new AbsentStorageException(location, "a call to " + location + " does not return");
    }
  }

  private final Supplier<List<BlockingCall>> pendingCalls;
  private final CallTimeouts timeouts = new CallTimeouts();
  private List<BlockingCall> overdueCalls = List.of();
  private List<BlockingCall> failingCalls = List.of();
  private long nextCheckMillis = Long.MIN_VALUE;

  public LeaderStalls(Supplier<List<BlockingCall>> pendingCalls) {
    this.pendingCalls = pendingCalls;
  }

  /** Updates the overdue calls once per interval, and returns whether it has done so. */
  public boolean checkCalls(long nowMillis) {
    boolean isDue = nowMillis >= nextCheckMillis;
    if (isDue) {
      nextCheckMillis = nowMillis + CHECK_INTERVAL_MILLIS;
      timeouts.updateCalls(pendingCalls.get(), CHECK_INTERVAL_MILLIS);
      List<BlockingCall> calls =
          timeouts.getRemainingMillisByCall().entrySet().stream()
              .filter(entry -> entry.getValue() <= 0)
              .map(Map.Entry::getKey)
              .toList();
      overdueCalls = calls.stream().filter(call -> call.getFailureCount() == 0).toList();
      failingCalls = calls.stream().filter(call -> call.getFailureCount() > 0).toList();
    }
    return isDue;
  }

  /** Returns the oldest call first. */
  public List<BlockingCall> getOverdueCalls() {
    return overdueCalls;
  }

  /** Returns the calls whose retries have had network errors for longer than their timeout. */
  public List<BlockingCall> getFailingCalls() {
    return failingCalls;
  }

  /** Returns how long the leader has run since the timeout of the overdue {@code call}. */
  public long getOverdueMillis(BlockingCall call) {
    return -Objects.requireNonNull(timeouts.getRemainingMillisByCall().get(call));
  }

  /** Describes an overdue call within {@code location}, or returns "". */
  public String describeStall(String location) {
    return overdueCalls.stream()
        .filter(call -> !location.isEmpty() && Locations.isWithin(call.getLocation(), location))
        .map(call -> "the leader is blocked in a call to " + call.describeCall())
        .findFirst()
        .orElse("");
  }

  /** Covers the locations of the overdue calls, and those {@code outputs} that contain one. */
  public Guard createGuard(List<String> outputs) {
    Set<String> locations = new HashSet<>();
    overdueCalls.forEach(call -> locations.add(call.getLocation()));
    outputs.stream().filter(output -> !describeStall(output).isEmpty()).forEach(locations::add);
    return new Guard(locations);
  }
}
