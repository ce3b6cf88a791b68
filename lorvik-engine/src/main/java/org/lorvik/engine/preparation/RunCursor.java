package org.lorvik.engine.preparation;

import java.io.IOException;
import java.util.stream.LongStream;
import org.lorvik.engine.graph.Sections;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.engine.proto.SortedRun;
import org.lorvik.storage.Storage;

/** Reads the records of a key range from one run, a window of whole blocks at a time. */
final class RunCursor implements AutoCloseable {
  private static final long[] BYTE_MASKS =
      LongStream.rangeClosed(0, 8).map(count -> count == 8 ? -1 : (1L << 8 * count) - 1).toArray();

  private final Storage storage;
  private final SortedRun run;
  private final boolean weighted;
  private final int firstBlock;
  private final long[] firstKeys;
  private final long[] offsets;
  private final int[] checksums;
  private final NativeBuffer window;
  private int nextBlock;
  private int windowEndBlock;
  private long address;
  private long blockEndAddress;
  private boolean hasRecord = true;
  private long key;
  private long value;
  private long weightBits = RecordSink.UNIT_WEIGHT;

  /** Selects the blocks that may hold keys in a range. Call {@link #readNextRecord} first. */
  RunCursor(Storage storage, SortedRun run, long minKey, long maxKey, long windowBytes)
      throws IOException {
    this.storage = storage;
    this.run = run;
    weighted = run.getWeighted();
    try (NativeBuffer section =
        Sections.readSection(
            storage::readImmutableRange,
            run.getLocation(),
            run.getIndexOffset(),
            run.getIndexLength(),
            SectionKind.RUN_INDEX,
            0,
            run.getIndexChecksum())) {
      long index = Sections.getPayloadAddress(section.getAddress());
      int first = 0;
      while (first + 1 < run.getBlockCount() && getIndexField(index, first + 1, 0) < minKey) {
        first++;
      }
      int end = first;
      while (end < run.getBlockCount() && getIndexField(index, end, 0) <= maxKey) {
        end++;
      }
      firstBlock = first;
      firstKeys = new long[end - first];
      checksums = new int[end - first];
      offsets = new long[end - first + 1];
      offsets[0] = first == 0 ? 0 : getIndexField(index, first - 1, 1);
      for (int block = 0; block < firstKeys.length; block++) {
        firstKeys[block] = getIndexField(index, first + block, 0);
        offsets[block + 1] = getIndexField(index, first + block, 1);
        checksums[block] = (int) getIndexField(index, first + block, 2);
        windowBytes = Math.max(windowBytes, offsets[block + 1] - offsets[block]);
      }
    }
    window = NativeBuffer.allocate(Math.min(windowBytes, offsets[firstKeys.length] - offsets[0]));
  }

  static int compareRecords(RunCursor left, RunCursor right) {
    if (left.key != right.key) {
      return Long.compare(left.key, right.key);
    }
    return left.value != right.value
        ? Long.compare(left.value, right.value)
        : Long.compare(left.weightBits, right.weightBits);
  }

  boolean hasRecordUpTo(long maxKey) {
    return hasRecord && key <= maxKey;
  }

  /** Passes the current record to {@code sink} and advances. */
  void transferRecord(RecordSink sink) throws IOException {
    sink.addRecord(key, value, weightBits);
    readNextRecord();
  }

  void readNextRecord() throws IOException {
    if (address == blockEndAddress && !startNextBlock()) {
      hasRecord = false;
      return;
    }
    long position = address;
    int control = NativeMemory.getByte(position, 0) & 255;
    int keyCode = control >>> 4;
    int keyBytes = Math.max(0, keyCode - RunFiles.MAX_INLINE_KEY_DELTA);
    key += readBytes(position + 1, keyBytes) | (keyBytes == 0 ? keyCode : 0);
    long valueCode = readBytes(position + 1 + keyBytes, control & 15);
    value += (valueCode >>> 1) ^ -(valueCode & 1);
    position += 1 + keyBytes + (control & 15);
    if (weighted) {
      int weightBytes = NativeMemory.getByte(position, 0);
      weightBits = Long.reverseBytes(readBytes(position + 1, weightBytes));
      position += 1 + weightBytes;
    }
    address = position;
  }

  @Override
  public void close() {
    window.close();
  }

  private boolean startNextBlock() throws IOException {
    if (nextBlock == firstKeys.length) {
      return false;
    }
    if (nextBlock == windowEndBlock) {
      while (windowEndBlock < firstKeys.length
          && offsets[windowEndBlock + 1] - offsets[nextBlock] <= window.getSize()) {
        windowEndBlock++;
      }
      Sections.readRange(
          storage::readImmutableRange,
          run.getLocation(),
          offsets[nextBlock],
          window.getSegment().asSlice(0, offsets[windowEndBlock] - offsets[nextBlock]));
      blockEndAddress = window.getAddress();
    }
    long length = offsets[nextBlock + 1] - offsets[nextBlock];
    Sections.verifySection(
        run.getLocation(),
        NativeMemory.getSegment(blockEndAddress, length),
        SectionKind.RUN_BLOCK,
        firstBlock + nextBlock,
        checksums[nextBlock]);
    address = Sections.getPayloadAddress(blockEndAddress);
    blockEndAddress += length;
    key = firstKeys[nextBlock++];
    value = 0;
    return true;
  }

  private static long readBytes(long address, int byteCount) {
    return NativeMemory.getLong(address, 0) & BYTE_MASKS[byteCount];
  }

  private static long getIndexField(long indexAddress, int block, int field) {
    return NativeMemory.getLong(indexAddress, (long) block * RunFiles.INDEX_FIELD_COUNT + field);
  }
}
