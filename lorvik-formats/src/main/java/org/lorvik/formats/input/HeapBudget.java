package org.lorvik.formats.input;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.apache.commons.io.function.IOSupplier;
import org.lorvik.storage.RetainedHeap;

/** Counts the heap of readers and writers. One that does not fit waits for earlier ones. */
public final class HeapBudget {
  public static final HeapBudget PROCESS = new HeapBudget(Runtime.getRuntime().maxMemory());

  private static final long POLL_MILLIS = 1000;

  private static final class Reservation {
    final Thread thread = Thread.currentThread();
    final long mebibytes;

    Reservation(long mebibytes) {
      this.mebibytes = mebibytes;
    }
  }

  private final long maxReaderBytes;
  private final int sharedMebibytes;
  private final Deque<Reservation> waitingReservations = new ArrayDeque<>();
  private final List<Reservation> grantedReservations = new ArrayList<>();

  /** Concurrent readers share half of {@code heapBytes}. One that needs more runs alone. */
  public HeapBudget(long heapBytes) {
    maxReaderBytes = heapBytes / 100 * 85;
    sharedMebibytes = Math.clamp((heapBytes / 2) >> 20, 1, Integer.MAX_VALUE);
  }

  public long getMaxReaderBytes() {
    return maxReaderBytes;
  }

  /** Reserves both amounts while {@code reader} reads the file at {@code location}. */
  public <T> T runReader(String location, long requiredBytes, long slackBytes, IOSupplier<T> reader)
      throws IOException {
    if (requiredBytes > maxReaderBytes) {
      throw new InvalidInputException(
          "%s: the file's footer, pages and dictionaries need %d MiB of heap, but a reader may use %d MiB; write the file with smaller pages, or row groups of about 100,000 rows, or raise --worker-memory to 5 times that need"
              .formatted(location, requiredBytes >> 20, maxReaderBytes >> 20));
    }
    return runReserved(location, requiredBytes + slackBytes, reader);
  }

  /**
   * Reserves {@code bytes} while {@code action} runs, which runs alone if they exceed the budget.
   */
  public <T> T runReserved(String description, long bytes, IOSupplier<T> action)
      throws IOException {
    Runnable release = reserveBytes(description, bytes);
    try {
      return action.get();
    } finally {
      release.run();
    }
  }

  /** Reserves {@code bytes} until the returned action runs. A thread holds one reservation. */
  public Runnable reserveBytes(String description, long bytes) throws InterruptedIOException {
    Reservation reservation =
        new Reservation(Math.max(1, RetainedHeap.PROCESS.scaleReservation(bytes) >> 20));
    try {
      acquireReservation(reservation);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException(description + ": interrupted while waiting for heap memory");
    }
    return () -> releaseReservation(reservation);
  }

  private synchronized void acquireReservation(Reservation reservation)
      throws InterruptedException {
    waitingReservations.addLast(reservation);
    try {
      while (!reservation.equals(waitingReservations.getFirst()) || !canGrant(reservation)) {
        // A holder's interrupt notifies nobody.
        wait(POLL_MILLIS);
      }
      grantedReservations.add(reservation);
    } finally {
      waitingReservations.remove(reservation);
      notifyAll();
    }
  }

  private synchronized void releaseReservation(Reservation reservation) {
    grantedReservations.remove(reservation);
    notifyAll();
  }

  /**
   * An interrupted holder may be blocked in a write to a hung mount. If all holders are, the limit
   * is three quarters of the heap.
   */
  private boolean canGrant(Reservation reservation) {
    long totalMebibytes =
        reservation.mebibytes
            + grantedReservations.stream().mapToLong(granted -> granted.mebibytes).sum();
    return grantedReservations.isEmpty()
        || totalMebibytes <= sharedMebibytes
        || (totalMebibytes <= sharedMebibytes * 3L / 2
            && grantedReservations.stream().allMatch(granted -> granted.thread.isInterrupted()));
  }
}
