package org.lorvik.storage.hdfs;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.apache.hadoop.fs.FSDataInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps immutable files open for a short time, which saves a NameNode request per read.
 * Thread-safe. A stream that serves only positional reads holds no socket, so none is closed.
 */
final class OpenFileCache {
  /** Bounds the age of block locations, which may name a DataNode that has since failed. */
  private static final Duration MAX_AGE = Duration.ofSeconds(2);

  interface FileOpener {
    FSDataInputStream openFile(String location) throws IOException;
  }

  private static final class OpenFile {
    private final long creationNanos = System.nanoTime();
    private @Nullable FSDataInputStream input;

    synchronized FSDataInputStream getInput(FileOpener opener, String location) throws IOException {
      if (input == null) {
        input = opener.openFile(location);
      }
      return input;
    }
  }

  private final FileOpener opener;
  private final SequencedMap<String, OpenFile> filesByLocation = new LinkedHashMap<>();

  OpenFileCache(FileOpener opener) {
    this.opener = opener;
  }

  /** Fills {@code destination}; returns false if the file ends first. A failure evicts the file. */
  boolean readRange(String location, long offset, MemorySegment destination) throws IOException {
    boolean isFilled = false;
    try {
      FSDataInputStream input = getFile(location).getInput(opener, location);
      isFilled = HdfsStorage.fillSegment(input, offset, destination);
      return isFilled;
    } finally {
      if (!isFilled) {
        evictFile(location);
      }
    }
  }

  private synchronized OpenFile getFile(String location) {
    while (!filesByLocation.isEmpty()
        && System.nanoTime() - filesByLocation.firstEntry().getValue().creationNanos
            > MAX_AGE.toNanos()) {
      filesByLocation.pollFirstEntry();
    }
    return filesByLocation.computeIfAbsent(location, _ -> new OpenFile());
  }

  private synchronized void evictFile(String location) {
    filesByLocation.remove(location);
  }
}
