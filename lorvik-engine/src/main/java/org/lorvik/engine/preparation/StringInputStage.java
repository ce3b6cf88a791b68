package org.lorvik.engine.preparation;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.lorvik.engine.graph.StringCursor;
import org.lorvik.engine.graph.StringFileWriter;
import org.lorvik.engine.job.TaskContext;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.proto.GraphProperties;
import org.lorvik.engine.proto.PreparationPhase;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.PreparationState;
import org.lorvik.engine.proto.StringChunk;
import org.lorvik.engine.proto.StringFile;
import org.lorvik.engine.proto.StringIndex;
import org.lorvik.formats.input.GraphInput;
import org.lorvik.formats.input.StringEdgeSink;
import org.lorvik.formats.input.StringId;
import org.lorvik.storage.Durability;

/** Parses an input with string ids into chunks: sorted distinct ids, and edges between numbers. */
final class StringInputStage implements PreparationStage {
  private static final int SAMPLES_PER_RANGE = 64;

  @Override
  public PreparationResult runTask(PreparationTask task) throws IOException {
    PreparationResult.Builder result = PreparationResult.newBuilder();
    try (StringTable ids = new StringTable();
        RecordSorter edges = new RecordSorter(task, 4)) {
      ChunkSink sink = new ChunkSink(task, ids, edges, result);
      InputSplits.readSplits(
          task, (storage, split) -> GraphInput.readSplit(storage, split, sink), result);
      sink.finishChunk();
    }
    return result.build();
  }

  @Override
  public NextStep finishStage(PreparationTask planner, PreparationResult results) {
    TaskContext context = planner.getContext();
    List<StringChunk> chunks = results.getStringChunksList();
    InputStage.checkNotEmpty(context, chunks.size());
    GraphProperties.Builder properties = InputStage.collectProperties(planner, results);
    long recordCount = chunks.stream().mapToLong(StringInputStage::countRecords).sum();
    PreparationState.Builder state =
        planner
            .createNextState(PreparationPhase.SORT_STRING_IDS, List.of())
            .setEdgeCount(recordCount)
            .addAllStringChunks(chunks)
            .addAllFirstStrings(
                chooseBounds(planner, chunks, TaskBounds.chooseTaskCount(context, recordCount)));
    Manifests.startManifest(context, state, properties);
    return StringMergeStage.planSort(context, state);
  }

  static long countRecords(StringChunk chunk) {
    return chunk.getEdgeCount() + chunk.getIds().getStringCount();
  }

  /** Returns the lower bounds of at most {@code rangeCount} ranges with similar block counts. */
  private static List<ByteString> chooseBounds(
      PreparationTask planner, List<StringChunk> chunks, int rangeCount) {
    long blockCount = chunks.stream().mapToLong(chunk -> chunk.getIds().getBlockCount()).sum();
    long stride = 1 + blockCount / ((long) rangeCount * SAMPLES_PER_RANGE);
    List<ByteString> samples = Collections.synchronizedList(new ArrayList<>());
    planner.runRequests(
        chunks.size(),
        (_, chunk) -> {
          planner.checkCancellation();
          StringFile file = chunks.get(chunk).getIds();
          StringIndex index = StringCursor.readIndex(planner.getStorage(), file.getName(), file);
          for (long block = chunk % stride; block < file.getBlockCount(); block += stride) {
            samples.add(index.getFirstStrings((int) block));
          }
        });
    samples.sort(StringCursor.STRING_ORDER);
    return IntStream.range(0, rangeCount)
        .mapToObj(
            range ->
                range == 0
                    ? ByteString.EMPTY
                    : samples.get((int) ((long) range * samples.size() / rangeCount)))
        .distinct()
        .toList();
  }

  private static final class ChunkSink implements StringEdgeSink {
    /** Keeps a table's word offsets and slot count within int32. */
    private static final long MAX_TABLE_BYTES = 1L << 30;

    private final PreparationTask task;
    private final StringTable ids;
    private final RecordSorter edges;
    private final PreparationResult.Builder result;
    private final long tableBytes;

    ChunkSink(
        PreparationTask task,
        StringTable ids,
        RecordSorter edges,
        PreparationResult.Builder result) {
      this.task = task;
      this.ids = ids;
      this.edges = edges;
      this.result = result;
      tableBytes = Math.min(MAX_TABLE_BYTES, task.getMemoryBytes(10));
    }

    @Override
    public void addEdge(StringId source, StringId target, double weight) {
      try {
        edges.addRecord(
            ids.addString(source), ids.addString(target), Double.doubleToLongBits(weight));
        finishChunkIfFull();
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }

    @Override
    public void addVertex(StringId id) {
      ids.addString(id);
      try {
        finishChunkIfFull();
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }

    void finishChunk() throws IOException {
      if (ids.getStringCount() == 0) {
        return;
      }
      task.checkCancellation();
      String location = task.createRunLocation();
      int blockBytes = RecordSorter.getBlockBytes(tableBytes);
      try (StringFileWriter writer =
          new StringFileWriter(task.getStorage(), location, Durability.TEMPORARY, blockBytes)) {
        ids.transferStrings(writer);
        result
            .addStringChunksBuilder()
            .setIds(writer.commitFile(location))
            .setEdgeCount(edges.getRecordCount())
            .addAllEdgeRuns(edges.takeRuns());
      }
    }

    private void finishChunkIfFull() throws IOException {
      if (ids.getMemoryBytes() >= tableBytes) {
        finishChunk();
      }
    }
  }
}
