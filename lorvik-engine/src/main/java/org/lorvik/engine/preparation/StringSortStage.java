package org.lorvik.engine.preparation;

import java.io.IOException;
import java.util.List;
import org.lorvik.engine.graph.StringFileWriter;
import org.lorvik.engine.job.TaskContext;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.proto.PreparationPhase;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.PreparationState;
import org.lorvik.engine.proto.StringFile;
import org.lorvik.storage.Durability;

/**
 * Merges the chunks' ids into one dictionary file per range, and shuffles to each chunk where its
 * ids are: records ((chunk, number in the chunk), (range, position in the range)).
 */
final class StringSortStage implements PreparationStage {
  private static final int DICTIONARY_BLOCK_BYTES = 32 << 10;

  static NextStep planStage(TaskContext context, PreparationState.Builder state) {
    state.setPhase(PreparationPhase.SORT_STRING_IDS);
    return TaskBounds.assignTasks(context, state, state.getFirstStringsCount(), _ -> 1);
  }

  @Override
  public PreparationResult runTask(PreparationTask task) throws IOException {
    PreparationResult.Builder result = PreparationResult.newBuilder();
    try (RecordSorter positions = new RecordSorter(task, 10)) {
      task.forEachItem(range -> result.addDictionaryFiles(mergeRange(task, range, positions)));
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
    long idCount =
        results.getDictionaryFilesList().stream().mapToLong(StringFile::getStringCount).sum();
    if (idCount > state.getSmallIdLimit()) {
      state.clearSmallIdLimit();
    }
    return TaskBounds.assignTasks(
        planner.getContext(),
        state,
        state.getStringChunksCount(),
        chunk -> StringInputStage.countRecords(state.getStringChunks(chunk)));
  }

  private static StringFile mergeRange(PreparationTask task, int range, RecordSink positions)
      throws IOException {
    PreparationState state = task.getState();
    StringMerger merger = new StringMerger(task, range, range + 1);
    if (state.getMergedStringsCount() == 0) {
      merger.addChunks(0, 1);
    } else {
      merger.addMergedFiles(
          StringMergeStage.findMergedRange(state, range), state.getStringMergeRangeCount());
    }
    String name = SectionWriter.createFileName(task, "strings", range);
    String location = state.getDestination().getDataDirectory() + "/" + name;
    try (StringFileWriter writer =
        new StringFileWriter(
            task.getStorage(), location, Durability.DURABLE, DICTIONARY_BLOCK_BYTES)) {
      merger.mergeStrings(
          (bytes, length, origin) -> {
            if (!writer.isLastString(bytes, length)) {
              writer.addString(bytes, length, 0);
            }
            long position = (long) range << StringMerger.PAIR_SHIFT | (writer.getStringCount() - 1);
            positions.addRecord(origin, position, RecordSink.UNIT_WEIGHT);
          });
      return writer.commitFile(name);
    }
  }
}
