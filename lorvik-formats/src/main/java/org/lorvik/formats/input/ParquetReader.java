package org.lorvik.formats.input;

import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ColumnReaders;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowGroupPredicate;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.ColumnSchema;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.io.function.IOFunction;
import org.apache.commons.io.function.IOSupplier;
import org.lorvik.storage.Storage;

/** Reads the row groups of a Parquet file that belong to a byte range. */
final class ParquetReader implements Closeable {
  private static final Pattern PANDAS_INDEX =
      Pattern.compile(
          "\"index_columns\": \\[(?:\\{\"kind\": \"range\", \"name\":"
              + " )?\"(?!__index_level_)([^\"]+)\"");

  private final InputFile file;
  private final ParquetSource source;
  private final ParquetFileReader reader;

  ParquetReader(InputFile file) throws IOException {
    this.file = file;
    source = new ParquetSource(file);
    reader = callLibrary(() -> ParquetFileReader.open(source, ParquetMemory.CONTEXT));
  }

  /** The schema of a file without rows is arbitrary: pandas has no values to infer it from. */
  boolean hasRows() {
    return reader.getFileMetaData().rowGroups().stream().anyMatch(group -> group.numRows() > 0);
  }

  /** Sets the option binary_ids if the first file with rows has binary Parquet ids. */
  static InputOptions detectBinaryIds(Storage storage, List<ListedFile> files, InputOptions options)
      throws IOException {
    if (!options.hasStringIds() || options.hasValue("binary_ids")) {
      return options;
    }
    for (ListedFile listed : files.stream().filter(each -> each.size() > 0).toList()) {
      InputFile file = listed.openFile(storage, options);
      if (!file.isParquet()) {
        break;
      }
      try (ParquetReader parquet = new ParquetReader(file)) {
        if (!parquet.hasRows()) {
          continue;
        }
        ParquetTable table = parquet.resolveTable();
        if (table.findIdType().isPresent()) {
          if (!table.hasBinaryIdColumn()) {
            break;
          }
          return options
              .withValue("binary_ids", parquet.hasBinaryIds(table) ? "hex" : "text")
              .withValue(InputOptions.BINARY_IDS_DETECTED, "true");
        }
      }
    }
    return options;
  }

  /** Returns whether the first batch has an id of the binary type that is not valid text. */
  private boolean hasBinaryIds(ParquetTable table) throws IOException {
    return readBatches(
        table.getProjection(),
        RowGroupPredicate.byteRange(0, Long.MAX_VALUE),
        batches ->
            callLibrary(batches::nextBatch)
                && Arrays.stream(table.openColumns(batches))
                    .anyMatch(
                        values -> values instanceof ParquetColumn column && column.hasBinaryId()));
  }

  ParquetTable resolveTable() {
    return new ParquetTable(file, getColumns());
  }

  List<ColumnSchema> getColumns() {
    return reader.getFileSchema().getColumns();
  }

  void readRange(long startOffset, long endOffset, SplitOutput output) throws IOException {
    if (!hasRows()) {
      return;
    }
    ParquetTable table = resolveTable();
    output.invalidWeightMessage = table.columns.weightProblem();
    output.reading = describeReading(table);
    long previousRowCount = countRowsBefore(startOffset);
    if (table.filter.rejectsFile()) {
      output.droppedRows.addFilteredRows(countRowsBefore(endOffset) - previousRowCount);
      return;
    }
    readBatches(
        table.getProjection(),
        RowGroupPredicate.byteRange(startOffset, endOffset),
        batches -> {
          ParquetRows rows = new ParquetRows(file, previousRowCount + 1, table, batches, output);
          while (callLibrary(batches::nextBatch)) {
            rows.readBatch(batches.getRecordCount());
          }
          return rows;
        });
  }

  private InputReading describeReading(ParquetTable table) {
    InputReading reading =
        InputReading.describeTable(
            file, "parquet", table.names, table.columns, table.direction.describeDirection());
    if (reading.selection() == InputReading.Selection.POSITION
        && !file.options.hasIdColumnOption()) {
      checkPandasIndex(
          file.options.isVertexFile()
              ? "the option vertex_column"
              : "the options source_column and target_column");
    }
    return file.options.isTrue(InputOptions.ID_TYPE_DETECTED)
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
  void checkPandasIndex(String optionNames) {
    Matcher index =
        PANDAS_INDEX.matcher(
            reader.getFileMetaData().keyValueMetadata().getOrDefault("pandas", ""));
    if (index.find()) {
      throw file.createError(
          "the pandas index '%s' may hold ids, so the columns cannot be selected by position; call reset_index() before writing the file, or set %s"
              .formatted(index.group(1), optionNames));
    }
  }

  /** Counts the row groups by their midpoints, as {@link RowGroupPredicate#byteRange} does. */
  private long countRowsBefore(long offset) {
    long rowCount = 0;
    for (RowGroup group : reader.getFileMetaData().rowGroups()) {
      long bytes =
          group.columns().stream().mapToLong(chunk -> chunk.metaData().totalCompressedSize()).sum();
      if (group.columns().getFirst().chunkStartOffset() + bytes / 2 < offset) {
        rowCount += group.numRows();
      }
    }
    return rowCount;
  }

  <T> T readBatches(
      List<ColumnSchema> columns, RowGroupPredicate range, IOFunction<ColumnReaders, T> consumer)
      throws IOException {
    List<RowGroup> groups = reader.getFileMetaData().rowGroups();
    String[] paths =
        columns.stream().map(column -> column.fieldPath().toString()).toArray(String[]::new);
    IOSupplier<ColumnReaders> openBatches =
        () ->
            reader
                .buildColumnReaders(ColumnProjection.columns(paths))
                .filter(range)
                .batchSize(ParquetMemory.chooseBatchRowCount(groups, columns))
                .build();
    return HeapBudget.PROCESS.runReader(
        file.location,
        callLibrary(() -> ParquetMemory.estimateBytes(source, groups, columns)),
        ParquetMemory.getLookaheadBytes(groups, columns),
        () -> {
          try (ColumnReaders batches = callLibrary(openBatches)) {
            return consumer.apply(batches);
          }
        });
  }

  <T> T callLibrary(IOSupplier<T> call) throws IOException {
    try {
      return call.get();
    } catch (IOException | RuntimeException exception) {
      throw source.translateFailure(exception);
    }
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }
}
