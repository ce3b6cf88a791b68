package org.lorvik.engine.preparation.derived.contract;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.graph.StringCursor;
import org.lorvik.engine.preparation.derived.scan.DerivationStage;
import org.lorvik.engine.preparation.derived.scan.DerivationTask;
import org.lorvik.engine.preparation.derived.scan.DictionaryWriter;
import org.lorvik.engine.preparation.derived.scan.IdKeys;
import org.lorvik.engine.preparation.derived.scan.TaskPositions;
import org.lorvik.engine.preparation.derived.scan.VertexLookup;
import org.lorvik.engine.preparation.ids.StringMerger;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.task.NextStep;
import org.lorvik.engine.proto.DerivationResult;
import org.lorvik.engine.proto.DerivationStageKind;
import org.lorvik.engine.proto.DerivationStageState;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.PreparationState;

/**
 * Merges one range of the labels, and writes each vertex's new id as its {@link VertexLookup}
 * value. String labels become the dictionary, and their values are {@link TaskPositions}.
 */
public final class LabelNumberingStage implements DerivationStage {
  static NextStep planStage(DerivationTask planner, PreparationResult results) {
    PreparationState.Builder state =
        planner.createNextState(DerivationStageKind.NUMBER_LABELS, results);
    DerivationResult labels = results.getDerivation();
    DerivationTask.getStageBuilder(state)
        .getDataBuilder()
        .clearPairFiles()
        .addAllPairFiles(labels.getPairFilesList());
    state
        .getManifestBuilder()
        .getPropertiesBuilder()
        .setUnsignedIds(labels.getHasNonSignedLabel() && !labels.getHasNonUnsignedLabel());
    // All pairs of a label must be in one range.
    StringMerger.chooseBounds(planner.task, labels.getPairFilesList(), planner.chooseTaskCount())
        .stream()
        .map(
            pair ->
                pair.isEmpty()
                    ? pair
                    : pair.substring(0, PairSorter.getKeyLength(pair.toByteArray())))
        .distinct()
        .forEach(state::addFirstStrings);
    return DerivationTask.planTasks(state, state.getFirstStringsCount());
  }

  @Override
  public void runTask(DerivationTask task) throws IOException {
    DerivationResult data = task.stage.getData();
    int taskIndex = task.task.getTaskIndex();
    try (DictionaryWriter dictionary =
            data.getHasNonSignedLabel() && data.getHasNonUnsignedLabel()
                ? new DictionaryWriter(task)
                : null;
        RecordSorter values = RecordSorter.createForShuffle(task.task, 10)) {
      LabelSink labels = new LabelSink(task, dictionary, values);
      new StringMerger(task.task, taskIndex, taskIndex + 1)
          .mergeFiles(data.getPairFilesList(), labels);
      if (dictionary != null) {
        dictionary.commitFile();
        task.result.addPositionCounts(labels.labelCount);
      }
      task.result.addAllValueRuns(values.finishRuns());
    }
  }

  @Override
  public NextStep finishStage(DerivationTask planner, PreparationResult results) {
    PreparationState.Builder state =
        planner.createNextState(DerivationStageKind.LOOK_UP_VERTICES, results);
    DerivationStageState.Builder stage = DerivationTask.getStageBuilder(state);
    stage.getDataBuilder().clearPairFiles();
    if (stage.getData().getPositionCountsCount() > 0) {
      var _ = TaskPositions.sumCounts(stage);
    }
    return VertexLookup.planStage(planner, state, null);
  }

  private static final class LabelSink implements StringMerger.CursorSink {
    private final @Nullable DictionaryWriter dictionary;
    private final RecordSink values;
    private final long firstPosition;
    private final long idOffset;
    private byte[] label = new byte[0];
    private long id;
    long labelCount;

    LabelSink(DerivationTask task, @Nullable DictionaryWriter dictionary, RecordSink values) {
      this.dictionary = dictionary;
      this.values = values;
      firstPosition = TaskPositions.getFirstPosition(task.task.getTaskIndex());
      idOffset =
          task.task.getState().getManifest().getProperties().getUnsignedIds() ? Long.MIN_VALUE : 0;
    }

    @Override
    public void addString(int fileIndex, StringCursor pair) throws IOException {
      int valueOffset = pair.getLength() - 2 * IdKeys.INTEGER_BYTES;
      if (!Arrays.equals(label, 0, label.length, pair.getBytes(), 0, valueOffset - 1)) {
        label = Arrays.copyOf(pair.getBytes(), valueOffset - 1);
        if (dictionary == null) {
          id = new BigInteger(new String(label, UTF_8)).longValue() + idOffset;
        } else {
          dictionary.addString(label);
          id = firstPosition + labelCount++;
        }
      }
      long index = IdKeys.decodeBits(pair.getBytes(), valueOffset);
      for (long end =
              index + IdKeys.decodeBits(pair.getBytes(), valueOffset + IdKeys.INTEGER_BYTES);
          index < end;
          index++) {
        values.addRecord(index, id, RecordSink.UNIT_WEIGHT);
      }
    }
  }
}
