package org.lorvik.engine.preparation;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.PriorityQueue;
import org.lorvik.engine.graph.StringCursor;
import org.lorvik.engine.graph.StringFileWriter;
import org.lorvik.engine.proto.PreparationPhase;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.PreparationState;
import org.lorvik.engine.proto.StringChunk;
import org.lorvik.engine.proto.StringFile;
import org.lorvik.engine.proto.StringIndex;
import org.lorvik.storage.Durability;

/**
 * Merges the chunks' ids into one dictionary file per range, and shuffles to each chunk where its
 * ids are: records ((chunk, number in the chunk), (range, position in the range)).
 */
final class StringSortStage implements PreparationStage {
  /** The bits of a pair's second member, which is below 2^40. */
  static final int PAIR_SHIFT = 40;

  private static final int DICTIONARY_BLOCK_BYTES = 32 << 10;
  private static final long MAX_WINDOW_BYTES = 1 << 20;

  private record ChunkCursor(long chunkIndex, StringCursor cursor)
      implements Comparable<ChunkCursor> {
    @Override
    public int compareTo(ChunkCursor other) {
      return StringCursor.compareStrings(cursor, other.cursor);
    }
  }

  @Override
  public PreparationResult runTask(PreparationTask task) throws IOException {
    PreparationResult.Builder result = PreparationResult.newBuilder();
    try (RecordSorter positions = new RecordSorter(task, 10)) {
      task.forEachPartition(range -> result.addDictionaryFiles(mergeRange(task, range, positions)));
      return result.addAllIdRuns(positions.finishRuns()).build();
    }
  }

  @Override
  public NextStep finishStage(PreparationTask planner, PreparationResult results) {
    PreparationState.Builder state =
        planner
            .createNextState(PreparationPhase.NUMBER_EDGES, List.of())
            .addAllRunDirectories(planner.getState().getRunDirectoriesList())
            .addAllStringChunks(planner.getState().getStringChunksList())
            .addAllIdRuns(results.getIdRunsList());
    state
        .getManifestBuilder()
        .getPropertiesBuilder()
        .addAllDictionaryFiles(results.getDictionaryFilesList());
    return TaskBounds.assignTasks(
        planner.getContext(),
        state,
        state.getStringChunksCount(),
        chunk -> StringInputStage.countRecords(state.getStringChunks(chunk)));
  }

  private static StringFile mergeRange(PreparationTask task, int range, RecordSink positions)
      throws IOException {
    PreparationState state = task.getState();
    byte[] endString =
        range + 1 < state.getFirstStringsCount()
            ? state.getFirstStrings(range + 1).toByteArray()
            : null;
    PriorityQueue<ChunkCursor> queue = openCursors(task, state.getFirstStrings(range));
    String name = SectionWriter.createFileName(task, "strings", range);
    String location = state.getDestination().getDataDirectory() + "/" + name;
    try (StringFileWriter writer =
        new StringFileWriter(
            task.getStorage(), location, Durability.DURABLE, DICTIONARY_BLOCK_BYTES)) {
      ChunkCursor smallest = queue.poll();
      while (smallest != null
          && (endString == null || smallest.cursor().compareString(endString) < 0)) {
        StringCursor cursor = smallest.cursor();
        if (!writer.isLastString(cursor.getBytes(), cursor.getLength())) {
          writer.addString(cursor.getBytes(), cursor.getLength(), 0);
        }
        positions.addRecord(
            smallest.chunkIndex() << PAIR_SHIFT | cursor.getNumber(),
            (long) range << PAIR_SHIFT | (writer.getStringCount() - 1),
            RecordSink.UNIT_WEIGHT);
        if (!cursor.readNextString()) {
          smallest = queue.poll();
        } else if (!queue.isEmpty() && smallest.compareTo(queue.element()) > 0) {
          queue.add(smallest);
          smallest = queue.poll();
        }
      }
      return writer.commitFile(name);
    }
  }

  private static PriorityQueue<ChunkCursor> openCursors(
      PreparationTask task, ByteString firstString) throws IOException {
    List<StringChunk> chunks = task.getState().getStringChunksList();
    long windowBytes = Math.min(MAX_WINDOW_BYTES, task.getMemoryBytes(1) / chunks.size());
    PriorityQueue<ChunkCursor> queue = new PriorityQueue<>();
    for (int chunkIndex = 0; chunkIndex < chunks.size(); chunkIndex++) {
      StringFile file = chunks.get(chunkIndex).getIds();
      StringIndex index = StringCursor.readIndex(task.getStorage(), file.getName(), file);
      StringCursor cursor = new StringCursor(task.getStorage(), file.getName(), index, windowBytes);
      if (cursor.seekString(firstString)) {
        queue.add(new ChunkCursor(chunkIndex, cursor));
      }
    }
    return queue;
  }
}
