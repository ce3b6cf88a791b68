package org.lorvik.storage;

import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.OptionalInt;
import java.util.zip.CRC32C;

/**
 * A durable file without checksums of its own. Unless its backend confirms the CRC32C of the
 * written bytes, a commit reads it back.
 */
public final class VerifiedOutput extends StorageOutput {
  private static final int READ_BYTES = 64 << 10;

  private final Storage storage;
  private final String location;
  private final StorageOutput output;
  private final CRC32C writtenChecksum = new CRC32C();
  private long size;

  public VerifiedOutput(Storage storage, String location) throws IOException {
    this.storage = storage;
    this.location = location;
    output = storage.createFile(location, Durability.DURABLE);
  }

  @Override
  public void write(MemorySegment source) throws IOException {
    for (long position = 0; position < source.byteSize(); ) {
      ByteBuffer buffer = Segments.sliceBuffer(source, position);
      position += buffer.remaining();
      writtenChecksum.update(buffer);
    }
    output.write(source);
    size += source.byteSize();
  }

  /** Returns the number of written bytes. */
  public long getSize() {
    return size;
  }

  /** Throws {@link CorruptFileException} if the file differs, and must not be published. */
  @Override
  public void commit() throws IOException {
    output.commit();
    // A backend's other checksum proves no damage: an HDFS encryption zone has that of the
    // ciphertext.
    if (output.findStoredChecksum().equals(OptionalInt.of((int) writtenChecksum.getValue()))) {
      return;
    }
    CRC32C storedChecksum = new CRC32C();
    try (InputStream input = storage.openStream(location, 0)) {
      byte[] buffer = new byte[READ_BYTES];
      for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
        storedChecksum.update(buffer, 0, count);
      }
    }
    if (storedChecksum.getValue() != writtenChecksum.getValue()) {
      throw new CorruptFileException(
          location, "its checksum differs from that of the written bytes");
    }
  }

  @Override
  public void close() throws IOException {
    output.close();
  }
}
