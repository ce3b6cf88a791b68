package org.lorvik.engine.memory;

/**
 * An upper bound of the freed bytes that the C allocator keeps resident. Their reuse avoids page
 * faults, so they stay until they and the buffers could exceed the memory limit. Not thread-safe.
 * See journal/freed-memory.md.
 */
final class FreedPages {
  /** Below a 32nd of the smallest worker's limit, so that it only spares the tests' tiny limits. */
  static final long MIN_RELEASE_BYTES = 256 << 10;

  // A release visits every free chunk, so it waits for at least this share of the limit.
  private static final int MIN_RELEASE_DIVISOR = 32;
  // A release blocks every malloc of the process, for 0.15 s per GiB without huge pages.
  private static final long MAX_RETAINED_BYTES = 4L << 30;

  private long freedBytes;

  /** Returns whether a block's pages must be discarded before it is freed, until a release. */
  boolean isFull() {
    return freedBytes > MAX_RETAINED_BYTES;
  }

  void addFreedBytes(long size) {
    freedBytes += size;
  }

  /** Returns whether the caller must run {@link NativeAllocator#releaseFreePages}. */
  boolean pollRelease(long residentBytes, long limitBytes) {
    if (!isFull()
        && freedBytes <= Math.max(limitBytes - residentBytes, limitBytes / MIN_RELEASE_DIVISOR)) {
      return false;
    }
    freedBytes = 0;
    return true;
  }
}
