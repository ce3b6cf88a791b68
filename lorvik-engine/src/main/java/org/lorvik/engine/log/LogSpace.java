package org.lorvik.engine.log;

import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Allocates byte ranges of log files for one job's segments. Small segments share a file, since
 * thousands of supersteps can pass between two checkpoints. Only the newest files stay in the page
 * cache (journal/log-page-cache.md). Used by one thread at a time.
 */
public final class LogSpace {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogSpace.class);
  private static final long MAX_SHARED_FILE_BYTES = 8 << 20;

  /** The start of an allocated range. */
  record Extent(SharedFile owner, long offset) {
    LogDisk.LogFile getFile() {
      return owner.file;
    }

    void releaseExtent() {
      owner.releaseReference();
    }
  }

  private final LogDisk disk;
  // Oldest first.
  private final SequencedSet<SharedFile> cachedFiles = new LinkedHashSet<>();
  private long maxCachedBytes;
  private @Nullable SharedFile openFile;

  public LogSpace(LogDisk disk, long maxCachedBytes) {
    this.maxCachedBytes = maxCachedBytes;
    this.disk = disk;
  }

  Extent allocateExtent(long size) throws IOException {
    SharedFile target = openFile;
    if (target == null || target.size + size > MAX_SHARED_FILE_BYTES) {
      openFile = null;
      evictFiles(Math.max(size, MAX_SHARED_FILE_BYTES));
      target = new SharedFile(disk.acquireFile());
      cachedFiles.add(target);
      openFile = target;
    }
    Extent extent = new Extent(target, target.size);
    target.size += size;
    target.referenceCount++;
    return extent;
  }

  /** Evicts the oldest files until a new one of {@code size} bytes fits in the cache. */
  private void evictFiles(long size) {
    long cachedBytes = size + cachedFiles.stream().mapToLong(cached -> cached.size).sum();
    while (cachedBytes > maxCachedBytes && !cachedFiles.isEmpty()) {
      SharedFile oldest = cachedFiles.removeFirst();
      cachedBytes -= oldest.size;
      try {
        oldest.file.evictFromCache(oldest.size);
      } catch (IOException exception) {
        LOGGER.warn("the message log stays in the page cache: {}", exception.getMessage());
        maxCachedBytes = Long.MAX_VALUE;
      }
    }
  }

  /** A file that is released with its last extent. */
  final class SharedFile {
    private final LogDisk.LogFile file;
    private long size;
    private int referenceCount;

    private SharedFile(LogDisk.LogFile file) {
      this.file = file;
    }

    private void releaseReference() {
      // New extents would keep the released bytes allocated beyond the next checkpoint.
      if (equals(openFile)) {
        openFile = null;
      }
      if (--referenceCount == 0) {
        cachedFiles.remove(this);
        file.releaseFile();
      }
    }
  }
}
