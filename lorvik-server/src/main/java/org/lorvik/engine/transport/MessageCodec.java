package org.lorvik.engine.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.protocol.MessageLimit;

/** Messages that are prefixed with their length as a big-endian int. */
final class MessageCodec extends LengthFieldBasedFrameDecoder {
  static final int MAX_MESSAGE_BYTES = MessageLimit.MAX_BYTES;

  /** Receives messages on an I/O thread. An exception closes the connection. */
  interface Receiver {
    void receiveMessage(byte[] message) throws IOException;
  }

  private final Receiver receiver;

  private MessageCodec(Receiver receiver) {
    super(MAX_MESSAGE_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
    this.receiver = receiver;
  }

  static void receiveMessages(Channel channel, Receiver receiver) {
    Transport.addHandler(channel, new MessageCodec(receiver));
  }

  /** Sends the concatenation of {@code parts} as one message. Thread-safe. */
  static void sendMessage(Channel channel, byte[]... parts) {
    channel
        .writeAndFlush(encodeMessage(channel.alloc(), parts))
        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
  }

  /** Returns an off-heap buffer, which sockets write without a further copy. */
  static ByteBuf encodeMessage(ByteBufAllocator allocator, byte[]... parts) {
    int size = 0;
    for (byte[] part : parts) {
      size += part.length;
    }
    ByteBuf message = allocator.directBuffer(Integer.BYTES + size).writeInt(size);
    for (byte[] part : parts) {
      message.writeBytes(part);
    }
    return message;
  }

  @Override
  protected @Nullable Object decode(ChannelHandlerContext context, ByteBuf input) throws Exception {
    if (super.decode(context, input) instanceof ByteBuf message) {
      try {
        receiver.receiveMessage(ByteBufUtil.getBytes(message));
      } catch (IOException | RuntimeException exception) {
        // Messages after a malformed one must not be delivered while the connection closes.
        input.skipBytes(input.readableBytes());
        throw new DecoderException("malformed message: " + exception, exception);
      } finally {
        message.release();
      }
    }
    return null;
  }
}
