package org.lorvik.formats.input;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.Semaphore;
import org.apache.commons.io.function.IOSupplier;
import org.lorvik.storage.RetainedHeap;

/** Counts the heap of readers and writers. One that does not fit waits for earlier ones. */
public final class HeapBudget {
  public static final HeapBudget PROCESS = new HeapBudget(Runtime.getRuntime().maxMemory());

  private final long maxReaderBytes;
  private final int sharedMebibytes;
  private final Semaphore freeMebibytes;

  /** Concurrent readers share half of {@code heapBytes}. One that needs more runs alone. */
  HeapBudget(long heapBytes) {
    maxReaderBytes = heapBytes / 100 * 85;
    sharedMebibytes = Math.clamp((heapBytes / 2) >> 20, 1, Integer.MAX_VALUE);
    freeMebibytes = new Semaphore(sharedMebibytes, true);
  }

  long getMaxReaderBytes() {
    return maxReaderBytes;
  }

  /** Reserves both amounts while {@code reader} reads the file at {@code location}. */
  <T> T runReader(String location, long requiredBytes, long slackBytes, IOSupplier<T> reader)
      throws IOException {
    if (requiredBytes > maxReaderBytes) {
      throw new InvalidInputException(
          "%s: the file's footer, pages and dictionaries need %d MiB of heap, but a reader may use %d MiB; write the file with smaller pages, or row groups of about 100,000 rows, or raise --worker-memory to 5 times that need"
              .formatted(location, requiredBytes >> 20, maxReaderBytes >> 20));
    }
    return runReserved(location, requiredBytes + slackBytes, reader);
  }

  /** Reserves {@code bytes}, or the whole budget if that is less, while {@code action} runs. */
  public <T> T runReserved(String description, long bytes, IOSupplier<T> action)
      throws IOException {
    int mebibytes =
        Math.clamp(RetainedHeap.PROCESS.scaleReservation(bytes) >> 20, 1, sharedMebibytes);
    try {
      freeMebibytes.acquire(mebibytes);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException(description + ": interrupted while waiting for heap memory");
    }
    try {
      return action.get();
    } finally {
      freeMebibytes.release(mebibytes);
    }
  }
}
