package org.lorvik.engine.process;

import java.util.function.LongSupplier;
import org.lorvik.engine.protocol.Scheduler;

/**
 * Keeps the heap proportional to its live objects. JDK 25's serial collector grows the old
 * generation up to the maximum heap size before it collects there (journal/job-history.md).
 */
final class FullCollectionTrigger {
  private static final long MARGIN_BYTES = 64 << 20;
  private static final long INTERVAL_MILLIS = 5000;

  private final LongSupplier usedBytes;
  private final Runnable garbageCollector;
  private long liveBytes;

  FullCollectionTrigger(LongSupplier usedBytes, Runnable garbageCollector) {
    this.usedBytes = usedBytes;
    this.garbageCollector = garbageCollector;
    this.liveBytes = usedBytes.getAsLong();
  }

  /** Checks this JVM's heap until {@code scheduler} is closed. */
  static void monitorHeap(Scheduler scheduler) {
    Runtime runtime = Runtime.getRuntime();
    new FullCollectionTrigger(() -> runtime.totalMemory() - runtime.freeMemory(), runtime::gc)
        .scheduleCheck(scheduler);
  }

  void checkHeap() {
    if (usedBytes.getAsLong() > liveBytes + Math.max(liveBytes, MARGIN_BYTES)) {
      garbageCollector.run();
      liveBytes = usedBytes.getAsLong();
    }
  }

  private void scheduleCheck(Scheduler scheduler) {
    scheduler.scheduleCallback(
        INTERVAL_MILLIS,
        () -> {
          checkHeap();
          scheduleCheck(scheduler);
        });
  }
}
