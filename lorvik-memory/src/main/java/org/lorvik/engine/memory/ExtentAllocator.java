package org.lorvik.engine.memory;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Allocates ranges of a file by best fit, and merges adjacent free ones. Not thread-safe. */
final class ExtentAllocator {
  interface RangeConsumer {
    void acceptRange(long start, long end);
  }

  private record Extent(long offset, long size) {}

  private final NavigableSet<Extent> freeByOffset =
      new TreeSet<>(Comparator.comparingLong(Extent::offset));
  private final NavigableSet<Extent> freeBySize =
      new TreeSet<>(Comparator.comparingLong(Extent::size).thenComparingLong(Extent::offset));
  private long endOffset;

  /** Returns the end of the last allocated range. */
  long getEndOffset() {
    return endOffset;
  }

  /**
   * Returns the offset of a range of {@code size} bytes, which must be positive. It ends after
   * {@code limitOffset} only if no free range before that fits.
   */
  long allocateExtent(long size, long limitOffset) {
    Extent extent = findFreeExtent(size, limitOffset);
    if (extent == null) {
      endOffset += size;
      return endOffset - size;
    }
    removeExtent(extent);
    if (extent.size > size) {
      addExtent(new Extent(extent.offset + size, extent.size - size));
    }
    return extent.offset;
  }

  void freeExtent(long offset, long size) {
    long start = offset;
    long end = offset + size;
    Extent previous = freeByOffset.lower(new Extent(offset, 0));
    if (previous != null && previous.offset + previous.size == start) {
      removeExtent(previous);
      start = previous.offset;
    }
    Extent next = freeByOffset.higher(new Extent(offset, 0));
    if (next != null && next.offset == end) {
      removeExtent(next);
      end += next.size;
    }
    if (end == endOffset) {
      endOffset = start;
    } else {
      addExtent(new Extent(start, end - start));
    }
  }

  /** Passes the parts of the free ranges that are below {@code limitOffset}, which may be empty. */
  void forEachFreeRange(long limitOffset, RangeConsumer consumer) {
    for (Extent extent : freeByOffset) {
      consumer.acceptRange(extent.offset, Math.min(extent.offset + extent.size, limitOffset));
    }
    consumer.acceptRange(endOffset, limitOffset);
  }

  private @Nullable Extent findFreeExtent(long size, long limitOffset) {
    Extent minExtent = new Extent(0, size);
    for (Extent extent : freeBySize.tailSet(minExtent, /* inclusive= */ true)) {
      if (extent.offset + size <= limitOffset) {
        return extent;
      }
    }
    return freeBySize.ceiling(minExtent);
  }

  private void addExtent(Extent extent) {
    freeByOffset.add(extent);
    freeBySize.add(extent);
  }

  private void removeExtent(Extent extent) {
    freeByOffset.remove(extent);
    freeBySize.remove(extent);
  }
}
