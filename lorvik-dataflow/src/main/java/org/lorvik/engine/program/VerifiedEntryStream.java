package org.lorvik.engine.program;

import java.io.IOException;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;

/** Checks an entry's CRC, which ZipFile ignores, in the read that reaches its end. */
final class VerifiedEntryStream extends CheckedInputStream {
  private final ZipEntry entry;
  private long offset;

  VerifiedEntryStream(ZipFile file, ZipEntry entry) throws IOException {
    super(file.getInputStream(entry), new CRC32());
    this.entry = entry;
  }

  @Override
  public int read() throws IOException {
    int value = super.read();
    advanceOffset(value < 0 ? -1 : 1);
    return value;
  }

  @Override
  public int read(byte[] target, int start, int length) throws IOException {
    int byteCount = super.read(target, start, length);
    advanceOffset(byteCount);
    return byteCount;
  }

  private void advanceOffset(int byteCount) throws ZipException {
    offset += Math.max(0, byteCount);
    if ((byteCount < 0 || offset == entry.getSize())
        && getChecksum().getValue() != entry.getCrc()) {
      throw new ZipException("entry " + entry.getName() + " has a wrong CRC");
    }
  }
}
