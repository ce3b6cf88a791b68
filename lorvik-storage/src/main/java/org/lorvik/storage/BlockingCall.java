package org.lorvik.storage;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * An I/O call that has not returned. Its duration must depend only on its byte count, so a loop
 * over files or directory entries starts one call for each.
 *
 * <p>Only calls for {@code file:} locations are listed. The client of a remote backend has its own
 * timeouts, which observe the progress within a call.
 */
public final class BlockingCall implements AutoCloseable {
  private static final Set<BlockingCall> pendingCalls = ConcurrentHashMap.newKeySet();

  private final Operation operation;
  private final String location;
  private final long offset;
  private final long byteCount;

  /** What a call does. */
  public enum Operation {
    READ,
    WRITE,
    SYNC,
    DELETE
  }

  private BlockingCall(Operation operation, String location, long offset, long byteCount) {
    this.operation = operation;
    this.location = location;
    this.offset = offset;
    this.byteCount = byteCount;
  }

  /** Lists the call until it is closed. It may have to transfer {@code byteCount} bytes. */
  public static BlockingCall startCall(Operation operation, String location, long byteCount) {
    return registerCall(new BlockingCall(operation, location, 0, byteCount));
  }

  /** Like {@link #startCall}, for a read at {@code offset} that another process may repeat. */
  public static BlockingCall startRead(String location, long offset, long byteCount) {
    return registerCall(new BlockingCall(Operation.READ, location, offset, byteCount));
  }

  private static BlockingCall registerCall(BlockingCall call) {
    if (call.location.startsWith("file:")) {
      pendingCalls.add(call);
    }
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

  public long getOffset() {
    return offset;
  }

  public long getByteCount() {
    return byteCount;
  }

  @Override
  public void close() {
    pendingCalls.remove(this);
  }
}
