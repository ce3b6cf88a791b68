package org.lorvik.storage.s3;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;

/**
 * Limits the heap of concurrent uploads. One that does not fit waits, but only while another makes
 * progress, because the open uploads may depend on the waiting thread. Thread-safe.
 */
final class PartBufferBudget {
  static final PartBufferBudget PROCESS =
      new PartBufferBudget(Runtime.getRuntime().maxMemory() / 4, Duration.ofSeconds(10));

  private static final long POLL_MILLIS = 200;

  private final long limitBytes;
  private final long idleTimeoutNanos;
  private final Set<Reservation> reservations = new HashSet<>();
  private final Deque<Thread> waitingThreads = new ArrayDeque<>();
  private long reservedBytes;

  /** An upload makes progress during a request, and until {@code idleTimeout} after a write. */
  PartBufferBudget(long limitBytes, Duration idleTimeout) {
    this.limitBytes = limitBytes;
    this.idleTimeoutNanos = idleTimeout.toNanos();
  }

  Reservation createReservation() {
    return new Reservation();
  }

  /** The share of one upload, which starts at 0 bytes. */
  final class Reservation {
    private long bytes;
    private volatile Thread writer = Thread.currentThread();
    private volatile boolean isWriting;
    private volatile long lastWriteNanos = System.nanoTime();

    void startWrite() {
      writer = Thread.currentThread();
      isWriting = true;
    }

    void endWrite() {
      lastWriteNanos = System.nanoTime();
      isWriting = false;
    }

    /** Grows to {@code newBytes}. Only the first call may wait. */
    void reserveBytes(long newBytes) throws InterruptedIOException {
      synchronized (PartBufferBudget.this) {
        if (bytes == 0) {
          awaitBytes(newBytes);
        }
        reservations.add(this);
        reservedBytes += newBytes - bytes;
        bytes = newBytes;
      }
    }

    void releaseBytes() {
      synchronized (PartBufferBudget.this) {
        if (reservations.remove(this)) {
          reservedBytes -= bytes;
          bytes = 0;
          PartBufferBudget.this.notifyAll();
        }
      }
    }

    private boolean makesProgress() {
      return !waitingThreads.contains(writer)
          && (isWriting || System.nanoTime() - lastWriteNanos < idleTimeoutNanos);
    }
  }

  private synchronized void awaitBytes(long bytes) throws InterruptedIOException {
    Thread thread = Thread.currentThread();
    if (reservations.stream().anyMatch(reservation -> reservation.writer.equals(thread))) {
      return;
    }
    waitingThreads.addLast(thread);
    try {
      while (!thread.equals(waitingThreads.getFirst())
          || (reservedBytes + bytes > limitBytes
              && reservations.stream().anyMatch(Reservation::makesProgress))) {
        wait(POLL_MILLIS);
      }
    } catch (InterruptedException _) {
      thread.interrupt();
      throw new InterruptedIOException("interrupted while waiting for a part buffer");
    } finally {
      waitingThreads.remove(thread);
      notifyAll();
    }
  }
}
