package org.lorvik.engine.channel.vector;

import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.getUnsignedShort;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.util.Arrays;
import java.util.List;
import org.lorvik.engine.compute.VectorReader;
import org.lorvik.engine.exchange.Chunk;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.CompilationBarrier;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;

/**
 * The vectors that one group of partitions reads from one block of the inbox, in one evictable
 * buffer. It has a bitmap of the block's entries that the group reads, each bitmap word's rank
 * (uint16), a byte per such entry that is 1 if its vector is present, and the vectors.
 */
final class VectorTile implements AutoCloseable {
  private final NativeBuffer buffer;
  private final int vectorBytes;
  private final long readBits;
  private final long ranks;
  private final long presence;
  private final long vectors;

  /** {@code entryBits} marks the entries that the group reads. */
  VectorTile(BufferManager manager, long[] entryBits, int vectorBytes) {
    int count = Arrays.stream(entryBits).mapToInt(Long::bitCount).sum();
    this.vectorBytes = vectorBytes;
    this.buffer =
        manager.allocateBuffer(
            (long) entryBits.length * (Long.BYTES + Character.BYTES)
                + VectorReader.ALIGNMENT_WORD_COUNT * Long.BYTES
                + count * (1L + vectorBytes));
    this.readBits = buffer.getAddress();
    this.ranks = readBits + (long) entryBits.length * Long.BYTES;
    this.presence = ranks + (long) entryBits.length * Character.BYTES;
    this.vectors = VectorReader.alignToCacheLine(presence + count);
    for (int word = 0, rank = 0;
        word < entryBits.length;
        rank += Long.bitCount(entryBits[word++])) {
      setLong(readBits, word, entryBits[word]);
      NativeMemory.setUnsignedShort(ranks, word, rank);
    }
    buffer.sealContent().unpin();
  }

  void pinInWorkingSet() {
    buffer.pinInWorkingSet();
  }

  /** Applies the pinned {@code chunks} of this tile's block. */
  void receiveChunks(List<Chunk> chunks, int blockLength, VectorRecords records) {
    try (var _ = buffer.getManager().openWorkingSet()) {
      buffer.pinInWorkingSet();
      buffer.unsealContent();
      for (Chunk chunk : chunks) {
        CompilationBarrier.runSeparately(
            () -> decodeRecords(chunk, chunk.offset() % blockLength, records));
      }
      buffer.sealContent();
    }
  }

  /**
   * Writes the vector's address, or 0, for each of {@code count} uint16 {@code offsets} in the
   * block.
   */
  void writeAddresses(long offsets, int count, long target) {
    for (int index = 0; index < count; index++) {
      int rank = getRank(getUnsignedShort(offsets, index));
      setLong(
          target,
          index,
          (vectors + (long) rank * vectorBytes) & -NativeMemory.getByte(presence, rank));
    }
  }

  @Override
  public void close() {
    buffer.close();
  }

  private int getRank(int offset) {
    return getUnsignedShort(ranks, offset >>> 6)
        + Long.bitCount(getLong(readBits, offset >>> 6) & ((1L << offset) - 1));
  }

  private void decodeRecords(Chunk chunk, int firstOffset, VectorRecords records) {
    long differenceMask = chunk.type().hasDifferences() ? -1 : 0;
    long record = chunk.data();
    long end = record + chunk.dataBytes();
    int rank = getRank(firstOffset);
    for (int offset = firstOffset, endOffset = firstOffset + chunk.count();
        offset < endOffset;
        offset++) {
      long nextRecord = records.skipRecord(record, end);
      if ((getLong(readBits, offset >>> 6) >>> offset & 1) != 0) {
        boolean isPresent = !VectorRecords.isAbsent(record);
        if (isPresent) {
          long baseMask = differenceMask & -NativeMemory.getByte(presence, rank);
          records.decodeVector(record, baseMask, vectors + (long) rank * vectorBytes);
        }
        NativeMemory.setByte(presence, rank++, (byte) (isPresent ? 1 : 0));
      }
      record = nextRecord;
    }
  }
}
