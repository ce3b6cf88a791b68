package org.lorvik.storage;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A {@code file:} call failed with an error such as EIO, of this mount or of its server. */
public final class FileSystemFaultException extends StorageAccessException {
  private static final long serialVersionUID = 1;

  private final long offset;
  private final long byteCount;

  public FileSystemFaultException(
      String location,
      long offset,
      long byteCount,
      @Nullable String message,
      @Nullable Throwable cause) {
    super(location, message, cause);
    this.offset = offset;
    this.byteCount = byteCount;
  }

  /** Returns {@code failure}, with the byte range of the failed call if it has this class. */
  static IOException addRange(IOException failure, long offset, long byteCount) {
    return failure instanceof FileSystemFaultException fault
        ? new FileSystemFaultException(
            fault.getLocation(), offset, byteCount, fault.getMessage(), fault.getCause())
        : failure;
  }

  /** Returns the position of a failed read in its file, or 0. */
  public long getOffset() {
    return offset;
  }

  /** Returns how many bytes the failed call had to transfer. */
  public long getByteCount() {
    return byteCount;
  }
}
