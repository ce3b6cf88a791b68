package org.lorvik.formats.output;

import dev.hardwood.HardwoodContext;
import dev.hardwood.OutputFile;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.writer.ColumnBatch;
import dev.hardwood.writer.ColumnEncoding;
import dev.hardwood.writer.Compression;
import dev.hardwood.writer.ParquetFileWriter;
import dev.hardwood.writer.WriterConfig;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.WritableByteChannel;
import java.util.List;
import org.lorvik.formats.input.HeapBudget;

/** Writes one Parquet file to a stream. */
final class ParquetResultWriter implements OutputFile {
  /**
   * The library buffers a row group on the heap. A constant keeps the file's bytes reproducible.
   */
  private static final long ROW_GROUP_BYTES = 16 << 20;

  private final WritableByteChannel channel;
  private long position;

  private ParquetResultWriter(OutputStream output) {
    channel = Channels.newChannel(output);
  }

  static void writeFile(
      OutputStream output,
      List<String> names,
      List<ResultColumn> columns,
      long maxRowCount,
      ResultWriter.RowGroups groups)
      throws IOException {
    long valueBytes = 0;
    long batchBytes = 0;
    for (ResultColumn column : columns) {
      valueBytes += maxRowCount * Long.BYTES;
      if (column instanceof ResultColumn.Strings) {
        valueBytes += ROW_GROUP_BYTES;
        batchBytes += ResultBatch.MAX_TEXT_BYTES;
      }
    }
    // A buffer that grows is copied to one of twice its size.
    var _ =
        HeapBudget.PROCESS.runReserved(
            "Parquet output",
            3 * Math.min(valueBytes, ROW_GROUP_BYTES) + batchBytes,
            () -> {
              writeRowGroups(output, names, columns, groups);
              return true;
            });
  }

  private static void writeRowGroups(
      OutputStream output,
      List<String> names,
      List<ResultColumn> columns,
      ResultWriter.RowGroups groups)
      throws IOException {
    FileSchema.Builder builder = FileSchema.builder("result");
    for (int column = 0; column < columns.size(); column++) {
      builder = addColumn(builder, names.get(column), columns.get(column));
    }
    FileSchema schema = builder.build();
    WriterConfig config =
        WriterConfig.builder()
            .compression(Compression.snappy())
            .defaultEncoding(ColumnEncoding.PLAIN)
            .rowGroupTargetRows(1 << 20)
            .rowGroupBufferTargetBytes(ROW_GROUP_BYTES)
            .build();
    // Without a context, each file would start a thread per processor.
    try (HardwoodContext context = HardwoodContext.create(0);
        ParquetFileWriter writer =
            ParquetFileWriter.create(new ParquetResultWriter(output), schema, context, config)) {
      ResultBatch.forEachBatch(
          groups,
          batches ->
              writer
                  .columnWriter()
                  .writeBatch(
                      batch -> {
                        for (int column = 0; column < batches.length; column++) {
                          setColumn(batch, column, batches[column]);
                        }
                      }));
    }
  }

  private static FileSchema.Builder addColumn(
      FileSchema.Builder schema, String name, ResultColumn column) {
    RepetitionType required = RepetitionType.REQUIRED;
    return switch (column) {
      case ResultColumn.Longs _ -> schema.primitive(name, PhysicalType.INT64, required);
      case ResultColumn.UnsignedLongs _ ->
          schema.primitive(name, LogicalType.intType(Long.SIZE, false), required);
      case ResultColumn.Doubles _ -> schema.primitive(name, PhysicalType.DOUBLE, required);
      case ResultColumn.Strings _ -> schema.primitive(name, LogicalType.string(), required);
    };
  }

  private static void setColumn(ColumnBatch batch, int columnIndex, ResultBatch rows) {
    if (rows.strings != null) {
      batch.bytes(columnIndex, rows.strings);
    } else if (rows.isDouble) {
      double[] values = new double[rows.values.length];
      for (int row = 0; row < values.length; row++) {
        double value = Double.longBitsToDouble(rows.values[row]);
        // The bits of a computed NaN differ between runs.
        values[row] = Double.isNaN(value) ? Double.NaN : value;
      }
      batch.doubles(columnIndex, values);
    } else {
      batch.longs(columnIndex, rows.values);
    }
  }

  @Override
  public void write(ByteBuffer buffer) throws IOException {
    while (buffer.hasRemaining()) {
      position += channel.write(buffer);
    }
  }

  @Override
  public long position() {
    return position;
  }

  @Override
  public long length() {
    return position;
  }

  // The caller owns the stream, and commits or discards it.

  @Override
  public void create() {}

  @Override
  public void discard() {}

  @Override
  public void close() {}
}
