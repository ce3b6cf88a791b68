package org.lorvik.storage;

import java.io.IOException;

/** A storage failure that waiting cannot cure, such as a wrong configuration. */
public final class PermanentStorageException extends IOException {
  private static final long serialVersionUID = 1;

  public PermanentStorageException(String message) {
    super(message);
  }

  public PermanentStorageException(String message, Throwable cause) {
    super(message, cause);
  }
}
