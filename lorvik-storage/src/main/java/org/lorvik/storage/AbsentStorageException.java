package org.lorvik.storage;

import java.io.IOException;

/**
 * The file system that should hold a location is not there or is broken, so no file counts as
 * missing.
 */
public final class AbsentStorageException extends StorageAccessException {
  private static final long serialVersionUID = 1;

  /** {@code location} is the mount point or the file whose absence shows this. */
  public AbsentStorageException(String location, String message) {
    super(location, message, null);
  }

  public AbsentStorageException(String location, IOException cause) {
    super(location, cause.getMessage(), cause);
  }
}
