package org.lorvik.storage;

import java.io.IOException;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Presents the requests that keep failing to reach a remote backend as one call that has not
 * returned. The backend's client observes the progress within a request, so a slow one never
 * counts. Thread-safe.
 */
final class NetworkFailures {
  // Concurrent requests fail together, and count once.
  private static final long MIN_FAILURE_INTERVAL_MILLIS = 10_000;
  private static final long EXPIRY_MILLIS = 30_000;
  private static final int MAX_CAUSE_DEPTH = 32;

  /** An HDFS writer has given up on its DataNodes. These exceptions have no type and no cause. */
  private static final Pattern PIPELINE_FAILURE =
      Pattern.compile(
          "[1-9]\\d* node\\(s\\) are excluded|All datanodes .* are bad|Unable to create new block"
              + "|Could not get block locations|Failed to replace a bad datanode");

  /** A backend may answer one kind of request but not another, as HDFS without DataNodes does. */
  private record Key(String scheme, String authority, String verb) {
    static Key createKey(BlockingCall call, String verb) {
      String location = call.getLocation();
      return new Key(
          Locations.getScheme(location),
          Locations.getAuthority(location),
          verb.equals("write") ? "commit" : verb);
    }
  }

  private static final class Series {
    final BlockingCall firstCall;
    long lastCountedMillis;
    long lastActiveMillis;

    Series(BlockingCall firstCall) {
      this.firstCall = firstCall;
    }
  }

  private final LongSupplier clockMillis;
  private final Map<Key, Series> seriesByKey = new ConcurrentHashMap<>();

  NetworkFailures(LongSupplier clockMillis) {
    this.clockMillis = clockMillis;
  }

  void recordSuccess(BlockingCall call, String verb) {
    // A write may only have filled a buffer.
    if (!seriesByKey.isEmpty() && !verb.equals("write")) {
      seriesByKey.remove(Key.createKey(call, verb));
    }
  }

  synchronized void recordFailure(BlockingCall call, String verb, IOException failure) {
    if (!isNetworkFailure(failure)) {
      return;
    }
    long nowMillis = clockMillis.getAsLong();
    Series series = seriesByKey.computeIfAbsent(Key.createKey(call, verb), _ -> new Series(call));
    series.lastActiveMillis = nowMillis;
    int failureCount = series.firstCall.getFailureCount();
    if (failureCount == 0 || nowMillis - series.lastCountedMillis >= MIN_FAILURE_INTERVAL_MILLIS) {
      series.lastCountedMillis = nowMillis;
      series.firstCall.setFailureCount(failureCount + 1);
    }
  }

  /** Returns the first call of each series of failures that is still being retried. */
  synchronized List<BlockingCall> listFailingCalls(Collection<BlockingCall> runningCalls) {
    long nowMillis = clockMillis.getAsLong();
    seriesByKey.forEach(
        (key, series) -> {
          if (runningCalls.stream()
              .anyMatch(
                  call ->
                      call.isRemote() && key.equals(Key.createKey(call, call.getBackendVerb())))) {
            series.lastActiveMillis = nowMillis;
          }
        });
    seriesByKey.values().removeIf(series -> nowMillis - series.lastActiveMillis >= EXPIRY_MILLIS);
    return seriesByKey.values().stream().map(series -> series.firstCall).toList();
  }

  private static boolean isNetworkFailure(IOException failure) {
    return Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
        .limit(MAX_CAUSE_DEPTH)
        .anyMatch(
            cause ->
                cause instanceof SocketTimeoutException
                    || cause instanceof SocketException
                    || cause instanceof UnknownHostException
                    // HDFS reports unreachable DataNodes without a cause.
                    || cause.getClass().getSimpleName().equals("BlockMissingException")
                    || PIPELINE_FAILURE.matcher(String.valueOf(cause.getMessage())).find());
  }
}
