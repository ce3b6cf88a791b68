package org.lorvik.engine.log;

import java.io.IOException;
import java.lang.foreign.MemorySegment;

/** A worker's local scratch files. They need not survive the process. Thread-safe. */
public interface LogDisk {
  /** One file. Every exception names it. */
  interface LogFile {
    String getName();

    void writeBytes(long offset, MemorySegment source) throws IOException;

    void readBytes(long offset, MemorySegment destination) throws IOException;

    /**
     * Moves the first {@code size} bytes out of the page cache, whose pages the next acquired file
     * reuses. No write may follow. After a failure the file is unchanged.
     */
    default void evictFromCache(long size) throws IOException {}

    /** Gives the file up. The disk may reuse it. */
    void releaseFile();
  }

  /** Returns a file with undefined contents. */
  LogFile acquireFile() throws IOException;

  /** Deletes the released files. */
  void deleteUnusedFiles();
}
