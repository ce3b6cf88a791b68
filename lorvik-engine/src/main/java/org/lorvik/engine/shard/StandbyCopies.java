package org.lorvik.engine.shard;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.graph.SectionSource;
import org.lorvik.engine.log.LogDisk;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.storage.Storage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies of other workers' graph sections on the local disk, which save an adopter the reads from
 * storage. Storage serves whatever is missing or damaged here. Thread-safe.
 */
public final class StandbyCopies implements SectionSource, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StandbyCopies.class);

  private record Range(String location, long offset, long size) {}

  private record Copy(LogDisk.LogFile file, long offset, int checksum) {}

  private final Storage storage;
  private final LogDisk disk;
  private final Map<Range, Copy> copies = new ConcurrentHashMap<>();
  private final AtomicLong fileSize = new AtomicLong();
  private LogDisk.@Nullable LogFile file;
  private volatile boolean isCopying;

  public StandbyCopies(Storage storage, LogDisk disk) {
    this.storage = storage;
    this.disk = disk;
  }

  /** Copies every section that {@code reader} reads, once. A failure discards the copies. */
  public void copySections(Runnable reader) {
    if (file != null) {
      return;
    }
    try {
      file = disk.acquireFile();
      isCopying = true;
      reader.run();
    } catch (IOException | RuntimeException exception) {
      // The reader may have rejected a section, whose copy must not replace a later, intact read.
      copies.clear();
      LOGGER.warn("this worker keeps no standby copies: {}", exception.toString());
    } finally {
      isCopying = false;
    }
  }

  @Override
  public void readRange(String location, long offset, MemorySegment destination)
      throws IOException {
    Range range = new Range(location, offset, destination.byteSize());
    Copy copy = copies.get(range);
    if (copy != null && readCopy(copy, destination)) {
      return;
    }
    storage.readImmutableRange(location, offset, destination);
    if (isCopying) {
      copy =
          new Copy(
              Objects.requireNonNull(file),
              fileSize.getAndAdd(range.size),
              NativeMemory.computeChecksum(destination));
      copy.file.writeBytes(copy.offset, destination);
      copies.put(range, copy);
    }
  }

  @Override
  public void invalidateRange(String location, long offset, long size) {
    copies.remove(new Range(location, offset, size));
  }

  /** Called after the last read. */
  @Override
  public void close() {
    if (file != null) {
      file.releaseFile();
    }
  }

  private static boolean readCopy(Copy copy, MemorySegment destination) {
    try {
      copy.file.readBytes(copy.offset, destination);
      return NativeMemory.computeChecksum(destination) == copy.checksum;
    } catch (IOException _) {
      return false;
    }
  }
}
