package org.lorvik.formats.input.parquet;

import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ColumnReaders;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowGroupPredicate;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.ColumnSchema;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.function.IOFunction;
import org.apache.commons.io.function.IOSupplier;
import org.jspecify.annotations.Nullable;
import org.lorvik.formats.input.HeapBudget;
import org.lorvik.formats.input.file.InputFile;

/** Decodes a Parquet file's footer and batches within the heap that it has reserved. */
public final class ParquetFile implements Closeable {
  /** A footer up to this size needs no reservation, and is parsed only once. */
  private static final int MAX_RETAINED_FOOTER_BYTES = 256 << 10;

  /** The heap bytes per stored byte of a footer. */
  private static final int FOOTER_EXPANSION = 10;

  /** A power of two, like every batch size, so that the earlier batches' bounds remain bounds. */
  private static final int RETRY_BATCH_ROW_COUNT = 256;

  interface BatchConsumer {
    /** Returns whether to continue. {@code batch} is valid only during the call. */
    boolean readBatch(ParquetBatch batch, long previousRowCount) throws IOException;
  }

  /** {@link RowGroupPredicate#byteRange} selects a row group by its midpoint. */
  private record GroupSummary(int index, long midpoint, long rowCount) {}

  private record Summary(
      List<ColumnSchema> columns,
      List<GroupSummary> groups,
      String pandasMetadata,
      boolean hasPadding) {}

  private record ReadPlan(long pageBytes, long lookaheadBytes, int batchRowCount, long copyBytes) {}

  private final ParquetSource source;
  private final long footerHeapBytes;
  private final @Nullable ParquetFileReader retainedReader;
  private final Summary summary;

  public ParquetFile(InputFile file) throws IOException {
    source = new ParquetSource(file);
    long footerBytes = source.length() > MAX_RETAINED_FOOTER_BYTES ? source.readFooterLength() : 0;
    boolean isRetained = footerBytes <= MAX_RETAINED_FOOTER_BYTES;
    footerHeapBytes = isRetained ? 0 : FOOTER_EXPANSION * footerBytes;
    retainedReader = isRetained ? openReader(source) : null;
    summary = runWithReader(0, 0, reader -> source.callLibrary(() -> summarizeFooter(reader)));
  }

  List<ColumnSchema> getColumns() {
    return summary.columns;
  }

  /** Returns the JSON that pandas adds to a file, or an empty string. */
  String getPandasMetadata() {
    return summary.pandasMetadata;
  }

  public long countRowsBefore(long offset) {
    return summary.groups.stream()
        .filter(group -> group.midpoint < offset)
        .mapToLong(GroupSummary::rowCount)
        .sum();
  }

  /** Passes each row of the groups with a midpoint in the byte range to {@code consumer} once. */
  void readBatches(
      List<ColumnSchema> selected, long startOffset, long endOffset, BatchConsumer consumer)
      throws IOException {
    List<ColumnSchema> columns =
        selected.stream().allMatch(this::isSelectableByPath) ? selected : summary.columns;
    ReadPlan plan =
        runWithReader(0, 0, reader -> source.callLibrary(() -> planRead(reader, columns)));
    if (!summary.hasPadding) {
      var read =
          new BatchRead(
              columns, RowGroupPredicate.byteRange(startOffset, endOffset), consumer, plan);
      runRead(read, plan, read::readRemainingRows);
      return;
    }
    long rowCount = 0;
    for (GroupSummary group : summary.groups) {
      if (group.midpoint >= startOffset && group.midpoint < endOffset) {
        long firstRow = rowCount;
        var read =
            new BatchRead(
                columns,
                RowGroupPredicate.byteRange(0, Long.MAX_VALUE),
                (batch, row) -> consumer.readBatch(batch, firstRow + row),
                plan);
        runRead(read, plan, reader -> readCopy(reader.getFileMetaData(), group, columns, read));
        if (read.isStopped) {
          return;
        }
        rowCount += group.rowCount;
      }
    }
  }

  private long readCopy(
      FileMetaData file, GroupSummary group, List<ColumnSchema> columns, BatchRead read)
      throws IOException {
    RowGroup padded = file.rowGroups().get(group.index);
    try (ParquetFileReader copy =
        source.callLibrary(
            () ->
                ParquetFileReader.open(
                    PaddedPages.copyRowGroup(source, file, padded, columns),
                    ParquetMemory.CONTEXT))) {
      return read.readRemainingRows(copy);
    }
  }

  /**
   * The library stops before a page that exceeds the reservation. The read then starts again with a
   * larger one, and skips the consumed rows.
   */
  private void runRead(BatchRead read, ReadPlan plan, IOFunction<ParquetFileReader, Long> attempt)
      throws IOException {
    long pageBytes = plan.pageBytes;
    while (true) {
      try {
        var _ = runWithReader(pageBytes + plan.copyBytes, plan.lookaheadBytes, attempt);
        return;
      } catch (ParquetMemory.LimitException exception) {
        read.limitBytes =
            ParquetMemory.raiseLimit(
                exception.workingSetBytes,
                HeapBudget.PROCESS.getMaxReaderBytes() - footerHeapBytes - plan.copyBytes);
        read.batchRowCount = Math.min(read.batchRowCount, RETRY_BATCH_ROW_COUNT);
        pageBytes = ParquetMemory.getHeapBytes(read.limitBytes);
      }
    }
  }

