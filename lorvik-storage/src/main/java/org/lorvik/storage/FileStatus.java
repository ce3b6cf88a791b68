package org.lorvik.storage;

/**
 * A file or directory.
 *
 * @param size 0 for a directory
 * @param version text that is equal on every machine, and empty for a directory. It or {@code size}
 *     changes whenever a file's content does.
 * @param defect why the content cannot be read as {@code size} bytes or listed, or an empty string
 */
public record FileStatus(
    String location, long size, boolean isDirectory, String version, String defect) {
  public FileStatus(String location, long size, boolean isDirectory, String version) {
    this(location, size, isDirectory, version, "");
  }

  /** Creates a status without a version. */
  public FileStatus(String location, long size, boolean isDirectory) {
    this(location, size, isDirectory, "");
  }

  /**
   * Returns the part of the version that survives a rename and differs between files with equal
   * content, or "".
   */
  public String getIdentity() {
    return version.contains("mtime ") ? version.replaceFirst(", ctime .*", "") : "";
  }

  /** Returns the last path component. */
  public String getName() {
    return location.substring(location.lastIndexOf('/') + 1);
  }
}
