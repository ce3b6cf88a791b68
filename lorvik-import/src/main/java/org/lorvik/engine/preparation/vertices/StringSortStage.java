package org.lorvik.engine.preparation.vertices;

import java.io.IOException;
import org.lorvik.engine.graph.StringFileWriter;
import org.lorvik.engine.preparation.ids.IdPositions;
import org.lorvik.engine.preparation.ids.StringMerger;
import org.lorvik.engine.preparation.task.NextStep;
import org.lorvik.engine.preparation.task.PreparationStage;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.preparation.task.SectionWriter;
import org.lorvik.engine.preparation.task.TaskBounds;
import org.lorvik.engine.proto.PreparationPhase;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.PreparationState;
import org.lorvik.engine.proto.StringFile;
import org.lorvik.storage.Durability;

/**
 * Merges the chunks' ids into one dictionary file per range, and writes their {@link IdPositions}.
 */
public final class StringSortStage implements PreparationStage {
  public static final int DICTIONARY_BLOCK_BYTES = 32 << 10;

  static NextStep planStage(PreparationState.Builder state) {
    state.setPhase(PreparationPhase.SORT_STRING_IDS);
    return new NextStep.RunStage(TaskBounds.assignRanges(state, state.getFirstStringsCount(), 1));
  }

  @Override
  public PreparationResult runTask(PreparationTask task) throws IOException {
    PreparationResult.Builder result = PreparationResult.newBuilder();
    try (IdPositions positions = new IdPositions(task, 10)) {
      result.addDictionaryFiles(mergeRange(task, task.getTaskIndex(), positions));
      return result.addAllIdRuns(positions.finishRuns()).build();
    }
  }

  @Override
  public NextStep finishStage(PreparationTask planner, PreparationResult results) {
    PreparationState.Builder state =
        NumberingStage.createState(
            planner,
            results,
            results.getDictionaryFilesList().stream().mapToLong(StringFile::getStringCount));
    state
        .getManifestBuilder()
        .getPropertiesBuilder()
        .addAllDictionaryFiles(results.getDictionaryFilesList());
    return new NextStep.RunStage(state);
  }

  private static StringFile mergeRange(PreparationTask task, int range, IdPositions positions)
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
            task.getBufferManager(),
            task.getStorage(),
            location,
            Durability.DURABLE,
            DICTIONARY_BLOCK_BYTES)) {
      merger.mergeStrings(
          (bytes, length, origin) -> {
            if (!writer.isLastString(bytes, length)) {
              writer.addString(bytes, length, 0);
            }
            positions.addPosition(origin, writer.getStringCount() - 1);
          });
      return writer.commitFile(name);
    }
  }
}
