package org.lorvik.storage;

/** The file system that should hold a location is not there, so no file counts as missing. */
public final class AbsentStorageException extends StorageAccessException {
  private static final long serialVersionUID = 1;

  /** {@code location} is the mount point or the file whose absence shows this. */
  public AbsentStorageException(String location, String message) {
    super(location, message, null);
  }
}