  @Override
  public void close() throws IOException {
    if (retainedReader != null) {
      retainedReader.close();
    }
  }

  /** The library selects columns only by path. Otherwise all are read, and accessed by index. */
  private boolean isSelectableByPath(ColumnSchema column) {
    String path = column.fieldPath().toString();
    return !path.isEmpty()
        && summary.columns.stream().filter(each -> each.fieldPath().toString().equals(path)).count()
            == 1;
  }

  /** A large footer is parsed in each call, so that no reader holds it while waiting for heap. */
  private <T> T runWithReader(
      long pageBytes, long slackBytes, IOFunction<ParquetFileReader, T> action) throws IOException {
    if (retainedReader != null && pageBytes == 0) {
      return action.apply(retainedReader);
    }
    return HeapBudget.PROCESS.runReader(
        source.name(),
        footerHeapBytes + pageBytes,
        slackBytes,
        () -> {
          if (retainedReader != null) {
            return action.apply(retainedReader);
          }
          try (ParquetFileReader reader = openReader(source)) {
            return action.apply(reader);
          }
        });
  }

  private static ParquetFileReader openReader(ParquetSource source) throws IOException {
    return source.callLibrary(() -> ParquetFileReader.open(source, ParquetMemory.CONTEXT));
  }

  private static Summary summarizeFooter(ParquetFileReader reader) {
    List<GroupSummary> groups = new ArrayList<>();
    for (int index = 0; index < reader.getFileMetaData().rowGroups().size(); index++) {
      RowGroup group = reader.getFileMetaData().rowGroups().get(index);
      if (group.numRows() > 0) {
        long bytes =
            group.columns().stream()
                .mapToLong(chunk -> chunk.metaData().totalCompressedSize())
                .sum();
        groups.add(
            new GroupSummary(
                index, group.columns().getFirst().chunkStartOffset() + bytes / 2, group.numRows()));
      }
    }
    return new Summary(
        reader.getFileSchema().getColumns(),
        groups,
        reader.getFileMetaData().keyValueMetadata().getOrDefault("pandas", ""),
        PaddedPages.hasPadding(reader.getFileMetaData()));
  }

  private ReadPlan planRead(ParquetFileReader reader, List<ColumnSchema> columns)
      throws IOException {
    List<RowGroup> groups = reader.getFileMetaData().rowGroups();
    return new ReadPlan(
        ParquetMemory.estimateBytes(source, groups, columns),
        ParquetMemory.getLookaheadBytes(groups, columns),
        Integer.highestOneBit(ParquetMemory.chooseBatchRowCount(groups, columns)),
        summary.hasPadding
            ? groups.stream()
                .mapToLong(group -> PaddedPages.getCopyBytes(group, columns))
                .max()
                .orElse(0)
            : 0);
  }

  /** The state of {@link #readBatches} across its attempts. */
  private final class BatchRead {
    private final ColumnProjection projection;
    private final RowGroupPredicate range;
    private final BatchConsumer consumer;
    private long limitBytes;
    private int batchRowCount;
    private long consumedRowCount;
    private boolean isStopped;

    BatchRead(
        List<ColumnSchema> columns,
        RowGroupPredicate range,
        BatchConsumer consumer,
        ReadPlan plan) {
      projection =
          columns.equals(summary.columns)
              ? ColumnProjection.all()
              : ColumnProjection.columns(
                  columns.stream()
                      .map(column -> column.fieldPath().toString())
                      .toArray(String[]::new));
      this.range = range;
      this.consumer = consumer;
      limitBytes = plan.pageBytes + plan.lookaheadBytes;
      batchRowCount = plan.batchRowCount;
    }

    long readRemainingRows(ParquetFileReader reader) throws IOException {
      IOSupplier<ColumnReaders> openBatches =
          () ->
              reader.buildColumnReaders(projection).filter(range).batchSize(batchRowCount).build();
      try (ColumnReaders batch =
          source.callLibrary(() -> ParquetMemory.openWithLimit(limitBytes, openBatches))) {
        for (long row = 0; source.callLibrary(batch::nextBatch); row += batch.getRecordCount()) {
          if (row + batch.getRecordCount() <= consumedRowCount) {
            continue;
          }
          if (row != consumedRowCount) {
            throw new IllegalStateException(
                "%s: a batch starts at row %d, expected %d"
                    .formatted(source.name(), row, consumedRowCount));
          }
          consumedRowCount += batch.getRecordCount();
          if (!consumer.readBatch(new ParquetBatch(source, batch, projection.projectsAll()), row)) {
            isStopped = true;
            break;
          }
        }
      }
      return consumedRowCount;
    }
  }
}
