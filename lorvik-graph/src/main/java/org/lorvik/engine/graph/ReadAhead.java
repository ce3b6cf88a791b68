package org.lorvik.engine.graph;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.IdentityHashMap;
import java.util.function.IntFunction;
import org.lorvik.engine.proto.SectionColumn;

/**
 * Merges one thread's reads of consecutive partitions into few requests. It buffers at most {@link
 * #MAX_WINDOW_BYTES} per column, outside the worker's memory limit.
 */
public final class ReadAhead implements AutoCloseable {
  /** Loads sections of one partition. */
  public interface PartitionLoader {
    void loadPartition(int partition) throws IOException;
  }

  private static final long MAX_WINDOW_BYTES = 2 << 20;

  /** Reading this many unused bytes costs about as much as another request. */
  private static final long MAX_GAP_BYTES = 16 << 10;

  private static final ScopedValue<ReadAhead> CURRENT = ScopedValue.newInstance();

  private record Window(Arena arena, MemorySegment bytes, long offset, int endPartition) {}

  private final IdentityHashMap<SectionColumn, Window> windows = new IdentityHashMap<>();
  private final int endPartition;
  private int currentPartition;

  private ReadAhead(int firstPartition, int endPartition) {
    this.currentPartition = firstPartition;
    this.endPartition = endPartition;
  }

  /** Calls {@code loader} for the partitions {@code [first, end)}, in order. */
  public static void loadPartitions(int first, int end, PartitionLoader loader) throws IOException {
    try (ReadAhead reads = new ReadAhead(first, end)) {
      ScopedValue.where(CURRENT, reads)
          .call(
              () -> {
                for (; reads.currentPartition < end; reads.currentPartition++) {
                  loader.loadPartition(reads.currentPartition);
                }
                return true;
              });
    }
  }

  /**
   * Returns a source for the section of {@code partition} in {@code column}: {@code source}, or
   * within {@link #loadPartitions} a buffer that also has the next partitions' sections.
   */
  static SectionSource openSection(
      SectionSource source, SectionColumn column, IntFunction<SectionRange> ranges, int partition)
      throws IOException {
    if (!CURRENT.isBound() || CURRENT.get().currentPartition != partition) {
      return source;
    }
    ReadAhead reads = CURRENT.get();
    if (!reads.hasWindow(column)) {
      reads.readWindow(source, column, ranges);
    }
    Window window = reads.windows.get(column);
    return window == null
        ? source
        : (_, offset, destination) ->
            destination.copyFrom(
                window.bytes.asSlice(offset - window.offset, destination.byteSize()));
  }

  @Override
  public void close() {
    windows.values().forEach(window -> window.arena.close());
  }

  /** Also frees the column's window if it ends before the current partition. */
  private boolean hasWindow(SectionColumn column) {
    Window window = windows.get(column);
    if (window != null && window.endPartition <= currentPartition) {
      windows.remove(column);
      window.arena.close();
    }
    return windows.containsKey(column);
  }

  @SuppressWarnings("MustBeClosedChecker") // The window owns its arena.
  private void readWindow(
      SectionSource source, SectionColumn column, IntFunction<SectionRange> ranges)
      throws IOException {
    SectionRange first = ranges.apply(currentPartition);
    long endOffset = first.offset();
    int end = currentPartition;
    for (; end < endPartition; end++) {
      SectionRange next = ranges.apply(end);
      if (!next.location().equals(first.location())
          || next.offset() < endOffset
          || next.offset() - endOffset > MAX_GAP_BYTES
          || next.getEndOffset() - first.offset() > MAX_WINDOW_BYTES
          || source.hasLocalCopy(next)) {
        break;
      }
      endOffset = next.getEndOffset();
    }
    if (end - currentPartition < 2) {
      return;
    }
    Arena arena = Arena.ofConfined();
    try {
      MemorySegment bytes = arena.allocate(endOffset - first.offset());
      Sections.readRange(source, first.location(), first.offset(), bytes);
      windows.put(column, new Window(arena, bytes, first.offset(), end));
    } catch (IOException | RuntimeException exception) {
      arena.close();
      throw exception;
    }
  }
}
