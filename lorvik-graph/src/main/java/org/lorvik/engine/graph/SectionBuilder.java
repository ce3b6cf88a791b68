package org.lorvik.engine.graph;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.storage.Durability;
import org.lorvik.storage.Storage;
import org.lorvik.storage.StorageOutput;

/** Builds one section at a time. An address is valid until the next call that appends. */
public final class SectionBuilder implements AutoCloseable {
  private final BufferManager manager;
  private NativeBuffer buffer;
  private long size = Sections.HEADER_BYTES;

  public SectionBuilder(BufferManager manager) {
    this.manager = manager;
    buffer = manager.allocateBuffer(0);
  }

  BufferManager getManager() {
    return manager;
  }

  /** Returns the size of the section so far, with its header. */
  public long getSize() {
    return size;
  }

  /** Appends an array of zero bytes, padded for alignment, and returns its address. */
  public long appendArray(long byteCount) {
    long alignedBytes = Sections.alignSize(byteCount);
    long address = reserveBytes(alignedBytes);
    NativeMemory.getSegment(address, alignedBytes).fill((byte) 0);
    size += alignedBytes;
    return address;
  }

  /** Appends an array of int32. */
  public void appendInts(int... values) {
    long address = appendArray((long) values.length * Integer.BYTES);
    for (int index = 0; index < values.length; index++) {
      NativeMemory.setInt(address, index, values[index]);
    }
  }

  /** Appends the {@code byteCount} least significant bytes of {@code bits}. */
  public void appendBytes(long bits, int byteCount) {
    NativeMemory.setLong(reserveBytes(Long.BYTES), 0, bits);
    size += byteCount;
  }

  /** Returns the address of at least {@code byteCount} writable bytes after the section's end. */
  public long reserveBytes(long byteCount) {
    if (size + byteCount > buffer.getSize()) {
      NativeBuffer larger = manager.allocateBuffer(size + Math.max(byteCount, size / 2));
      NativeMemory.copyBytes(
          buffer.getAddress(), larger.getAddress(), Math.min(size, buffer.getSize()));
      buffer.close();
      buffer = larger;
    }
    return buffer.getAddress() + size;
  }

  /** Appends the reserved bytes before {@code endAddress}. */
  public void appendReservedBytes(long endAddress) {
    size = endAddress - buffer.getAddress();
  }

  /** Writes the section, starts an empty one, and returns the written section's checksum. */
  public int writeSection(StorageOutput output, SectionKind kind, int index) throws IOException {
    MemorySegment section = finishSection(kind, index);
    output.write(section);
    return NativeMemory.computeChecksum(section);
  }

  /** Writes the section as a durable file for {@link Sections#readSectionFile}. */
  public void writeFile(Storage storage, String location, SectionKind kind, int index)
      throws IOException {
    Sections.writeSectionFile(storage, location, Durability.DURABLE, finishSection(kind, index));
  }

  @Override
  public void close() {
    buffer.close();
  }

  private MemorySegment finishSection(SectionKind kind, int index) {
    reserveBytes(0);
    MemorySegment section = buffer.getSegment().asSlice(0, size);
    Sections.writeHeader(section, kind, index);
    size = Sections.HEADER_BYTES;
    return section;
  }
}
