package org.lorvik.formats.input.compression;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.lorvik.formats.input.InvalidInputException;
import org.xerial.snappy.SnappyFramedInputStream;

/** The compression of a whole file, which its first bytes and sometimes its name identify. */
public enum Compression {
  GZIP("gzip", "1f8b", ""),
  // The second pattern is a skippable frame, with which pzstd starts a file.
  ZSTD("zstd", "28b52ffd|5.2a4d18", ""),
  // The first block's magic number is printable, so a prefix counts only at the end of the file.
  BZIP2("bzip2", "425a683.(3141(59265359|.{0,6}$)|1772)", ""),
  FRAMED_SNAPPY("Snappy", "ff060000734e", ""),
  HADOOP_SNAPPY("Hadoop Snappy", "0[0-4]", ".snappy"),
  ZLIB("deflate", "78(01|5e|9c|da)", ".deflate"),
  HADOOP_LZ4("Hadoop LZ4", "00", ".lz4"),
  LZ4("LZ4", "04224d18", ""),
  LZO("LZO", "894c5a4f", ""),
  XZ("xz", "fd377a585a00", ""),
  NONE("uncompressed", "", "");

  private static final int MAX_MAGIC_BYTES = 10;

  public final String displayName;
  private final Pattern magicPattern;
  private final String extension;

  Compression(String displayName, String magicPattern, String extension) {
    this.displayName = displayName;
    this.magicPattern = Pattern.compile(magicPattern);
    this.extension = extension;
  }

  public static Compression detectCompression(String location, byte[] head) {
    String magic = HexFormat.of().formatHex(head, 0, Math.min(head.length, MAX_MAGIC_BYTES));
    return Arrays.stream(values())
        .filter(each -> location.endsWith(each.extension))
        .filter(each -> each.magicPattern.matcher(magic).lookingAt())
        .findFirst()
        .orElseThrow();
  }

  /** {@code input} must support {@link InputStream#mark}. */
  public InputStream openDecompressor(String location, InputStream input) throws IOException {
    return switch (this) {
      case GZIP -> new GzipMemberStream(input);
      case ZSTD -> new ZstdStream(location, input, ZstdWindowBudget.getProcessBudget());
      case BZIP2 -> new BZip2CompressorInputStream(input, true);
      case FRAMED_SNAPPY -> new SnappyFramedInputStream(new SnappyChunkStream(input));
      case HADOOP_SNAPPY -> new HadoopSnappyStream(input);
      case ZLIB -> new ZlibStream(input);
      case HADOOP_LZ4, LZ4, LZO, XZ ->
          throw new InvalidInputException(
              "%s: %s compression is not supported; decompress the file, or use gzip, zstd, bzip2, Snappy or deflate"
                  .formatted(location, displayName));
      case NONE -> input;
    };
  }
}
