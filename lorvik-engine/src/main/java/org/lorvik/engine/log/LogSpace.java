package org.lorvik.engine.log;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Allocates byte ranges of log files for one job's segments. Small segments share a file, since
 * thousands of supersteps can pass between two checkpoints. Used by one thread at a time.
 */
public final class LogSpace {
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
  private @Nullable SharedFile openFile;

  public LogSpace(LogDisk disk) {
    this.disk = disk;
  }

  Extent allocateExtent(long size) throws IOException {
    SharedFile target = openFile;
    if (target == null || target.size + size > MAX_SHARED_FILE_BYTES) {
      target = new SharedFile(disk.acquireFile());
      openFile = target;
    }
    Extent extent = new Extent(target, target.size);
    target.size += size;
    target.referenceCount++;
    return extent;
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
        file.releaseFile();
      }
    }
  }
}
