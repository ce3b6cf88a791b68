package org.lorvik.storage;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;

/** The exceptions that all implementations of {@link Storage} throw. */
public final class StorageExceptions {
  private StorageExceptions() {}

  public static NoSuchFileException createMissingFileException(String location) {
    return new NoSuchFileException(location, null, "no such file");
  }

  /** Reports that a file has fewer than {@code endOffset} bytes. */
  public static EOFException createEndOfFileException(String location, long endOffset) {
    return new EOFException("file " + location + " ends before offset " + endOffset);
  }

  /** Adds the operation, such as "read", and the location to a backend's exception. */
  public static IOException wrapException(String operation, String location, Exception cause) {
    return new IOException("cannot " + operation + " " + location + ": " + cause, cause);
  }
}
