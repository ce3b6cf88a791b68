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
  private int nextBlock;
  private int windowEndBlock;
  private long frameEndAddress;
  private long blockEndAddress;
  private RowBatch frame = new RowBatch(0);

  // The next record of the frame, and its row.
  private int position;
  private int row;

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
    int order = Long.compare(left.frame.keys[left.row], right.frame.keys[right.row]);
    if (order == 0) {
      order = Long.compare(left.frame.values[left.position], right.frame.values[right.position]);
    }
    return order != 0
        ? order
        : Long.compare(left.frame.getWeight(left.position), right.frame.getWeight(right.position));
  }

  /** Moves to the first record whose key is at least {@code minKey}. */
  void seekKey(long minKey) throws IOException {
    moveToRecord(0, 0);
    while (position < frame.count && frame.keys[row] < minKey) {
      int endRow = findEndRow(minKey - 1);
      moveToRecord(endRow, frame.ends[endRow - 1]);
    }
  }

  boolean hasRecordUpTo(long maxKey) {
    return position < frame.count && frame.keys[row] <= maxKey;
  }

  /** Moves the current record to {@code batch}. */
  void transferRecord(RecordBatch batch, BatchSink sink) throws IOException {
    batch.addRecord(frame.keys[row], frame.values[position], frame.getWeight(position), sink);
    moveToRecord(position + 1 == frame.ends[row] ? row + 1 : row, position + 1);
  }

  /**
   * Appends the frame's remaining records up to {@code maxKey} to {@code batch}, which has room for
   * a frame.
   */
  void transferRecords(long maxKey, RecordBatch batch) throws IOException {
    int endRow = findEndRow(maxKey);
    frame.appendRecords(row, position, frame.ends[endRow - 1], batch);
    moveToRecord(endRow, frame.ends[endRow - 1]);
  }

  /**
   * Replaces the contents of {@code rows} by the frame's remaining records up to {@code maxKey}.
   */
  void transferRows(long maxKey, RowBatch rows) throws IOException {
    int endRow = findEndRow(maxKey);
    rows.setRows(frame, row, endRow, position, frame.ends[endRow - 1]);
    moveToRecord(endRow, frame.ends[endRow - 1]);
  }

  @Override
  public void close() {
    window.close();
  }

  /** Returns the frame's first later row with a key above {@code maxKey}, or its row count. */
  private int findEndRow(long maxKey) {
    int low = row + 1;
    for (int high = frame.rowCount, middle = high - 1; low < high; middle = (low + high) >>> 1) {
      if (frame.keys[middle] <= maxKey) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private void moveToRecord(int newRow, int newPosition) throws IOException {
    row = newRow;
    position = newPosition;
    if (position == frame.count && (frameEndAddress != blockEndAddress || startNextBlock())) {
      readFrame();
    }
  }

  private void readFrame() {
    int count = NativeMemory.getUnsignedShort(frameEndAddress, 0);
    if (count > frame.values.length) {
      frame = new RowBatch(Math.min(2 * count, PackedColumn.MAX_VALUE_COUNT));
    }
    frame.count = count;
    frameEndAddress = PackedColumn.decodeFrame(frameEndAddress + Character.BYTES, frame);
    if (run.getValueBase() != 0) {
      PackedColumn.addBase(frame.values, count, run.getValueBase(), 0);
    }
    row = 0;
    position = 0;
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
