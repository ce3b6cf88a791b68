package org.lorvik.formats.input.parquet;

import dev.hardwood.schema.ColumnSchema;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.lorvik.formats.input.IdType;
import org.lorvik.formats.input.InputOptions;
import org.lorvik.formats.input.InvalidInputException;
import org.lorvik.formats.input.file.InputFile;
import org.lorvik.formats.input.summary.InputReading;
import org.lorvik.formats.input.summary.ReadingEvidence;
import org.lorvik.formats.input.summary.SplitOutput;

/** Reads the row groups of a Parquet file that belong to a byte range. */
public final class ParquetReader implements Closeable {
  private static final Pattern PANDAS_INDEX =
      Pattern.compile(
          "\"index_columns\": \\[(?:\\{\"kind\": \"range\", \"name\":"
              + " )?\"(?!__index_level_)([^\"]+)\"");

  private final InputFile file;
  private final ParquetFile parquetFile;

  public ParquetReader(InputFile file) throws IOException {
    this.file = file;
    parquetFile = new ParquetFile(file);
  }

  /** The schema of a file without rows is arbitrary: pandas has no values to infer it from. */
  public boolean hasRows() {
    return parquetFile.countRowsBefore(Long.MAX_VALUE) > 0;
  }

  /** Returns whether the first batch has an id of the binary type that is not valid text. */
  public boolean hasBinaryIds(ParquetTable table) throws IOException {
    AtomicBoolean hasBinaryId = new AtomicBoolean();
    readBatches(
        table.getProjection(),
        0,
        Long.MAX_VALUE,
        (batch, _) -> {
          hasBinaryId.set(
              Arrays.stream(table.openColumns(batch))
                  .anyMatch(
                      values -> values instanceof ParquetColumn column && column.hasBinaryId()));
          return false;
        });
    return hasBinaryId.get();
  }

  public ParquetTable resolveTable() {
    return new ParquetTable(file, getColumns());
  }

  /** Returns nothing without rows, or if a column of the null type may be an id column. */
  public Optional<ParquetTable> findTypedTable() {
    try {
      return hasRows()
          ? Optional.of(resolveTable()).filter(ParquetTable::hasTypedIdColumns)
          : Optional.empty();
    } catch (InvalidInputException exception) {
      if (getColumns().stream().anyMatch(ParquetColumn::hasNullType)) {
        // The selection may depend on which columns are lists.
        return Optional.empty();
      }
      throw exception;
    }
  }

  public List<ColumnSchema> getColumns() {
    return parquetFile.getColumns();
  }

  public void readRange(long startOffset, long endOffset, SplitOutput output) throws IOException {
    if (!hasRows()) {
      return;
    }
    ParquetTable table = resolveTable();
    output.invalidWeightMessage = table.columns.weightProblem();
    output.reading = describeReading(table);
    long previousRowCount = parquetFile.countRowsBefore(startOffset);
    if (table.filter.rejectsFile()) {
      output.droppedRows.addFilteredRows(parquetFile.countRowsBefore(endOffset) - previousRowCount);
      return;
    }
    readBatches(
        table.getProjection(),
        startOffset,
        endOffset,
        (batch, firstRow) -> {
          new ParquetRows(file, previousRowCount + firstRow + 1, table, batch, output)
              .readBatch(batch.getRecordCount());
          return true;
        });
  }

  private InputReading describeReading(ParquetTable table) {
    InputReading reading =
        InputReading.describeTable(
            file,
            "parquet",
            table.names,
            table.columns,
            table.isDeclaredUndirected
                ? InputReading.DECLARED_UNDIRECTED
                : table.direction.describeDirection());
    if (findPandasIndex().filter(table::dependsOnIndex).isPresent()) {
      checkPandasIndex();
    }
    // A directory name has no type: source=1984 is a valid string id.
    return file.options.isTrue(InputOptions.ID_TYPE_DETECTED)
            && !(file.options.hasStringIds() && table.hasPartitionIdColumn())
            && !file.options.isVertexFile()
            && !table.filter.rejectsFile()
        ? reading.addEvidence(
            new ReadingEvidence(
                Map.of(ReadingEvidence.ID_TYPE, table.findIdType().map(IdType::getName).orElse("")),
                0,
                0))
        : reading;
  }

  /** Refuses a named index of pandas, which stores it last or, if it is a range, as no column. */
  void checkPandasIndex() {
    Optional<String> index = findPandasIndex();
    if (index.isPresent()) {
      throw file.createError(
          "the pandas index '%s' may hold ids, so the columns cannot be selected by position; call reset_index() before writing the file, or set %s"
              .formatted(index.get(), file.options.describeIdColumnOptions()));
    }
  }

  private Optional<String> findPandasIndex() {
    return PANDAS_INDEX
        .matcher(parquetFile.getPandasMetadata())
        .results()
        .findFirst()
        .map(index -> index.group(1));
  }

  void readBatches(
      List<ColumnSchema> columns,
      long startOffset,
      long endOffset,
      ParquetFile.BatchConsumer consumer)
      throws IOException {
    parquetFile.readBatches(columns, startOffset, endOffset, consumer);
  }

  @Override
  public void close() throws IOException {
    parquetFile.close();
  }
}
