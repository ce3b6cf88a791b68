package org.lorvik.formats.input;

import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.ColumnReaders;
import dev.hardwood.reader.RowGroupPredicate;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Reads one split of a Parquet file of a {@link VertexTableInput}. */
final class ParquetVertexRows {
  private final VertexTableInput table;
  private final ParquetColumn ids;
  private final List<ParquetColumn> values;
  private final long[] valueBits;
  private long rowNumber = 1;

  /** {@code columns} are the id column and then the value columns. */
  private ParquetVertexRows(
      VertexTableInput table,
      InputOptions options,
      List<ColumnSchema> columns,
      ColumnReaders readers) {
    List<ColumnReader> columnReaders =
        columns.stream()
            .map(column -> readers.getColumnReader(column.fieldPath().toString()))
            .toList();
    this.table = table;
    ids = new ParquetColumn(columnReaders.getFirst(), options);
    // Values are signed, whatever the ids are.
    values =
        columnReaders.stream()
            .skip(1)
            .map(reader -> new ParquetColumn(reader, new InputOptions(Map.of())))
            .toList();
    valueBits = new long[values.size()];
  }

  static void readRange(
      VertexTableInput table,
      InputFile file,
      long startOffset,
      long endOffset,
      VertexTableInput.RowSink sink)
      throws IOException {
    try (ParquetReader reader = new ParquetReader(file)) {
      if (!reader.hasRows()) {
        return;
      }
      List<ColumnSchema> columns = selectColumns(table, file, reader.getColumns());
      reader.readBatches(
          columns.stream().distinct().toList(),
          RowGroupPredicate.byteRange(startOffset, endOffset),
          batches -> {
            ParquetVertexRows rows = new ParquetVertexRows(table, file.options, columns, batches);
            try {
              while (reader.callLibrary(batches::nextBatch)) {
                rows.readBatch(batches.getRecordCount(), sink);
              }
            } catch (InvalidValueException exception) {
              throw new InvalidInputException(
                  "%s, row %d%s: %s%s"
                      .formatted(
                          file.location,
                          rows.rowNumber,
                          startOffset == 0 ? "" : " of the split at byte offset " + startOffset,
                          String.valueOf(exception.getMessage())
                              .replace(
                                  IntegerIds.STRING_ADVICE, ", but the graph's ids are integers"),
                          exception.isUnsignedId ? ", but the graph's ids are signed" : ""),
                  exception);
            }
            return rows;
          });
    }
  }

  private static List<ColumnSchema> selectColumns(
      VertexTableInput table, InputFile file, List<ColumnSchema> stored) {
    VertexColumns indexes =
        VertexColumns.resolve(
            table, file, stored.stream().map(column -> column.fieldPath().toString()).toList());
    List<ColumnSchema> columns =
        Stream.concat(Stream.of(indexes.id()), indexes.values().stream()).map(stored::get).toList();
    for (int index = 0; index < columns.size(); index++) {
      ColumnSchema column = columns.get(index);
      if (column.maxRepetitionLevel() > 0
          || !(index == 0 ? ParquetColumn.isId(column) : ParquetColumn.isNumber(column))) {
        throw file.createError(
            "column '%s' must hold one %s per row, but is %s%s"
                .formatted(
                    column.fieldPath(),
                    index == 0 ? "id" : "number",
                    "a list of ".repeat(column.maxRepetitionLevel()),
                    column));
      }
    }
    return columns;
  }

  private void readBatch(int rowCount, VertexTableInput.RowSink sink) throws IOException {
    ids.loadBatch();
    values.forEach(ParquetColumn::loadBatch);
    for (int row = 0; row < rowCount; row++, rowNumber++) {
      for (int column = 0; column < valueBits.length; column++) {
        valueBits[column] = table.checkValue(column, readValue(column, row));
      }
      if (table.idType() == IdType.STRING) {
        sink.addRow(ids.getStringId(row), valueBits);
      } else {
        sink.addRow(table.convertId(ids.getId(row)), valueBits);
      }
    }
  }

  private long readValue(int index, int row) {
    VertexTableInput.ValueColumn column = table.valueColumns().get(index);
    ParquetColumn batch = values.get(index);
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
