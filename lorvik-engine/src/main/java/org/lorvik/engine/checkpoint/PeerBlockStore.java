package org.lorvik.engine.checkpoint;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import org.lorvik.engine.log.LogDisk;
import org.lorvik.engine.memory.BufferPool;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.storage.CorruptFileException;

/**
 * The blocks that a worker holds for others, in one scratch file per peer checkpoint. The files are
 * never synced, and are reused so that their pages stay cached. Thread-safe.
 */
public final class PeerBlockStore implements AutoCloseable {
  /** Identifies a block in a job. */
  public record BlockKey(int superstep, int copyId, int blockIndex) {}

  private record Extent(LogDisk.LogFile file, long offset, long size, int checksum) {}

  private final LogDisk disk;
  private final long maxDiskBytes;
  private final Map<BlockKey, Extent> extents = new HashMap<>();
  private final Map<Integer, Extent> lastExtentsBySuperstep = new HashMap<>();
  private final Map<LogDisk.LogFile, Long> fileSizes = new LinkedHashMap<>();
  private volatile long diskBytes;

  public PeerBlockStore(LogDisk disk, long maxDiskBytes) {
    this.disk = disk;
    this.maxDiskBytes = maxDiskBytes;
  }

  /** Returns the total size of the files, without waiting for a write. */
  public long getDiskBytes() {
    return diskBytes;
  }

  /** Appends {@code content} to the file of the key's superstep. */
  public synchronized void writeBlock(BlockKey key, MemorySegment content) throws IOException {
    Extent last = lastExtentsBySuperstep.get(key.superstep);
    Extent extent =
        new Extent(
            last == null ? findUnusedFile() : last.file,
            last == null ? 0 : last.offset + last.size,
            content.byteSize(),
            NativeMemory.computeChecksum(content));
    reserveSpace(extent);
    extent.file.writeBytes(extent.offset, content);
    extents.put(key, extent);
    lastExtentsBySuperstep.put(key.superstep, extent);
  }

  /** Returns a block, or throws if it is missing or damaged. */
  public synchronized NativeBuffer readBlock(BlockKey key, BufferPool pool) throws IOException {
    Extent extent = extents.get(key);
    if (extent == null) {
      throw new IOException("this worker does not hold " + key);
    }
    try (NativeBuffer content = pool.acquireBuffer(extent.size)) {
      extent.file.readBytes(extent.offset, content.getSegment());
      if (NativeMemory.computeChecksum(content.getSegment()) != extent.checksum) {
        throw new CorruptFileException(extent.file.getName(), "wrong checksum of " + key);
      }
      return content.createSlice(0, extent.size);
    }
  }

  /** Forgets the blocks of the selected supersteps. */
  public synchronized void removeCheckpoints(IntPredicate isRemoved) {
    extents.keySet().removeIf(key -> isRemoved.test(key.superstep));
    lastExtentsBySuperstep.keySet().removeIf(isRemoved::test);
  }

  @Override
  public synchronized void close() {
    fileSizes.keySet().forEach(LogDisk.LogFile::releaseFile);
  }

  private void reserveSpace(Extent extent) throws IOException {
    long endOffset = extent.offset + extent.size;
    long requiredBytes =
        diskBytes + Math.max(0, endOffset - fileSizes.getOrDefault(extent.file, 0L));
    if (requiredBytes > maxDiskBytes) {
      throw new IOException(
          "peer copies require %d bytes, but their share of the log budget is %d bytes"
              .formatted(requiredBytes, maxDiskBytes));
    }
    fileSizes.merge(extent.file, endOffset, Math::max);
    diskBytes = requiredBytes;
  }

  private LogDisk.LogFile findUnusedFile() throws IOException {
    for (LogDisk.LogFile file : fileSizes.keySet()) {
      if (lastExtentsBySuperstep.values().stream().noneMatch(last -> last.file.equals(file))) {
        return file;
      }
    }
    LogDisk.LogFile file = disk.acquireFile();
    fileSizes.put(file, 0L);
    return file;
  }
}
