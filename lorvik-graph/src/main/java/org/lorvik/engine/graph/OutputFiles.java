package org.lorvik.engine.graph;

import java.util.stream.IntStream;

/** Groups consecutive id ranges into a job's output files, by the graph alone. */
public final class OutputFiles {
  // A worker has about 100 partitions, so it owns most of the rows that it writes.
  private static final int MAX_RANGES_PER_FILE = 16;
  private static final long MAX_ROWS_PER_FILE = 1 << 20;

  private final IdMap idMap;
  private final int[] firstRanges;

  public OutputFiles(IdMap idMap) {
    this.idMap = idMap;
    this.firstRanges = computeFirstRanges(idMap.getFirstRanks());
  }

  public int getFileCount() {
    return firstRanges.length - 1;
  }

  /** Returns a file's first id range, or the range count for the file count. */
  public int getFirstRange(int file) {
    return firstRanges[file];
  }

  /** Returns the lower bound of a file's ids. */
  public long getFirstId(int file) {
    return idMap.getFirstIds()[firstRanges[file]];
  }

  /** Returns the file of an id of the graph. */
  public int findFile(long id) {
    int low = 0;
    for (int high = getFileCount() - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (getFirstId(middle) <= id) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** Returns the number of rows before {@code file}, which may be the file count. */
  public long getFirstRank(int file) {
    return idMap.getFirstRanks()[firstRanges[file]];
  }

  public long getRowCount(int file) {
    return getFirstRank(file + 1) - getFirstRank(file);
  }

  /**
   * Returns each file's first range, which is not empty, followed by the range count. A range is
   * never split.
   */
  static int[] computeFirstRanges(long[] firstRanks) {
    int rangeCount = firstRanks.length - 1;
    IntStream.Builder firstRanges = IntStream.builder();
    int rangesPerFile = Math.min(MAX_RANGES_PER_FILE, (int) Math.sqrt(rangeCount));
    int first = -rangesPerFile;
    for (int range = 0; range < rangeCount; range++) {
      long endRank = firstRanks[range + 1];
      if (endRank > firstRanks[range]
          && (range - first >= rangesPerFile || endRank - firstRanks[first] > MAX_ROWS_PER_FILE)) {
        first = range;
        firstRanges.add(first);
      }
    }
    return firstRanges.add(rangeCount).build().toArray();
  }
}
