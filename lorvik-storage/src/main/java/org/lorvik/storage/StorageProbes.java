package org.lorvik.storage;

import java.io.IOException;
import java.io.InputStream;

/** Repeats a call that hangs or fails in another process. A missing file is no error. */
public final class StorageProbes {
  private static final int PROBE_BUFFER_BYTES = 64 << 10;
  private static final long MAX_PROBE_WRITE_BYTES = 64 << 20;

  private StorageProbes() {}

  public static void probeListing(Storage storage, String directory) throws IOException {
    // No entry has this prefix, so the probe retains none.
    storage.listByPrefix(directory, TemporaryNames.createName());
  }

  /** Reads the same range, since only a part of a striped or cached file may hang or fail. */
  public static void probeRead(Storage storage, String location, long offset, long byteCount)
      throws IOException {
    if (storage.getStatus(location).filter(status -> !status.isDirectory()).isPresent()) {
      try (InputStream input = storage.openStream(location, offset)) {
        for (long remainingBytes = Math.max(1, byteCount);
            remainingBytes > 0;
            remainingBytes -= PROBE_BUFFER_BYTES) {
          input.readNBytes((int) Math.min(remainingBytes, PROBE_BUFFER_BYTES));
        }
      }
    }
  }

  /** Writes as many bytes, since a small write succeeds even on saturated storage. */
  public static void probeWrite(Storage storage, String location, long byteCount)
      throws IOException {
    String directory = location.substring(0, location.lastIndexOf('/'));
    // The directory of a job that has ended must not be created again. S3 has none.
    if (location.startsWith("s3:") || storage.getStatus(directory).isPresent()) {
      String file = directory + "/" + TemporaryNames.createName();
      byte[] buffer = new byte[PROBE_BUFFER_BYTES];
      try (StorageOutput output = storage.createFile(file, Durability.DURABLE)) {
        for (long remainingBytes = Math.clamp(byteCount, 1, MAX_PROBE_WRITE_BYTES);
            remainingBytes > 0;
            remainingBytes -= buffer.length) {
          output.write(buffer, 0, (int) Math.min(remainingBytes, buffer.length));
        }
        output.commit();
      }
      storage.deleteRecursively(file);
    }
  }
}
