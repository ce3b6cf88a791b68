package org.lorvik.formats.input.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.NoSuchFileException;
import org.apache.commons.io.function.IOSupplier;
import org.jspecify.annotations.Nullable;
import org.lorvik.formats.input.InvalidInputException;
import org.lorvik.formats.input.file.InputFile;

/** Gives the Parquet library random access to a file in storage. */
final class ParquetSource implements dev.hardwood.InputFile {
  private final InputFile file;
  private final long size;
  private volatile @Nullable IOException storageFailure;

  ParquetSource(InputFile file) throws IOException {
    this.file = file;
    this.size =
        file.storage
            .getStatus(file.location)
            .orElseThrow(() -> new NoSuchFileException(file.location))
            .size();
  }

  /** Returns 0 for a file without a valid trailer, which the library then refuses. */
  long readFooterLength() throws IOException {
    ByteBuffer trailer = readRange(size - 8, 8).order(ByteOrder.LITTLE_ENDIAN);
    int length = trailer.getInt();
    return US_ASCII.decode(trailer).toString().equals("PAR1") && length < size ? length : 0;
  }

  <T> T callLibrary(IOSupplier<T> call) throws IOException {
    try {
      return call.get();
    } catch (IOException | RuntimeException exception) {
      ParquetMemory.rethrowLimitFailure(exception);
      throw translateFailure(exception);
    } catch (StackOverflowError error) {
      // The library parses a nested schema recursively.
      throw createFileError(error);
    }
  }

  /** Rethrows a storage failure, which a retry may survive, or else blames the file. */
  private InvalidInputException translateFailure(Exception exception) throws IOException {
    IOException failure = storageFailure;
    if (failure != null) {
      throw failure;
    }
    return createFileError(exception);
  }

  InvalidInputException createFileError(Throwable exception) {
    return new InvalidInputException(
        file.location
            + ": the Parquet file is truncated, corrupt or unsupported ("
            + exception
            + ")",
        exception);
  }

  @Override
  public ByteBuffer readRange(long offset, int length) throws IOException {
    if (offset < 0 || length < 0 || offset > size - length) {
      throw new IOException("%d bytes at offset %d are outside the file".formatted(length, offset));
    }
    byte[] bytes = new byte[length];
    try {
      file.storage.readFully(file.location, offset, MemorySegment.ofArray(bytes));
    } catch (IOException exception) {
      storageFailure = exception;
      throw exception;
    }
    return ByteBuffer.wrap(bytes);
  }

  @Override
  public long length() {
    return size;
  }

  @Override
  public String name() {
    return file.location;
  }

  @Override
  public void open() {}

  @Override
  public void close() {}
}
