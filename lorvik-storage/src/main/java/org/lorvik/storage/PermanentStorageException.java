package org.lorvik.storage;

/** A storage failure that waiting cannot cure, such as a wrong configuration. */
public final class PermanentStorageException extends StorageAccessException {
  private static final long serialVersionUID = 1;

  public PermanentStorageException(String message) {
    super("", message, null);
  }

  public PermanentStorageException(String message, Throwable cause) {
    super("", message, cause);
  }

  PermanentStorageException(String location, String message, Throwable cause) {
    super(location, message, cause);
  }
}
