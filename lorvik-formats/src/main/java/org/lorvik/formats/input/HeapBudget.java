package org.lorvik.formats.input;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.Semaphore;
import org.apache.commons.io.function.IOSupplier;

/** Counts the heap of concurrent readers. A reader that does not fit waits for earlier ones. */
final class HeapBudget {
  /** Leaves the rest of the heap to prefetched bytes, storage clients and the collector. */
  static final HeapBudget PROCESS = new HeapBudget(Runtime.getRuntime().maxMemory() / 2);

  private final int limitMebibytes;
  private final Semaphore freeMebibytes;

  HeapBudget(long limitBytes) {
    limitMebibytes = Math.clamp(limitBytes >> 20, 1, Integer.MAX_VALUE);
    freeMebibytes = new Semaphore(limitMebibytes, true);
  }

  /** Reserves {@code bytes} while {@code reader} reads the file at {@code location}. */
  <T> T runReader(String location, long bytes, IOSupplier<T> reader) throws IOException {
    long mebibytes = Math.ceilDiv(bytes, 1 << 20);
    if (mebibytes > limitMebibytes) {
      throw new InvalidInputException(
          "%s: the file's pages and dictionaries need %d MiB of heap, but readers may use %d MiB; write the file with smaller pages or row groups, or raise --worker-memory to 9 times that need"
              .formatted(location, mebibytes, limitMebibytes));
    }
    try {
      freeMebibytes.acquire((int) mebibytes);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException(location + ": interrupted while waiting for heap memory");
    }
    try {
      return reader.get();
    } finally {
      freeMebibytes.release((int) mebibytes);
    }
  }
}
