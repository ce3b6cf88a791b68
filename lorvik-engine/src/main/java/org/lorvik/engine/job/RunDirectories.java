package org.lorvik.engine.job;

import java.io.IOException;

/** Chooses between storage and the worker's disk for the temporary files of one attempt. */
public interface RunDirectories {
  /** Keeps every file in storage. */
  RunDirectories IN_STORAGE = directory -> directory;

  /**
   * Returns where the next file of {@code directory}, a child of the shuffle directory, is written.
   */
  String resolveDirectory(String directory);

  /** Deletes this worker's local files of {@code directory}. */
  default void deleteLocalFiles(String directory) throws IOException {}
}
