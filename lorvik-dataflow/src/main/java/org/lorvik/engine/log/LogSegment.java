package org.lorvik.engine.log;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.memory.ScratchBuffer;
import org.lorvik.storage.CorruptFileException;

/**
 * One shard's outboxes of one superstep, as independently readable chunks. Thread-safe.
 *
 * <p>A chunk stays in memory until it is on disk, so a failed write loses nothing. Its extent has a
 * header (magic number, version, shard, superstep) and then the chunks. Their offsets and CRC32C
 * values stay in memory, because only the process that wrote a log reads it.
 */
public final class LogSegment {
  private static final int MAGIC = 0x4C564B4C;
  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 16;

  // Writes of this size cost the kernel less than one write per chunk.
  private static final int BLOCK_BYTES = 256 << 10;

  private final int shard;
  private final int superstep;
  private final Map<Long, Chunk> chunks = new ConcurrentSkipListMap<>();
  private volatile LogSpace.@Nullable Extent extent;

  LogSegment(int shard, int superstep) {
    this.shard = shard;
    this.superstep = superstep;
  }

  /** Adds a chunk and takes ownership of {@code content}. */
  public void addChunk(long key, NativeBuffer content) {
    chunks.put(key, new Chunk(content));
  }

  public boolean hasChunk(long key) {
    return chunks.containsKey(key);
  }

  /** Reads an existing chunk into {@code scratch}, and returns its address. */
  public long readChunk(long key, ScratchBuffer scratch) throws IOException {
    Chunk chunk = Objects.requireNonNull(chunks.get(key));
    long address = scratch.reserveBytes(chunk.size);
    MemorySegment destination = NativeMemory.getSegment(address, chunk.size);
    synchronized (chunk) {
      if (chunk.content != null) {
        destination.copyFrom(chunk.content.getSegment());
        return address;
      }
    }
    LogSpace.Extent source = Objects.requireNonNull(extent);
    source.readBytes(chunk.offset, destination);
    if (NativeMemory.computeChecksum(destination) != chunk.checksum) {
      throw new CorruptFileException(
          source.getFileNames(chunk.offset, chunk.size),
          "wrong checksum in the log of superstep " + superstep);
    }
    return address;
  }

  /** Returns the number of bytes in the chunks. */
  public long getSize() {
    return chunks.values().stream().mapToLong(chunk -> chunk.size).sum();
  }

  /** Writes the chunks and frees their memory. Called once, after the last chunk was added. */
  public void writeToDisk(LogSpace space) throws IOException {
    if (chunks.isEmpty()) {
      return;
    }
    long size = HEADER_BYTES + getSize();
    LogSpace.Extent target = space.allocateExtent(superstep, size);
    extent = target;
    try (Arena arena = Arena.ofConfined()) {

      MemorySegment block = arena.allocate(Math.min(BLOCK_BYTES, size));
      block.asByteBuffer().putInt(MAGIC).putInt(FORMAT_VERSION).putInt(shard).putInt(superstep);
      writeChunks(target, block);
    }
  }

  /** Frees the memory and the file, after the last read and the write have returned. */
  public void releaseSegment() {
    chunks.values().forEach(Chunk::freeContent);
    LogSpace.Extent usedExtent = extent;
    if (usedExtent != null) {
      usedExtent.releaseExtent();
    }
  }

  /** Writes the header, which {@code block} starts with, and the chunks. */
  private void writeChunks(LogSpace.Extent target, MemorySegment block) throws IOException {
    List<Chunk> copiedChunks = new ArrayList<>();
    long writtenOffset = 0;
    long offset = HEADER_BYTES;
    for (Chunk chunk : chunks.values()) {
      MemorySegment content = Objects.requireNonNull(chunk.content).getSegment();
      chunk.offset = offset;
      for (long end = offset + chunk.size; offset < end; ) {
        long size = Math.min(end - offset, BLOCK_BYTES - offset % BLOCK_BYTES);
        MemorySegment.copy(content, offset - chunk.offset, block, offset - writtenOffset, size);
        offset += size;
        if (offset % BLOCK_BYTES == 0) {
          target.writeBytes(writtenOffset, block.asSlice(0, offset - writtenOffset));
          writtenOffset = offset;
          copiedChunks.forEach(Chunk::freeContent);
          copiedChunks.clear();
        }
      }
      chunk.checksum = NativeMemory.computeChecksum(content);
      copiedChunks.add(chunk);
    }
    target.writeBytes(writtenOffset, block.asSlice(0, offset - writtenOffset));
    copiedChunks.forEach(Chunk::freeContent);
  }

  private static final class Chunk {
    final long size;
    @Nullable NativeBuffer content;
    long offset;
    int checksum;

    Chunk(NativeBuffer content) {
      this.size = content.getSize();
      this.content = content;
    }

    synchronized void freeContent() {
      if (content != null) {
        content.close();
        content = null;
      }
    }
  }
}
