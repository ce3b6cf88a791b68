package org.lorvik.engine.transport;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import org.lorvik.engine.memory.BufferPool;
import org.lorvik.engine.protocol.Frame;

/** The big-endian header before each payload: the payload size, then the fields of the frame. */
final class FrameHeader {
  static final int SIZE_BYTES = 7 * Integer.BYTES + 4 * Long.BYTES;
  private static final Frame.Kind[] KINDS = Frame.Kind.values();

  private FrameHeader() {}

  @SuppressWarnings("EnumOrdinal") // The handshake ensures that both ends have the same version.
  static ByteBuf writeHeader(Frame frame, ByteBuf output) {
    return output
        .writeInt((int) frame.payload().getSize())
        .writeInt(frame.kind().ordinal())
        .writeLong(frame.jobNumber())
        .writeLong(frame.epoch())
        .writeLong(frame.senderIncarnation())
        .writeLong(frame.receiverIncarnation())
        .writeInt(frame.round())
        .writeInt(frame.sourceShard())
        .writeInt(frame.targetShard())
        .writeInt(frame.chunkIndex())
        .writeInt(frame.shardCount());
  }

  /** Returns a frame whose payload is allocated but not yet filled. */
  static Frame readHeader(ByteBuf input, BufferPool bufferPool) {
    int payloadBytes = input.readInt();
    int kindIndex = input.readInt();
    if (payloadBytes < 0
        || payloadBytes > Frame.MAX_PAYLOAD_BYTES
        || kindIndex < 0
        || kindIndex >= KINDS.length) {
      throw new CorruptedFrameException(
          "invalid frame of kind " + kindIndex + " with " + payloadBytes + " payload bytes");
    }
    return new Frame(
        KINDS[kindIndex],
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readInt(),
        input.readInt(),
        input.readInt(),
        input.readInt(),
        input.readInt(),
        bufferPool.acquireBuffer(payloadBytes));
  }
}
