package org.lorvik.formats.input.parquet;

import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lorvik.formats.input.IdType;
import org.lorvik.formats.input.InputOptions;
import org.lorvik.formats.input.InvalidInputException;
import org.lorvik.formats.input.InvalidValueException;
import org.lorvik.formats.input.file.InputFile;
import org.lorvik.formats.input.file.PartitionValues;
import org.lorvik.formats.input.ids.IntegerIds;
import org.lorvik.formats.input.schema.ColumnNames;
import org.lorvik.formats.input.schema.VertexColumns;
import org.lorvik.formats.input.schema.VertexTable;
import org.lorvik.formats.input.summary.InputReading;

/** Reads one split of a Parquet file of a {@link VertexTable}. */
public final class ParquetVertexRows {
  private final VertexTable table;
  private final ColumnValues ids;
  private final List<ColumnValues> values;
  private final @Nullable ColumnValues topics;
  private final long[] valueBits;
  private long rowNumber;

  /**
   * {@code columns} are the id column, the value columns, and the topic column if {@code hasTopic}.
   */
  private ParquetVertexRows(
      VertexTable table, List<ColumnValues> columns, boolean hasTopic, long firstRowNumber) {
    rowNumber = firstRowNumber;
    this.table = table;
    ids = columns.getFirst();
    values = columns.subList(1, columns.size() - (hasTopic ? 1 : 0));
    topics = hasTopic ? columns.getLast() : null;
    valueBits = table.createValueBits(hasTopic);
  }

  /** Returns null if the file has no rows. */
  public static @Nullable InputReading readRange(
      VertexTable table, InputFile file, long startOffset, long endOffset, VertexTable.RowSink sink)
      throws IOException {
    try (ParquetReader reader = new ParquetReader(file)) {
      if (!reader.hasRows()) {
        return null;
      }
      List<ColumnSchema> stored = reader.getColumns();
      List<String> names =
          new ArrayList<>(stored.stream().map(column -> column.fieldPath().toString()).toList());
      names.addAll(VertexColumns.selectPartitionKeys(table, file, names));
      if (!file.options.hasValue("id_column")
          && names.stream().noneMatch(ColumnNames::isVertexName)) {
        reader.checkPandasIndex();
      }
      VertexColumns selected = VertexColumns.resolve(table, file, names);
      table.startRows(file, selected.hasTopic());
      List<Integer> indexes = selectColumns(table, selected, file, names, stored);
      List<ColumnSchema> projection =
          indexes.stream()
              .filter(index -> index < stored.size())
              .distinct()
              .map(stored::get)
              .toList();
      reader.readBatches(
          projection.isEmpty() ? stored.subList(0, 1) : projection,
          startOffset,
          endOffset,
          (batches, previousRowCount) -> {
            List<ColumnValues> columns = new ArrayList<>();
            for (int index : indexes) {
              // Values are signed, whatever the ids are.
              InputOptions options = columns.isEmpty() ? file.options : new InputOptions(Map.of());
              String name = names.get(index);
              columns.add(
                  index < stored.size()
                      ? new ParquetColumn(batches.getColumnReader(stored.get(index)), options)
                      : new PartitionColumn(
                          name,
                          Objects.requireNonNull(PartitionValues.findValue(file, name)),
                          file.location,
                          file.options));
            }
            ParquetVertexRows rows =
                new ParquetVertexRows(table, columns, selected.hasTopic(), previousRowCount + 1);
            try {
              rows.readBatch(batches.getRecordCount(), sink);
            } catch (InvalidValueException exception) {
              throw new InvalidInputException(
                  "%s, row %d%s: %s"
                      .formatted(
                          file.location,
                          rows.rowNumber,
                          startOffset == 0 ? "" : " of the split at byte offset " + startOffset,
                          String.valueOf(exception.getMessage())
                              .replace(
                                  IntegerIds.STRING_ADVICE, ", but the graph's ids are integers")),
                  exception);
            }
            return true;
          });
      return InputReading.describeVertexTable(file, table, names);
    }
  }

  private static List<Integer> selectColumns(
      VertexTable table,
      VertexColumns indexes,
      InputFile file,
      List<String> names,
      List<ColumnSchema> stored) {
    List<Integer> columns = new ArrayList<>(List.of(indexes.id()));
    columns.addAll(indexes.values());
    if (indexes.hasTopic()) {
      columns.add(indexes.topic());
    }
    for (int index = 0; index < columns.size(); index++) {
      if (columns.get(index) >= stored.size()) {
        continue;
      }
      ColumnSchema column = stored.get(columns.get(index));
      if (Collections.frequency(names, column.fieldPath().toString()) > 1) {
        throw file.createError(
            "several columns are named '" + column.fieldPath() + "'; rename them");
      }
      boolean isValue = index > 0 && index <= indexes.values().size() && !table.hasTextColumn();
      if (column.maxRepetitionLevel() > 0
          || !(isValue ? ParquetColumn.isNumber(column) : ParquetColumn.isId(column))) {
        throw file.createError(
            "column '%s' must hold one %s per row, but is %s%s"
                .formatted(
                    column.fieldPath(),
                    isValue ? "number" : "id",
                    "a list of ".repeat(column.maxRepetitionLevel()),
                    column));
      }
    }
    return columns;
  }

  private void readBatch(int rowCount, VertexTable.RowSink sink) throws IOException {
    ids.loadBatch();
    values.forEach(ColumnValues::loadBatch);
    if (topics != null) {
      topics.loadBatch();
    }
    for (int row = 0; row < rowCount; row++, rowNumber++) {
      for (int column = 0; column < values.size(); column++) {
        if (table.hasTextColumn()) {
          sink.setText(values.get(column).getStringId(row));
        } else {
          valueBits[column] = table.checkValue(column, readValue(column, row));
        }
      }
      if (topics != null) {
        if (topics.isNull(row)) {
          throw new InvalidValueException("the topic is null");
        }
        table.setTopic(valueBits, topics.getStringId(row).toString());
      }
      if (table.idType() == IdType.STRING) {
        sink.addRow(ids.getStringId(row), valueBits);
      } else {
        addIntegerRow(row, sink);
      }
    }
  }

  private void addIntegerRow(int row, VertexTable.RowSink sink) throws IOException {
    try {
      sink.addRow(table.convertId(ids.getId(row)), valueBits);
    } catch (InvalidValueException exception) {
      if (exception.outOfRangeId == null) {
        throw exception;
      }
      sink.addOutOfRangeRow(exception.outOfRangeId);
    }
  }

  private long readValue(int index, int row) {
    VertexTable.ValueColumn column = table.valueColumns().get(index);
    ColumnValues batch = values.get(index);
    if (batch.isNull(row)) {
      throw new InvalidValueException("the value of '" + column.name() + "' is null");
    }
    try {
      return column.isDouble() ? Double.doubleToLongBits(batch.getWeight(row)) : batch.getId(row);
    } catch (InvalidValueException _) {
      throw new InvalidValueException(
          "the value of '%s' must be a signed 64-bit integer, but is %s"
              .formatted(column.name(), batch.getWeight(row)));
    }
  }
}
