package org.lorvik.engine.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeoutException;
import org.lorvik.storage.StorageExceptions.BackendCall;

/**
 * Runs storage calls on a bounded number of platform threads. On a request's virtual thread, a hung
 * file system would block a carrier thread, of which all requests share one per core.
 */
final class StorageExecutor {
  private static final int THREAD_COUNT = 64;
  private static final long IDLE_THREAD_SECONDS = 10;

  private final ThreadPoolExecutor executor;

  StorageExecutor(String threadName) {
    executor =
        new ThreadPoolExecutor(
            THREAD_COUNT,
            THREAD_COUNT,
            IDLE_THREAD_SECONDS,
            SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name(threadName).daemon().factory());
    executor.allowCoreThreadTimeOut(true);
  }

  <T> T callStorage(BackendCall<T> call) throws IOException, InterruptedException {
    return callStorage(call, Duration.ofNanos(Long.MAX_VALUE));
  }

  /** After {@code timeout}, a queued call is dropped, and a running call's result is ignored. */
  <T> T callStorage(BackendCall<T> call, Duration timeout)
      throws IOException, InterruptedException {
    FutureTask<T> task = new FutureTask<>(call::call);
    executor.execute(task);
    try {
      return task.get(timeout.toNanos(), NANOSECONDS);
    } catch (ExecutionException exception) {
      if (exception.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw exception.getCause() instanceof IOException cause ? cause : new IOException(exception);
    } catch (TimeoutException exception) {
      throw new IOException(
          "storage did not answer within " + timeout.toMillis() + " ms", exception);
    } finally {
      executor.remove(task);
    }
  }
}
