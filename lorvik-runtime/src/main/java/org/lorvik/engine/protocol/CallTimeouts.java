package org.lorvik.engine.protocol;

import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.lorvik.engine.proto.IoStall;
import org.lorvik.storage.BlockingCall;

/** The time that each pending I/O call of a process has left. */
public final class CallTimeouts {
  // A connector may fetch several MB for a small read, over a link that many workers share.
  private static final long CONNECTOR_TIMEOUT_MILLIS = 60_000;
  private static final long CONNECTOR_MIN_BYTES_PER_MILLI = 20;

  private final Map<BlockingCall, Long> remainingMillisByCall = new LinkedHashMap<>();

  /** Calls age by {@code intervalMillis}, so that a pause of the process does not count. */
  public void updateCalls(Collection<BlockingCall> pendingCalls, long intervalMillis) {
    remainingMillisByCall.keySet().retainAll(Set.copyOf(pendingCalls));
    remainingMillisByCall.replaceAll((_, millis) -> millis - intervalMillis);
    pendingCalls.forEach(call -> remainingMillisByCall.putIfAbsent(call, getTimeoutMillis(call)));
  }

  /** Returns a view, oldest call first. An overdue call has at most 0 ms. */
  public Map<BlockingCall, Long> getRemainingMillisByCall() {
    return Collections.unmodifiableMap(remainingMillisByCall);
  }

  /** Returns what another process needs to repeat {@code call}. */
  public static IoStall.Builder describeStall(BlockingCall call) {
    return IoStall.newBuilder()
        .setOperation(call.getVerb())
        .setLocation(call.getLocation())
        .setIsRead(call.getOperation() == BlockingCall.Operation.READ)
        .setIsListing(call.getOperation() == BlockingCall.Operation.LIST)
        .setOffset(call.getOffset())
        .setByteCount(call.getByteCount())
        .setFailureCount(call.getFailureCount());
  }

  private static long getTimeoutMillis(BlockingCall call) {
    if (call.getFailureCount() > 0) {
      return BlockingCall.getTimeoutMillis(/* byteCount= */ 0);
    }
    return call.isRemote()
        ? CONNECTOR_TIMEOUT_MILLIS + call.getByteCount() / CONNECTOR_MIN_BYTES_PER_MILLI
        : BlockingCall.getTimeoutMillis(call.getByteCount());
  }
}
