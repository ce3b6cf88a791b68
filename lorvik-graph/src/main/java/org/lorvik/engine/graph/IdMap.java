package org.lorvik.engine.graph;

import java.io.IOException;
import org.lorvik.engine.memory.BufferGroup;
import org.lorvik.engine.memory.ColumnCodec;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.proto.SectionKind;

/**
 * Maps vertex ids to dense indexes. Thread-safe. The returned arrays are shared and read-only.
 *
 * <p>The sorted ids are divided into as many <i>id ranges</i> as the graph has partitions, and
 * VERTEX_IDS holds the ids of each range. In id order, range r is partition r.
 *
 * <p>A <i>clustered</i> graph may assign a vertex to any partition. It has two more columns:
 * PARTITION_IDS holds each partition's ids, coded like VERTEX_IDS, and VERTEX_INDEXES holds the
 * index of each id of a range. In both orders, ids ascend within a partition.
 */
public final class IdMap {
  /** The ids of one range with their indexes. */
  public static final class Range implements AutoCloseable {
    private final OwnedBuffers buffers;
    private final BufferGroup group;
    private final int count;
    private final long ids;
    private final long firstRank;
    // 0 in id order.
    private final long indexes;

    private Range(OwnedBuffers buffers, SectionTable table, int range, long firstRank)
        throws IOException {
      this.buffers = buffers;
      this.firstRank = firstRank;
      count = table.getElementCount(SectionKind.VERTEX_IDS, range);
      ids = buffers.addBuffer(table.loadIds(SectionKind.VERTEX_IDS, range)).getAddress();
      if (table.isClustered()) {
        indexes =
            buffers
                .addBuffer(table.bufferManager.allocateBuffer((long) count * Long.BYTES))
                .getAddress();
        try (NativeBuffer section = table.loadSection(SectionKind.VERTEX_INDEXES, range)) {
          long column = Sections.getPayloadAddress(section.getAddress());
          ColumnCodec.decodeColumn(column, count, 0, indexes);
        }
      } else {
        indexes = 0;
      }
      group = buffers.groupNewBuffers();
    }

    /** Returns the buffers, which have one pin after the load. */
    public BufferGroup getBuffers() {
      return group;
    }

    /** Returns the dense index of {@code id}, or -1 if the range does not have it. */
    public long findIndex(long id) {
      int position = findPosition(id);
      return position < 0 ? -1 : getIndex(position);
    }

    /** Returns the position of {@code id} in the range, or -1 if the range does not have it. */
    public int findPosition(long id) {
      int position = NativeMemory.findLowerBound(ids, count, id);
      return position < count && NativeMemory.getLong(ids, position) == id ? position : -1;
    }

    public int getIdCount() {
      return count;
    }

    public long getId(int position) {
      return NativeMemory.getLong(ids, position);
    }

    /** Returns the dense index of the range's id at {@code position}. */
    public long getIndex(int position) {
      return indexes == 0 ? firstRank + position : NativeMemory.getLong(indexes, position);
    }

    @Override
    public void close() {
      buffers.freeBuffers();
    }
  }

  /** Receives the positions in an array of the ids of one range. */
  public interface RangeVisitor {
    void visitRange(int range, int[] positions);
  }

  private final SectionTable table;
  private final long[] firstIds;
  private final long[] firstRanks;

  IdMap(SectionTable table, long[] firstIds) {
    this.table = table;
    this.firstIds = firstIds;
    firstRanks = table.getFirstElementIndexes(SectionKind.VERTEX_IDS);
  }

  /**
   * Appends the payload of a VERTEX_INDEXES section.
   *
   * @param indexes the address of one int64 for each of a range's {@code count} ascending ids
   */
  public static void appendIndexes(SectionBuilder section, long indexes, int count) {
    long target = section.reserveBytes(ColumnCodec.getMaxEncodedSize(count));
    section.appendReservedBytes(target + ColumnCodec.encodeColumn(indexes, count, 0, target));
  }

  /** Returns whether the partitions differ from the id ranges. */
  public boolean isClustered() {
    return table.isClustered();
  }

  /** Returns each range's lower bound. */
  public long[] getFirstIds() {
    return firstIds;
  }

  /** Returns the number of ids below each range, followed by the vertex count. */
  public long[] getFirstRanks() {
    return firstRanks;
  }

  /** Returns the last range whose lower bound is at most {@code id}. */
  public int findRange(long id) {
    return RangeBounds.findRange(firstIds, 0, firstIds.length, id);
  }

  /**
   * Visits each range that has one of the {@code count} int64 at {@code ids}, in ascending order.
   */
  public void groupByRange(long ids, int count, RangeVisitor visitor) {
    int[] ranges = new int[count];
    int[] counts = new int[firstIds.length];
    for (int position = 0; position < count; position++) {
      ranges[position] = findRange(NativeMemory.getLong(ids, position));
      counts[ranges[position]]++;
    }
    int[][] positionsByRange = new int[counts.length][];
    for (int position = count - 1; position >= 0; position--) {
      int range = ranges[position];
      if (positionsByRange[range] == null) {
        positionsByRange[range] = new int[counts[range]];
      }
      positionsByRange[range][--counts[range]] = position;
    }
    for (int range = 0; range < counts.length; range++) {
      if (positionsByRange[range] != null) {
        visitor.visitRange(range, positionsByRange[range]);
      }
    }
  }

  public Range loadRange(int range) throws IOException {
    return OwnedBuffers.runLoader(buffers -> new Range(buffers, table, range, firstRanks[range]));
  }

  /** Returns whether the graph has a vertex {@code id}. Reads its range from storage. */
  public boolean containsId(long id) throws IOException {
    try (Range range = loadRange(findRange(id))) {
      return range.findIndex(id) >= 0;
    }
  }
}
