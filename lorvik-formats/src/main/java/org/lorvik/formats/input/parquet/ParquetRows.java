package org.lorvik.formats.input.parquet;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lorvik.formats.input.InvalidValueException;
import org.lorvik.formats.input.file.InputFile;
import org.lorvik.formats.input.filter.RowFilter;
import org.lorvik.formats.input.ids.StringId;
import org.lorvik.formats.input.schema.Columns;
import org.lorvik.formats.input.schema.DirectionColumn;
import org.lorvik.formats.input.summary.SplitOutput;

/** Passes the rows of a Parquet batch to a sink, as edges or vertices. */
final class ParquetRows {
  private record FilterColumns(RowFilter.Term term, List<ParquetColumn> columns) {
    boolean acceptsValues(int row, int link) {
      String value = getText(columns.getFirst(), row, link);
      return term.predicate()
          .test(value, columns.size() == 1 ? value : getText(columns.getLast(), row, link));
    }

    private static String getText(ParquetColumn column, int row, int link) {
      return column.getText(column.getFirstIndex(row) + (column.isList() ? link : 0));
    }
  }

  private final ColumnValues[] columns;
  private final ColumnValues sources;
  private final ColumnValues targets;
  private final @Nullable ColumnValues weights;
  private final @Nullable ColumnValues directions;
  private final DirectionColumn directionColumn;
  private final boolean addsEveryReverseEdge;
  private final List<FilterColumns> rowFilters = new ArrayList<>();

  /** The filter's lists, which have one value per link of a row. */
  private final List<FilterColumns> linkFilters = new ArrayList<>();

  private final SplitOutput output;
  private final String location;

  private final boolean hasStringIds;
  private final long firstRowNumber;

  ParquetRows(
      InputFile file,
      long firstRowNumber,
      ParquetTable table,
      ParquetBatch readers,
      SplitOutput output) {
    this.output = output;
    this.firstRowNumber = firstRowNumber;
    columns = table.openColumns(readers);
    directionColumn = table.direction;
    // With the option undirected, the caller adds them.
    addsEveryReverseEdge = table.isDeclaredUndirected && !file.options.isTrue("undirected");
    directions =
        directionColumn.index() == Columns.NONE
            ? null
            : table.openColumn(readers, directionColumn.index());
    sources = columns[0];
    targets = columns[Math.min(1, columns.length - 1)];
    weights = columns.length == 3 ? columns[2] : null;
    location = file.location;
    hasStringIds = file.options.hasStringIds();
    for (RowFilter.Term term : table.filter.terms()) {
      List<ParquetColumn> values =
          IntStream.of(term.index(), term.otherIndex())
              .distinct()
              .mapToObj(index -> (ParquetColumn) table.openColumn(readers, index))
              .toList();
      (values.stream().anyMatch(ParquetColumn::isList) ? linkFilters : rowFilters)
          .add(new FilterColumns(term, values));
    }
  }

  void readBatch(int rowCount) throws IOException {
    for (ColumnValues column : columns) {
      column.loadBatch();
    }
    if (directions != null) {
      directions.loadBatch();
    }
    boolean hasList = sources.isList() || targets.isList();
    rowFilters.forEach(filter -> filter.columns.forEach(ParquetColumn::loadBatch));
    linkFilters.forEach(filter -> filter.columns.forEach(ParquetColumn::loadBatch));
    boolean hasRowFilters = !rowFilters.isEmpty();
    for (int row = 0; row < rowCount; row++) {
      try {
        if (hasRowFilters && !acceptsValues(rowFilters, row, 0)) {
          output.droppedRows.addFilteredRows(1);
        } else if (columns.length == 1) {
          addVertex(sources, row);
        } else if (hasList) {
          addAdjacencyList(row);
        } else {
          double weight = readWeight(row);
          addEdge(row, row, weight, isUndirected(row));
          recordWeight(weight, row);
        }
      } catch (InvalidValueException exception) {
        addBadRow(exception, row);
      }
    }
  }

  private static boolean acceptsValues(List<FilterColumns> filters, int row, int link) {
    for (int index = 0; index < filters.size(); index++) {
      if (!filters.get(index).acceptsValues(row, link)) {
        return false;
      }
    }
    return true;
  }

  private void addBadRow(InvalidValueException cause, int row) throws IOException {
    output.droppedRows.addBadRow(cause, () -> describeRow(row));
  }

