package org.lorvik.storage;

import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Decides whether a backend's failure is permanent. An I/O error never is. A rejected request or an
 * unchecked exception in a client is permanent only if it keeps recurring, since a restarting
 * server or a race in the client can also cause one. Thread-safe.
 */
final class FailureClassifier {
  private static final int MIN_FAILURE_COUNT = 8;
  private static final Duration MIN_SERIES_DURATION = Duration.ofSeconds(30);
  private static final Duration MAX_FAILURE_INTERVAL = Duration.ofMinutes(2);
  private static final int MAX_CAUSE_DEPTH = 32;

  /** The SDK reports outages with unchecked exceptions. Its classes are not on this class path. */
  private static final String S3_PACKAGE_PREFIX = "software.amazon.awssdk.";

  /** Simple class names of the JDK's and Hadoop's exceptions for an unusable path. */
  private static final Set<String> PATH_EXCEPTION_NAMES =
      Set.of("FileAlreadyExistsException", "NotDirectoryException", "ParentNotDirectoryException");

  private static final Set<String> PATH_ERROR_REASONS =
      Set.of("Not a directory", "Is a directory", "File name too long");

  /** Excludes a missing Kerberos ticket, which has the same exception and can be renewed. */
  private static final Set<String> HDFS_DENIAL_PREFIXES =
      Set.of("Permission denied", "SIMPLE authentication is not enabled");

  private record FailureSeries(long firstNanos, long lastNanos, long failureCount) {}

  private final LongSupplier nanoClock;
  private final Map<Class<?>, FailureSeries> seriesByExceptionClass = new HashMap<>();

  FailureClassifier(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Counts one failure, and returns whether it is permanent. */
  boolean recordFailure(Exception failure) {
    List<Throwable> causes =
        Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
            .limit(MAX_CAUSE_DEPTH)
            .toList();
    if (causes.stream().anyMatch(PermanentStorageException.class::isInstance)) {
      return true;
    }
    return (causes.stream().anyMatch(FailureClassifier::isRejection)
            || causes.stream().allMatch(FailureClassifier::isClientDefect))
        && extendSeries(causes.getLast().getClass());
  }

  private synchronized boolean extendSeries(Class<?> exceptionClass) {
    long nowNanos = nanoClock.getAsLong();
    FailureSeries previous = seriesByExceptionClass.get(exceptionClass);
    FailureSeries series =
        previous == null || nowNanos - previous.lastNanos > MAX_FAILURE_INTERVAL.toNanos()
            ? new FailureSeries(nowNanos, nowNanos, 1)
            : new FailureSeries(previous.firstNanos, nowNanos, previous.failureCount + 1);
    seriesByExceptionClass.put(exceptionClass, series);
    return series.failureCount >= MIN_FAILURE_COUNT
        && nowNanos - series.firstNanos >= MIN_SERIES_DURATION.toNanos();
  }

  private static boolean isRejection(Throwable cause) {
    return cause instanceof RejectedRequestException
        || (cause.getClass().getSimpleName().equals("AccessControlException")
            && HDFS_DENIAL_PREFIXES.stream()
                .anyMatch(String.valueOf(cause.getMessage())::startsWith))
        || PATH_EXCEPTION_NAMES.contains(cause.getClass().getSimpleName())
        || (cause instanceof FileSystemException exception
            && PATH_ERROR_REASONS.contains(String.valueOf(exception.getReason())));
  }

  private static boolean isClientDefect(Throwable cause) {
    return cause instanceof RuntimeException
        && !cause.getClass().getName().startsWith(S3_PACKAGE_PREFIX);
  }
}
