package org.lorvik.engine.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;

/**
 * Answers the calls of {@link RpcClient}s. Requests and replies start with a call id (long) and a
 * code (int). In a request the code selects the method, and in a reply it is the status.
 */
public final class RpcServer {
  static final int STATUS_SUCCESS = 0;
  private static final int STATUS_FAILURE = 1;

  /** Executes a call. The text of an exception is passed to the caller. */
  public interface Handler {
    byte[] handleCall(int method, ByteBuffer request) throws IOException;
  }

  private RpcServer() {}

  /** Serves until {@code transport} closes. Calls run concurrently on {@code executor}. */
  public static void startServer(
      Transport transport, InetSocketAddress address, Executor executor, Handler handler)
      throws IOException {
    transport.bindPort(
        address, Transport.Protocol.RPC, channel -> () -> receiveCalls(channel, executor, handler));
  }

  /** Answers the calls on an authenticated connection. */
  static void receiveCalls(Channel channel, Executor executor, Handler handler) {
    MessageCodec.receiveMessages(
        channel,
        bytes -> {
          ByteBuffer request = ByteBuffer.wrap(bytes);
          long callId = request.getLong();
          int method = request.getInt();
          executor.execute(() -> respondToCall(channel, handler, callId, method, request));
        });
  }

  static void sendCallMessage(Channel channel, long callId, int code, byte[] body) {
    byte[] header =
        ByteBuffer.allocate(Long.BYTES + Integer.BYTES).putLong(callId).putInt(code).array();
    MessageCodec.sendMessage(channel, header, body);
  }

  private static void respondToCall(
      Channel channel, Handler handler, long callId, int method, ByteBuffer request) {
    try {
      sendCallMessage(channel, callId, STATUS_SUCCESS, handler.handleCall(method, request));
    } catch (IOException | RuntimeException exception) {
      sendCallMessage(channel, callId, STATUS_FAILURE, exception.toString().getBytes(UTF_8));
    }
  }
}
