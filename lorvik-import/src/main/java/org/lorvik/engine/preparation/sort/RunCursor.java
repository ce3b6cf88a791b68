package org.lorvik.engine.preparation.sort;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import org.lorvik.engine.graph.Sections;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.engine.proto.SortedRun;
import org.lorvik.storage.CorruptFileException;
import org.lorvik.storage.Storage;

/** Reads the records of a key range from one run, a window of whole blocks at a time. */
final class RunCursor implements AutoCloseable {
  private final BufferManager manager;
  private final Storage storage;
  private final SortedRun run;
  private final int firstBlock;
  private final long[] offsets;
  private final int[] checksums;
  private final NativeBuffer window;
  private final PackedColumn keys = new PackedColumn();
  private final PackedColumn values = new PackedColumn();
  private final PackedColumn weights = new PackedColumn();
  private final PackedColumn[] columns = {keys, values, weights};
  private int nextBlock;
  private int windowEndBlock;
  private long frameEndAddress;
  private long blockEndAddress;
  private int frameRecordCount;
  private int position;
  // The key at the position, if that is within the frame.
  private long key;

  /** Selects the blocks that may hold keys in a range. Call {@link #seekKey} first. */
  RunCursor(
      BufferManager manager,
      Storage storage,
      SortedRun run,
      long minKey,
      long maxKey,
      long windowBytes)
      throws IOException {
    this.manager = manager;
    this.storage = storage;
    this.run = run;
    int firstPage =
        Math.max(
            0,
            (int) run.getPageFirstKeysList().stream().filter(first -> first < minKey).count() - 1);
    int endPage =
        (int) run.getPageFirstKeysList().stream().filter(first -> first <= maxKey).count();
    try (NativeBuffer entries = readPages(firstPage, endPage)) {
      long index = entries.getAddress();
      long entryCount = entries.getSize() / RunWriter.INDEX_ENTRY_BYTES;
      int first = 0;
      while (first + 1 < entryCount && getIndexField(index, first + 1, 0) < minKey) {
        first++;
      }
      int end = first;
      while (end < entryCount && getIndexField(index, end, 0) <= maxKey) {
        end++;
      }
      firstBlock = firstPage * RunWriter.getBlocksPerPage(run) + first;
      checksums = new int[end - first];
      offsets = new long[end - first + 1];
      offsets[0] = getIndexField(index, first, 1);
      for (int block = 0; block < checksums.length; block++) {
        long sizeAndChecksum = getIndexField(index, first + block, 2);
        offsets[block + 1] = offsets[block] + (sizeAndChecksum >>> Integer.SIZE);
        checksums[block] = (int) sizeAndChecksum;
        windowBytes = Math.max(windowBytes, offsets[block + 1] - offsets[block]);
      }
    }
    window = manager.allocateBuffer(Math.min(windowBytes, offsets[checksums.length] - offsets[0]));
  }

  static int compareRecords(RunCursor left, RunCursor right) {
    if (left.key != right.key) {
      return Long.compare(left.key, right.key);
    }
    int order =
        Long.compare(left.values.getValue(left.position), right.values.getValue(right.position));
    return order != 0
        ? order
        : Long.compare(
            left.weights.getValue(left.position), right.weights.getValue(right.position));
  }

  /** Moves to the first record whose key is at least {@code minKey}. */
  void seekKey(long minKey) throws IOException {
    moveToPosition(0);
    while (position < frameRecordCount && key < minKey) {
      moveToPosition(findEndPosition(minKey - 1, frameRecordCount));
    }
  }

  boolean hasRecordUpTo(long maxKey) {
    return position < frameRecordCount && key <= maxKey;
  }

  /** Moves the current record to {@code batch}. */
  void transferRecord(RecordBatch batch, BatchSink sink) throws IOException {
    batch.addRecord(key, values.getValue(position), weights.getValue(position), sink);
    moveToPosition(position + 1);
  }

  /** Moves the current record, and some later ones up to {@code maxKey}, to {@code batch}. */
  void transferRecords(long maxKey, RecordBatch batch) throws IOException {
    int start = batch.count;
    int endPosition =
        findEndPosition(
            maxKey, Math.min(frameRecordCount, position + RecordBatch.CAPACITY - start));
    batch.count += endPosition - position;
    long[][] targets = {batch.keys, batch.values, batch.weights};
    for (int column = 0; column < columns.length; column++) {
      columns[column].getValues(position, targets[column], start, batch.count);
    }
    moveToPosition(endPosition);
  }

  @Override
  public void close() {
    window.close();
  }

  /** Returns the first position with a key above {@code maxKey}, but at most {@code limit}. */
  private int findEndPosition(long maxKey, int limit) {
    int low = position + 1;
    for (int high = limit, middle = limit - 1; low < high; middle = (low + high) >>> 1) {
      if (keys.getValue(middle) <= maxKey) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private void moveToPosition(int newPosition) throws IOException {
    position = newPosition;
    if (position == frameRecordCount) {
      if (frameEndAddress == blockEndAddress && !startNextBlock()) {
        return;
      }
      position = 0;
      frameRecordCount = NativeMemory.getUnsignedShort(frameEndAddress, 0);
      frameEndAddress += Character.BYTES;
      for (PackedColumn column : columns) {
        frameEndAddress = column.decodeColumn(frameEndAddress, frameRecordCount, keys);
      }
      if (run.getValueBase() != 0) {
        values.addToValues(frameRecordCount, run.getValueBase());
      }
    }
    key = keys.getValue(position);
  }

  private boolean startNextBlock() throws IOException {
    if (nextBlock == checksums.length) {
      return false;
    }
    if (nextBlock == windowEndBlock) {
      while (windowEndBlock < checksums.length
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
    frameEndAddress = Sections.getPayloadAddress(blockEndAddress);
    blockEndAddress += length;
    nextBlock++;
    return true;
  }

  private NativeBuffer readPages(int firstPage, int endPage) throws IOException {
    long pageBytes = RunWriter.getBlocksPerPage(run) * RunWriter.INDEX_ENTRY_BYTES;
    long endOffset =
        Math.min(endPage * pageBytes, run.getBlockCount() * RunWriter.INDEX_ENTRY_BYTES);
    NativeBuffer entries = manager.allocateBuffer(endOffset - firstPage * pageBytes);
    try {
      Sections.readRange(
          storage::readImmutableRange,
          run.getLocation(),
          run.getIndexOffset() + firstPage * pageBytes,
          entries.getSegment());
      int pageIndex = firstPage;
      for (MemorySegment page : RunWriter.splitPages(run, entries.getSegment())) {
        if (NativeMemory.computeChecksum(page) != run.getPageChecksums(pageIndex++)) {
          throw new CorruptFileException(run.getLocation(), "checksum mismatch in the index");
        }
      }
      return entries;
    } catch (IOException | RuntimeException exception) {
      entries.close();
      throw exception;
    }
  }

  private static long getIndexField(long indexAddress, int block, int field) {
    return NativeMemory.getLong(indexAddress + block * RunWriter.INDEX_ENTRY_BYTES, field);
  }
}
