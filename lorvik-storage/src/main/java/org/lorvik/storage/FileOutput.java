package org.lorvik.storage;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;

/** Writes a local file under a temporary name and renames it on commit. */
final class FileOutput extends AtomicOutput {
  private static final int INITIAL_BUFFER_SIZE = 32 << 10;

  /**
   * Aligned writes of this size let Linux cache the file in large folios, which take a third of the
   * CPU time to write, read and delete.
   */
  private static final int WRITE_SIZE = 256 << 10;

  private final Path path;
  private final Path temporaryPath;
  private final Durability durability;
  private final DirectorySync directorySync;
  private final FileChannel channel;
  private MemorySegment buffer = MemorySegment.ofArray(new byte[INITIAL_BUFFER_SIZE]);
  private long bufferedSize;

  FileOutput(String location, Path path, Durability durability, DirectorySync directorySync)
      throws IOException {
    super(location);
    this.path = path;
    this.directorySync = directorySync;
    this.durability = durability;
    temporaryPath = path.resolveSibling(TemporaryNames.createName());
    channel =
        FileChannel.open(temporaryPath, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
  }

  @Override
  protected void appendContent(MemorySegment source) throws IOException {
    long position = 0;
    if (bufferedSize + source.byteSize() >= WRITE_SIZE) {
      if (bufferedSize > 0) {
        position = WRITE_SIZE - bufferedSize;
        appendToBuffer(source.asSlice(0, position));
        flushBuffer();
      }
      long directSize = (source.byteSize() - position) / WRITE_SIZE * WRITE_SIZE;
      writeToChannel(source.asSlice(position, directSize));
      position += directSize;
    }
    appendToBuffer(source.asSlice(position));
  }

  @Override
  protected void publishContent() throws IOException {
    flushBuffer();
    if (durability != Durability.TEMPORARY) {
      channel.force(false);
    }
    channel.close();
    Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
    if (durability != Durability.TEMPORARY) {
      directorySync.syncDirectoryAndAncestors(Objects.requireNonNull(path.getParent()));
    }
  }

  @Override
  protected void discardContent() throws IOException {
    try (channel) {
      Files.deleteIfExists(temporaryPath);
    }
  }

  private void appendToBuffer(MemorySegment source) {
    if (bufferedSize + source.byteSize() > buffer.byteSize()) {
      buffer = MemorySegment.ofArray(new byte[WRITE_SIZE]).copyFrom(buffer);
    }
    MemorySegment.copy(source, 0, buffer, bufferedSize, source.byteSize());
    bufferedSize += source.byteSize();
  }

  private void flushBuffer() throws IOException {
    writeToChannel(buffer.asSlice(0, bufferedSize));
    bufferedSize = 0;
  }

  private void writeToChannel(MemorySegment source) throws IOException {
    long position = 0;
    while (position < source.byteSize()) {
      position += channel.write(Segments.sliceBuffer(source, position));
    }
  }
}
