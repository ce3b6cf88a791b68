package org.lorvik.formats.input;

import dev.hardwood.reader.ColumnReaders;
import org.jspecify.annotations.Nullable;

/** Passes the rows of consecutive Parquet batches to a sink, as edges or vertices. */
final class ParquetRows {
  private final ColumnValues[] columns;
  private final ColumnValues sources;
  private final ColumnValues targets;
  private final @Nullable ColumnValues weights;
  private final @Nullable ColumnValues directions;
  private final DirectionColumn directionColumn;
  private final SplitOutput output;
  private final String location;
  private final long startOffset;
  private final boolean hasStringIds;
  private long firstRowNumber = 1;

  ParquetRows(
      InputFile file,
      long startOffset,
      ParquetTable table,
      ColumnReaders readers,
      SplitOutput output) {
    this.output = output;
    this.startOffset = startOffset;
    columns = table.openColumns(readers);
    directionColumn = table.direction;
    directions =
        directionColumn.index() == Columns.NONE
            ? null
            : table.openColumn(readers, directionColumn.index());
    sources = columns[0];
    targets = columns[Math.min(1, columns.length - 1)];
    weights = columns.length == 3 ? columns[2] : null;
    location = file.location;
    hasStringIds = file.options.hasStringIds();
  }

  void readBatch(int rowCount) {
    for (ColumnValues column : columns) {
      column.loadBatch();
    }
    if (directions != null) {
      directions.loadBatch();
    }
    boolean hasList = sources.isList() || targets.isList();
    int row = 0;
    try {
      for (; row < rowCount; row++) {
        if (columns.length == 1) {
          addVertex(sources, row);
        } else if (hasList) {
          addAdjacencyList(row);
        } else {
          addEdge(row, row, readWeight(row, row), isUndirected(row));
        }
      }
    } catch (InvalidValueException exception) {
      throw exception.addPosition(describeRow(row));
    }
    firstRowNumber += rowCount;
  }

  private void addAdjacencyList(int row) {
    boolean isReversed = sources.isList();
    ColumnValues neighbors = isReversed ? sources : targets;
    int firstIndex = neighbors.getFirstIndex(row);
    int edgeCount = neighbors.getFirstIndex(row + 1) - firstIndex;
    int firstWeightIndex = row;
    int weightStride = 0;
    if (weights != null && weights.isList()) {
      firstWeightIndex = weights.getFirstIndex(row);
      weightStride = 1;
      int weightCount = weights.getFirstIndex(row + 1) - firstWeightIndex;
      if (weightCount != edgeCount) {
        throw new InvalidValueException(
            "the row lists %d ids, but %d weights".formatted(edgeCount, weightCount));
      }
    }
    if (edgeCount == 0) {
      addVertex(isReversed ? targets : sources, row);
    }
    boolean isUndirected = isUndirected(row);
    for (int edge = 0; edge < edgeCount; edge++) {
      int index = firstIndex + edge;
      double weight = readWeight(firstWeightIndex + edge * weightStride, row);
      addEdge(isReversed ? index : row, isReversed ? row : index, weight, isUndirected);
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
      StringId firstId = sources.getStringId(sourceIndex);
      StringId secondId = targets.getStringId(targetIndex);
      output.getStringSink().addEdge(firstId, secondId, weight);
      if (isUndirected && !firstId.hasSameBytes(secondId)) {
        output.getStringSink().addEdge(secondId, firstId, weight);
      }
    } else {
      long firstId = sources.getId(sourceIndex);
      long secondId = targets.getId(targetIndex);
      output.getSink().addEdge(firstId, secondId, weight);
      if (isUndirected && firstId != secondId) {
        output.getSink().addEdge(secondId, firstId, weight);
      }
    }
  }

  private boolean isUndirected(int row) {
    if (directions == null) {
      return false;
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
    return undirectedCount > 0;
  }

  private double readWeight(int index, int row) {
    if (weights == null || weights.isNull(index)) {
      return 1;
    }
    double weight = weights.getWeight(index);
    if (output.isFirstInvalidWeight(weight)) {
      output.invalidWeightMessage = describeRow(row) + ": the weight is " + weight;
    }
    return weight;
  }

  private String describeRow(int row) {
    String position = location + ", row " + (firstRowNumber + row);
    return startOffset == 0 ? position : position + " of the split at byte offset " + startOffset;
  }
}
