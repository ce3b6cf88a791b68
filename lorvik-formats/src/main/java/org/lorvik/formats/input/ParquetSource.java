package org.lorvik.formats.input;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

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

  /** Rethrows a storage failure, which a retry may survive, or else blames the file. */
  InvalidInputException translateFailure(Exception exception) throws IOException {
    IOException failure = storageFailure;
    if (failure != null) {
      throw failure;
    }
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
