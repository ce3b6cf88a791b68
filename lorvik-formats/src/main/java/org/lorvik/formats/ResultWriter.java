package org.lorvik.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;

/** Writes a job's result from two columns of equal length. */
public final class ResultWriter {
  private ResultWriter() {}

  /** Writes one complete file, with its header or footer. Does not flush or close the stream. */
  public static void writeRows(
      OutputStream output, ResultColumn ids, ResultColumn values, OutputFormat format)
      throws IOException {
    long idBytes = ids.values().byteSize();
    if (idBytes != values.values().byteSize() || idBytes % Long.BYTES != 0) {
      throw new IllegalArgumentException(
          "ids (%d bytes) and values (%d bytes) must hold the same number of 8-byte values"
              .formatted(idBytes, values.values().byteSize()));
    }
    if (format == OutputFormat.PARQUET) {
      ParquetResultWriter.writeFile(output, ids, values);
      return;
    }
    TextOutput text = new TextOutput(output);
    char delimiter = format == OutputFormat.CSV ? ',' : '\t';
    if (format == OutputFormat.CSV) {
      text.appendAscii("id,value\n");
    }
    for (long first = 0; first < ResultBatch.countRows(ids); first += ResultBatch.MAX_ROW_COUNT) {
      ResultBatch idBatch = new ResultBatch(ids, first);
      ResultBatch valueBatch = new ResultBatch(values, first);
      for (int row = 0; row < idBatch.values.length; row++) {
        appendField(text, idBatch, row, format);
        text.appendCharacter(delimiter);
        appendField(text, valueBatch, row, format);
        text.endLine();
      }
    }
    text.writeBuffer();
  }

  private static void appendField(TextOutput text, ResultBatch batch, int row, OutputFormat format)
      throws IOException {
    if (batch.strings != null) {
      text.appendBytes(quoteIfNeeded(batch.strings[row], format));
    } else if (batch.isDouble) {
      text.appendDouble(Double.longBitsToDouble(batch.values[row]));
    } else {
      text.appendLong(batch.values[row]);
    }
  }

  /** TSV has no standard quoting, but readers take a field's first quote for an opening one. */
  private static byte[] quoteIfNeeded(byte[] field, OutputFormat format) {
    boolean needsQuotes = field.length > 0 && field[0] == '"';
    if (format == OutputFormat.CSV && field.length > 0) {
      needsQuotes = field[0] == ' ' || field[0] == '#' || field[field.length - 1] == ' ';
      for (byte character : field) {
        needsQuotes |= character == '"' || character == ',';
      }
    }
    return needsQuotes
        ? ('"' + new String(field, UTF_8).replace("\"", "\"\"") + '"').getBytes(UTF_8)
        : field;
  }
}
