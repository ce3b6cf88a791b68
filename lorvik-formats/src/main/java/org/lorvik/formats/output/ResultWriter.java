package org.lorvik.formats.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.lorvik.formats.input.ids.FieldValues;

/** Writes a job's result from columns with segments of equal sizes. */
public final class ResultWriter {
  /** Reads rows that need not be in memory together. */
  public interface RowReader {
    /** Fills one array per column, starting with the group's row {@code firstRow}. */
    void readRows(long firstRow, long[][] valuesByColumn);
  }

  /** Receives consecutive rows, which are valid during the call. */
  public interface GroupSink {
    /** {@code columns} give only the types. */
    void addRows(List<ResultColumn> columns, long rowCount, RowReader reader) throws IOException;

    default void addRows(List<ResultColumn> columns) throws IOException {
      long byteCount =
          columns.getFirst().segments().stream().mapToLong(MemorySegment::byteSize).sum();
      addRows(
          columns,
          byteCount / Long.BYTES,
          (firstRow, valuesByColumn) -> {
            for (int column = 0; column < valuesByColumn.length; column++) {
              ResultBatch.copyValues(columns.get(column), firstRow, valuesByColumn[column]);
            }
          });
    }
  }

  /** Produces the rows of one file. */
  public interface RowGroups {
    void scanGroups(GroupSink sink) throws IOException;
  }

  private ResultWriter() {}

  /** Writes one complete file, with its header or footer. Does not flush or close the stream. */
  public static void writeRows(
      OutputStream output, ResultColumn ids, ResultColumn values, OutputFormat format)
      throws IOException {
    writeRows(output, List.of("id", "value"), List.of(ids, values), format);
  }

  /** Like the other overload, for any columns. The first holds the ids. */
  public static void writeRows(
      OutputStream output, List<String> names, List<ResultColumn> columns, OutputFormat format)
      throws IOException {
    List<Long> idSizes =
        columns.getFirst().segments().stream().map(MemorySegment::byteSize).toList();
    for (ResultColumn values : columns) {
      List<Long> valueSizes = values.segments().stream().map(MemorySegment::byteSize).toList();
      if (!idSizes.equals(valueSizes)) {
        throw new IllegalArgumentException(
            "the segments of ids (%s bytes) and values (%s bytes) must have the same sizes"
                .formatted(idSizes, valueSizes));
      }
    }
    long rowCount = idSizes.stream().mapToLong(Long::longValue).sum() / Long.BYTES;
    writeRowGroups(
        output,
        names,
        columns,
        rowCount,
        sink -> sink.addRows(columns),
        format,
        /* quotesNullWords= */ false);
  }

  /**
   * Writes one file from groups of rows.
   *
   * @param columns give only the types
   * @param quotesNullWords whether text quotes ids such as NA and #N/A, which an import may refuse
   *     otherwise
   */
  public static void writeRowGroups(
      OutputStream output,
      List<String> names,
      List<ResultColumn> columns,
      long maxRowCount,
      RowGroups groups,
      OutputFormat format,
      boolean quotesNullWords)
      throws IOException {
    if (format == OutputFormat.PARQUET) {
      ParquetResultWriter.writeFile(output, names, columns, maxRowCount, groups);
      return;
    }
    TextOutput text = new TextOutput(output);
    char delimiter = format == OutputFormat.CSV ? ',' : '\t';
    if (format == OutputFormat.CSV) {
      for (int column = 0; column < names.size(); column++) {
        text.appendBytes(quoteIfNeeded(names.get(column).getBytes(UTF_8), format, false));
        text.endField(column + 1 < names.size() ? delimiter : '\n');
      }
    }
    ResultBatch.forEachBatch(
        groups,
        batches -> {
          for (int row = 0; row < batches[0].values.length; row++) {
            appendField(text, batches[0], row, format, quotesNullWords);
            for (int column = 1; column < batches.length; column++) {
              text.endField(delimiter);
              appendField(text, batches[column], row, format, quotesNullWords);
            }
            text.endLine();
          }
        });
    text.writeBuffer();
  }

  private static void appendField(
      TextOutput text, ResultBatch batch, int row, OutputFormat format, boolean quotesNullWords)
      throws IOException {
    if (batch.strings != null) {
      text.appendBytes(quoteIfNeeded(batch.strings[row], format, quotesNullWords));
    } else if (batch.isDouble) {
      text.appendDouble(Double.longBitsToDouble(batch.values[row]));
    } else if (batch.isUnsigned) {
      text.appendUnsigned(batch.values[row]);
    } else {
      text.appendLong(batch.values[row]);
    }
  }

  /** TSV has no standard quoting, so it quotes only what readers would take for a quote or null. */
  private static byte[] quoteIfNeeded(byte[] field, OutputFormat format, boolean quotesNullWords) {
    int firstIndex = 0;
    while (firstIndex < field.length - 1 && field[firstIndex] == ' ') {
      firstIndex++;
    }
    boolean needsQuotes =
        field.length > 0
            && (field[firstIndex] == '"'
                || field[firstIndex] == ' '
                || isDatabaseNull(field, firstIndex));
    if (quotesNullWords && field.length > 0) {
      int end = field.length;
      while (end > firstIndex + 1 && field[end - 1] == ' ') {
        end--;
      }
      needsQuotes |= field[firstIndex] == '#' || FieldValues.isNullMarker(field, firstIndex, end);
      // A line of Unicode spaces would be blank.
      needsQuotes |= field[firstIndex] < 0 && new String(field, UTF_8).isBlank();
    }
    if (format == OutputFormat.CSV && field.length > 0) {
      needsQuotes |= field[0] == ' ' || field[0] == '#' || field[field.length - 1] == ' ';
      for (byte character : field) {
        needsQuotes |= character == '"' || character == ',';
      }
    }
    return needsQuotes
        ? ('"' + new String(field, UTF_8).replace("\"", "\"\"") + '"').getBytes(UTF_8)
        : field;
  }

  private static boolean isDatabaseNull(byte[] field, int firstIndex) {
    return field[firstIndex] == '\\' && new String(field, UTF_8).trim().equals("\\N");
  }
}
