package org.lorvik.engine.preparation.table;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import org.lorvik.engine.graph.IdMap;
import org.lorvik.engine.graph.SourceColumn;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.graph.StringDictionary;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.sort.ShuffleReader;
import org.lorvik.engine.preparation.task.Manifests;
import org.lorvik.engine.preparation.task.NextStep;
import org.lorvik.engine.preparation.task.PreparationStage;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.preparation.task.TaskBounds;
import org.lorvik.engine.proto.PreparationPhase;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.PreparationState;
import org.lorvik.formats.input.IdType;

/**
 * Finds the vertex of each row of a {@link JoinedTable}, one id range at a time. In id order it
 * writes the partitions' columns. In a clustered graph it shuffles the values by vertex index.
 */
public final class TableJoinStage implements PreparationStage {
  static NextStep planStage(PreparationTask planner, PreparationResult results) throws IOException {
    PreparationState.Builder state =
        planner
            .createNextState(PreparationPhase.JOIN_TABLE, results.getEdgeRunsList())
            .clearTableRuns()
            .setUnmatchedRows(
                JoinedTable.mergeUnmatchedRows(results.getUnmatchedRowsList(), (_, _) -> 0));
    return TaskBounds.assignTasks(
        planner.getContext(), state, planner.openGraph().getPartitionCount(), _ -> 1);
  }

  @Override
  public PreparationResult runTask(PreparationTask task) throws IOException {
    StoredGraph graph = task.openGraph();
    try (ShuffleReader rows =
            task.openRuns(task.getState().getEdgeRunsList(), graph.getIdMap().getFirstIds());
        RecordSorter missingSources = new RecordSorter(task, 2)) {
      RangeJoin join = new RangeJoin(JoinedTable.forTask(task), graph, rows, missingSources);
      PreparationResult.Builder result;
      if (graph.getIdMap().isClustered()) {
        try (RecordSorter records = RecordSorter.createForShuffle(task, 10)) {
          task.forEachItem(range -> join.readRange(range, records));
          result = PreparationResult.newBuilder().addAllEdgeRuns(records.finishRuns());
        }
      } else {
        result = TableWriteStage.writeColumns(task, graph, join::readRange);
      }
      missingSources.scanRecords((id, column, _) -> join.countUnmatchedRow(id, column));
      for (int column = 0; column < join.weightSums.length; column++) {
        result
            .addSourceWeightSums(join.weightSums[column].toString())
            .addTopicSourceCounts(join.sourceCounts[column]);
      }
      return result
          .addMatchedVertexCounts(join.matchedCount)
          .addUnmatchedRows(join.unmatched.describeRows(graph::formatIntegerId))
          .addUnmatchedRows(
              join.outOfRange.describeRows(
                  id ->
                      graph.getIdType() == IdType.UNSIGNED
                          ? Long.toString(id)
                          : Long.toUnsignedString(id)))
          .build();
    }
  }

  @Override
  public NextStep finishStage(PreparationTask planner, PreparationResult results)
      throws IOException {
    StoredGraph graph = planner.openGraph();
    PreparationState.Builder state =
        planner.createNextState(PreparationPhase.WRITE_TABLE, results.getEdgeRunsList());
    JoinedTable table = JoinedTable.forTask(planner);
    table.recordCounts(
        state.getGraphBuilder(),
        results.getMatchedVertexCountsList().stream().mapToLong(Long::longValue).sum(),
        graph.getVertexCount(),
        graph.getDictionary() != null
            ? state.getUnmatchedRows()
            : JoinedTable.mergeUnmatchedRows(
                results.getUnmatchedRowsList(), Comparator.comparing(BigInteger::new)));
    if (table.hasSourceTotals()) {
      table.recordSourceTotals(state.getGraphBuilder(), results);
    }
    return graph.getIdMap().isClustered()
        ? new NextStep.RunStage(state)
        : Manifests.publishManifest(planner.createPlanner(state.build()), results.getColumnsList());
  }

  /** The join of one task's ranges, with its counts. */
  private static final class RangeJoin {
    private final JoinedTable table;
    private final StoredGraph graph;
    private final ShuffleReader rows;

    /** Records (id, column), sorted so that an id of several runs counts once. */
    private final RecordSorter missingSources;

