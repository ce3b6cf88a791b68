package org.lorvik.engine.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.proto.WorkerMessage;

/** Splits a worker's large messages, and reassembles those of one connection. */
final class MessageParts {
  static final int PART_BYTES = 4 << 20;

  private ByteString receivedBytes = ByteString.EMPTY;

  /** Returns the parts of {@code message}, or only itself if it is small. */
  static List<WorkerMessage> splitMessage(WorkerMessage message) {
    if (message.getSerializedSize() <= PART_BYTES) {
      return List.of(message);
    }
    List<WorkerMessage> parts = new ArrayList<>();
    ByteString bytes = message.toByteString();
    for (; bytes.size() > PART_BYTES; bytes = bytes.substring(PART_BYTES)) {
      parts.add(WorkerMessage.newBuilder().setMessagePart(bytes.substring(0, PART_BYTES)).build());
    }
    parts.add(WorkerMessage.newBuilder().setLastMessagePart(bytes).build());
    return parts;
  }

  /** Returns the message that {@code part} completes, if any. Heartbeats may come between parts. */
  @Nullable WorkerMessage addPart(WorkerMessage part) throws InvalidProtocolBufferException {
    if (part.hasMessagePart()) {
      receivedBytes = receivedBytes.concat(part.getMessagePart());
      return null;
    }
    if (!part.hasLastMessagePart()) {
      return part;
    }
    ByteString bytes = receivedBytes.concat(part.getLastMessagePart());
    receivedBytes = ByteString.EMPTY;
    return WorkerMessage.parseFrom(bytes);
  }
}
