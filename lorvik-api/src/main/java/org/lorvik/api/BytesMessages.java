package org.lorvik.api;

import java.nio.ByteBuffer;

/** The current vertex's messages on one channel. Valid only during one call of the program. */
public interface BytesMessages {
  int getCount();

  /**
   * Returns a big-endian copy of a message, from position 0 to the limit. The next call on the same
   * channel reuses the buffer.
   */
  ByteBuffer getBytes(int index);
}
