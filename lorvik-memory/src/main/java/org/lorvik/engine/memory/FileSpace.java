package org.lorvik.engine.memory;

import java.util.BitSet;

/**
 * Tracks the disk space of a file in <i>granules</i>. One is <i>idle</i> if no extent has used it
 * since the last {@link #markIdleGranules}, and a <i>hole</i> if the file system has it back. Not
 * thread-safe.
 */
final class FileSpace {
  static final long GRANULE_BYTES = 1 << 20;

  private final BitSet idleGranules = new BitSet();
  private final BitSet holes = new BitSet();
  private long holeBytes;
  // The largest end of any copy.
  private long fileBytes;

  long getOccupiedBytes() {
    return fileBytes - holeBytes;
  }

  /** Returns how much a write of {@code [start, end)} adds to the occupied bytes. */
  long computeGrowth(long start, long end) {
    return Math.max(0, end - fileBytes) + countHoleBytes(start, end);
  }

  void recordAllocation(long start, long end) {
    idleGranules.clear(roundDown(start), roundUp(end));
  }

  void recordWrite(long start, long end) {
    fileBytes = Math.max(fileBytes, end);
    holeBytes -= countHoleBytes(start, end);
    holes.clear(roundDown(start), roundUp(end));
  }

  /** Returns the offset of the first idle granule, or a negative one if there is none. */
  long findIdleOffset() {
    return idleGranules.nextSetBit(0) * GRANULE_BYTES;
  }

  /** Returns the size of the idle granules from {@code start} on, which then cease to be idle. */
  long takeIdleBytes(long start, long maxSize) {
    int first = roundDown(start);
    int end = Math.min(idleGranules.nextClearBit(first), roundDown(start + maxSize));
    idleGranules.clear(first, end);
    return (end - first) * GRANULE_BYTES;
  }

  /** Records that a range of {@link #takeIdleBytes} has become a hole. */
  void recordHole(long start, long size) {
    holes.set(roundDown(start), roundDown(start + size));
    holeBytes += size;
  }

  /** Marks the occupied granules that no extent uses. */
  void markIdleGranules(ExtentAllocator extents) {
    extents.forEachFreeRange(
        fileBytes,
        (start, end) -> {
          if (roundUp(start) < roundDown(end)) {
            idleGranules.set(roundUp(start), roundDown(end));
          }
        });
    idleGranules.andNot(holes);
  }

  private long countHoleBytes(long start, long end) {
    return holeBytes == 0
        ? 0
        : holes.get(roundDown(start), roundUp(end)).cardinality() * GRANULE_BYTES;
  }

  private static int roundDown(long offset) {
    return Math.toIntExact(offset / GRANULE_BYTES);
  }

  private static int roundUp(long offset) {
    return roundDown(offset + GRANULE_BYTES - 1);
  }
}
