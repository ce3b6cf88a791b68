package org.lorvik.storage;

/** A file or directory. {@code size} is 0 for a directory. */
public record FileStatus(String location, long size, boolean isDirectory) {
  /** Returns the last path component. */
  public String getName() {
    return location.substring(location.lastIndexOf('/') + 1);
  }
}
