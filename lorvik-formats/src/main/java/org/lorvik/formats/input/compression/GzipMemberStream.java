package org.lorvik.formats.input.compression;

import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.BoundedInputStream;

/**
 * Decompresses concatenated gzip members, and refuses trailing zeros that may have replaced one.
 * The JDK's GZIPInputStream would ignore those, and a damaged header of a later member.
 */
final class GzipMemberStream extends BlockInputStream {
  /** A member's header and trailer, and an empty deflate stream. */
  private static final int EMPTY_MEMBER_BYTES = 20;

  private final BoundedInputStream source;

  /** {@code source} supports marks, so the decoder leaves it at the end of each member. */
  GzipMemberStream(InputStream source) throws IOException {
    this(BoundedInputStream.builder().setInputStream(source).get());
  }

  private GzipMemberStream(BoundedInputStream source) throws IOException {
    super(new GzipCompressorInputStream(source));
    this.source = source;
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    int count = delegate.read(buffer, offset, length);
    while (count < 0 && hasNextMember()) {
      delegate = new GzipCompressorInputStream(source);
      count = delegate.read(buffer, offset, length);
    }
    return count;
  }

  private boolean hasNextMember() throws IOException {
    long memberEndOffset = source.getCount();
    source.mark(1);
    int value = source.read();
    if (value > 0) {
      source.reset();
      return true;
    }
    while (value == 0) {
      value = source.read();
    }
    if (value > 0) {
      // The zeros may have replaced a member.
      throw new IOException("data follows the zero padding");
    }
    long zeroCount = source.getCount() - memberEndOffset;
    if (zeroCount > EMPTY_MEMBER_BYTES) {
      throw new IOException(
          "it ends with %d zero bytes, which may have replaced a member; if they are padding, truncate the file to %d bytes"
              .formatted(zeroCount, memberEndOffset));
    }
    return false;
  }
}
