package org.lorvik.engine.process;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.LongSupplier;

/**
 * Runs an idle worker's optional full collection, unless the CPU is so contended that its pause,
 * which stops the heartbeats too, could exceed a quarter of the heartbeat timeout.
 */
final class IdleCollector {
  private static final long COLLECTION_CPU_MILLIS = 160;
  // Several scheduler time slices, because a thread that has slept gets the first without waiting.
  private static final long PROBE_CPU_MILLIS = 16;
  // A longer interval between two clock readings means that the thread was descheduled.
  private static final long MAX_RUNNING_INTERVAL_NANOS = 200_000;

  private final LongSupplier heartbeatTimeoutMillis;
  private final LongSupplier nanoClock;
  private final Runnable collector;

  IdleCollector(LongSupplier heartbeatTimeoutMillis) {
    this(heartbeatTimeoutMillis, System::nanoTime, System::gc);
  }

  IdleCollector(LongSupplier heartbeatTimeoutMillis, LongSupplier nanoClock, Runnable collector) {
    this.heartbeatTimeoutMillis = heartbeatTimeoutMillis;
    this.nanoClock = nanoClock;
    this.collector = collector;
  }

  /** Measures this thread's CPU share by spinning, and collects if the share is sufficient. */
  void collectGarbage() {
    long maxPauseNanos = MILLISECONDS.toNanos(heartbeatTimeoutMillis.getAsLong()) / 4;
    long maxProbeNanos = maxPauseNanos / COLLECTION_CPU_MILLIS * PROBE_CPU_MILLIS;
    long startNanos = nanoClock.getAsLong();
    long previousNanos = startNanos;
    long runningNanos = 0;
    while (runningNanos < MILLISECONDS.toNanos(PROBE_CPU_MILLIS)) {
      long nowNanos = nanoClock.getAsLong();
      if (nowNanos - startNanos > maxProbeNanos) {
        return;
      }
      runningNanos += Math.min(nowNanos - previousNanos, MAX_RUNNING_INTERVAL_NANOS);
      previousNanos = nowNanos;
    }
    collector.run();
  }
}
