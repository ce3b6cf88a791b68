package org.lorvik.engine.transport;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.zip.CRC32C;

/** The CRC32C that ends a link's frame headers, commands and acknowledgements. */
final class TrailingChecksum {
  private TrailingChecksum() {}

  static ByteBuf appendChecksum(ByteBuf output, int startIndex) {
    return output.writeInt(computeChecksum(output, startIndex, output.writerIndex()));
  }

  /** {@code message} ends at its writer index. */
  static void verifyChecksum(ByteBuf message, String description) {
    int checksumIndex = message.writerIndex() - Integer.BYTES;
    if (message.getInt(checksumIndex) != computeChecksum(message, 0, checksumIndex)) {
      throw new CorruptedFrameException("wrong checksum of " + description);
    }
  }

  private static int computeChecksum(ByteBuf bytes, int startIndex, int endIndex) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.nioBuffer(startIndex, endIndex - startIndex));
    return (int) checksum.getValue();
  }
}
