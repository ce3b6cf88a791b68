package org.lorvik.testing.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;

/** Waits for conditions. The timeout only bounds a hang, and is no measure of speed. */
public final class Polling {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration INTERVAL = Duration.ofMillis(20);

  /** A condition that may read files or ask a cluster. */
  public interface Condition {
    boolean isMet() throws IOException, InterruptedException;
  }

  private Polling() {}

  public static void waitUntil(String description, Condition condition)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    try {
      while (!condition.isMet()) {
        if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
          throw new AssertionError("timeout of " + TIMEOUT + " while waiting until " + description);
        }
        Thread.sleep(INTERVAL);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
