package org.lorvik.engine.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Makes concurrent blocking calls to one {@link RpcServer}, and reconnects as needed. */
public final class RpcClient {
  private final Transport transport;
  private final InetSocketAddress address;
  private final AtomicLong lastCallId = new AtomicLong();
  private final Map<Long, CompletableFuture<ByteBuffer>> repliesByCallId =
      new ConcurrentHashMap<>();
  private @Nullable CompletableFuture<Channel> connection;

  public RpcClient(Transport transport, InetSocketAddress address) {
    this.transport = transport;
    this.address = address;
  }

  /** Returns the reply. After an exception, the call may or may not have been executed. */
  public ByteBuffer callMethod(int method, byte[] request, long timeoutMillis) throws IOException {
    long deadlineNanos = System.nanoTime() + MILLISECONDS.toNanos(timeoutMillis);
    long callId = lastCallId.incrementAndGet();
    CompletableFuture<ByteBuffer> pendingReply = new CompletableFuture<>();
    repliesByCallId.put(callId, pendingReply);
    try {
      Channel channel = getConnection().get(timeoutMillis, MILLISECONDS);
      RpcServer.sendCallMessage(channel, callId, method, request);
      ByteBuffer reply = pendingReply.get(deadlineNanos - System.nanoTime(), NANOSECONDS);
      if (reply.getInt() != RpcServer.STATUS_SUCCESS) {
        throw new IOException(address + " failed the call: " + UTF_8.decode(reply));
      }
      return reply;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the call to " + address + " was interrupted");
    } catch (ExecutionException | TimeoutException exception) {
      throw new IOException("no reply from " + address + ": " + exception, exception);
    } finally {
      repliesByCallId.remove(callId);
    }
  }

  private synchronized CompletableFuture<Channel> getConnection() throws IOException {
    if (transport.isClosed()) {
      throw new IOException("the transport is closed");
    }
    if (connection != null) {
      return connection;
    }
    CompletableFuture<Channel> newConnection = new CompletableFuture<>();
    connection = newConnection;
    transport.openConnection(
        transport.selectEventLoop(),
        address,
        Transport.Protocol.RPC,
        Transport.NETWORK_TIMEOUT_MILLIS,
        Transport.NETWORK_TIMEOUT_MILLIS,
        channel -> {
          MessageCodec.receiveMessages(channel, this::receiveReply);
          newConnection.complete(channel);
        },
        () -> failCalls(newConnection));
    return newConnection;
  }

  private void receiveReply(byte[] bytes) {
    ByteBuffer reply = ByteBuffer.wrap(bytes);
    CompletableFuture<ByteBuffer> pendingReply = repliesByCallId.get(reply.getLong());
    if (pendingReply != null) {
      pendingReply.complete(reply);
    }
  }

  private synchronized void failCalls(CompletableFuture<Channel> closedConnection) {
    connection = null;
    IOException failure = new IOException("the connection failed or closed");
    closedConnection.completeExceptionally(failure);
    repliesByCallId.values().forEach(reply -> reply.completeExceptionally(failure));
  }
}
