package org.lorvik.engine.preparation.ids;

import java.io.IOException;
import java.util.List;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.preparation.order.Clustering;
import org.lorvik.engine.preparation.sort.RowSink;
import org.lorvik.engine.preparation.sort.ShuffleReader;
import org.lorvik.engine.preparation.sort.SortContext;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.proto.InputChunk;
import org.lorvik.engine.proto.PreparationState;
import org.lorvik.engine.proto.SortedRun;

/** Reads one chunk. An id's rank is its position among the chunk's sorted distinct ids. */
public final class ChunkReader {
  private final SortContext task;
  private final PreparationState state;
  private final int chunkIndex;
  private final InputChunk chunk;

  private ChunkReader(SortContext task, PreparationState state, int chunkIndex) {
    this.task = task;
    this.state = state;
    this.chunkIndex = chunkIndex;
    chunk = state.getInputChunks(chunkIndex);
  }

  /**
   * Returns an int64 per rank: the id's position among the graph's sorted ids.
   *
   * @param positions reads the state's id runs, with the bounds {@link IdPositions#getFirstKeys}
   */
  private NativeBuffer readIndexes(ShuffleReader positions) throws IOException {
    long[] firstRangeIndexes =
        state.getFirstRangeIndexesList().stream().mapToLong(Long::longValue).toArray();
    NativeBuffer indexes =
        task.getBufferManager().allocateBuffer((long) chunk.getIdCount() * Long.BYTES);
    try {
      positions.readBatches(
          chunkIndex,
          batch -> {
            IdPositions.decodeRecords(batch, firstRangeIndexes);
            scatterValues(batch.keys, batch.values, batch.count, indexes.getAddress());
          });
      return indexes;
    } catch (IOException | RuntimeException exception) {
      indexes.close();
      throw exception;
    }
  }

  /** Scans the edges, with each endpoint replaced by its int64 in {@code valuesByRank}. */
  private void scanRows(NativeBuffer valuesByRank, RowSink sink) throws IOException {
    try (NativeBuffer valuesByNumber =
        task.getBufferManager().allocateBuffer((long) chunk.getNumberCount() * Long.BYTES)) {
      long address = valuesByNumber.getAddress();
      scanRuns(
          List.of(chunk.getNumberRun()),
          RowSink.expandRows(
              batch -> {
                gatherValues(valuesByRank.getAddress(), batch.keys, batch.count);
                scatterValues(batch.values, batch.keys, batch.count, address);
              }));
      scanRuns(
          chunk.getEdgeRunsList(),
          rows -> {
            gatherValues(address, rows.keys, rows.rowCount);
            gatherValues(address, rows.values, rows.count);
            sink.addRows(rows);
          });
    }
  }

  /** Scans the edges of the chunks from {@code first} up to {@code end}, between vertex indexes. */
  public static void scanChunks(PreparationTask task, int first, int end, RowSink sink)
      throws IOException {
    if (first == end) {
      return;
    }
    PreparationState state = task.getState();
    long[] firstKeys = IdPositions.getFirstKeys(state.getInputChunksCount());
    try (var positions = new ShuffleReader(task, state.getIdRunsList(), firstKeys, first, end)) {
      for (int index = first; index < end; index++) {
        ChunkReader reader = new ChunkReader(task, state, index);
        try (NativeBuffer indexes =
            state.hasClustering()
                ? Clustering.readIndexes(task, index)
                : reader.readIndexes(positions)) {
          reader.scanRows(indexes, sink);
        }
      }
    }
  }

  private void scanRuns(List<SortedRun> runs, RowSink sink) throws IOException {
    try (ShuffleReader reader = new ShuffleReader(task, runs)) {
      reader.readRows(
          0,
          rows -> {
            task.checkCancellation();
            sink.addRows(rows);
          });
    }
  }

  private static void gatherValues(long tableAddress, long[] column, int count) {
    for (int index = 0; index < count; index++) {
      // An int index needs no bounds check.
      int entry = (int) column[index];
      column[index] = NativeMemory.getLong(tableAddress, entry);
    }
  }

  private static void scatterValues(long[] entries, long[] contents, int count, long tableAddress) {
    for (int index = 0; index < count; index++) {
      int entry = (int) entries[index];
      NativeMemory.setLong(tableAddress, entry, contents[index]);
    }
  }
}
