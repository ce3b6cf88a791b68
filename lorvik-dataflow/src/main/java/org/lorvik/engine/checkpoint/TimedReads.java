package org.lorvik.engine.checkpoint;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Runs reads on their own threads, since a hung file system call cannot be interrupted. */
final class TimedReads {
  @FunctionalInterface
  interface Read {
    void readBytes() throws IOException;
  }

  /** A read of the location has exceeded its timeout, and may still write to its destination. */
  static final class ReadTimeoutException extends IOException {
    private static final long serialVersionUID = 1;

    ReadTimeoutException(String location) {
      super("a call to read " + location + " does not return");
    }
  }

  // One element for each running read that its caller has abandoned.
  private final Queue<String> hungLocations = new ConcurrentLinkedQueue<>();

  /**
   * Waits up to {@code timeoutMillis} for {@code read}. Times out at once while an abandoned read
   * of {@code location} is running.
   *
   * @param releaseDestination runs exactly once, when {@code read} can write nothing more
   */
  void runRead(String location, long timeoutMillis, Read read, Runnable releaseDestination)
      throws IOException {
    if (hungLocations.contains(location)) {
      releaseDestination.run();
      throw new ReadTimeoutException(location);
    }
    CompletableFuture<Boolean> result = startRead(read, releaseDestination);
    try {
      result.get(timeoutMillis, TimeUnit.MILLISECONDS);
    } catch (TimeoutException _) {
      hungLocations.add(location);
      var _ = result.whenComplete((_, _) -> hungLocations.remove(location));
      throw new ReadTimeoutException(location);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the read of " + location + " was interrupted");
    } catch (ExecutionException exception) {
      switch (exception.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case Error cause -> throw cause;
        case null, default -> throw new IllegalStateException(exception);
      }
    }
  }

  private static CompletableFuture<Boolean> startRead(Read read, Runnable releaseDestination) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    Runnable task =
        () -> {
          try {
            try {
              read.readBytes();
            } finally {
              releaseDestination.run();
            }
            result.complete(true);
          } catch (Throwable failure) {
            result.completeExceptionally(failure);
          }
        };
    try {
      Thread.ofPlatform()
          .name("checkpoint-read")
          .daemon()
          .inheritInheritableThreadLocals(false)
          .start(task);
    } catch (OutOfMemoryError _) {
      // The operating system refused a thread, so the read has no timeout.
      task.run();
    }
    return result;
  }
}
