package org.lorvik.storage;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;

/** Adds the location to the exceptions of a backend's stream. */
final class LocatedInputStream extends FilterInputStream {
  private final String location;

  LocatedInputStream(String location, InputStream input) {
    super(input);
    this.location = location;
  }

  @Override
  public int read() throws IOException {
    byte[] value = new byte[1];
    return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, bytes.length);
    return StorageExceptions.callBackend("read", location, () -> in.read(bytes, offset, length));
  }
}
