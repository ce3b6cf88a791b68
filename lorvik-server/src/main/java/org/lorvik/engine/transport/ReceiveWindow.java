package org.lorvik.engine.transport;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.LongSupplier;

/**
 * Limits the granted bytes in flight to one worker, and grants in request order. The capacity grows
 * by each grant that arrives within the target latency, and shrinks by each that does not.
 * Thread-safe.
 */
final class ReceiveWindow {
  /** 20 times the bandwidth-delay product at 210 MB/s and 2 ms, to cover busy senders. */
  static final long MAX_CAPACITY_BYTES = 8 << 20;

  static final long MIN_CAPACITY_BYTES = 1 << 20;

  /** Admitted at any capacity, so that one slow sender cannot block the others. */
  static final int MIN_SENDER_COUNT = 4;

  static final long TARGET_LATENCY_NANOS = 250_000_000;

  private final SequencedSet<Credit> waitingCredits = new LinkedHashSet<>();
  private final SequencedSet<Credit> reservingCredits = new LinkedHashSet<>();
  private final LongSupplier nanoClock;
  private long capacityBytes = MIN_CAPACITY_BYTES;
  private long totalReservedBytes;

  /** One connection's part of the window. The window's lock guards it. */
  static final class Credit {
    private final Runnable onGranted;
    private long receivedOffset;
    private long requestedOffset;
    private long grantedOffset;
    private long reservedBytes;

    // The grant whose latency is being measured, if sampleBytes is positive.
    private long sampleBytes;
    private long sampleEndOffset;
    private long sampleStartNanos;

    /** {@code onGranted} runs on any I/O thread, with the window's lock held. */
    Credit(Runnable onGranted) {
      this.onGranted = onGranted;
    }
  }

  ReceiveWindow(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  synchronized void requestGrant(Credit credit, long offset) {
    credit.requestedOffset = offset;
    if (offset > credit.grantedOffset) {
      waitingCredits.add(credit);
    } else {
      waitingCredits.remove(credit);
      credit.grantedOffset = offset;
      credit.sampleBytes = 0;
      setReservedBytes(credit, offset - credit.receivedOffset);
    }
    grantRequests();
  }

  synchronized void recordReceivedOffset(Credit credit, long offset) {
    credit.receivedOffset = offset;
    if (credit.sampleBytes > 0 && offset >= credit.sampleEndOffset) {
      boolean isLate = nanoClock.getAsLong() - credit.sampleStartNanos > TARGET_LATENCY_NANOS;
      long changeBytes = isLate ? -credit.sampleBytes : credit.sampleBytes;
      capacityBytes =
          Math.clamp(capacityBytes + changeBytes, MIN_CAPACITY_BYTES, MAX_CAPACITY_BYTES);
      credit.sampleBytes = 0;
    }
    setReservedBytes(credit, credit.grantedOffset - offset);
    grantRequests();
  }

  /** Stops counting a stalled sender's grant until its next bytes arrive. */
  synchronized void releaseReservation(Credit credit) {
    setReservedBytes(credit, 0);
    grantRequests();
  }

  /** Like {@link #releaseReservation}, for every sender. */
  synchronized void releaseReservations() {
    while (!reservingCredits.isEmpty()) {
      setReservedBytes(reservingCredits.getFirst(), 0);
    }
    grantRequests();
  }

  synchronized long getGrantedOffset(Credit credit) {
    return credit.grantedOffset;
  }

  private void setReservedBytes(Credit credit, long byteCount) {
    totalReservedBytes -= credit.reservedBytes;
    credit.reservedBytes = Math.max(0, byteCount);
    totalReservedBytes += credit.reservedBytes;
    if (credit.reservedBytes > 0) {
      reservingCredits.add(credit);
    } else {
      reservingCredits.remove(credit);
    }
  }

  private void grantRequests() {
    while (!waitingCredits.isEmpty()
        && (totalReservedBytes < capacityBytes || reservingCredits.size() < MIN_SENDER_COUNT)) {
      Credit credit = waitingCredits.removeFirst();
      credit.grantedOffset = credit.requestedOffset;
      setReservedBytes(credit, credit.grantedOffset - credit.receivedOffset);
      if (credit.sampleBytes == 0) {
        credit.sampleBytes = credit.reservedBytes;
        credit.sampleEndOffset = credit.grantedOffset;
        credit.sampleStartNanos = nanoClock.getAsLong();
      }
      credit.onGranted.run();
    }
  }
}
