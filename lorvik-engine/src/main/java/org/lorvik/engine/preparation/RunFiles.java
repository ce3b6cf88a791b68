package org.lorvik.engine.preparation;

import java.io.IOException;
import org.lorvik.engine.graph.SectionBuilder;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.engine.proto.SortedRun;
import org.lorvik.storage.Durability;
import org.lorvik.storage.Storage;
import org.lorvik.storage.StorageOutput;

/**
 * Writes the file of a sorted run, which {@link RunCursor} reads.
 *
 * <p>A record is a control byte, the key's difference, and the value's zigzag-coded difference. The
 * control byte's low 4 bits are the value's byte count. Its high 4 bits are a key difference below
 * 8, or 7 plus the key's byte count. A weighted run adds a byte count and the weight's bytes
 * without trailing zeros. Each block starts from its first key and from the value 0. The index
 * holds three int64 per block: first key, end offset and checksum.
 */
final class RunFiles {
  static final int MAX_INLINE_KEY_DELTA = 7;
  static final int INDEX_FIELD_COUNT = 3;

  private static final int MAX_RECORD_BYTES = 2 + 3 * Long.BYTES;

  private RunFiles() {}

  /** Writes {@code records}, which are sorted and not empty. */
  static SortedRun writeRun(Storage storage, String location, RecordBuffer records, int blockBytes)
      throws IOException {
    try (StorageOutput output = storage.createFile(location, Durability.TEMPORARY);
        SectionBuilder block = new SectionBuilder();
        SectionBuilder index = new SectionBuilder()) {
      long offset = 0;
      int blockCount = 0;
      for (int next = 0; next < records.getCount(); ) {
        long entry = index.reserveBytes(INDEX_FIELD_COUNT * Long.BYTES);
        NativeMemory.setLong(entry, 0, records.getKey(next));
        next = encodeBlock(records, next, block, blockBytes);
        offset += block.getSize();
        NativeMemory.setLong(entry, 1, offset);
        NativeMemory.setLong(
            entry, 2, block.writeSection(output, SectionKind.RUN_BLOCK, blockCount++));
        index.appendReservedBytes(entry + INDEX_FIELD_COUNT * Long.BYTES);
      }
      SortedRun run =
          SortedRun.newBuilder()
              .setLocation(location)
              .setMinKey(records.getKey(0))
              .setMaxKey(records.getKey(records.getCount() - 1))
              .setWeighted(records.isWeighted())
              .setBlockCount(blockCount)
              .setIndexOffset(offset)
              .setIndexLength(index.getSize())
              .setIndexChecksum(index.writeSection(output, SectionKind.RUN_INDEX, 0))
              .build();
      output.commit();
      return run;
    }
  }

  /** Encodes records from {@code first} on, and returns the index of the first one left over. */
  private static int encodeBlock(
      RecordBuffer records, int first, SectionBuilder block, int blockBytes) {
    long address = block.reserveBytes(blockBytes + MAX_RECORD_BYTES);
    long endAddress = address + blockBytes;
    long previousKey = records.getKey(first);
    long previousValue = 0;
    int index = first;
    for (; index < records.getCount() && address < endAddress; index++) {
      long keyDelta = records.getKey(index) - previousKey;
      long valueDelta = records.getValue(index) - previousValue;
      previousKey += keyDelta;
      previousValue += valueDelta;
      long valueCode = (valueDelta << 1) ^ (valueDelta >> 63);
      boolean isInline = (keyDelta & ~MAX_INLINE_KEY_DELTA) == 0;
      int keyBytes = isInline ? 0 : countBytes(keyDelta);
      int keyCode = isInline ? (int) keyDelta : MAX_INLINE_KEY_DELTA + keyBytes;
      int valueBytes = countBytes(valueCode);
      NativeMemory.setByte(address, 0, (byte) (keyCode << 4 | valueBytes));
      NativeMemory.setLong(address + 1, 0, keyDelta);
      NativeMemory.setLong(address + 1 + keyBytes, 0, valueCode);
      address += 1 + keyBytes + valueBytes;
      if (records.isWeighted()) {
        long weightCode = Long.reverseBytes(records.getWeightBits(index));
        int weightBytes = countBytes(weightCode);
        NativeMemory.setByte(address, 0, (byte) weightBytes);
        NativeMemory.setLong(address + 1, 0, weightCode);
        address += 1 + weightBytes;
      }
    }
    block.appendReservedBytes(address);
    return index;
  }

  private static int countBytes(long value) {
    return (Long.SIZE + 7 - Long.numberOfLeadingZeros(value)) >>> 3;
  }
}
