package org.lorvik.engine.preparation.sort;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.graph.SectionBuilder;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.engine.proto.SortedRun;
import org.lorvik.engine.proto.SortedRunOrBuilder;
import org.lorvik.storage.Durability;
import org.lorvik.storage.StorageOutput;

/**
 * Writes the file of a sorted run, which {@link RunCursor} reads.
 *
 * <p>A block is a sequence of frames. A frame is a uint16 record count and a {@link PackedColumn}
 * each for the keys, values and weights. The index holds three int64 per block: first key, offset,
 * and size << 32 | checksum. It is divided into pages, whose first keys and checksums are in the
 * {@link SortedRun}.
 *
 * <p>A run whose records are not sorted can only be read whole.
 */
public final class RunWriter implements BatchSink, RowSink, AutoCloseable {
  static final long INDEX_ENTRY_BYTES = 3 * Long.BYTES;

  private static final int MIN_REMOTE_BLOCK_BYTES = 2 << 10;
  private static final int MAX_BLOCK_BYTES = 16 << 10;
  private static final int MAX_PAGE_COUNT = 48;
  private static final int MIN_BLOCKS_PER_PAGE = 128;

  private final StorageOutput output;
  private final SectionBuilder block;
  private final SectionBuilder index;
  private final int minBlockBytes;
  private final int maxBlockBytes;
  private final int readerCount;
  private final int frameCapacity;
  private final boolean isShuffled;
  private final SortedRun.Builder run = SortedRun.newBuilder().setMinKey(Long.MAX_VALUE);
  private final ColumnEncoder[] encoders = new ColumnEncoder[3];
  private final RowBatch frame = new RowBatch(PackedColumn.MAX_VALUE_COUNT);
  private boolean isBlockStarted;

  /** Starts a run whose blocks suit a sort buffer of {@code memoryBytes}. */
  public RunWriter(SortContext task, long memoryBytes) throws IOException {
    this(task, memoryBytes, /* isShuffled= */ true);
  }

  private RunWriter(SortContext task, long memoryBytes, boolean isShuffled) throws IOException {
    this.isShuffled = isShuffled;
    boolean isRemote = isShuffled && task.getRequestConcurrency() > 1;
    Arrays.setAll(encoders, _ -> new ColumnEncoder(isRemote));
    run.setLocation(task.createRunLocation()).setTaskIndex(task.getTaskIndex());
    output = task.getStorage().createFile(run.getLocation(), Durability.TEMPORARY);
    maxBlockBytes = Math.min(MAX_BLOCK_BYTES, RecordSorter.getBlockBytes(memoryBytes));
    minBlockBytes = isRemote ? Math.min(MIN_REMOTE_BLOCK_BYTES, maxBlockBytes) : maxBlockBytes;
    // The next stage usually has as many tasks as this one.
    readerCount = Math.max(1, task.getTaskCount());
    frameCapacity = getFrameCapacity(memoryBytes);
    block = new SectionBuilder(task.getBufferManager());
    index = new SectionBuilder(task.getBufferManager());
  }

  /**
   * Starts a run that normally crosses no network, so that its values are only bit-packed from 0.
   */
  public static RunWriter createForLocalReader(SortContext task, long memoryBytes)
      throws IOException {
    return new RunWriter(task, memoryBytes, /* isShuffled= */ false);
  }

  /** Returns the most records in a frame of a run for a sort buffer of {@code memoryBytes}. */
  public static int getFrameCapacity(long memoryBytes) {
    return Math.min(
        PackedColumn.MAX_VALUE_COUNT, RecordSorter.getBlockBytes(memoryBytes) / Long.BYTES);
  }

  /** Writes {@code records}, which are not empty. */
  public static SortedRun writeRun(SortContext task, long memoryBytes, RecordSource records)
      throws IOException {
    try (RunWriter writer = new RunWriter(task, memoryBytes)) {
      records.scanBatches(writer);
      return writer.commitRun();
    }
  }

  static int getBlocksPerPage(SortedRunOrBuilder run) {
    return Math.max(MIN_BLOCKS_PER_PAGE, Math.ceilDiv(run.getBlockCount(), MAX_PAGE_COUNT));
  }

