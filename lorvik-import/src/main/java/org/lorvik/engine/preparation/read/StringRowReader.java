package org.lorvik.engine.preparation.read;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.graph.BlockCompression;
import org.lorvik.engine.graph.Sections;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.preparation.ids.StringMerger;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.proto.StringRowRun;
import org.lorvik.storage.CorruptFileException;

/**
 * Reads the blocks of {@link StringRowWriter} whose first source is in the task's range, in the
 * order of those sources. Each run is read in windows of consecutive blocks, which are fetched in
 * the order of their use.
 */
public final class StringRowReader implements AutoCloseable {
  private static final long MAX_WINDOW_BYTES = 480 << 10;
  private static final int MAX_PREFETCH_COUNT = 16;
  private static final long MAX_SORTED_BYTES = 32 << 20;

  private static final class Window {
    final String location;
    final long offset;
    int size;
    @Nullable NativeBuffer buffer;
    CompletableFuture<Void> completion = CompletableFuture.completedFuture(null);

    Window(String location, long offset) {
      this.location = location;
      this.offset = offset;
    }
  }

  private record Block(Window window, int start, int size) {}

  private final PreparationTask task;
  private final StringRowBuffer rows;
  private final List<Window> windows = new ArrayList<>();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private byte[] blockBytes = new byte[0];
  private byte[] rowBytes = new byte[0];

  public StringRowReader(PreparationTask task) {
    this.task = task;
    rows =
        new StringRowBuffer(
            task.getBufferManager(), Math.min(MAX_SORTED_BYTES, task.getMemoryBytes(2)));
  }

  /** Sorts the rows of consecutive blocks, so that similar rows reach {@code sink} together. */
  public void readRows(StringRowBuffer.RowSink sink) throws IOException {
    int prefetchCount = Math.min(MAX_PREFETCH_COUNT, task.getRequestConcurrency() - 1);
    int usedWindowCount = 0;
    int fetchedWindowCount = 0;
    for (Block block : listBlocks()) {
      task.checkCancellation();
      usedWindowCount += block.start() == 0 ? 1 : 0;
      while (fetchedWindowCount < Math.min(windows.size(), usedWindowCount + prefetchCount)) {
        fetchWindow(
            windows.get(fetchedWindowCount++), prefetchCount > 0 ? executor : Runnable::run);
      }
      int size = loadBlock(block);
      rows.addRows(rowBytes, size);
      if (rows.isFull()) {
        rows.flushRows(sink);
      }
    }
    rows.flushRows(sink);
  }

  @Override
  public void close() {
    executor.close();
    rows.close();
    windows.forEach(StringRowReader::freeWindow);
  }

  private List<Block> listBlocks() throws IOException {
    List<StringRowRun> runs = task.getState().getStringRowRunsList();
    long windowBytes =
        Math.min(MAX_WINDOW_BYTES, task.getMemoryBytes(3) / (runs.size() + MAX_PREFETCH_COUNT));
    @Nullable Window[] windowsByRun = new Window[runs.size()];
    List<Block> blocks = new ArrayList<>();
    new StringMerger(task, task.getTaskIndex(), task.getTaskIndex() + 1)
        .mergeFiles(
            runs.stream().map(StringRowRun::getIndex).toList(),
            (run, cursor) -> {
              int size = (int) cursor.getNumber() & ((1 << StringRowWriter.BLOCK_SIZE_BITS) - 1);
              Window window = windowsByRun[run];
              if (window == null || window.size + size > windowBytes) {
                window =
                    new Window(
                        runs.get(run).getLocation(),
                        cursor.getNumber() >>> StringRowWriter.BLOCK_SIZE_BITS);
                windowsByRun[run] = window;
                windows.add(window);
              }
              blocks.add(new Block(window, window.size, size));
              window.size += size;
            });
    return blocks;
  }

  private void fetchWindow(Window window, Executor fetcher) {
    NativeBuffer buffer = task.getBufferManager().allocateBuffer(window.size);
    window.buffer = buffer;
    window.completion =
        CompletableFuture.runAsync(
            () -> {
              try {
                Sections.readRange(
                    task.getStorage()::readImmutableRange,
                    window.location,
                    window.offset,
                    buffer.getSegment());
              } catch (IOException exception) {
                throw new UncheckedIOException(exception);
              }
            },
            fetcher);
  }

  private static void freeWindow(Window window) {
    if (window.buffer != null) {
      window.buffer.close();
      window.buffer = null;
    }
  }

  /** Verifies a block, copies its rows to {@code rowBytes}, and returns their size. */
  private int loadBlock(Block block) throws CorruptFileException {
    Window window = block.window();
    try {
      window.completion.join();
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
    }
    if (block.size() > blockBytes.length) {
      blockBytes = new byte[2 * block.size()];
    }
    MemorySegment.copy(
        Objects.requireNonNull(window.buffer).getSegment(),
        ValueLayout.JAVA_BYTE,
        block.start(),
        blockBytes,
        0,
        block.size());
    if (block.start() + block.size() == window.size) {
      freeWindow(window);
    }
    int size = block.size() - Integer.BYTES;
    int checksum = NativeMemory.computeChecksum(MemorySegment.ofArray(blockBytes).asSlice(0, size));
    if (checksum != (int) EncodedRow.INTS.get(blockBytes, size)) {
      throw new CorruptFileException(
          window.location, "checksum mismatch at offset " + (window.offset + block.start()));
    }
    int storedSize = size - Integer.BYTES;
    int rowSize = (int) EncodedRow.INTS.get(blockBytes, storedSize);
    rowBytes = BlockCompression.decompressBlock(blockBytes, 0, storedSize, rowSize, rowBytes);
    return rowSize;
  }
}
