package org.lorvik.engine.preparation.derived.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Arrays;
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
  private final StoredGraph graph;
  private final long[] firstRanks;
  private final StringDictionary.@Nullable Scanner strings;
  private IdMap.@Nullable Range ids;
  private @Nullable VertexTable vertices;
  private int range;

  public SortedIds(StoredGraph graph) {
    this.graph = graph;
    firstRanks = graph.getIdMap().getFirstRanks();
    StringDictionary dictionary = graph.getDictionary();
    strings = dictionary == null ? null : dictionary.createScanner();
  }

  /** Returns the vertex's {@link IdKeys key}. */
  public byte[] getKey(long rank) throws IOException {
    return strings != null
        ? strings.readString(rank)
        : IdKeys.encodeId(
            selectRange(rank).getId(getPosition(rank)), graph.getProperties().getUnsignedIds());
  }

  /** Returns the vertex's id as the input spells it, for a message. */
  public String formatId(long rank) throws IOException {
    return JoinedTable.truncateId(
        strings == null
            ? graph.formatIntegerId(selectRange(rank).getId(getPosition(rank)))
            : new String(getKey(rank), UTF_8));
  }

  public long getIndex(long rank) throws IOException {
    return graph.getIdMap().isClustered() ? selectRange(rank).getIndex(getPosition(rank)) : rank;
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