  /** Divides index entries that start with a page's first entry. */
  static List<MemorySegment> splitPages(SortedRunOrBuilder run, MemorySegment entries) {
    long pageBytes = getBlocksPerPage(run) * INDEX_ENTRY_BYTES;
    List<MemorySegment> pages = new ArrayList<>();
    for (long offset = 0; offset < entries.byteSize(); offset += pageBytes) {
      pages.add(entries.asSlice(offset, Math.min(pageBytes, entries.byteSize() - offset)));
    }
    return pages;
  }

  /** Declares that a frame without repeated values says little about the next one. */
  public void expectRepetitions() {
    encoders[1].expectRepetitions();
  }

  public SortedRun commitRun() throws IOException {
    finishBlock();
    long indexBytes = run.getBlockCount() * INDEX_ENTRY_BYTES;
    MemorySegment entries = NativeMemory.getSegment(index.reserveBytes(0) - indexBytes, indexBytes);
    for (MemorySegment page : splitPages(run, entries)) {
      run.addPageFirstKeys(page.get(ValueLayout.JAVA_LONG_UNALIGNED, 0))
          .addPageChecksums(NativeMemory.computeChecksum(page));
    }
    output.write(entries);
    output.commit();
    return run.build();
  }

  @Override
  public void close() throws IOException {
    block.close();
    index.close();
    output.close();
  }

  /** Leaves {@code batch} unchanged. */
  @Override
  public void addBatch(RecordBatch batch) throws IOException {
    boolean isWeighted = batch.isWeighted();
    for (int start = 0; start < batch.count; start += frameCapacity) {
      frame.setRecords(batch, start, Math.min(batch.count, start + frameCapacity), isWeighted);
      addFrame(frame, null);
    }
  }

  /** Leaves {@code rows} unchanged. */
  @Override
  public void addRows(RowBatch rows) throws IOException {
    if (rows.count <= frameCapacity) {
      addFrame(rows, null);
      return;
    }
    for (int start = 0, row = 0; start < rows.count; start += frameCapacity) {
      int end = Math.min(rows.count, start + frameCapacity);
      row = rows.findRow(row, start);
      frame.setRows(rows, row, rows.findRow(row, end - 1) + 1, start, end);
      addFrame(frame, null);
    }
  }

  /** Writes {@code rows} as one frame. {@code encodedValues}, if any, replace their values. */
  void addFrame(RowBatch rows, @Nullable RowDeltas encodedValues) throws IOException {
    run.setMinKey(Math.min(run.getMinKey(), rows.keys[0])).setMaxKey(rows.keys[rows.rowCount - 1]);
    if (!isBlockStarted) {
      isBlockStarted = true;
      index.appendBytes(rows.keys[0], Long.BYTES);
    }
    block.appendBytes(rows.count, Character.BYTES);
    encoders[0].appendKeys(rows, block);
    if (encodedValues != null) {
      encodedValues.appendColumn(block);
    } else if (isShuffled) {
      encoders[1].appendValues(rows, block);
    } else {
      ColumnEncoder.appendUnsignedValues(rows, block);
    }
    if (rows.isWeighted) {
      run.setWeighted(run.getWeighted() || RecordBatch.hasWeights(rows.weights, rows.count));
      encoders[2].appendColumn(rows.weights, rows.count, block);
    } else {
      ColumnEncoder.appendHeader(RecordSink.UNIT_WEIGHT, 0, 0, block);
    }
    if (block.getSize() >= getBlockBytes()) {
      finishBlock();
    }
  }

  /**
   * Readers fetch whole blocks, so a block has at most half of a reader's share of the bytes so
   * far.
   */
  private long getBlockBytes() {
    return Math.clamp(run.getIndexOffset() / readerCount / 2, minBlockBytes, maxBlockBytes);
  }

  private void finishBlock() throws IOException {
    if (isBlockStarted) {
      isBlockStarted = false;
      long size = block.getSize();
      index.appendBytes(run.getIndexOffset(), Long.BYTES);
      index.appendBytes(
          block.writeSection(output, SectionKind.RUN_BLOCK, run.getBlockCount()), Integer.BYTES);
      index.appendBytes(size, Integer.BYTES);
      run.setIndexOffset(run.getIndexOffset() + size);
      run.setBlockCount(run.getBlockCount() + 1);
    }
  }
}
