package org.lorvik.engine.preparation.derived.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.graph.IdMap;
import org.lorvik.engine.graph.RangeBounds;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.graph.StringDictionary;
import org.lorvik.engine.graph.VertexTable;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.table.JoinedTable;

/**
 * Reads a graph's vertices by <i>rank</i>, their position among its sorted ids. It caches the
 * neighborhood of the last rank, so ascending ranks are cheap.
 */
public final class SortedIds implements AutoCloseable {
  private static final int MAX_BATCH_LENGTH = 1 << 14;
  private static final int MAX_BATCH_BYTES = 4 << 20;

  private final StoredGraph graph;
  private final long[] firstRanks;
  private final @Nullable StringDictionary dictionary;
  private IdMap.@Nullable Range ids;
  private @Nullable VertexTable vertices;
  private int range;
  private byte[][] keys = new byte[0][];
  private long firstKeyRank = -1;

  public SortedIds(StoredGraph graph) {
    this.graph = graph;
    firstRanks = graph.getIdMap().getFirstRanks();
    dictionary = graph.getDictionary();
  }

  /** Returns the vertex's {@link IdKeys key}, which is read-only. */
  public byte[] getKey(long rank) throws IOException {
    if (rank < firstKeyRank || rank >= firstKeyRank + keys.length) {
      keys =
          dictionary == null
              ? new byte[][] {
                IdKeys.encodeId(
                    selectRange(rank).getId(getPosition(rank)),
                    graph.getProperties().getUnsignedIds())
              }
              : readStrings(dictionary, rank);
      firstKeyRank = rank;
    }
    return keys[(int) (rank - firstKeyRank)];
  }

  /** Returns the vertex's id as the input spells it, for a message. */
  public String formatId(long rank) throws IOException {
    return JoinedTable.truncateId(
        dictionary == null
            ? graph.formatIntegerId(selectRange(rank).getId(getPosition(rank)))
            : new String(getKey(rank), UTF_8));
  }

  public long getIndex(long rank) throws IOException {
    return graph.getIdMap().isClustered() ? selectRange(rank).getIndex(getPosition(rank)) : rank;
  }

  /** Returns the keys of 1 to {@code maxCount} vertices from {@code rank} on. */
  public byte[][] getKeys(long rank, int maxCount) throws IOException {
    var _ = getKey(rank);
    int offset = (int) (rank - firstKeyRank);
    return Arrays.copyOfRange(keys, offset, Math.min(keys.length, offset + maxCount));
  }

  /**
   * Replaces {@code batch} by records (id, index, out-degree) of some vertices from {@code rank} up
   * to {@code endRank}. The degrees of a clustered graph are undefined.
   */
  public void readVertices(long rank, long endRank, RecordBatch batch) throws IOException {
    IdMap.Range rangeIds = selectRange(rank);
    int first = getPosition(rank);
    batch.count =
        (int) Math.min(RecordBatch.CAPACITY, Math.min(endRank, firstRanks[range + 1]) - rank);
    if (vertices == null && !graph.getIdMap().isClustered()) {
      vertices = graph.loadVertices(range);
    }
    copyVertices(rangeIds, vertices == null ? 0 : vertices.getOutDegreesAddress(), first, batch);
  }

  private static void copyVertices(IdMap.Range ids, long degrees, int first, RecordBatch batch) {
    for (int index = 0; index < batch.count; index++) {
      batch.setRecord(
          index,
          ids.getId(first + index),
          ids.getIndex(first + index),
          degrees == 0 ? 0 : NativeMemory.getInt(degrees, first + index));
    }
  }

  /** Returns the number of vertices whose key is below {@code key}. */
  public long countKeysBelow(byte[] key) throws IOException {
    long first = 0;
    for (long end = graph.getVertexCount(); first < end; ) {
      long middle = (first + end) >>> 1;
      if (Arrays.compareUnsigned(getKey(middle), key) < 0) {
        first = middle + 1;
      } else {
        end = middle;
      }
    }
    return first;
  }

  @Override
  public void close() {
    if (ids != null) {
      ids.close();
      ids = null;
    }
    if (vertices != null) {
      vertices.close();
      vertices = null;
    }
  }

  /** Reads more strings than before if {@code rank} continues the previous batch. */
  private byte[][] readStrings(StringDictionary strings, long rank) throws IOException {
    int maxLength = Math.min(MAX_BATCH_LENGTH, MAX_BATCH_BYTES / (1 + strings.getMaxStringBytes()));
    long length = rank == firstKeyRank + keys.length ? Math.min(maxLength, 16L * keys.length) : 1;
    return strings.readStrings(
        LongStream.range(rank, Math.min(graph.getVertexCount(), rank + length)).toArray());
  }

  private int getPosition(long rank) {
    return (int) (rank - firstRanks[range]);
  }

  private IdMap.Range selectRange(long rank) throws IOException {
    if (ids == null || rank < firstRanks[range] || rank >= firstRanks[range + 1]) {
      close();
      range = RangeBounds.findRange(firstRanks, 0, firstRanks.length, rank);
      ids = graph.getIdMap().loadRange(range);
    }
    return ids;
  }
}
