package org.lorvik.engine.program;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.lang.ref.WeakReference;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * Aborts the loops and interrupts the calls of a user's jar once a condition holds. It ignores
 * built-in programs.
 */
public final class ProgramWatchdog implements AutoCloseable {
  private final BooleanSupplier condition;
  private final String reason;
  private volatile boolean isClosed;
  private volatile boolean hasAborted;

  /** Tests {@code condition} every second until it holds or the watchdog is closed. */
  ProgramWatchdog(Class<?> programClass, BooleanSupplier condition, String reason) {
    this.condition = condition;
    this.reason = reason;
    if (programClass.getClassLoader() instanceof JarClassLoader loader) {
      schedulePoll(new WeakReference<>(loader));
    }
  }

  /** Counts polls instead of reading a clock, so that a paused process does not time out. */
  public static ProgramWatchdog limitDuration(Class<?> programClass, int limitSeconds) {
    AtomicInteger pollCount = new AtomicInteger();
    return new ProgramWatchdog(
        programClass,
        () -> pollCount.incrementAndGet() >= limitSeconds,
        "the call exceeded its limit of " + limitSeconds + " s");
  }

  /** Throws if the loops were aborted, since the program may have caught their exception. */
  @Override
  public void close() {
    isClosed = true;
    if (hasAborted) {
      throw new CancellationException(reason);
    }
  }

  /** The next job may need the heap of this one's static fields before the next poll. */
  private void schedulePoll(WeakReference<JarClassLoader> reference) {
    CompletableFuture.delayedExecutor(1, SECONDS, Runnable::run)
        .execute(
            () -> {
              JarClassLoader loader = reference.get();
              if (isClosed || loader == null) {
                return;
              }
              if (!hasAborted && condition.getAsBoolean()) {
                hasAborted = true;
                loader.abortLoops(reason);
              }
              // A program may ignore an interrupt, and block again.
              if (!hasAborted || loader.getThreads().interruptThreads()) {
                schedulePoll(reference);
              }
            });
  }
}
