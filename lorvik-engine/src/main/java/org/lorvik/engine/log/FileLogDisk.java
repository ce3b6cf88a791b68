package org.lorvik.engine.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Log files in a directory. They are reused, since overwriting cached pages is cheaper. */
public final class FileLogDisk implements LogDisk {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileLogDisk.class);

  private final Path directory;
  private final Deque<DiskFile> unusedFiles = new ArrayDeque<>();
  private long fileCount;

  /** Creates the directory, and deletes the files of an earlier process. */
  public FileLogDisk(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
    try (DirectoryStream<Path> oldFiles = Files.newDirectoryStream(directory, "segment-*")) {
      for (Path file : oldFiles) {
        Files.delete(file);
      }
    }
  }

  @Override
  public synchronized LogFile acquireFile() throws IOException {
    if (!unusedFiles.isEmpty()) {
      return unusedFiles.removeFirst();
    }
    Path path = Files.createDirectories(directory).resolve("segment-" + fileCount++);
    return new DiskFile(path, FileChannel.open(path, CREATE, READ, WRITE));
  }

  @Override
  public synchronized void deleteUnusedFiles() {
    for (DiskFile file : unusedFiles) {
      try {
        Files.deleteIfExists(file.path);
      } catch (IOException exception) {
        LOGGER.warn("cannot delete log file {}: {}", file.path, exception.toString());
      }
    }
    if (!unusedFiles.isEmpty()) {
      // Closing frees a deleted file's cached pages, which is slow.
      List<DiskFile> deletedFiles = List.copyOf(unusedFiles);
      Thread.ofPlatform().name("log-close").daemon().start(() -> closeFiles(deletedFiles));
    }
    unusedFiles.clear();
  }

  private static void closeFiles(List<DiskFile> files) {
    for (DiskFile file : files) {
      try {
        file.channel.close();
      } catch (IOException exception) {
        LOGGER.warn("cannot close log file {}: {}", file.path, exception.toString());
      }
    }
  }

  private final class DiskFile implements LogFile {
    private final Path path;
    private final FileChannel channel;

    DiskFile(Path path, FileChannel channel) {
      this.path = path;
      this.channel = channel;
    }

    @Override
    public String getName() {
      return path.toString();
    }

    @Override
    public void writeBytes(long offset, MemorySegment source) throws IOException {
      try {
        for (ByteBuffer bytes = source.asByteBuffer(); bytes.hasRemaining(); ) {
          channel.write(bytes, offset + bytes.position());
        }
      } catch (IOException exception) {
        throw new IOException("cannot write log file " + path + ": " + exception, exception);
      }
    }

    @Override
    public void readBytes(long offset, MemorySegment destination) throws IOException {
      try {
        for (ByteBuffer bytes = destination.asByteBuffer(); bytes.hasRemaining(); ) {
          if (channel.read(bytes, offset + bytes.position()) < 0) {
            throw new EOFException("the file is truncated");
          }
        }
      } catch (IOException exception) {
        throw new IOException("cannot read log file " + path + ": " + exception, exception);
      }
    }

    @Override
    public void releaseFile() {
      synchronized (FileLogDisk.this) {
        unusedFiles.addLast(this);
      }
    }
  }
}
