package org.lorvik.engine.transport;

import java.util.function.LongSupplier;

/**
 * The unacknowledged bytes that a link may have without a grant: an exponentially decaying sum of
 * its acknowledged bytes. Regular supersteps thus need no grants, and all windows towards a worker
 * add up to what it has received in about 3 s. See journal/link-flow-control.md.
 */
final class SendWindow {
  private static final int MIN_BYTES = 64 << 10;
  private static final int MAX_BYTES = 16 << 20;

  private static final double DECAY_NANOS = 3e9;

  private final LongSupplier nanoClock;
  private double recentBytes;
  private long updateNanos;

  SendWindow(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.updateNanos = nanoClock.getAsLong();
  }

  void addAcknowledgedBytes(long byteCount) {
    applyDecay();
    recentBytes += (double) byteCount;
  }

  long getSizeBytes() {
    applyDecay();
    return Math.min(MIN_BYTES + (long) recentBytes, MAX_BYTES);
  }

  void resetSize() {
    recentBytes = 0;
  }

  private void applyDecay() {
    long nowNanos = nanoClock.getAsLong();
    recentBytes *= Math.exp((double) (updateNanos - nowNanos) / DECAY_NANOS);
    updateNanos = nowNanos;
  }
}
