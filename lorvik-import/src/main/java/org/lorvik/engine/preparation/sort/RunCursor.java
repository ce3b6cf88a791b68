package org.lorvik.engine.preparation.sort;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.lorvik.engine.graph.Sections;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.engine.proto.SortedRun;
import org.lorvik.storage.FileRange;
import org.lorvik.storage.Storage;

/** Reads the records of a key range from one run, a window of whole blocks at a time. */
final class RunCursor implements AutoCloseable {
  private final Storage storage;
  private final SortedRun run;
  private final int firstBlock;
  private final long[] offsets;
  private final long[] firstKeys;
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

  /** Call {@link #seekKey} first. The window holds at least one block. */
  RunCursor(BufferManager manager, Storage storage, BlockRange blocks, long windowBytes) {
    this.storage = storage;
    run = blocks.run;
    firstBlock = blocks.firstBlock;
    offsets = blocks.offsets;
    firstKeys = blocks.firstKeys;
    checksums = blocks.checksums;
    window = manager.allocateBuffer(Math.max(windowBytes, blocks.getMaxBlockBytes()));
    frameEndAddress = window.getAddress();
    blockEndAddress = frameEndAddress;
  }

  /**
   * Returns whether the window lacks a block with keys up to {@code maxKey}, and is half consumed.
   */
  boolean shouldAdvanceWindow(long maxKey) {
    return windowEndBlock < checksums.length
        && firstKeys[windowEndBlock] <= maxKey
        && getUnreadBytes()
                + Math.max(
                    window.getSize() / 2, offsets[windowEndBlock + 1] - offsets[windowEndBlock])
            <= window.getSize();
  }

  /** Moves the unread bytes to the window's start, and returns the read that must fill the rest. */
  FileRange advanceWindow() {
    long unreadBytes = getUnreadBytes();
    long consumedBytes = frameEndAddress - window.getAddress();
    MemorySegment.copy(window.getSegment(), consumedBytes, window.getSegment(), 0, unreadBytes);
    frameEndAddress -= consumedBytes;
    blockEndAddress -= consumedBytes;
    long startOffset = offsets[windowEndBlock];
    while (windowEndBlock < checksums.length
        && unreadBytes + offsets[windowEndBlock + 1] - startOffset <= window.getSize()) {
      windowEndBlock++;
    }
    return new FileRange(
        run.getLocation(),
        startOffset,
        window.getSegment().asSlice(unreadBytes, offsets[windowEndBlock] - startOffset));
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

  private long getUnreadBytes() {
    return blockEndAddress - frameEndAddress + offsets[windowEndBlock] - offsets[nextBlock];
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
      BlockRange.readRanges(storage, List.of(advanceWindow()));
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
}
