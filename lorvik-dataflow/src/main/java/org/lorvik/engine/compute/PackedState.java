package org.lorvik.engine.compute;

import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;

/**
 * The result of {@link PartitionCodec#encodeState}, in unpinned parts. It therefore need not fit in
 * memory beside its partition.
 */
public final class PackedState implements AutoCloseable {
  private static final int MEMORY_PER_PART_BYTE = 16;
  private static final long MIN_PART_BYTES = 4 << 10;

  private final List<NativeBuffer> parts = new ArrayList<>();
  private final CRC32C checksum = new CRC32C();
  private long size;
  private boolean isDifferential;

  /** Returns the size above which a state is divided. */
  public static long getPartBytes(BufferManager bufferManager) {
    return Math.max(MIN_PART_BYTES, bufferManager.getLimitBytes() / MEMORY_PER_PART_BYTE);
  }

  /** Takes and unpins the next part. */
  public void addPart(NativeBuffer part) {
    parts.add(part);
    countPart(part);
    part.sealContent().unpin();
  }

  /** Adds the next part to the size and the checksum, and leaves it to the caller. */
  void countPart(NativeBuffer part) {
    if (size == 0) {
      isDifferential =
          part.getSize() >= Long.BYTES && NativeMemory.getLong(part.getAddress(), 0) != 0;
    }
    size += part.getSize();
    NativeMemory.updateChecksum(checksum, part.getSegment());
  }

  public List<NativeBuffer> getParts() {
    return parts;
  }

  public long getSize() {
    return size;
  }

  /** Returns the CRC32C of all parts. */
  public int getChecksum() {
    return (int) checksum.getValue();
  }

  /** Returns whether a state of the current version needs the properties of its base. */
  public boolean isDifferential() {
    return isDifferential;
  }

  @Override
  public void close() {
    parts.forEach(NativeBuffer::close);
  }
}
