package org.lorvik.engine.graph;

import static org.lorvik.engine.memory.NativeMemory.getInt;
import static org.lorvik.engine.memory.NativeMemory.setInt;

import java.util.function.LongUnaryOperator;
import org.lorvik.engine.graph.SlicedRowsEncoder.Rows;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;

/**
 * Finds <i>groups</i> of indexes that several rows have in common, and replaces each by one entry
 * per row and one {@linkplain SlicedRows#getSharedRows shared row}. The result depends only on the
 * rows. See journal/shared-rows.md.
 *
 * <p>It is a partition refinement. All indexes start in group 0. Each long row, by descending
 * length, takes its part of every group: the whole group, or a new one that it splits off if that
 * saves entries. So all members of a group have been taken by the same rows, whose number is the
 * group's <i>depth</i>.
 */
public final class RowFactorizer {
  private static final int MIN_ROW_LENGTH = 12;
  // Longer rows keep their order.
  private static final int MAX_SORTED_LENGTH = 1024;
  // Bounds the memory for a partition with very many ghosts.
  private static final int MAX_INDEX_COUNT = 1 << 20;
  // A shared row costs about as much as this many entries, besides its own.
  private static final int SHARED_ROW_COST = 3;
  private static final int TAKEN_FLAG = Integer.MIN_VALUE;
  private static final int ARRAY_COUNT = 6;

  private final Rows rows;
  private final int firstSharedIndex;
  private final int indexCount;
  // An int32 per index.
  private final long groups;
  // An int32 per group. No group but 0 is ever empty, so there are at most indexCount.
  private final long sizes;
  private final long depths;
  private final long counts;
  // During a row: the group that its part joins, or 0.
  private final long successors;
  private final long list;
  private int groupCount = 1;

  private RowFactorizer(Rows rows, int firstSharedIndex, int indexCount, long zeros) {
    this.rows = rows;
    this.firstSharedIndex = firstSharedIndex;
    this.indexCount = indexCount;
    long arrayBytes = getArrayBytes(indexCount);
    groups = zeros;
    sizes = groups + arrayBytes;
    depths = sizes + arrayBytes;
    counts = depths + arrayBytes;
    successors = counts + arrayBytes;
    list = successors + arrayBytes;
    // Index 0 is in no row, so no row takes all of group 0.
    setInt(sizes, 0, indexCount);
  }

  /**
   * Like {@link SlicedRowsEncoder#encodeRows} for {@link SlicedRows#readFactored}. It overwrites
   * {@code rows}, which have no weights.
   */
  public static void encodeRows(BufferManager manager, Rows rows, LongUnaryOperator allocateZeros) {
    int firstSharedIndex = findMaxIndex(rows) + 1;
    int indexCount = Math.min(firstSharedIndex, MAX_INDEX_COUNT);
    try (NativeBuffer arrays = manager.allocateBuffer(ARRAY_COUNT * getArrayBytes(indexCount));
        NativeBuffer order = manager.allocateBuffer((long) rows.count() * Integer.BYTES)) {
      arrays.getSegment().fill((byte) 0);
      RowFactorizer factorizer =
          new RowFactorizer(rows, firstSharedIndex, indexCount, arrays.getAddress());
      int[] rowCounts = rows.sortByLength(MAX_SORTED_LENGTH, order.getAddress());
      for (int rank = 0; rank < rowCounts[MAX_SORTED_LENGTH - MIN_ROW_LENGTH]; rank++) {
        factorizer.refineGroups(getInt(order.getAddress(), rank));
      }
      Rows shared = factorizer.createSharedRows();
      SlicedRowsEncoder.encodeRows(
          manager,
          shared,
          size -> SlicedRows.allocateSharedRows(firstSharedIndex, size, allocateZeros));
      factorizer.replaceEntries();
    }
    SlicedRowsEncoder.encodeRows(manager, rows, allocateZeros);
  }

  private static long getArrayBytes(int indexCount) {
    return (indexCount + 1L) * Integer.BYTES;
  }

  private static int findMaxIndex(Rows rows) {
    int maxIndex = 0;
    for (int row = 0; row < rows.count(); row++) {
      if (rows.getLength(row) > 0) {
        maxIndex = Math.max(maxIndex, getInt(rows.indexes(), getInt(rows.offsets(), row + 1) - 1));
      }
    }
    return maxIndex;
  }

