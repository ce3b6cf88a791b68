package org.lorvik.testing.simulator;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.lorvik.engine.log.LogDisk;

/** Log files on the heap, which can be full or damaged. */
final class SimulatedLogDisk implements LogDisk {
  /** What happens to the peer and standby copies. */
  enum CopyDamage {
    /** Each file has the content of the previous one, as after lost writes to a reused file. */
    STALE,
    LOST,
    CORRUPT
  }

  private static final byte[] LOG_MAGIC = "LVKL".getBytes(StandardCharsets.US_ASCII);

  private final List<HeapFile> files = new ArrayList<>();
  private int createdFileCount;

  /** While this is positive, only a file's header can be written. */
  int fullDiskFaultCount;

  /** While this is set, only the message log can be written. */
  boolean refusesCopies;

  /** Whether a file other than those of the message log was ever damaged. */
  boolean hasDamagedCopy;

  /** Returns the number of files that are not deleted. */
  int getFileCount() {
    return files.size();
  }

  void damageFile(EventQueue queue) {
    if (!files.isEmpty()) {
      HeapFile file = queue.drawElement(files);
      hasDamagedCopy |= !isLog(file.content);
      file.content = FaultyStorage.damageBytes(file.content, queue.random);
    }
  }

  /** Damages every file except those of the message log. */
  void damageCopies(CopyDamage damage) {
    byte[] previousContent = new byte[0];
    for (HeapFile file : files) {
      if (!isLog(file.content)) {
        hasDamagedCopy = true;
        byte[] content = file.content;
        file.content =
            switch (damage) {
              case STALE -> previousContent;
              case LOST -> new byte[0];
              case CORRUPT -> new byte[file.content.length];
            };
        previousContent = content;
      }
    }
  }

  @Override
  public LogFile acquireFile() {
    files.add(new HeapFile("segment-" + createdFileCount++));
    return files.getLast();
  }

  @Override
  public void deleteUnusedFiles() {
    files.removeIf(file -> file.isReleased);
  }

  private static boolean isLog(byte[] content) {
    return Arrays.equals(Arrays.copyOf(content, LOG_MAGIC.length), LOG_MAGIC);
  }

  private final class HeapFile implements LogFile {
    private final String name;
    private byte[] content = new byte[0];

    private boolean isReleased;

    HeapFile(String name) {
      this.name = name;
    }

    @Override
    public String getName() {
      return name;
    }

    @Override
    public void writeBytes(long offset, MemorySegment source) throws IOException {
      if ((fullDiskFaultCount > 0 && offset > 0)
          || (refusesCopies
              && !isLog(offset == 0 ? source.toArray(ValueLayout.JAVA_BYTE) : content))) {
        throw new IOException("cannot write log file " + name + ": no space left on device");
      }

      content = Arrays.copyOf(content, (int) Math.max(content.length, offset + source.byteSize()));
      MemorySegment.ofArray(content).asSlice(offset).copyFrom(source);
    }

    @Override
    public void readBytes(long offset, MemorySegment destination) throws IOException {
      if (isReleased) {
        throw new IllegalStateException("log file " + name + " was read after its release");
      }
      if (offset + destination.byteSize() > content.length) {
        throw new IOException("cannot read log file " + name + ": the file is truncated");
      }
      destination.copyFrom(MemorySegment.ofArray(content).asSlice(offset, destination.byteSize()));
    }

    @Override
    public void releaseFile() {
      isReleased = true;
    }
  }
}
