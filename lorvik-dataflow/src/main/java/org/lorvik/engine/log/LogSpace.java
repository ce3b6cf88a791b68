package org.lorvik.engine.log;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Allocates byte ranges for one job's segments or peer copies from a sequence of equally large
 * files, so that a reused file needs no new pages. Only the newest files stay in the page cache
 * (journal/log-page-cache.md). Used by one thread at a time.
 */
public final class LogSpace {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogSpace.class);
  private static final long FILE_BYTES = 8 << 20;
  // The segments that a recovery would replay may exceed the cache size by this factor.
  private static final int REPLAY_CACHE_FACTOR = 3;

  private record FileRange(SharedFile owner, long offset, long size) {}

  @FunctionalInterface
  private interface Transfer {
    void transferBytes(LogDisk.LogFile file, long offset, MemorySegment bytes) throws IOException;
  }

  /** An allocated range, which may span files. Offsets count from its start. */
  public static final class Extent {
    private final NavigableMap<Long, FileRange> rangesByOffset = new TreeMap<>();

    public void writeBytes(long offset, MemorySegment source) throws IOException {
      transferBytes(offset, source, LogDisk.LogFile::writeBytes);
    }

    public void readBytes(long offset, MemorySegment destination) throws IOException {
      transferBytes(offset, destination, LogDisk.LogFile::readBytes);
    }

    /** Returns the names of the files that hold {@code size} bytes from {@code offset}. */
    public String getFileNames(long offset, long size) {
      return selectRanges(offset, size).values().stream()
          .map(range -> range.owner.file.getName())
          .collect(Collectors.joining(" or "));
    }

    public void releaseExtent() {
      rangesByOffset.values().forEach(range -> range.owner.releaseReference());
    }

    private Map<Long, FileRange> selectRanges(long offset, long size) {
      return rangesByOffset.subMap(rangesByOffset.floorKey(offset), offset + size);
    }

    private void transferBytes(long offset, MemorySegment bytes, Transfer transfer)
        throws IOException {
      long doneBytes = 0;
      for (Map.Entry<Long, FileRange> entry : selectRanges(offset, bytes.byteSize()).entrySet()) {
        FileRange range = entry.getValue();
        long skippedBytes = offset + doneBytes - entry.getKey();
        long size = Math.min(range.size - skippedBytes, bytes.byteSize() - doneBytes);
        transfer.transferBytes(
            range.owner.file, range.offset + skippedBytes, bytes.asSlice(doneBytes, size));
        doneBytes += size;
      }
    }
  }

  private final LogDisk disk;
  // Oldest first.
  private final SequencedSet<SharedFile> cachedFiles = new LinkedHashSet<>();
  private long cachedFileLimit;
  private int restoreSuperstep = -1;
  private @Nullable SharedFile openFile;

  public LogSpace(LogDisk disk, long cacheBytes) {
    this.cachedFileLimit = cacheBytes / FILE_BYTES;
    this.disk = disk;
  }

  /** Sets the superstep of the first segment that a recovery would replay. */
  public void setRestoreSuperstep(int superstep) {
    restoreSuperstep = superstep;
  }

  /** Every earlier extent must have been written. */
  public Extent allocateExtent(int superstep, long size) throws IOException {
    evictFiles(
        Math.ceilDiv(size - (openFile == null ? 0 : FILE_BYTES - openFile.size), FILE_BYTES));
    Extent extent = new Extent();
    try {
      for (long offset = 0; offset < size; ) {
        FileRange range = allocateRange(superstep, size - offset);
        extent.rangesByOffset.put(offset, range);
        offset += range.size;
      }
    } catch (IOException exception) {
      extent.releaseExtent();
      throw exception;
    }
    return extent;
  }

  private FileRange allocateRange(int superstep, long maxBytes) throws IOException {
    SharedFile target = openFile == null ? new SharedFile(disk.acquireFile()) : openFile;
    cachedFiles.add(target);
    FileRange range =
        new FileRange(target, target.size, Math.min(maxBytes, FILE_BYTES - target.size));
    target.size += range.size;
    target.referenceCount++;
    target.lastSuperstep = Math.max(target.lastSuperstep, superstep);
    openFile = target.size < FILE_BYTES ? target : null;
    return range;
  }

  /** Evicts at most {@code newFileCount} files, so that the disk gets no bursts. */
  private void evictFiles(long newFileCount) {
    for (long count = 0; count < newFileCount && !cachedFiles.isEmpty(); count++) {
      SharedFile oldest = cachedFiles.getFirst();
      int factor = oldest.lastSuperstep < restoreSuperstep ? 1 : REPLAY_CACHE_FACTOR;
      if (oldest.equals(openFile)
          || cachedFiles.size() + newFileCount <= factor * cachedFileLimit) {
        return;
      }
      try {
        cachedFiles.removeFirst().file.evictFromCache(oldest.size);
      } catch (IOException exception) {
        LOGGER.warn("the message log stays in the page cache: {}", exception.getMessage());
        cachedFileLimit = Integer.MAX_VALUE;
      }
    }
  }

  /** A file that is released with its last extent. */
  private final class SharedFile {
    private final LogDisk.LogFile file;
    private long size;
    private int referenceCount;
    private int lastSuperstep;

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