    private final JoinedTable.UnmatchedIds<Long> unmatched;
    private final JoinedTable.UnmatchedIds<Long> outOfRange;
    private long matchedCount;
    // By topic.
    private final BigDecimal[] weightSums;
    private final long[] sourceCounts;

    RangeJoin(
        JoinedTable table, StoredGraph graph, ShuffleReader rows, RecordSorter missingSources) {
      this.missingSources = missingSources;
      this.table = table;
      this.graph = graph;
      this.rows = rows;
      sourceCounts = new long[Math.max(1, table.getTopics().size())];
      weightSums = new BigDecimal[sourceCounts.length];
      Arrays.fill(weightSums, BigDecimal.ZERO);
      unmatched = new JoinedTable.UnmatchedIds<>(table, Long::compare);
      outOfRange = new JoinedTable.UnmatchedIds<>(table, Long::compare);
    }

    /** Passes the records of the next range to {@code sink}, with vertex indexes as keys. */
    void readRange(int range, RecordSink sink) throws IOException {
      try (IdMap.Range ids = graph.getIdMap().loadRange(range);
          NativeBuffer weights =
              ids.getBuffers()
                  .getManager()
                  .allocateBuffer(
                      table.hasSourceTotals()
                          ? (long) ids.getIdCount() * sourceCounts.length * Long.BYTES
                          : 0)) {
        weights.getSegment().fill((byte) 0);
        BitSet matched = new BitSet(ids.getIdCount());
        rows.readRecords(
            range,
            (id, bits, weightBits) -> {
              if (JoinedTable.getColumn(weightBits) == JoinedTable.OUT_OF_RANGE_COLUMN) {
                addUnmatchedRow(id, JoinedTable.OUT_OF_RANGE_COLUMN);
                return;
              }
              int position = ids.findPosition(id);
              long word =
                  position >= 0 && table.hasSourceTotals()
                      ? addWeight(id, bits, weights, position, JoinedTable.getColumn(weightBits))
                      : bits;
              if (table.isSourceFile() || JoinedTable.getColumn(weightBits) == 0) {
                countRow(id, position, matched);
              }
              if (position >= 0) {
                sink.addRecord(ids.getIndex(position), word, weightBits);
              }
            });
        matchedCount += matched.cardinality();
      }
    }

    /** Adds a source's weight to the sum once, and returns its word of the {@link SourceColumn}. */
    private long addWeight(long id, long bits, NativeBuffer weights, int position, int topic)
        throws IOException {
      double weight = Double.longBitsToDouble(bits);
      long word = SourceColumn.encodeWeight(weight);
      long index = (long) position * sourceCounts.length + topic;
      long previousWord = NativeMemory.getLong(weights.getAddress(), index);
      if (previousWord == 0) {
        NativeMemory.setLong(weights.getAddress(), index, word);
        weightSums[topic] = weightSums[topic].add(new BigDecimal(weight));
        sourceCounts[topic]++;
      } else if (previousWord != word) {
        throw new JobFailedException(
            "the source file %s has different weights for the id '%s'; keep one row per source"
                .formatted(table.getSpec().getLocation(), formatId(id)));
      }
      return word;
    }

    private String formatId(long id) throws IOException {
      StringDictionary dictionary = graph.getDictionary();
      return JoinedTable.truncateId(
          dictionary == null
              ? graph.formatIntegerId(id)
              : new String(dictionary.readStrings(new long[] {id})[0], StandardCharsets.UTF_8));
    }

    private void addUnmatchedRow(long id, int column) throws IOException {
      if (table.isSourceFile()) {
        missingSources.addRecord(id, column, RecordSink.UNIT_WEIGHT);
      } else {
        countUnmatchedRow(id, column);
      }
    }

    void countUnmatchedRow(long id, long column) {
      (column == JoinedTable.OUT_OF_RANGE_COLUMN ? outOfRange : unmatched).addRow(id);
    }

    private void countRow(long id, int position, BitSet matched) throws IOException {
      if (position < 0) {
        addUnmatchedRow(id, 0);
      } else if (table.isSourceFile() || !matched.get(position)) {
        matched.set(position);
      } else {
        throw new JobFailedException(
            "the vertex values %s have several rows with the id '%s'; keep one row per vertex"
                .formatted(table.getSpec().getLocation(), formatId(id)));
      }
    }
  }
}
