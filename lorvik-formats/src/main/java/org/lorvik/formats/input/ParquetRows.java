package org.lorvik.formats.input;

import org.jspecify.annotations.Nullable;

/** Passes the rows of consecutive Parquet batches to a sink, as edges or vertices. */
final class ParquetRows {
  private final ColumnValues[] columns;
  private final ColumnValues sources;
  private final ColumnValues targets;
  private final @Nullable ColumnValues weights;
  private final SplitOutput output;
  private final String location;
  private final long startOffset;
  private final boolean hasStringIds;
  private long firstRowNumber = 1;

  /** {@code columns} has the vertices, or the sources, the targets and optionally the weights. */
  ParquetRows(InputFile file, long startOffset, ColumnValues[] columns, SplitOutput output) {
    this.columns = columns;
    this.output = output;
    this.startOffset = startOffset;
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
    boolean hasList = sources.isList() || targets.isList();
    int row = 0;
    try {
      for (; row < rowCount; row++) {
        if (columns.length == 1) {
          addVertex(sources, row);
        } else if (hasList) {
          addAdjacencyList(row);
        } else {
          addEdge(row, row, readWeight(row, row));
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
    for (int edge = 0; edge < edgeCount; edge++) {
      int index = firstIndex + edge;
      double weight = readWeight(firstWeightIndex + edge * weightStride, row);
      addEdge(isReversed ? index : row, isReversed ? row : index, weight);
    }
  }

  private void addVertex(ColumnValues ids, int index) {
    if (hasStringIds) {
      output.getStringSink().addVertex(ids.getStringId(index));
    } else {
      output.getSink().addVertex(ids.getId(index));
    }
  }

  private void addEdge(int sourceIndex, int targetIndex, double weight) {
    if (hasStringIds) {
      output
          .getStringSink()
          .addEdge(sources.getStringId(sourceIndex), targets.getStringId(targetIndex), weight);
    } else {
      output.getSink().addEdge(sources.getId(sourceIndex), targets.getId(targetIndex), weight);
    }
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
