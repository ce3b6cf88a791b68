package org.lorvik.storage;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * An I/O call that has not returned. Its duration must depend only on its byte count, so a loop
 * over files or directory entries starts one call for each. A remote listing is the exception,
 * since a connector may return all entries at once.
 *
 * <p>The clients of S3 and HDFS have their own timeouts, which observe the progress within a call.
 * Their calls are listed only as {@link NetworkFailures}.
 */
public final class BlockingCall implements AutoCloseable {
  private static final long TIMEOUT_MILLIS = 30_000;
  // The timeout of a call grows by about 1 s per MB.
  private static final long MIN_BYTES_PER_MILLI = 1000;
  private static final Set<BlockingCall> pendingCalls = ConcurrentHashMap.newKeySet();
  private static final NetworkFailures networkFailures =
      new NetworkFailures(() -> System.nanoTime() / 1_000_000);
  private static final ScopedValue<Boolean> IS_UNLISTED = ScopedValue.newInstance();

  private final Operation operation;
  private final String location;
  private final long offset;
  private final long byteCount;
  private volatile String backendVerb = "";
  private volatile int failureCount;

  /** What a call does. */
  public enum Operation {
    READ,
    LIST,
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

  /** Runs {@code work}, whose calls on this thread {@link #listPendingCalls} omits. */
  public static <T> T runUnlistedCalls(Callable<T> work) throws Exception {
    return ScopedValue.where(IS_UNLISTED, true).call(work::call);
  }

  private static BlockingCall registerCall(BlockingCall call) {
    if (!IS_UNLISTED.isBound()) {
      pendingCalls.add(call);
    }
    return call;
  }

  /** Returns the timeout of a file system call that transfers {@code byteCount} bytes. */
  public static long getTimeoutMillis(long byteCount) {
    return TIMEOUT_MILLIS + byteCount / MIN_BYTES_PER_MILLI;
  }

  /** Returns the calls of all threads of this process. */
  public static List<BlockingCall> listPendingCalls() {
    return Stream.concat(
            pendingCalls.stream().filter(call -> !call.hasClientTimeout()),
            networkFailures.listFailingCalls(pendingCalls).stream())
        .toList();
  }

  /** Like {@link StorageExceptions#callBackend}, and then closes this call. */
  <T> T callBackend(String verb, StorageExceptions.BackendCall<T> request) throws IOException {
    backendVerb = verb;
    try {
      T result = StorageExceptions.callBackend(verb, location, request);
      if (isRemote()) {
        networkFailures.recordSuccess(this, verb);
      }
      return result;
    } catch (IOException failure) {
      if (isRemote()) {
        networkFailures.recordFailure(this, verb, failure);
      }
      throw FileSystemFaultException.addRange(failure, offset, byteCount);
    } finally {
      close();
    }
  }

  /** Like {@link #callBackend}, without a result. */
  void runBackend(String verb, StorageExceptions.BackendAction action) throws IOException {
    callBackend(
        verb,
        () -> {
          action.run();
          return true;
        });
  }

  public String getVerb() {
    return operation.name().toLowerCase(Locale.ROOT);
  }

  /** Returns text such as "read file:/data". */
  public String describeCall() {
    return getVerb() + " " + location;
  }

  public boolean isRemote() {
    return !location.startsWith("file:") && location.contains("://");
  }

  /** Returns how often this call and its retries have failed, or 0 if it is still running. */
  public int getFailureCount() {
    return failureCount;
  }

  public void setFailureCount(int failureCount) {
    this.failureCount = failureCount;
  }

  String getBackendVerb() {
    return backendVerb;
  }

  private boolean hasClientTimeout() {
    return location.startsWith("s3:") || location.startsWith("hdfs:");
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
