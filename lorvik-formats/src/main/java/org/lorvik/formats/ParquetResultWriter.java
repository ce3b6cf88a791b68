package org.lorvik.formats;

import dev.hardwood.OutputFile;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.writer.ColumnEncoding;
import dev.hardwood.writer.ParquetFileWriter;
import dev.hardwood.writer.WriterConfig;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.WritableByteChannel;

/** Writes one Parquet file with the columns {@code id} and {@code value} to a stream. */
final class ParquetResultWriter implements OutputFile {
  private static final long BATCH_BYTES = 1 << 18;
  private static final ValueLayout.OfDouble DOUBLE_VALUE =
      ValueLayout.JAVA_DOUBLE_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private final WritableByteChannel channel;
  private long position;

  private ParquetResultWriter(OutputStream output) {
    channel = Channels.newChannel(output);
  }

  static void writeFile(
      OutputStream output, MemorySegment ids, MemorySegment values, boolean isDouble)
      throws IOException {
    FileSchema schema =
        FileSchema.builder("result")
            .addColumn("id", PhysicalType.INT64, RepetitionType.REQUIRED)
            .addColumn(
                "value",
                isDouble ? PhysicalType.DOUBLE : PhysicalType.INT64,
                RepetitionType.REQUIRED)
            .build();
    WriterConfig config =
        WriterConfig.builder()
            .codec(CompressionCodec.SNAPPY)
            .encoding(ColumnEncoding.PLAIN)
            .rowGroupTargetRows(1 << 20)
            .build();
    try (ParquetFileWriter writer =
        ParquetFileWriter.create(new ParquetResultWriter(output), schema, config)) {
      for (long offset = 0; offset < ids.byteSize(); offset += BATCH_BYTES) {
        long byteCount = Math.min(BATCH_BYTES, ids.byteSize() - offset);
        long[] batchIds = ids.asSlice(offset, byteCount).toArray(ResultWriter.VALUE);
        MemorySegment batchValues = values.asSlice(offset, byteCount);
        writer
            .columnWriter()
            .writeBatch(
                batch -> {
                  batch.longs(0, batchIds);
                  if (isDouble) {
                    batch.doubles(1, batchValues.toArray(DOUBLE_VALUE));
                  } else {
                    batch.longs(1, batchValues.toArray(ResultWriter.VALUE));
                  }
                });
      }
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

  // The caller owns the stream, and commits or discards it.

  @Override
  public void create() {}

  @Override
  public void discard() {}

  @Override
  public void close() {}
}
