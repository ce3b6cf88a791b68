package org.lorvik.formats.input;

import dev.hardwood.HardwoodContext;
import dev.hardwood.reader.ColumnReaders;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowGroupPredicate;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.ColumnSchema;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.commons.io.function.IOSupplier;

/** Reads the row groups of a Parquet file that belong to a byte range. */
final class ParquetReader implements Closeable {
  private static final int BATCH_ROW_COUNT = 1 << 15;

  private final InputFile file;
  private final ParquetSource source;
  private final HardwoodContext context;
  private final ParquetFileReader reader;

  ParquetReader(InputFile file) throws IOException {
    this.file = file;
    source = new ParquetSource(file);
    context = HardwoodContext.create(2);
    try {
      reader = callLibrary(() -> ParquetFileReader.open(source, context));
    } catch (IOException | RuntimeException exception) {
      context.close();
      throw exception;
    }
  }

  IdType detectIdType() {
    return selectColumns(resolveColumns()).stream().limit(2).anyMatch(ParquetColumn::isString)
        ? IdType.STRING
        : IdType.INTEGER;
  }

  private Columns resolveColumns() {
    List<ColumnSchema> all = reader.getFileSchema().getColumns();
    if (all.size() < 2 && !file.options.isVertexFile()) {
      throw file.createError("expected at least 2 columns, but found " + all.size());
    }
    return Columns.resolve(
        file,
        all.stream().map(column -> column.fieldPath().toString()).toList(),
        index -> ParquetColumn.isNumber(all.get(index)));
  }

  /** Returns the source, target and weight columns that exist, in that order. */
  private List<ColumnSchema> selectColumns(Columns columns) {
    List<ColumnSchema> selected = new ArrayList<>();
    for (int index :
        IntStream.of(columns.source(), columns.target(), columns.weight())
            .filter(index -> index != Columns.NONE)
            .toArray()) {
      ColumnSchema column = reader.getFileSchema().getColumn(index);
      boolean isId = selected.size() < 2;
      boolean isSupported =
          isId
              ? ParquetColumn.isInteger(column) || ParquetColumn.isString(column)
              : ParquetColumn.isNumber(column);
      if (!isSupported || column.maxRepetitionLevel() > 0) {
        throw file.createError(
            "column '%s' must hold one %s per row, but is %s"
                .formatted(column.fieldPath(), isId ? "integer or string" : "number", column));
      }
      selected.add(column);
    }
    return selected;
  }

  void readRange(long startOffset, long endOffset, SplitOutput output) throws IOException {
    Columns columns = resolveColumns();
    output.invalidWeightMessage = columns.weightProblem();
    List<String> names =
        selectColumns(columns).stream().map(column -> column.fieldPath().toString()).toList();
    ColumnProjection projection =
        ColumnProjection.columns(names.stream().distinct().toArray(String[]::new));
    try (ColumnReaders batches =
        callLibrary(
            () ->
                reader
                    .buildColumnReaders(projection)
                    .filter(RowGroupPredicate.byteRange(startOffset, endOffset))
                    .batchSize(BATCH_ROW_COUNT)
                    .build())) {
      ParquetColumn[] values =
          names.stream()
              .map(
                  name ->
                      new ParquetColumn(
                          batches.getColumnReader(name), new IntegerIds(file.options)))
              .toArray(ParquetColumn[]::new);
      String rowFormat =
          startOffset == 0 ? "%s, row %d" : "%s, row %d of the split at byte offset " + startOffset;
      for (long firstRow = 1;
          callLibrary(batches::nextBatch);
          firstRow += batches.getRecordCount()) {
        readBatch(values, batches.getRecordCount(), firstRow, rowFormat, output);
      }
    }
  }

  private void readBatch(
      ParquetColumn[] values, int rowCount, long firstRow, String rowFormat, SplitOutput output) {
    for (ParquetColumn column : values) {
      column.loadBatch();
    }
    boolean hasStringIds = file.options.hasStringIds();
    int row = 0;
    try {
      for (; row < rowCount; row++) {
        double weight = 1;
        if (values.length == 3 && !values[2].isNull(row)) {
          weight = values[2].getWeight(row);
          if (output.isFirstInvalidWeight(weight)) {
            output.invalidWeightMessage =
                rowFormat.formatted(file.location, firstRow + row) + ": the weight is " + weight;
          }
        }
        if (values.length == 1 && hasStringIds) {
          output.getStringSink().addVertex(values[0].getStringId(row));
        } else if (values.length == 1) {
          output.getSink().addVertex(values[0].getId(row));
        } else if (hasStringIds) {
          output
              .getStringSink()
              .addEdge(values[0].getStringId(row), values[1].getStringId(row), weight);
        } else {
          output.getSink().addEdge(values[0].getId(row), values[1].getId(row), weight);
        }
      }
    } catch (InvalidValueException exception) {
      throw exception.addPosition(rowFormat.formatted(file.location, firstRow + row));
    }
  }

  private <T> T callLibrary(IOSupplier<T> call) throws IOException {
    try {
      return call.get();
    } catch (IOException | RuntimeException exception) {
      throw source.translateFailure(exception);
    }
  }

  @Override
  public void close() throws IOException {
    try (context) {
      reader.close();
    }
  }
}
