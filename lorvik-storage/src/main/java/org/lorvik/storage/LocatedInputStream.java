package org.lorvik.storage;

import static org.lorvik.storage.BlockingCall.Operation.READ;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;

/** Adds the location to the exceptions of a backend's stream. */
final class LocatedInputStream extends FilterInputStream {
  private final String location;
  private long position;

  LocatedInputStream(String location, long position, InputStream input) {
    super(input);
    this.location = location;
    this.position = position;
  }

  @Override
  public int read() throws IOException {
    byte[] value = new byte[1];
    return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, bytes.length);
    int byteCount =
        BlockingCall.startRead(location, position, length)
            .callBackend("read", () -> in.read(bytes, offset, length));
    position += Math.max(0, byteCount);
    return byteCount;
  }

  @Override
  public long skip(long byteCount) throws IOException {
    long skippedBytes = in.skip(byteCount);
    position += skippedBytes;
    return skippedBytes;
  }

  @Override
  public void close() throws IOException {
    try (var _ = BlockingCall.startCall(READ, location, 0)) {
      in.close();
    }
  }
}
