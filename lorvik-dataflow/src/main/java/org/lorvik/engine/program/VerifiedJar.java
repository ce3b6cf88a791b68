package org.lorvik.engine.program;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/** An open jar whose streams return only verified bytes. JarFile itself checks no CRC. */
final class VerifiedJar implements Closeable {
  static final int BLOCK_BYTES = 8 << 10;

  /** A jar may have several entries with the same name. */
  private record EntryKey(String name, long crc) {
    EntryKey(JarEntry entry) {
      this(entry.getRealName(), entry.getCrc());
    }
  }

  private final JarFile file;
  private final Consumer<IOException> onDamage;
  // For the entries with a full block: the CRC from the entry's start to the end of each.
  private final Map<EntryKey, int[]> prefixCrcsByEntry = new HashMap<>();
  private volatile boolean isClosed;

  /** Verifies every entry. {@code onDamage} runs in the thread of a later read that fails. */
  VerifiedJar(Path path, Consumer<IOException> onDamage) throws IOException {
    this.onDamage = onDamage;
    file = new JarFile(path.toFile(), /* verify= */ false, ZipFile.OPEN_READ, Runtime.version());
    try {
      byte[] block = new byte[BLOCK_BYTES];
      for (JarEntry entry : Collections.list(file.entries())) {
        recordChecksums(entry, block);
      }
    } catch (IOException | RuntimeException exception) {
      file.close();
      throw exception;
    }
  }

  @Nullable JarEntry findEntry(String name) {
    return file.getJarEntry(name);
  }

  InputStream openEntry(JarEntry entry) throws IOException {
    return new EntryStream(entry);
  }

  @Override
  public void close() throws IOException {
    isClosed = true;
    file.close();
  }

  private void recordChecksums(JarEntry entry, byte[] block) throws IOException {
    CRC32 crc = new CRC32();
    IntStream.Builder builder = IntStream.builder();
    try (InputStream input = file.getInputStream(entry)) {
      int byteCount;
      while ((byteCount = input.readNBytes(block, 0, BLOCK_BYTES)) == BLOCK_BYTES) {
        crc.update(block);
        builder.add((int) crc.getValue());
      }
      crc.update(block, 0, byteCount);
    } catch (EOFException _) {
      throw new ZipException("entry " + entry.getName() + " is truncated");
    }
    checkCrc(entry, crc, (int) entry.getCrc());
    int[] prefixCrcs = builder.build().toArray();
    if (prefixCrcs.length > 0) {
      prefixCrcsByEntry.put(new EntryKey(entry), prefixCrcs);
    }
  }

  private static void checkCrc(JarEntry entry, CRC32 crc, int expectedCrc) throws ZipException {
    if ((int) crc.getValue() != expectedCrc) {
      throw new ZipException("entry " + entry.getName() + " has a wrong CRC");
    }
  }

  private final class EntryStream extends InputStream {
    private final JarEntry entry;
    private final InputStream input;
    private final int[] prefixCrcs;
    private final CRC32 crc = new CRC32();
    private final byte[] block = new byte[BLOCK_BYTES];
    private int blockCount;
    private int position;
    private int limit;
    private boolean isStreamClosed;

    EntryStream(JarEntry entry) throws IOException {
      this.entry = entry;
      input = file.getInputStream(entry);
      prefixCrcs = prefixCrcsByEntry.getOrDefault(new EntryKey(entry), new int[0]);
    }

    @Override
    public synchronized int read() throws IOException {
      return fillBlock() ? Byte.toUnsignedInt(block[position++]) : -1;
    }

    @Override
    public synchronized int read(byte[] target, int offset, int length) throws IOException {
      Objects.checkFromIndexSize(offset, length, target.length);
      if (length > 0 && !fillBlock()) {
        return -1;
      }
      // Some programs rely on a single read to fill their array.
      int totalCount = 0;
      while (totalCount < length && fillBlock()) {
        int byteCount = Math.min(length - totalCount, limit - position);
        System.arraycopy(block, position, target, offset + totalCount, byteCount);
        position += byteCount;
        totalCount += byteCount;
      }
      return totalCount;
    }

    @Override
    public synchronized int available() throws IOException {
      return (int) Math.min(Integer.MAX_VALUE, (long) input.available() + limit - position);
    }

    @Override
    public synchronized void close() throws IOException {
      isStreamClosed = true;
      position = limit;
      input.close();
    }

    /** Returns false at the entry's end. */
    private boolean fillBlock() throws IOException {
      if (position == limit && blockCount <= prefixCrcs.length) {
        try {
          int byteCount = input.readNBytes(block, 0, BLOCK_BYTES);
          crc.update(block, 0, byteCount);
          checkCrc(
              entry,
              crc,
              blockCount < prefixCrcs.length ? prefixCrcs[blockCount] : (int) entry.getCrc());
          blockCount++;
          position = 0;
          limit = byteCount;
        } catch (IOException exception) {
          if (isClosed || isStreamClosed) {
            throw new IOException(
                "the stream of entry " + entry.getName() + " is closed", exception);
          }
          IOException damage =
              new IOException(
                  "the jar's copy %s is damaged: %s; check its disk"
                      .formatted(file.getName(), exception.getMessage()),
                  exception);
          onDamage.accept(damage);
          // Scanner would treat an IOException as the end of its input.
          throw new UncheckedIOException(damage);
        }
      }
      return position < limit;
    }
  }
}
