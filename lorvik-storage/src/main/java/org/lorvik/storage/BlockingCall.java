package org.lorvik.storage;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * An I/O call that has not returned. Its duration must depend only on its byte count, so a loop
 * over files or directory entries starts one call for each.
 */
public final class BlockingCall implements AutoCloseable {
  private static final Set<BlockingCall> pendingCalls = ConcurrentHashMap.newKeySet();

  private final Operation operation;
  private final String location;
  private final long byteCount;

  /** What a call does. */
  public enum Operation {
    READ,
    WRITE,
    SYNC,
    DELETE
  }

  private BlockingCall(Operation operation, String location, long byteCount) {
    this.operation = operation;
    this.location = location;
    this.byteCount = byteCount;
  }

  /** Lists the call until it is closed. It may have to transfer {@code byteCount} bytes. */
  public static BlockingCall startCall(Operation operation, String location, long byteCount) {
    BlockingCall call = new BlockingCall(operation, location, byteCount);
    pendingCalls.add(call);
    return call;
  }

  /** Returns the calls of all threads of this process. */
  public static List<BlockingCall> listPendingCalls() {
    return List.copyOf(pendingCalls);
  }

  public Operation getOperation() {
    return operation;
  }

  public String getLocation() {
    return location;
  }

  public long getByteCount() {
    return byteCount;
  }

  @Override
  public void close() {
    pendingCalls.remove(this);
  }
}