  private void refineGroups(int row) {
    int start = getInt(rows.offsets(), row);
    int end = getInt(rows.offsets(), row + 1);
    while (end > start && getInt(rows.indexes(), end - 1) >= indexCount) {
      end--;
    }
    int listedCount = countMembers(start, end);
    boolean takesMembers = false;
    for (int position = 0; position < listedCount; position++) {
      int group = getInt(list, position);
      int successor = takePart(group, getInt(counts, group));
      setInt(counts, group, 0);
      setInt(successors, group, successor);
      takesMembers |= successor != 0;
    }
    if (takesMembers) {
      moveMembers(start, end);
    }
  }

  /**
   * Counts each group's distinct members among some entries, lists those groups, and returns their
   * number.
   */
  private int countMembers(int start, int end) {
    long indexes = rows.indexes();
    int listedCount = 0;
    for (int entry = start, previous = 0; entry < end; entry++) {
      int index = getInt(indexes, entry);
      int group = getInt(groups, index);
      int count = getInt(counts, group);
      setInt(list, listedCount, group);
      listedCount += (count - 1) >>> 31;
      setInt(counts, group, count + ((previous - index) >>> 31));
      previous = index;
    }
    return listedCount;
  }

  /**
   * Returns the group for {@code count} members of {@code group}, or 0 if the row keeps their
   * entries.
   */
  private int takePart(int group, int count) {
    int depth = getInt(depths, group);
    int successor = group;
    if (count < getInt(sizes, group)) {
      if (count <= depth + SHARED_ROW_COST) {
        return 0;
      }
      successor = groupCount++;
      setInt(sizes, group, getInt(sizes, group) - count);
      setInt(sizes, successor, count);
    }
    setInt(depths, successor, depth + 1);
    return successor;
  }

  /** Flags the entries that are taken. Of equal entries, only the first is. */
  private void moveMembers(int start, int end) {
    long indexes = rows.indexes();
    for (int entry = start, previous = 0; entry < end; entry++) {
      int index = getInt(indexes, entry);
      int group = getInt(groups, index);
      int successor = getInt(successors, group);
      int takenMask = (-successor & (previous - index)) >> 31;
      setInt(groups, index, group ^ ((group ^ successor) & takenMask));
      setInt(indexes, entry, index | (TAKEN_FLAG & takenMask));
      previous = index;
    }
  }

  /**
   * Returns a row for each group that saves entries, in the order of their first members. It then
   * leaves each index's replacement in {@link #groups}: 0 for itself, its shared index if it is a
   * first member, and else -1.
   */
  private Rows createSharedRows() {
    long offsets = successors;
    long cursors = counts;
    long members = list;
    int rowCount = 0;
    int entryCount = 0;
    for (int index = 1; index < indexCount; index++) {
      int group = getInt(groups, index);
      int size = getInt(sizes, group);
      int replacement = 0;
      if ((size - 1L) * (getInt(depths, group) - 1) > SHARED_ROW_COST) {
        int cursor = getInt(cursors, group);
        replacement = -1;
        if (cursor == 0) {
          replacement = firstSharedIndex + rowCount;
          setInt(offsets, rowCount++, entryCount);
          cursor = entryCount;
          entryCount += size;
        }
        setInt(members, cursor, index);
        setInt(cursors, group, cursor + 1);
      }
      setInt(groups, index, replacement);
    }
    setInt(offsets, rowCount, entryCount);
    return new Rows(rowCount, offsets, members, /* weights= */ 0);
  }

  /**
   * Compacts the rows. The shared indexes follow a row's own, and ascend like their first members.
   */
  private void replaceEntries() {
    int start = 0;
    int position = 0;
    for (int row = 0; row < rows.count(); row++) {
      int end = getInt(rows.offsets(), row + 1);
      position = replaceRow(start, end, position);
      setInt(rows.offsets(), row + 1, position);
      start = end;
    }
  }

  /**
   * Writes the entries {@code [start, end)} from {@code firstPosition} on, and returns the next
   * position.
   */
  private int replaceRow(int start, int end, int firstPosition) {
    long indexes = rows.indexes();
    int position = firstPosition;
    int sharedCount = 0;
    for (int entry = start; entry < end; entry++) {
      int flagged = getInt(indexes, entry);
      int index = flagged & ~TAKEN_FLAG;
      // Index 0 has no replacement.
      int replacement = getInt(groups, index & flagged >> 31);
      setInt(indexes, position, index);
      position += ~(replacement | -replacement) >>> 31;
      setInt(list, sharedCount, replacement);
      sharedCount += -replacement >>> 31;
    }
    for (int index = 0; index < sharedCount; index++) {
      setInt(indexes, position++, getInt(list, index));
    }
    return position;
  }
}
