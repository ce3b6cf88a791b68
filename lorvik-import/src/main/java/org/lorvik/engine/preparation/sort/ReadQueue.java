package org.lorvik.engine.preparation.sort;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.lorvik.storage.FileRange;
import org.lorvik.storage.Storage;

/**
 * Reads ranges of runs in the background, in the order of their submission, if the runs are remote.
 * After a failure it starts no further read.
 */
final class ReadQueue implements AutoCloseable {
  /** One request. The first thread that calls {@link #runOnce} executes it, and others wait. */
  final class Read {
    private final List<FileRange> ranges;
    private boolean isComplete;

    private Read(List<FileRange> ranges) {
      this.ranges = ranges;
    }

    /** Returns once the ranges are filled, or throws the queue's first failure. */
    void awaitCompletion() throws IOException {
      if (!runOnce()) {
        switch (failure.get()) {
          case IOException exception -> throw exception;
          case RuntimeException exception -> throw exception;
          case Error error -> throw error;
          case null, default -> throw new IllegalStateException("the read queue is closed");
        }
      }
    }

    /** Returns whether the ranges are filled. */
    private synchronized boolean runOnce() {
      if (!isComplete && !isClosed && failure.get() == null) {
        try {
          BlockRange.readRanges(storage, ranges);
          isComplete = true;
        } catch (IOException | RuntimeException | Error throwable) {
          failure.compareAndSet(null, throwable);
        }
      }
      return isComplete;
    }
  }

  private final Storage storage;
  private final @Nullable ExecutorService threads;
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private volatile boolean isClosed;

  ReadQueue(SortContext task) {
    storage = task.getStorage();
    threads =
        task.getRequestConcurrency() == 1
            ? null
            : Executors.newFixedThreadPool(
                task.getRequestConcurrency(),
                Thread.ofPlatform()
                    .name("run-reader-", 1)
                    .daemon()
                    .inheritInheritableThreadLocals(false)
                    .factory());
  }

  boolean readsInBackground() {
    return threads != null;
  }

  /** Queues a read of {@code ranges}, which have one {@link Storage#getRequestKey}. */
  Read submitRead(List<FileRange> ranges) {
    Read read = new Read(ranges);
    if (threads != null) {
      try {
        threads.execute(read::runOnce);
      } catch (OutOfMemoryError _) {
        // The operating system refused a thread, so the caller of awaitCompletion reads.
      }
    }
    return read;
  }

  /** Waits for the running reads, after which their destinations may be freed. */
  @Override
  public void close() {
    isClosed = true;
    if (threads != null) {
      threads.close();
    }
  }
}
