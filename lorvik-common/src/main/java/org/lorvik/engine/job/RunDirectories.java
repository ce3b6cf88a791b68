package org.lorvik.engine.job;

import org.lorvik.storage.StorageOutput;

/** Chooses between storage and the worker's disk for the temporary files of one attempt. */
public interface RunDirectories {
  /** Keeps every file in storage. */
  RunDirectories IN_STORAGE = directory -> directory;

  /**
   * Returns where the next file of {@code directory}, a child of the shuffle directory, is written.
   */
  String resolveDirectory(String directory);

  /** Returns the location in storage of those files of {@code directory} that are not local. */
  default String getStorageDirectory(String directory) {
    return directory;
  }

  /**
   * Deletes this worker's local files of {@code directory} if its disk is nearly full. Only tasks
   * that are repeated after a loss still read them.
   */
  default void releaseLocalFiles(String directory) {}

  /**
   * Returns an output that writes to {@code output}, one section per call, and may keep a copy for
   * this worker's later reads of {@code location}.
   */
  default StorageOutput addLocalCopy(String location, StorageOutput output) {
    return output;
  }
}
