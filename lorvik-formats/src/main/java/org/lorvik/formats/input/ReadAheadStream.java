package org.lorvik.formats.input;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import org.apache.commons.io.input.ReadAheadInputStream;

/** Reads a stream on another thread, so that decompression overlaps with parsing. */
final class ReadAheadStream extends BlockInputStream {
  private static final int BUFFER_BYTES = 1 << 20;

  ReadAheadStream(InputStream source) throws IOException {
    // The library takes an EOFException for the end of the data, so it sees only unchecked ones.
    super(
        ReadAheadInputStream.builder()
            .setInputStream(BlockInputStream.uncheckExceptions(source))
            .setBufferSize(BUFFER_BYTES)
            .get());
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    try {
      return delegate.read(buffer, offset, length);
    } catch (IOException exception) {
      switch (exception.getCause()) {
        case UncheckedIOException cause -> throw cause.getCause();
        case RuntimeException cause -> throw cause;
        case null, default -> throw exception;
      }
    }
  }
}
