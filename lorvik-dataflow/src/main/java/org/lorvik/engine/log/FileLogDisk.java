package org.lorvik.engine.log;

import static org.lorvik.storage.BlockingCall.Operation.DELETE;
import static org.lorvik.storage.BlockingCall.Operation.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.Stream;
import org.lorvik.storage.BlockingCall;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Log files in a directory. They are reused, since overwriting a cached page costs far less than
 * allocating one. See journal/log-page-cache.md.
 */
public final class FileLogDisk implements LogDisk {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileLogDisk.class);
  private static final int COPY_BYTES = 1 << 20;
  // Further files are opened for each access, so that a large log leaves descriptors to other work.
  private static final int MAX_CHANNEL_COUNT = 16;

  private final Path directory;
  private final Deque<OpenFile> unusedCachedFiles = new ArrayDeque<>();
  private final Deque<OpenFile> unusedDirectFiles = new ArrayDeque<>();
  private long fileCount;
  private int channelCount;

  /** Creates the directory, which must have no log files. */
  public FileLogDisk(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
  }

  @Override
  public LogFile acquireFile() throws IOException {
    return new AcquiredFile(takeFile(/* isDirect= */ false));
  }

  @Override
  public synchronized void deleteUnusedFiles() {
    List<OpenFile> files =
        Stream.concat(unusedCachedFiles.stream(), unusedDirectFiles.stream()).toList();
    unusedCachedFiles.clear();
    unusedDirectFiles.clear();
    channelCount -= (int) files.stream().filter(file -> file.channel() != null).count();
    for (OpenFile file : files) {
      try (var _ = BlockingCall.startCall(DELETE, "file:" + file.path(), 0)) {
        Files.deleteIfExists(file.path());
      } catch (IOException exception) {
        LOGGER.warn("cannot delete log file {}: {}", file.path(), exception.toString());
      }
    }
    if (!files.isEmpty()) {
      // Closing frees a deleted file's cached pages, which is slow.
      Thread.ofPlatform().name("log-close").daemon().start(() -> closeFiles(files));
    }
  }

  private synchronized OpenFile takeFile(boolean isDirect) throws IOException {
    OpenFile file = (isDirect ? unusedDirectFiles : unusedCachedFiles).pollLast();
    if (file != null) {
      return file;
    }
    try (var _ = BlockingCall.startCall(WRITE, "file:" + directory, 0)) {
      file =
          OpenFile.createFile(
              Files.createDirectories(directory).resolve("segment-" + fileCount++), isDirect);
      if (channelCount == MAX_CHANNEL_COUNT) {
        return file.closeChannel();
      }
      channelCount++;
      return file;
    }
  }

  private synchronized void recycleFile(OpenFile file) {
    (file.isDirect() ? unusedDirectFiles : unusedCachedFiles).addLast(file);
  }

  private static void closeFiles(List<OpenFile> files) {
    for (OpenFile file : files) {
      try {
        file.closeChannel();
      } catch (IOException exception) {
        LOGGER.warn("cannot close log file {}: {}", file.path(), exception.toString());
      }
    }
  }

  private final class AcquiredFile implements LogFile {
    // A read must end before an eviction recycles its file.
    private final ReadWriteLock lock = new ReentrantReadWriteLock();
    private volatile OpenFile file;

    AcquiredFile(OpenFile file) {
      this.file = file;
    }

    @Override
    public String getName() {
      return file.path().toString();
    }

    @Override
    public void writeBytes(long offset, MemorySegment source) throws IOException {
      file.writeBytes(offset, source);
    }

    @Override
    public void readBytes(long offset, MemorySegment destination) throws IOException {
      lock.readLock().lock();
      try {
        file.readBytes(offset, destination);
      } finally {
        lock.readLock().unlock();
      }
    }

    @Override
    public void evictFromCache(long size) throws IOException {
      OpenFile source = file;
      OpenFile target = takeFile(/* isDirect= */ true);
      try (Arena arena = Arena.ofConfined()) {
        MemorySegment buffer = arena.allocate(target.alignSize(COPY_BYTES), target.alignment());
        for (long offset = 0; offset < size; offset += buffer.byteSize()) {
          long length = Math.min(buffer.byteSize(), size - offset);
          source.readBytes(offset, buffer.asSlice(0, length));
          target.writeBytes(offset, buffer.asSlice(0, target.alignSize(length)));
        }
      } catch (IOException exception) {
        recycleFile(target);
        throw exception;
      }
      lock.writeLock().lock();
      try {
        file = target;
      } finally {
        lock.writeLock().unlock();
      }
      recycleFile(source);
    }

    @Override
    public void releaseFile() {
      recycleFile(file);
    }
  }
}
