package org.lorvik.storage;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Hides a remote backend's latency in operations on many files. */
public final class ConcurrentRequests {
  private static final int THREAD_COUNT = 32;

  /** The requests for one item. */
  public interface Request<T, R> {
    R sendRequest(T item) throws IOException;
  }

  private ConcurrentRequests() {}

  /** Returns the results in the order of {@code items}. No request runs after it has returned. */
  public static <T, R> List<R> sendRequests(String directory, List<T> items, Request<T, R> request)
      throws IOException {
    try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
      List<Future<R>> futures =
          items.stream().map(item -> executor.submit(() -> request.sendRequest(item))).toList();
      try {
        List<R> results = new ArrayList<>();
        for (Future<R> future : futures) {
          results.add(future.get());
        }
        return results;
      } catch (ExecutionException exception) {
        throw exception.getCause() instanceof IOException cause
            ? cause
            : new IOException(exception.getCause());
      } catch (InterruptedException exception) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted during requests for " + directory);
      } finally {
        executor.shutdownNow();
      }
    }
  }
}
