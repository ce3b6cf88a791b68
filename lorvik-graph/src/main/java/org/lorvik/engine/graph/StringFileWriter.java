package org.lorvik.engine.graph;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.engine.proto.StringFile;
import org.lorvik.engine.proto.StringIndex;
import org.lorvik.storage.Durability;
import org.lorvik.storage.Storage;
import org.lorvik.storage.StorageOutput;

/**
 * Writes ascending strings, each with a non-negative number, in front-coded blocks.
 *
 * <p>A record is three LEB128 values (the length of the prefix that it shares with the block's
 * previous string, the suffix's length, the number) and the suffix. In remote storage, a block is
 * compressed. The index is a protobuf message.
 */
public final class StringFileWriter implements AutoCloseable {
  /** The index holds each block's first string on the heap, so long strings need larger blocks. */
  private static final int MIN_BLOCK_TO_INDEX_RATIO = 16;

  private final StorageOutput output;
  private final int blockBytes;
  private final boolean compresses;
  private final SectionBuilder block;
  private final StringIndex.Builder index = StringIndex.newBuilder();
  private byte[] previous = new byte[0];
  private int previousLength;
  private int firstStringBytes;
  private int maxStringBytes;
  private long stringCount;
  private long offset;

  public StringFileWriter(
      BufferManager manager,
      Storage storage,
      String location,
      Durability durability,
      int blockBytes)
      throws IOException {
    output = storage.createFile(location, durability);
    this.blockBytes = blockBytes;
    compresses = storage.getRequestConcurrency(location) > 1;
    block = new SectionBuilder(manager);
  }

  public long getStringCount() {
    return stringCount;
  }

  /** Returns whether the first {@code length} bytes equal the last string that was added. */
  public boolean isLastString(byte[] bytes, int length) {
    return stringCount > 0 && Arrays.equals(previous, 0, previousLength, bytes, 0, length);
  }

  /** Adds the first {@code length} bytes as a string. */
  public void addString(byte[] bytes, int length, long number) throws IOException {
    if (block.getSize()
        >= Sections.HEADER_BYTES
            + Math.max(blockBytes, MIN_BLOCK_TO_INDEX_RATIO * firstStringBytes)) {
      writeBlock();
    }
    int prefixLength = 0;
    if (block.getSize() == Sections.HEADER_BYTES) {
      index.addFirstStrings(ByteString.copyFrom(bytes, 0, length)).addFirstPositions(stringCount);
      firstStringBytes = length;
    } else {
      prefixLength = Arrays.mismatch(previous, 0, previousLength, bytes, 0, length);
      prefixLength = prefixLength < 0 ? length : prefixLength;
    }
    int suffixLength = length - prefixLength;
    DeltaCoding.appendNumber(block, prefixLength);
    DeltaCoding.appendNumber(block, suffixLength);
    DeltaCoding.appendNumber(block, number);
    appendBytes(bytes, prefixLength, suffixLength);
    if (length > previous.length) {
      previous = Arrays.copyOf(previous, 2 * length);
    }
    System.arraycopy(bytes, prefixLength, previous, prefixLength, suffixLength);
    previousLength = length;
    maxStringBytes = Math.max(maxStringBytes, length);
    stringCount++;
  }

  /** Writes the index, commits the file, and returns a reference to it under {@code name}. */
  public StringFile commitFile(String name) throws IOException {
    if (stringCount > 0) {
      writeBlock();
    }
    byte[] indexBytes = index.build().toByteArray();
    appendBytes(indexBytes, 0, indexBytes.length);
    StringFile file =
        StringFile.newBuilder()
            .setName(name)
            .setStringCount(stringCount)
            .setMaxStringBytes(maxStringBytes)
            .setBlockCount(index.getChecksumsCount())
            .setIndexOffset(offset)
            .setIndexLength(block.getSize())
            .setIndexChecksum(block.writeSection(output, SectionKind.STRING_INDEX, 0))
            .build();
    output.commit();
    return file;
  }

  @Override
  public void close() throws IOException {
    block.close();
    output.close();
  }

  private void appendBytes(byte[] bytes, int start, int length) {
    long address = block.reserveBytes(length);
    MemorySegment.copy(
        bytes, start, NativeMemory.getSegment(address, length), ValueLayout.JAVA_BYTE, 0, length);
    block.appendReservedBytes(address + length);
  }

  private void writeBlock() throws IOException {
    if (compresses) {
      long size = block.getSize() - Sections.HEADER_BYTES;
      long payload = block.reserveBytes(0) - size;
      byte[] records = NativeMemory.getSegment(payload, size).toArray(ValueLayout.JAVA_BYTE);
      index.addUncompressedSizes(records.length);
      block.appendReservedBytes(payload);
      appendBytes(records, 0, BlockCompression.compressBlock(records, records.length));
    }
    offset += block.getSize();
    index.addEndOffsets(offset);
    index.addChecksums(
        block.writeSection(output, SectionKind.STRING_BLOCK, index.getChecksumsCount()));
  }
}
