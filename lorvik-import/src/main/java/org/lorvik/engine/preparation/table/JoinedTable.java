package org.lorvik.engine.preparation.table;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.job.TaskContext;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.proto.GraphDescriptor;
import org.lorvik.engine.proto.GraphRequirements;
import org.lorvik.engine.proto.InputColumn;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.ProgramSpec;
import org.lorvik.engine.proto.TableSpec;
import org.lorvik.engine.proto.UnmatchedRows;
import org.lorvik.formats.input.IdType;
import org.lorvik.formats.input.reader.VertexTableInput;
import org.lorvik.formats.input.schema.VertexTable;

/**
 * A job's source file or vertex values, which stages join to the vertices. The result is a manifest
 * that only this job uses, with one section of columns per partition. See journal/vertex-values.md.
 */
public record JoinedTable(TaskContext context, boolean isSourceFile) {
  /** Marks the record of a row whose id is outside the range of the graph's id type. */
  static final int OUT_OF_RANGE_COLUMN = 1 << 16;

  // Outside these bounds, a quotient by the sum overflows or loses precision.
  private static final double MIN_WEIGHT_SUM = 1e-250;
  private static final double MAX_WEIGHT_SUM = 1e250;
  private static final int MAX_EXAMPLE_COUNT = 10;
  private static final int MAX_EXAMPLE_LENGTH = 200;

  /** Returns the tables of a job. */
  public static List<JoinedTable> listTables(TaskContext context) {
    return Stream.of(new JoinedTable(context, true), new JoinedTable(context, false))
        .filter(table -> !table.getSpec().getLocation().isEmpty())
        .toList();
  }

  public static JoinedTable forTask(PreparationTask task) {
    return new JoinedTable(
        task.getContext(),
        task.getState().getManifest().getName().equals(StoredGraph.SOURCES_NAME));
  }

  public String getName() {
    return isSourceFile ? StoredGraph.SOURCES_NAME : StoredGraph.VERTEX_VALUES_NAME;
  }

  public TableSpec getSpec() {
    ProgramSpec program = context.spec().getRun().getProgram();
    return isSourceFile ? program.getSourceFile() : program.getVertexValues();
  }

  /** Returns whether the value of a source's record is its weight. */
  boolean hasSourceWeights() {
    return isSourceFile && context.requirements().getSourceWeights();
  }

  /** Returns whether the join sums the sources' weights, by topic if there are topics. */
  boolean hasSourceTotals() {
    return hasSourceWeights() || !getTopics().isEmpty();
  }

  /** Returns no topics for the vertex values, and for a source file without that column. */
  List<String> getTopics() {
    return isSourceFile ? context.requirements().getSourceTopicsList() : List.of();
  }

  static VertexTableInput createSourceInput(
      IdType idType, GraphRequirements requirements, VertexTable.@Nullable Topics topics) {
    return new VertexTableInput(
        idType,
        requirements.getSourceWeights()
            ? List.of(VertexTable.ValueColumn.createOptional("weight", 1))
            : List.of(),
        /* requiresNonNegativeValues= */ true,
        topics);
  }

  VertexTableInput createInput(StoredGraph graph) {
    if (isSourceFile) {
      return createSourceInput(
          graph.getIdType(),
          context.requirements(),
          context.requirements().getReadsSourceTopics()
              ? SourceTopics.createNumbering(getTopics())
              : null);
    }
    return new VertexTableInput(
        graph.getIdType(),
        context.requirements().getInputColumnsList().stream()
            .map(column -> new VertexTable.ValueColumn(column.getName(), column.getIsDouble()))
            .toList(),
        context.requirements().getNonNegativeValues());
  }

  /** Returns each stored column's value for a vertex without a row. */
  long[] getDefaultBits() {
    return isSourceFile
        ? new long[Math.max(1, getTopics().size())]
        : context.requirements().getInputColumnsList().stream()
            .mapToLong(InputColumn::getDefaultBits)
            .toArray();
  }

  /**
   * Adds a record (key, value, unit weight + column) per value, so that those of a single column
   * are stored without weights. A source's row without a weight becomes the value 1, and its topic
   * is its column.
   */
  void addRecords(RecordSink sink, long key, long[] valueBits) throws IOException {
    if (isSourceFile) {
      long topic = getTopics().isEmpty() ? 0 : valueBits[valueBits.length - 1];
      sink.addRecord(
          key,
          hasSourceWeights() ? valueBits[0] : hasSourceTotals() ? Double.doubleToLongBits(1) : 1,
          RecordSink.UNIT_WEIGHT + topic);
      return;
    }
    for (int column = 0; column < valueBits.length; column++) {
      sink.addRecord(key, valueBits[column], RecordSink.UNIT_WEIGHT + column);
    }
  }

  static int getColumn(long weightBits) {
    return (int) (weightBits - RecordSink.UNIT_WEIGHT);
  }

  /** Collects the count and the smallest ids of a task's unmatched rows. Sources must ascend. */
  static final class UnmatchedIds<T> {
    private final NavigableSet<T> smallestIds;
    private final boolean countsDistinctIds;
    private @Nullable T previousId;
    private long rowCount;

