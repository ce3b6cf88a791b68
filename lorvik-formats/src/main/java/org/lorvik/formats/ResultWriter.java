package org.lorvik.formats;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/** Writes a job's result from two equal-length columns of little-endian 8-byte values. */
public final class ResultWriter {
  static final ValueLayout.OfLong VALUE =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private ResultWriter() {}

  /** Writes {@code id<TAB>value} lines. Does not flush or close {@code output}. */
  public static void writeRows(
      OutputStream output, MemorySegment ids, MemorySegment values, boolean isDouble)
      throws IOException {
    writeRows(output, ids, values, isDouble, OutputFormat.TSV);
  }

  /** Writes one complete file, with its header or footer. Does not flush or close the stream. */
  public static void writeRows(
      OutputStream output,
      MemorySegment ids,
      MemorySegment values,
      boolean isDouble,
      OutputFormat format)
      throws IOException {
    if (ids.byteSize() != values.byteSize() || ids.byteSize() % Long.BYTES != 0) {
      throw new IllegalArgumentException(
          "ids (%d bytes) and values (%d bytes) must hold the same number of 8-byte values"
              .formatted(ids.byteSize(), values.byteSize()));
    }
    if (format == OutputFormat.PARQUET) {
      ParquetResultWriter.writeFile(output, ids, values, isDouble);
      return;
    }
    TextOutput text = new TextOutput(output);
    char delimiter = format == OutputFormat.CSV ? ',' : '\t';
    if (format == OutputFormat.CSV) {
      text.appendAscii("id,value\n");
    }
    for (long offset = 0; offset < ids.byteSize(); offset += Long.BYTES) {
      text.appendLong(ids.get(VALUE, offset));
      text.appendCharacter(delimiter);
      long bits = values.get(VALUE, offset);
      if (isDouble) {
        text.appendDouble(Double.longBitsToDouble(bits));
      } else {
        text.appendLong(bits);
      }
      text.endLine();
    }
    text.writeBuffer();
  }
}
