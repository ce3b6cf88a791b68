package org.lorvik.formats;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.lorvik.storage.Storage;

/** An input file and the first bytes that identify its compression. */
record InputFile(Storage storage, String location, String magicHex) {
  private static final int BUFFER_BYTES = 1 << 16;

  static InputFile open(Storage storage, String location) throws IOException {
    try (InputStream input = storage.openStream(location, 0)) {
      return new InputFile(storage, location, HexFormat.of().formatHex(input.readNBytes(4)));
    }
  }

  boolean isCompressed() {
    // The last pattern is a skippable zstd frame, with which pzstd starts a file.
    return isGzip() || magicHex.equals("28b52ffd") || magicHex.endsWith("2a4d18");
  }

  private boolean isGzip() {
    return magicHex.startsWith("1f8b");
  }

  /** Opens the decompressed content. {@code offset} is 0 for a compressed file. */
  InputStream openContent(long offset) throws IOException {
    InputStream input = storage.openStream(location, offset);
    return isCompressed() ? new DecompressingStream(input) : input;
  }

  InvalidInputException createError(String cause) {
    return new InvalidInputException(location + ": " + cause);
  }

  /** Reports damaged data as invalid input, and a storage failure as a retriable IOException. */
  private final class DecompressingStream extends FilterInputStream {
    private boolean isDecoderOpen;

    DecompressingStream(InputStream storageStream) {
      super(new BufferedInputStream(new UncheckedStream(storageStream), BUFFER_BYTES));
    }

    @Override
    public int read() throws IOException {
      byte[] value = new byte[1];
      return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      try {
        if (!isDecoderOpen) {
          // The JDK's GZIPInputStream ignores a damaged header of a later member.
          in =
              isGzip()
                  ? GzipCompressorInputStream.builder()
                      .setInputStream(in)
                      .setDecompressConcatenated(true)
                      .get()
                  : new ZstdInputStreamNoFinalizer(in);
          isDecoderOpen = true;
        }
        return in.read(buffer, offset, length);
      } catch (UncheckedIOException exception) {
        throw exception.getCause();
      } catch (IOException exception) {
        throw new InvalidInputException(
            "%s: the %s data is truncated or corrupt (%s)"
                .formatted(location, isGzip() ? "gzip" : "zstd", exception),
            exception);
      }
    }
  }

  /** Lets a storage failure pass through a decoder without being mistaken for corrupt data. */
  private static final class UncheckedStream extends FilterInputStream {
    UncheckedStream(InputStream input) {
      super(input);
    }

    @Override
    public int available() {
      return 0;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) {
      try {
        return in.read(buffer, offset, length);
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
  }
}