    UnmatchedIds(JoinedTable table, Comparator<T> order) {
      countsDistinctIds = table.isSourceFile;
      smallestIds = new TreeSet<>(order);
    }

    void addRow(T id) {
      if (countsDistinctIds && id.equals(previousId)) {
        return;
      }
      previousId = id;
      rowCount++;
      if (smallestIds.add(id) && smallestIds.size() > MAX_EXAMPLE_COUNT) {
        smallestIds.pollLast();
      }
    }

    UnmatchedRows describeRows(Function<T, String> formatter) {
      return UnmatchedRows.newBuilder()
          .setRowCount(rowCount)
          .addAllExampleIds(
              smallestIds.stream().map(formatter).map(JoinedTable::truncateId).toList())
          .build();
    }
  }

  /**
   * Merges the results of tasks. Examples that tie in {@code order} keep the order of the tasks.
   */
  static UnmatchedRows mergeUnmatchedRows(List<UnmatchedRows> parts, Comparator<String> order) {
    return UnmatchedRows.newBuilder()
        .setRowCount(parts.stream().mapToLong(UnmatchedRows::getRowCount).sum())
        .addAllExampleIds(
            parts.stream()
                .flatMap(part -> part.getExampleIdsList().stream())
                .sorted(order)
                .limit(MAX_EXAMPLE_COUNT)
                .toList())
        .build();
  }

  public static String truncateId(String id) {
    return id.codePointCount(0, id.length()) <= MAX_EXAMPLE_LENGTH
        ? id
        : id.substring(0, id.offsetByCodePoints(0, MAX_EXAMPLE_LENGTH)) + "...";
  }

  /** Adds the totals of the tasks' sources to {@code descriptor}, or fails the job. */
  void recordSourceTotals(GraphDescriptor.Builder descriptor, PreparationResult results) {
    int columnCount = getDefaultBits().length;
    double totalWeight = 0;
    for (int column = 0; column < columnCount; column++) {
      BigDecimal sum = BigDecimal.ZERO;
      long count = 0;
      for (int index = column; index < results.getSourceWeightSumsCount(); index += columnCount) {
        sum = sum.add(new BigDecimal(results.getSourceWeightSums(index)));
        count += getTopics().isEmpty() ? 0 : results.getTopicSourceCounts(index);
      }
      String sources =
          getTopics().isEmpty()
              ? "the source file "
              : "the topic '" + getTopics().get(column) + "' of ";
      if (!getTopics().isEmpty()) {
        if (count == 0) {
          throw new JobFailedException(
              "none of the ids in " + sources + getSpec().getLocation() + " is in the graph");
        }
        descriptor
            .addSourceTopicsBuilder()
            .setName(getTopics().get(column))
            .setSourceCount(count)
            .setWeightSum(sum.doubleValue());
      }
      if (sum.doubleValue() < MIN_WEIGHT_SUM || sum.doubleValue() > MAX_WEIGHT_SUM) {
        throw new JobFailedException(
            "the weights of the graph's vertices in %s must sum to between %s and %s, but sum to %s"
                .formatted(
                    sources + getSpec().getLocation(),
                    MIN_WEIGHT_SUM,
                    MAX_WEIGHT_SUM,
                    sum.doubleValue()));
      }
      totalWeight += sum.doubleValue();
    }
    descriptor.setSourceWeightSum(totalWeight);
  }

  /** Adds the counts to {@code descriptor}, or fails the job if it cannot run with them. */
  void recordCounts(
      GraphDescriptor.Builder descriptor,
      long matchedCount,
      long vertexCount,
      UnmatchedRows unmatched) {
    String examples =
        unmatched.getExampleIdsList().stream()
            .map(id -> "'" + id + "'")
            .collect(Collectors.joining(", "));
    String table =
        (isSourceFile ? "the source file " : "the vertex values ") + getSpec().getLocation();
    String graph = context.spec().getRun().getInput().getLocation();
    long unmatchedCount = unmatched.getRowCount();
    if (matchedCount == 0) {
      throw new JobFailedException(
          unmatchedCount == 0
              ? "there are no rows in " + table
              : "none of the %d ids in %s is in the graph %s; they include %s"
                  .formatted(unmatchedCount, table, graph, examples));
    }
    if (isSourceFile
        && unmatchedCount > 0
        && !context.spec().getRun().getProgram().getSkipMissingSources()) {
      throw new JobFailedException(
          "the graph %s has %d of the ids in %s, but lacks %d, including %s; set --skip-missing-sources to run without them"
              .formatted(graph, matchedCount, table, unmatchedCount, examples));
    }
    if (isSourceFile) {
      descriptor
          .setSourceCount(matchedCount)
          .putTableSummary("source_count", Long.toString(matchedCount));
    } else {
      descriptor
          .putTableSummary("vertices_with_values", Long.toString(matchedCount))
          .putTableSummary("vertices_without_values", Long.toString(vertexCount - matchedCount));
    }
    String prefix = isSourceFile ? "missing_source" : "unmatched_row";
    descriptor.putTableSummary(prefix + "_count", Long.toString(unmatchedCount));
    if (unmatchedCount > 0) {
      descriptor.putTableSummary(prefix + "_examples", examples);
    }
  }
}
