package org.lorvik.engine.log;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.job.DamagedBufferException;
import org.lorvik.engine.job.MemoryLimitException;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.memory.ScratchBuffer;
import org.lorvik.storage.CorruptFileException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One shard's outboxes of one superstep, as independently readable entries. Thread-safe.
 *
 * <p>An entry stays in memory until it is on disk, so a failed write loses nothing. Its extent has
 * a header (magic number, version, shard, superstep) and then the entries. Their offsets and CRC32C
 * values stay in memory, because only the process that wrote a log reads it. Each {@link LogSpace}
 * gets an identical extent, and a read uses the first intact one.
 */
public final class LogSegment {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogSegment.class);
  private static final int MAGIC = 0x4C564B4C;
  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 16;

  // Writes of this size cost the kernel less than one write per entry.
  private static final int BLOCK_BYTES = 256 << 10;

  private final int shard;
  private final int superstep;
  private final Map<Long, Entry> entries = new ConcurrentSkipListMap<>();
  private final List<LogSpace.Extent> extents = new CopyOnWriteArrayList<>();
  private volatile boolean hasLoggedDamage;

  LogSegment(int shard, int superstep) {
    this.shard = shard;
    this.superstep = superstep;
  }

  /** Adds an entry and takes and unpins {@code content}. */
  public void addEntry(long key, NativeBuffer content) {
    entries.put(key, new Entry(content));
  }

  public int getSuperstep() {
    return superstep;
  }

  /** Returns the keys in ascending order. */
  public List<Long> listKeys() {
    return List.copyOf(entries.keySet());
  }

  public long getEntrySize(long key) {
    return Objects.requireNonNull(entries.get(key)).size;
  }

  public boolean hasEntry(long key) {
    return entries.containsKey(key);
  }

  /** Reads an existing entry into {@code scratch}, and returns its address. */
  public long readEntry(long key, ScratchBuffer scratch) throws IOException {
    Entry entry = Objects.requireNonNull(entries.get(key));
    long address = scratch.reserveBytes(entry.size);
    MemorySegment destination = NativeMemory.getSegment(address, entry.size);
    synchronized (entry) {
      if (entry.content != null) {
        entry.content.readBytes(0, destination);
        return address;
      }
    }
    for (int index = 0; ; index++) {
      try {
        readVerifiedBytes(extents.get(index), entry, destination);
        return address;
      } catch (IOException exception) {
        if (index == extents.size() - 1) {
          throw exception;
        }
        if (!hasLoggedDamage) {
          hasLoggedDamage = true;
          LOGGER.warn("reading the replica of a log segment: {}", exception.getMessage());
        }
      }
    }
  }

  /** Returns the number of bytes in the entries. */
  public long getSize() {
    return entries.values().stream().mapToLong(entry -> entry.size).sum();
  }

  /** Writes the entries and frees their memory. Called once, after the last entry was added. */
  public void writeToDisk(LogSpace... spaces) throws IOException {
    if (entries.isEmpty()) {
      return;
    }
    long size = HEADER_BYTES + getSize();
    for (LogSpace space : spaces) {
      extents.add(space.allocateExtent(superstep, size));
    }
    try (Arena arena = Arena.ofConfined()) {

      MemorySegment block = arena.allocate(Math.min(BLOCK_BYTES, size));
      block.asByteBuffer().putInt(MAGIC).putInt(FORMAT_VERSION).putInt(shard).putInt(superstep);
      writeEntries(block);
    }
  }

  /** Frees the memory and the file, after the last read and the write have returned. */
  public void releaseSegment() {
    entries.values().forEach(Entry::freeContent);
    extents.forEach(LogSpace.Extent::releaseExtent);
  }

  /** Writes the header, which {@code block} starts with, and the entries. */
  private void writeEntries(MemorySegment block) throws IOException {
    List<Entry> copiedEntries = new ArrayList<>();
    long writtenOffset = 0;
    long offset = HEADER_BYTES;
    for (Entry entry : entries.values()) {
      NativeBuffer content = Objects.requireNonNull(entry.content);
      pinContent(content);
      try {
        entry.offset = offset;
        for (long end = offset + entry.size; offset < end; ) {
          long size = Math.min(end - offset, BLOCK_BYTES - offset % BLOCK_BYTES);
          MemorySegment.copy(
              content.getSegment(), offset - entry.offset, block, offset - writtenOffset, size);
          offset += size;
          if (offset % BLOCK_BYTES == 0) {
            writeBytes(writtenOffset, block.asSlice(0, offset - writtenOffset));
            writtenOffset = offset;
            copiedEntries.forEach(Entry::freeContent);
            copiedEntries.clear();
          }
        }
        entry.checksum = NativeMemory.computeChecksum(content.getSegment());
      } finally {
        content.unpin();
      }
      copiedEntries.add(entry);
    }
    writeBytes(writtenOffset, block.asSlice(0, offset - writtenOffset));
    copiedEntries.forEach(Entry::freeContent);
  }

  private static void pinContent(NativeBuffer content) throws IOException {
    try {
      content.pin();
    } catch (MemoryLimitException | DamagedBufferException exception) {
      throw new IOException(exception.getMessage(), exception);
    }
  }

  private void writeBytes(long offset, MemorySegment source) throws IOException {
    for (LogSpace.Extent extent : extents) {
      extent.writeBytes(offset, source);
    }
  }

  private void readVerifiedBytes(LogSpace.Extent source, Entry entry, MemorySegment destination)
      throws IOException {
    source.readBytes(entry.offset, destination);
    if (NativeMemory.computeChecksum(destination) != entry.checksum) {
      throw new CorruptFileException(
          source.getFileNames(entry.offset, entry.size),
          "wrong checksum in the log of superstep " + superstep);
    }
  }

  private static final class Entry {
    final long size;
    @Nullable NativeBuffer content;
    long offset;
    int checksum;

    Entry(NativeBuffer content) {
      this.size = content.getSize();
      this.content = content;
      content.sealContent().unpin();
    }

    synchronized void freeContent() {
      if (content != null) {
        content.close();
        content = null;
      }
    }
  }
}
