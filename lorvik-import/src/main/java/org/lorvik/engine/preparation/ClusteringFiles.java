package org.lorvik.engine.preparation;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.graph.IdMap;
import org.lorvik.engine.graph.SectionBuilder;
import org.lorvik.engine.graph.SectionTable;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.preparation.ids.ChunkReader;
import org.lorvik.engine.preparation.ids.IdPositions;
import org.lorvik.engine.preparation.order.ImportTask;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordSource;
import org.lorvik.engine.preparation.sort.ShuffleReader;
import org.lorvik.engine.preparation.task.AscendingListWriter;
import org.lorvik.engine.preparation.task.EdgeFilter;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.preparation.task.SectionWriter;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.PreparationState;
import org.lorvik.engine.proto.SectionKind;

/**
 * Reads the chunks and ids, and writes the id sections, for one task of {@link ClusteringStage}.
 */
final class ClusteringFiles implements ImportTask, AutoCloseable {
  private final PreparationTask task;
  private final SectionTable table;
  private final EdgeFilter filter;
  private long @Nullable [] cachedFirstRanks;
  private final SectionBuilder section;
  private @Nullable SectionWriter writer;

  ClusteringFiles(PreparationTask task) {
    section = new SectionBuilder(task.getBufferManager());
    this.task = task;
    table = task.getUnfinishedTable();
    filter = new EdgeFilter(PreparationTask.getOptions(task.getContext()));
  }

  @Override
  public boolean dropsSelfLoops() {
    return filter.dropsSelfLoops;
  }

  @Override
  public int getFirstItem() {
    return task.getFirstItem();
  }

  @Override
  public int getEndItem() {
    return task.getEndItem();
  }

  @Override
  public boolean isWeighted() {
    return task.getState().getManifest().getProperties().getWeighted();
  }

  @Override
  public void scanEdgeRun(int run, BatchSink sink) throws IOException {
    task.checkCancellation();
    try (var reader = new ShuffleReader(task, List.of(task.getState().getEdgeRuns(run)))) {
      reader.readBatches(0, sink);
    }
  }

  @Override
  public int[] getChunks() {
    PreparationState state = task.getState();
    return IntStream.range(0, state.getInputChunksCount())
        .filter(chunk -> state.getInputChunks(chunk).getTaskIndex() == task.getTaskIndex())
        .toArray();
  }

  @Override
  public NativeBuffer readRanks(int chunk) throws IOException {
    PreparationState state = task.getState();

    long[] firstKeys = IdPositions.getFirstKeys(state.getInputChunksCount());
    try (var reader = new ShuffleReader(task, state.getIdRunsList(), firstKeys, chunk, chunk + 1)) {
      return new ChunkReader(task, state, chunk).readIndexes(reader);
    }
  }

  @Override
  public void scanChunk(int chunk, NativeBuffer values, BatchSink sink) throws IOException {
    new ChunkReader(task, task.getState(), chunk).scanEdges(values, sink);
  }

  @Override
  public long[] getFirstRanks() {
    if (cachedFirstRanks == null) {
      cachedFirstRanks = table.getFirstElementIndexes(SectionKind.VERTEX_IDS);
    }
    return cachedFirstRanks;
  }

  @Override
  public NativeBuffer readIds(int idRange) throws IOException {
    // The manifest has no partition ids yet, so its partitions are still the id ranges.
    return table.loadVertexIds(idRange);
  }

  @Override
  public void writePartitionIds(int partition, RecordSource records) throws IOException {
    AscendingListWriter ids = new AscendingListWriter(section);
    records.scanBatches(batch -> ids.addValues(batch.values, batch.count));
    getWriter("partition-ids")
        .writeSection(section, SectionKind.PARTITION_IDS, partition, ids.getCount());
  }

  @Override
  public long[] getFirstIndexes() {
    return table.getFirstVertexIndexes();
  }

  @Override
  public void writeIndexes(int idRange, long address, int count) throws IOException {
    IdMap.appendIndexes(section, address, count);
    getWriter("indexes").writeSection(section, SectionKind.VERTEX_INDEXES, idRange, count);
  }

  /** Returns a result with the written sections, if there are any. */
  PreparationResult.Builder commitSections() throws IOException {
    return writer == null ? PreparationResult.newBuilder() : writer.commitFile();
  }

  @Override
  public void close() throws IOException {
    section.close();
    if (writer != null) {
      writer.close();
    }
  }

  private SectionWriter getWriter(String contentName) throws IOException {
    if (writer == null) {
      writer = new SectionWriter(task, contentName);
    }
    return writer;
  }
}
