package org.lorvik.storage;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A failure that may depend on the process's mounts, permissions or configuration. */
public abstract sealed class StorageAccessException extends IOException
    permits AbsentStorageException,
        FileSystemFaultException,
        PermanentStorageException,
        RejectedRequestException {
  private static final long serialVersionUID = 1;

  private final String location;

  StorageAccessException(String location, @Nullable String message, @Nullable Throwable cause) {
    super(message, cause);
    this.location = location;
  }

  /** Returns the location that the process cannot access, or "" inside a backend. */
  public String getLocation() {
    return location;
  }
}
