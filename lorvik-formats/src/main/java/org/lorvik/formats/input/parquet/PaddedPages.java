package org.lorvik.formats.input.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.hardwood.InputFile;
import dev.hardwood.internal.HardwoodContextImpl;
import dev.hardwood.internal.compression.Decompressor;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.thrift.FileMetaDataWriter;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.PageHeaderWriter;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.internal.thrift.ThriftCompactWriter;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32;

/**
 * Copies a row group of fastparquet into a file in memory. That writer ends each version 1 data
 * page with 8 zero bytes, which the library refuses. The copy is uncompressed, and lacks them.
 */
final class PaddedPages {
  private static final byte[] PADDING = new byte[8];
  private static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);

  /** Covers a chunk's longer page headers, and its longer offsets in the footer. */
  private static final int CHUNK_SLACK_BYTES = 64 << 10;

  private final ByteBuffer copy;

  private PaddedPages(long capacity) {
    copy = ByteBuffer.allocate(Math.toIntExact(capacity)).order(ByteOrder.LITTLE_ENDIAN);
  }

  static boolean hasPadding(FileMetaData file) {
    return String.valueOf(file.createdBy()).startsWith("fastparquet");
  }

  /** Returns the heap bytes of a copy of {@code columns}, apart from its footer. */
  static long getCopyBytes(RowGroup group, List<ColumnSchema> columns) {
    return columns.stream()
        .map(column -> group.columns().get(column.columnIndex()).metaData())
        .mapToLong(
            chunk ->
                Math.max(chunk.totalUncompressedSize(), chunk.totalCompressedSize())
                    + CHUNK_SLACK_BYTES)
        .sum();
  }

  /** Returns a file with the schema of {@code file}, in which only {@code columns} are readable. */
  static InputFile copyRowGroup(
      ParquetSource source, FileMetaData file, RowGroup group, List<ColumnSchema> columns)
      throws IOException {
    PaddedPages pages =
        new PaddedPages(getCopyBytes(group, columns) + encodeFooter(file, group).length);
    pages.copy.put(MAGIC);
    List<ColumnChunk> chunks = new ArrayList<>(group.columns());
    for (ColumnSchema column : columns) {
      int index = column.columnIndex();
      chunks.set(index, pages.copyChunk(source, group.columns().get(index)));
    }
    byte[] footer =
        encodeFooter(file, new RowGroup(chunks, group.totalByteSize(), group.numRows()));
    return InputFile.of(pages.copy.put(footer).putInt(footer.length).put(MAGIC).flip().slice());
  }

  private static byte[] encodeFooter(FileMetaData file, RowGroup group) {
    ThriftCompactWriter writer = new ThriftCompactWriter();
    FileMetaDataWriter.write(
        writer,
        new FileMetaData(
            file.version(),
            file.schema(),
            group.numRows(),
            List.of(group),
            Map.of(),
            file.createdBy(),
            List.of()));
    return writer.toByteArray();
  }

  private ColumnChunk copyChunk(ParquetSource source, ColumnChunk chunk) throws IOException {
    ColumnMetaData metadata = chunk.metaData();
    ByteBuffer pages =
        source.readRange(chunk.chunkStartOffset(), Math.toIntExact(metadata.totalCompressedSize()));
    int startOffset = copy.position();
    int dataOffset = startOffset;
    while (pages.hasRemaining()) {
      ThriftCompactReader reader = new ThriftCompactReader(pages.slice());
      PageHeader header = PageHeaderReader.read(reader);
      if (header.dataPageHeaderV2() != null) {
        // A chunk of version 2 has no padding.
        copy.position(startOffset).put(pages.rewind());
        long dictionaryBytes = metadata.dataPageOffset() - chunk.chunkStartOffset();
        return describeChunk(
            metadata, metadata.codec(), startOffset, startOffset + dictionaryBytes);
      }
      int bodyIndex = pages.position() + reader.getBytesRead();
      copyPage(header, pages.slice(bodyIndex, header.compressedPageSize()), metadata.codec());
      pages.position(bodyIndex + header.compressedPageSize());
      dataOffset = header.dictionaryPageHeader() == null ? dataOffset : copy.position();
    }
    return describeChunk(metadata, CompressionCodec.UNCOMPRESSED, startOffset, dataOffset);
  }

  private void copyPage(PageHeader header, ByteBuffer body, CompressionCodec codec)
      throws IOException {
    int size = header.uncompressedPageSize();
    if (size > copy.remaining()) {
      throw new IOException("a page of " + size + " bytes exceeds its column chunk");
    }
    byte[] page = new byte[size];
    HardwoodContextImpl context = HardwoodContextImpl.of(ParquetMemory.CONTEXT);
    Decompressor decompressor = context.decompressorFactory().getDecompressor(codec);
    context.runInPlace(buffers -> decompressor.decompress(body, page.length, page, buffers));
    var data = header.dataPageHeader();
    // The indexes of a dictionary page need the padding to complete their last group.
    if (data != null
        && data.encoding() == Encoding.PLAIN
        && size >= PADDING.length
        && Arrays.equals(page, size - PADDING.length, size, PADDING, 0, PADDING.length)) {
      size -= PADDING.length;
    }
    CRC32 checksum = new CRC32();
    checksum.update(page, 0, size);
    int crc = (int) checksum.getValue();
    ThriftCompactWriter writer = new ThriftCompactWriter();
    if (data != null) {
      PageHeaderWriter.writeDataPageV1(writer, data.numValues(), size, size, crc, data.encoding());
    } else {
      var dictionary = header.dictionaryPageHeader();
      PageHeaderWriter.writeDictionaryPageV1(
          writer, dictionary.numValues(), size, size, crc, dictionary.encoding());
    }
    copy.put(writer.toByteArray()).put(page, 0, size);
  }

  /** Describes the chunk that ends at the copy's position. */
  private ColumnChunk describeChunk(
      ColumnMetaData original, CompressionCodec codec, long startOffset, long dataOffset) {
    long size = copy.position() - startOffset;
    var metadata =
        new ColumnMetaData(
            original.type(),
            original.encodings(),
            original.pathInSchema(),
            codec,
            original.numValues(),
            codec == CompressionCodec.UNCOMPRESSED ? size : original.totalUncompressedSize(),
            size,
            Map.of(),
            dataOffset,
            dataOffset > startOffset ? startOffset : null,
            null,
            null,
            null,
            null,
            List.of(),
            null);
    return new ColumnChunk(metadata, null, null, null, null, "");
  }
}
