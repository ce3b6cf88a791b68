package org.lorvik.engine.preparation.table;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.graph.StringCursor;
import org.lorvik.engine.graph.StringDictionary;
import org.lorvik.engine.preparation.ids.StringMerger;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.task.NextStep;
import org.lorvik.engine.preparation.task.PreparationStage;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.preparation.task.TaskBounds;
import org.lorvik.engine.proto.PreparationPhase;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.PreparationState;
import org.lorvik.engine.proto.StringFile;
import org.lorvik.engine.proto.TableRun;

/** Replaces a table's string ids with vertex ids, by merging its runs with the dictionary. */
public final class TableMatchStage implements PreparationStage {
  private static final int MAX_BATCH_LENGTH = 1 << 14;
  private static final int MAX_BATCH_BYTES = 4 << 20;

  /** Divides the dictionary into ranges of equal length, one per task. */
  static void chooseRanges(PreparationState.Builder state, StoredGraph graph, int maxCount)
      throws IOException {
    long[] firstIds =
        LongStream.range(0, maxCount)
            .map(range -> range * graph.getVertexCount() / maxCount)
            .distinct()
            .toArray();
    byte[][] strings = Objects.requireNonNull(graph.getDictionary()).readStrings(firstIds);
    for (int range = 0; range < firstIds.length; range++) {
      state
          .addFirstRangeIndexes(firstIds[range])
          .addFirstStrings(range == 0 ? ByteString.EMPTY : ByteString.copyFrom(strings[range]));
    }
    state.addFirstRangeIndexes(graph.getVertexCount());
  }

  static NextStep planStage(PreparationTask planner, PreparationResult results) {
    PreparationState.Builder state =
        planner
            .createNextState(PreparationPhase.MATCH_TABLE_STRINGS, List.of())
            .addAllTableRuns(results.getTableRunsList())
            .addAllFirstStrings(planner.getState().getFirstStringsList())
            .addAllFirstRangeIndexes(planner.getState().getFirstRangeIndexesList());
    return new NextStep.RunStage(TaskBounds.assignRanges(state, state.getFirstStringsCount(), 1));
  }

  @Override
  public PreparationResult runTask(PreparationTask task) throws IOException {
    int range = task.getTaskIndex();
    StoredGraph graph = task.openGraph();
    JoinedTable table = JoinedTable.forTask(task);
    long[] valueBits = table.createInput(graph).createValueBits(!table.getTopics().isEmpty());
    DictionaryScan scan =
        new DictionaryScan(
            Objects.requireNonNull(graph.getDictionary()),
            task.getState().getFirstRangeIndexes(range),
            task.getState().getFirstRangeIndexes(range + 1));
    var unmatched = new JoinedTable.UnmatchedIds<>(table, StringCursor.STRING_ORDER);
    List<StringFile> files =
        task.getState().getTableRunsList().stream()
            .filter(run -> run.getFirstRange() <= range && range <= run.getLastRange())
            .map(TableRun::getRows)
            .toList();
    try (RecordSorter records = RecordSorter.createForShuffle(task, 10)) {
      new StringMerger(task, range, range + 1)
          .mergeFiles(
              files,
              (_, row) -> {
                int idLength = TableRowSink.decodeRow(row, valueBits);
                long id = scan.findId(row.getBytes(), idLength);
                if (id >= 0) {
                  table.addRecords(records, id, valueBits);
                } else {
                  unmatched.addRow(ByteString.copyFrom(row.getBytes(), 0, idLength));
                }
              });
      return PreparationResult.newBuilder()
          .addAllEdgeRuns(records.finishRuns())
          .addUnmatchedRows(unmatched.describeRows(ByteString::toStringUtf8))
          .build();
    }
  }

  @Override
  public NextStep finishStage(PreparationTask planner, PreparationResult results)
      throws IOException {
    return TableJoinStage.planStage(planner, results);
  }

  /** Finds ascending strings in one range of the dictionary. */
  private static final class DictionaryScan {
    private final StringDictionary dictionary;
    private final long endId;
    private final int batchLength;
    private byte[][] batch = new byte[0][];
    private int batchIndex;
    private long id;

    DictionaryScan(StringDictionary dictionary, long firstId, long endId) {
      this.dictionary = dictionary;
      this.endId = endId;
      id = firstId;
      batchLength =
          Math.min(MAX_BATCH_LENGTH, MAX_BATCH_BYTES / (1 + dictionary.getMaxStringBytes()));
    }

    /** Returns the vertex id of the first {@code length} bytes, or -1 if there is none. */
    long findId(byte[] bytes, int length) throws IOException {
      for (; id < endId; id++, batchIndex++) {
        if (batchIndex == batch.length) {
          batch =
              dictionary.readStrings(
                  LongStream.range(id, Math.min(endId, id + batchLength)).toArray());
          batchIndex = 0;
        }
        byte[] candidate = batch[batchIndex];
        int order = Arrays.compareUnsigned(candidate, 0, candidate.length, bytes, 0, length);
        if (order >= 0) {
          return order == 0 ? id : -1;
        }
      }
      return -1;
    }
  }
}
