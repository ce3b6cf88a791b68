package org.lorvik.storage.s3;

import java.time.Duration;
import java.util.function.Supplier;
import software.amazon.awssdk.core.exception.AbortedException;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Retries the throttled requests of one operation on many files, beyond the SDK's attempts, for as
 * long as some of its requests succeed. Thread-safe.
 */
final class ThrottlingRetrier {
  private static final Duration DEFAULT_PROGRESS_TIMEOUT = Duration.ofSeconds(15);
  private static final BackoffStrategy BACKOFF =
      BackoffStrategy.exponentialDelay(Duration.ofMillis(200), Duration.ofSeconds(5));

  private final Duration progressTimeout;
  private volatile long progressNanos = System.nanoTime();

  ThrottlingRetrier() {
    this(DEFAULT_PROGRESS_TIMEOUT);
  }

  ThrottlingRetrier(Duration progressTimeout) {
    this.progressTimeout = progressTimeout;
  }

  <T> T callRequest(Supplier<T> request) {
    for (int attempt = 1; ; attempt++) {
      try {
        T result = request.get();
        progressNanos = System.nanoTime();
        return result;
      } catch (S3Exception exception) {
        // The response to HEAD has no error code.
        boolean isThrottled =
            exception.isThrottlingException()
                || exception.statusCode() == HttpStatusCode.SERVICE_UNAVAILABLE;
        if (!isThrottled || System.nanoTime() - progressNanos >= progressTimeout.toNanos()) {
          throw exception;
        }
      }
      try {
        Thread.sleep(BACKOFF.computeDelay(attempt + 1));
      } catch (InterruptedException exception) {
        Thread.currentThread().interrupt();
        throw AbortedException.create("interrupted before a retry", exception);
      }
    }
  }

  void runRequest(Runnable request) {
    callRequest(
        () -> {
          request.run();
          return true;
        });
  }
}
