package org.lorvik.engine.transport;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** Limits the granted bytes in flight to one worker, and grants in request order. Thread-safe. */
final class ReceiveWindow {
  /** 20 times the bandwidth-delay product at 210 MB/s and 2 ms, to cover busy senders. */
  static final long CAPACITY_BYTES = 8 << 20;

  private final SequencedSet<Credit> waitingCredits = new LinkedHashSet<>();
  private long totalReservedBytes;

  /** One connection's part of the window. The window's lock guards it. */
  static final class Credit {
    private final Runnable onGranted;
    private long receivedOffset;
    private long requestedOffset;
    private long grantedOffset;
    private long reservedBytes;

    /** {@code onGranted} runs on any I/O thread, with the window's lock held. */
    Credit(Runnable onGranted) {
      this.onGranted = onGranted;
    }
  }

  synchronized void requestGrant(Credit credit, long offset) {
    credit.requestedOffset = offset;
    if (offset > credit.grantedOffset) {
      waitingCredits.add(credit);
    } else {
      waitingCredits.remove(credit);
      credit.grantedOffset = offset;
      setReservedBytes(credit, offset - credit.receivedOffset);
    }
    grantRequests();
  }

  synchronized void recordReceivedOffset(Credit credit, long offset) {
    credit.receivedOffset = offset;
    setReservedBytes(credit, credit.grantedOffset - offset);
    grantRequests();
  }

  /** Stops counting a stalled sender's grant until its next bytes arrive. */
  synchronized void releaseReservation(Credit credit) {
    setReservedBytes(credit, 0);
    grantRequests();
  }

  synchronized long getGrantedOffset(Credit credit) {
    return credit.grantedOffset;
  }

  private void setReservedBytes(Credit credit, long byteCount) {
    totalReservedBytes -= credit.reservedBytes;
    credit.reservedBytes = Math.max(0, byteCount);
    totalReservedBytes += credit.reservedBytes;
  }

  private void grantRequests() {
    while (!waitingCredits.isEmpty() && totalReservedBytes < CAPACITY_BYTES) {
      Credit credit = waitingCredits.removeFirst();
      credit.grantedOffset = credit.requestedOffset;
      setReservedBytes(credit, credit.grantedOffset - credit.receivedOffset);
      credit.onGranted.run();
    }
  }
}