  private static void checkListLength(ColumnValues list, int row, int idCount, String content) {
    int length = list.getFirstIndex(row + 1) - list.getFirstIndex(row);
    if (length != idCount) {
      throw new InvalidValueException(
          "the row lists %d ids, but %d %s".formatted(idCount, length, content));
    }
  }

  private void addAdjacencyList(int row) throws IOException {
    boolean isReversed = sources.isList();
    ColumnValues neighbors = isReversed ? sources : targets;
    int firstIndex = neighbors.getFirstIndex(row);
    int edgeCount = neighbors.getFirstIndex(row + 1) - firstIndex;
    int firstWeightIndex = row;
    int weightStride = 0;
    if (weights != null && weights.isList()) {
      firstWeightIndex = weights.getFirstIndex(row);
      weightStride = 1;
      checkListLength(weights, row, edgeCount, "weights");
    }
    for (FilterColumns filter : linkFilters) {
      for (ParquetColumn column : filter.columns) {
        if (column.isList()) {
          checkListLength(column, row, edgeCount, "values of the filter's column");
        }
      }
    }
    ColumnValues pages = isReversed ? targets : sources;
    // A page stays a vertex if its links are dropped, and an invalid page is one bad row.
    if (edgeCount == 0 || !linkFilters.isEmpty() || output.droppedRows.skipsBadRows()) {
      addVertex(pages, row);
    }
    boolean isUndirected = isUndirected(row);
    for (int edge = 0; edge < edgeCount; edge++) {
      try {
        if (acceptsValues(linkFilters, row, edge)) {
          int index = firstIndex + edge;
          double weight = readWeight(firstWeightIndex + edge * weightStride);
          addEdge(isReversed ? index : row, isReversed ? row : index, weight, isUndirected);
          recordWeight(weight, row);
        } else {
          output.droppedRows.addFilteredRows(1);
        }
      } catch (InvalidValueException exception) {
        addBadRow(exception, row);
      }
    }
  }

  private void addVertex(ColumnValues ids, int index) {
    if (hasStringIds) {
      output.getStringSink().addVertex(ids.getStringId(index));
    } else {
      output.getSink().addVertex(ids.getId(index));
    }
  }

  private void addEdge(int sourceIndex, int targetIndex, double weight, boolean isUndirected) {
    if (hasStringIds) {
      StringId firstId;
      try {
        firstId = sources.getStringId(sourceIndex);
      } catch (InvalidValueException exception) {
        throw exception.preferSkippableError(() -> targets.getStringId(targetIndex));
      }
      StringId secondId = targets.getStringId(targetIndex);
      output.getStringSink().addEdge(firstId, secondId, weight);
      if (isUndirected && output.admitReverseEdge(firstId.hasSameBytes(secondId))) {
        output.getStringSink().addEdge(secondId, firstId, weight);
      }
    } else {
      long firstId;
      try {
        firstId = sources.getId(sourceIndex);
      } catch (InvalidValueException exception) {
        throw exception.preferSkippableError(() -> targets.getId(targetIndex));
      }
      long secondId = targets.getId(targetIndex);
      output.getSink().addEdge(firstId, secondId, weight);
      if (isUndirected && output.admitReverseEdge(firstId == secondId)) {
        output.getSink().addEdge(secondId, firstId, weight);
      }
    }
  }

  private boolean isUndirected(int row) {
    if (directions == null || addsEveryReverseEdge) {
      return addsEveryReverseEdge;
    }
    int firstIndex = directions.getFirstIndex(row);
    int endIndex = directions.getFirstIndex(row + 1);
    int undirectedCount = 0;
    for (int index = firstIndex; index < endIndex; index++) {
      if (!directions.isNull(index) && directions.isUndirected(index, directionColumn)) {
        undirectedCount++;
      }
    }
    if (undirectedCount > 0 && undirectedCount < endIndex - firstIndex) {
      throw new InvalidValueException(
          "the list in column %d marks only some of the row's edges as undirected; write one edge per row"
              .formatted(directionColumn.index() + 1));
    }
    output.hasDirectedRow |= undirectedCount == 0;
    output.hasUndirectedRow |= undirectedCount > 0;
    return undirectedCount > 0;
  }

  private double readWeight(int index) {
    return weights == null || weights.isNull(index) ? 1 : weights.getWeight(index);
  }

  private void recordWeight(double weight, int row) {
    if (output.isFirstInvalidWeight(weight)) {
      output.invalidWeightMessage = describeRow(row) + ": the weight is " + weight;
    }
  }

  private String describeRow(int row) {
    return location + ", row " + (firstRowNumber + row);
  }
}
