package org.lorvik.engine.log;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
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
 * a header (magic number, version, shard, superstep), the entries, and an <i>index</i> with each
 * entry's key, size and CRC32C. Only the index's size and CRC32C stay in memory, and only the
 * process that wrote a log reads it. Each {@link LogSpace} gets an identical extent, and a read
 * uses the first intact one.
 */
public final class LogSegment {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogSegment.class);
  private static final int MAGIC = 0x4C564B4C;
  private static final int FORMAT_VERSION = 2;
  private static final int HEADER_BYTES = 16;
  private static final int INDEX_BYTES_PER_ENTRY = 2 * Long.BYTES + Integer.BYTES;

  // Writes of this size cost the kernel less than one write per entry.
  private static final int BLOCK_BYTES = 256 << 10;

  private final int shard;
  private final int superstep;
  private final AtomicLong segmentBytes = new AtomicLong();
  // Null while only the disk has the index.
  private volatile @Nullable Map<Long, Entry> entries = new ConcurrentSkipListMap<>();
  // The location of the index, once the whole segment is written.
  private volatile @Nullable Entry index;
  private final List<LogSpace.Extent> extents = new CopyOnWriteArrayList<>();
  private volatile boolean hasLoggedDamage;

  LogSegment(int shard, int superstep) {
    this.shard = shard;
    this.superstep = superstep;
  }

  /** Adds an entry and takes and unpins {@code content}. */
  public void addEntry(long key, NativeBuffer content) {
    segmentBytes.addAndGet(content.getSize() + INDEX_BYTES_PER_ENTRY);
    Objects.requireNonNull(entries).put(key, new Entry(content));
  }

  public int getSuperstep() {
    return superstep;
  }

  /** Returns the keys in ascending order. */
  List<Long> listKeys() throws IOException {
    return loadEntries().keySet().stream().sorted().toList();
  }

  long getEntrySize(long key) throws IOException {
    return Objects.requireNonNull(loadEntries().get(key)).size;
  }

  /** May read the index, and throws UncheckedIOException if that fails. */
  public boolean hasEntry(long key) {
    try {
      return loadEntries().containsKey(key);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Frees the heap of an index that a read has loaded. */
  public void unloadIndex() {
    if (index != null) {
      entries = null;
    }
  }

  /** Reads an existing entry into {@code scratch}, and returns its address. */
  public long readEntry(long key, ScratchBuffer scratch) throws IOException {
    Entry entry = Objects.requireNonNull(loadEntries().get(key));
    long address = scratch.reserveBytes(entry.size);
    copyEntry(entry, NativeMemory.getSegment(address, entry.size));
    return address;
  }

  /** Concatenates the entries of consecutive {@code keys} in {@code scratch}, with one read. */
  MemorySegment readEntries(List<Long> keys, ScratchBuffer scratch) throws IOException {
    Map<Long, Entry> entriesByKey = loadEntries();
    List<Entry> run =
        keys.stream().map(key -> Objects.requireNonNull(entriesByKey.get(key))).toList();
    long size = run.stream().mapToLong(entry -> entry.size).sum();
    MemorySegment content = NativeMemory.getSegment(scratch.reserveBytes(size), size);
    boolean hasContent = index != null && tryReadBytes(run.getFirst().offset, content);
    long offset = 0;
    for (Entry entry : run) {
      MemorySegment destination = content.asSlice(offset, entry.size);
      if (!hasContent || NativeMemory.computeChecksum(destination) != entry.checksum) {
        copyEntry(entry, destination);
      }
      offset += entry.size;
    }
    return content;
  }

  /** Returns the number of bytes in the entries and their index. */
  public long getSize() {
    return segmentBytes.get();
  }

  /**
   * Writes the entries and frees their memory, unless that is done. Called after the last entry was
   * added, and not after a failed call.
   */
  public void writeToDisk(LogSpace... spaces) throws IOException {
    if (getSize() == 0 || index != null) {
      return;
    }
    long size = HEADER_BYTES + getSize();
    for (LogSpace space : spaces) {
      extents.add(space.allocateExtent(superstep, size));
    }
    try (Arena arena = Arena.ofConfined()) {

      MemorySegment block = arena.allocate(Math.min(BLOCK_BYTES, size));
      block.asByteBuffer().putInt(MAGIC).putInt(FORMAT_VERSION).putInt(shard).putInt(superstep);
      index = writeEntries(new BlockWriter(block), arena);
    }
    unloadIndex();
  }

  /** Frees the memory and the file, after the last read and the write have returned. */
  public void releaseSegment() {
    Map<Long, Entry> loadedEntries = entries;
    if (loadedEntries != null) {
      loadedEntries.values().forEach(Entry::freeContent);
    }
    extents.forEach(LogSpace.Extent::releaseExtent);
  }

  /** Writes the entries and the index, and returns the latter's location. */
  private Entry writeEntries(BlockWriter writer, Arena arena) throws IOException {
    Map<Long, Entry> addedEntries = Objects.requireNonNull(entries);
    MemorySegment indexContent = arena.allocate((long) addedEntries.size() * INDEX_BYTES_PER_ENTRY);
    ByteBuffer indexBytes = indexContent.asByteBuffer();
    for (var keyAndEntry : addedEntries.entrySet()) {
      Entry entry = keyAndEntry.getValue();
      NativeBuffer content = Objects.requireNonNull(entry.content);
      pinContent(content);
      try {
        writer.appendEntry(entry, content.getSegment());
      } finally {
        content.unpin();
      }
      indexBytes.putLong(keyAndEntry.getKey()).putLong(entry.size).putInt(entry.checksum);
    }
    Entry indexEntry = new Entry(indexContent.byteSize(), 0, 0);
    writer.appendEntry(indexEntry, indexContent);
    writer.flushBlock();
    return indexEntry;
  }

  private Map<Long, Entry> loadEntries() throws IOException {
    Map<Long, Entry> loadedEntries = entries;
    if (loadedEntries == null) {
      loadedEntries = readIndex(Objects.requireNonNull(index));
      entries = loadedEntries;
    }
    return loadedEntries;
  }

  private Map<Long, Entry> readIndex(Entry indexEntry) throws IOException {
    Map<Long, Entry> entriesByKey = new HashMap<>();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment content = arena.allocate(indexEntry.size);
      readIntactBytes(indexEntry, content);
      long offset = HEADER_BYTES;
      for (ByteBuffer bytes = content.asByteBuffer(); bytes.hasRemaining(); ) {
        long key = bytes.getLong();
        long size = bytes.getLong();
        entriesByKey.put(key, new Entry(size, offset, bytes.getInt()));
        offset += size;
      }
    }
    return entriesByKey;
  }

  private void copyEntry(Entry entry, MemorySegment destination) throws IOException {
    synchronized (entry) {
      if (entry.content != null) {
        entry.content.readBytes(0, destination);
        return;
      }
    }
    readIntactBytes(entry, destination);
  }

  /** Reads unverified bytes of the first extent, and returns false if that fails. */
  private boolean tryReadBytes(long offset, MemorySegment destination) {
    try {
      extents.getFirst().readBytes(offset, destination);
      return true;
    } catch (IOException exception) {
      // copyEntry tries every extent, and reports the failure.
      return false;
    }
  }

  private void readIntactBytes(Entry entry, MemorySegment destination) throws IOException {
    for (int extentIndex = 0; ; extentIndex++) {
      try {
        readVerifiedBytes(extents.get(extentIndex), entry, destination);
        return;
      } catch (IOException exception) {
        if (extentIndex == extents.size() - 1) {
          throw exception;
        }
        if (!hasLoggedDamage) {
          hasLoggedDamage = true;
          LOGGER.warn("reading the replica of a log segment: {}", exception.getMessage());
        }
      }
    }
  }

  private static void pinContent(NativeBuffer content) throws IOException {
    try {
      content.pin();
    } catch (MemoryLimitException | DamagedBufferException exception) {
      throw new IOException(exception.getMessage(), exception);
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

  /** Appends to a block that starts with the header, and writes each full block to all extents. */
  private final class BlockWriter {
    private final MemorySegment block;
    // The entries that end in the block.
    private final List<Entry> copiedEntries = new ArrayList<>();
    private long writtenOffset;
    private long offset = HEADER_BYTES;

    BlockWriter(MemorySegment block) {
      this.block = block;
    }

    void appendEntry(Entry entry, MemorySegment content) throws IOException {
      entry.offset = offset;
      for (long end = offset + entry.size; offset < end; ) {
        long size = Math.min(end - offset, BLOCK_BYTES - offset % BLOCK_BYTES);
        MemorySegment.copy(content, offset - entry.offset, block, offset - writtenOffset, size);
        offset += size;
        if (offset % BLOCK_BYTES == 0) {
          flushBlock();
        }
      }
      entry.checksum = NativeMemory.computeChecksum(content);
      copiedEntries.add(entry);
    }

    void flushBlock() throws IOException {
      for (LogSpace.Extent extent : extents) {
        extent.writeBytes(writtenOffset, block.asSlice(0, offset - writtenOffset));
      }
      writtenOffset = offset;
      copiedEntries.forEach(Entry::freeContent);
      copiedEntries.clear();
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

    Entry(long size, long offset, int checksum) {
      this.size = size;
      this.offset = offset;
      this.checksum = checksum;
    }

    synchronized void freeContent() {
      if (content != null) {
        content.close();
        content = null;
      }
    }
  }
}
