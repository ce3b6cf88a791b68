package org.lorvik.storage;

import java.util.concurrent.atomic.AtomicLong;

/** Counts the heap that program instances retain, which buffers cannot use. Thread-safe. */
public final class RetainedHeap {
  public static final RetainedHeap PROCESS = new RetainedHeap(Runtime.getRuntime().maxMemory());

  private final long heapBytes;
  private final AtomicLong retainedBytes = new AtomicLong();

  RetainedHeap(long heapBytes) {
    this.heapBytes = heapBytes;
  }

  /** Counts {@code bytes} until the returned action first runs. */
  public Runnable retainBytes(long bytes) {
    retainedBytes.addAndGet(bytes);
    AtomicLong unreleasedBytes = new AtomicLong(bytes);
    return () -> retainedBytes.addAndGet(-unreleasedBytes.getAndSet(0));
  }

  /**
   * Returns the same fraction of the whole heap that {@code bytes} are of the unretained heap. A
   * budget that is a fraction of the whole heap reserves this amount.
   */
  public long scaleReservation(long bytes) {
    return (long) (bytes * ((double) heapBytes / Math.max(1, heapBytes - retainedBytes.get())));
  }
}
