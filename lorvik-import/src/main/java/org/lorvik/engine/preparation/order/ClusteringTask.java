package org.lorvik.engine.preparation.order;

import java.io.IOException;
import java.util.List;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.sort.RecordSource;
import org.lorvik.engine.preparation.sort.RowBatch;
import org.lorvik.engine.preparation.sort.RowSink;
import org.lorvik.engine.preparation.sort.RunWriter;
import org.lorvik.engine.preparation.sort.ShuffleReader;
import org.lorvik.engine.preparation.task.EdgeFilter;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.preparation.task.SectionWriter;
import org.lorvik.engine.proto.ClusteringResult;
import org.lorvik.engine.proto.ClusteringState;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.RunKind;
import org.lorvik.engine.proto.RunSet;
import org.lorvik.engine.proto.SortedRun;

/** One attempt of a task of a clustering step, with its runs and its result. */
final class ClusteringTask {
  /** Adds records in any order. */
  interface RecordProducer {
    void addRecords(RecordSorter sorter) throws IOException;
  }

  private final PreparationTask context;
  private final PreparationResult.Builder result = PreparationResult.newBuilder();

  ClusteringTask(PreparationTask context) {
    this.context = context;
  }

  static List<SortedRun> listRuns(List<RunSet> sets, RunKind kind) {
    return sets.stream()
        .filter(set -> set.getKind() == kind)
        .flatMap(set -> set.getRunsList().stream())
        .toList();
  }

  PreparationTask getContext() {
    return context;
  }

  BufferManager getBufferManager() {
    return context.getBufferManager();
  }

  ClusteringState getState() {
    return context.getState().getClustering();
  }

  int getIndex() {
    return context.getTaskIndex();
  }

  ClusteringResult.Builder getResult() {
    return result.getClusteringBuilder();
  }

  PreparationResult buildResult() {
    return result.build();
  }

  EdgeFilter createEdgeFilter() {
    return new EdgeFilter(PreparationTask.getOptions(context.getContext()));
  }

  /** Returns the first of the {@link VertexKeys} that this task owns. */
  long getFirstKey() {
    return VertexKeys.getFirstKey(getIndex(), getState().getRangeCount());
  }

  long getEndKey() {
    return VertexKeys.getFirstKey(getIndex() + 1L, getState().getRangeCount());
  }

  void commitSections(SectionWriter writer) throws IOException {
    result.mergeFrom(writer.commitFile().build());
  }

  void addRuns(RunKind kind, List<SortedRun> runs) {
    getResult().addRunSetsBuilder().setKind(kind).addAllRuns(runs);
  }

  /** Returns the runs in the order of the tasks that wrote them. */
  List<SortedRun> listRuns(RunKind kind) {
    return listRuns(getState().getRunSetsList(), kind);
  }

  /** Returns the runs that the task with this index wrote in an earlier step. */
  List<SortedRun> listOwnRuns(RunKind kind) {
    return listRuns(kind).stream().filter(run -> run.getTaskIndex() == getIndex()).toList();
  }

  ShuffleReader openRuns(RunKind kind, long[] firstKeys, int first, int end) throws IOException {
    return new ShuffleReader(context, listRuns(kind), firstKeys, first, end);
  }

  /** Reads the records from {@code firstKey} up to {@code endKey}, run by run. */
  void readRecords(RunKind kind, long firstKey, long endKey, BatchSink sink) throws IOException {
    try (ShuffleReader reader = openRuns(kind, new long[] {firstKey, endKey}, 0, 1)) {
      readRange(reader, sink);
    }
  }

  void readOwnRecords(RunKind kind, BatchSink sink) throws IOException {
    for (SortedRun run : listOwnRuns(kind)) {
      scanRun(run, sink);
    }
  }

  /**
   * Scans the rows of a run of edges, which ascend by source. Passes the id of each dropped
   * self-loop to {@code loopSink} instead.
   */
  void scanEdgeRun(int run, RecordSink loopSink, RowSink sink) throws IOException {
    boolean dropsSelfLoops = createEdgeFilter().dropsSelfLoops;
    try (ShuffleReader reader =
        new ShuffleReader(context, List.of(context.getState().getEdgeRuns(run)))) {
      reader.readRows(
          0,
          rows -> {
            context.checkCancellation();
            if (dropsSelfLoops) {
              dropSelfLoops(rows, loopSink);
            }
            if (rows.count > 0) {
              sink.addRows(rows);
            }
          });
    }
  }

  void scanRun(SortedRun run, BatchSink sink) throws IOException {
    try (ShuffleReader reader = new ShuffleReader(context, List.of(run))) {
      readRange(reader, sink);
    }
  }

  /** Writes {@code records}, whose keys ascend. There may be none. */
  void writeRun(RunKind kind, RecordSource records) throws IOException {
    writeRun(kind, records, new RunWriter(context, context.getMemoryBytes(16)));
  }

  /** Like {@link #writeRun}, for records that only the task with this index reads. */
  void writeOwnRun(RunKind kind, RecordSource records) throws IOException {
    writeRun(kind, records, RunWriter.createForLocalReader(context, context.getMemoryBytes(16)));
  }

  /** Sorts records by key and writes them. */
  void shuffleRecords(RunKind kind, RecordProducer producer) throws IOException {
    try (RecordSorter sorter = RecordSorter.createForShuffle(context, 3)) {
      producer.addRecords(sorter);
      addRuns(kind, sorter.finishRuns());
    }
  }

  private static void dropSelfLoops(RowBatch rows, RecordSink loopSink) throws IOException {
    int rowCount = 0;
    int count = 0;
    for (int row = 0, index = 0; row < rows.rowCount; row++) {
      int start = count;
      for (; index < rows.ends[row]; index++) {
        if (rows.values[index] == rows.keys[row]) {
          loopSink.addRecord(rows.keys[row], 0, RecordSink.UNIT_WEIGHT);
        } else {
          if (rows.isWeighted) {
            rows.weights[count] = rows.weights[index];
          }
          rows.values[count++] = rows.values[index];
        }
      }
      if (count > start) {
        rows.keys[rowCount] = rows.keys[row];
        rows.ends[rowCount++] = count;
      }
    }
    rows.rowCount = rowCount;
    rows.count = count;
  }

  private void readRange(ShuffleReader reader, BatchSink sink) throws IOException {
    reader.readBatches(
        0,
        batch -> {
          context.checkCancellation();
          sink.addBatch(batch);
        });
  }

  private void writeRun(RunKind kind, RecordSource records, RunWriter writer) throws IOException {
    try (writer) {
      boolean[] hasRecords = {false};
      records.scanBatches(
          batch -> {
            hasRecords[0] = true;
            writer.addBatch(batch);
          });
      if (hasRecords[0]) {
        addRuns(kind, List.of(writer.commitRun()));
      }
    }
  }
}
