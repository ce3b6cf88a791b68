package org.lorvik.engine.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Makes concurrent blocking calls to one {@link RpcServer}, and reconnects as needed. */
public final class RpcClient {
  private static final long CANCELLATION_POLL_NANOS = MILLISECONDS.toNanos(100);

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
    return callMethods(method, List.of(request), timeoutMillis, () -> false).getFirst();
  }

  /** Sends all requests before it waits, and returns their replies in the same order. */
  List<ByteBuffer> callMethods(
      int method, List<byte[]> requests, long timeoutMillis, BooleanSupplier isCancelled)
      throws IOException {
    long deadlineNanos = System.nanoTime() + MILLISECONDS.toNanos(timeoutMillis);
    Map<Long, CompletableFuture<ByteBuffer>> pendingReplies = new LinkedHashMap<>();
    requests.forEach(
        _ -> pendingReplies.put(lastCallId.incrementAndGet(), new CompletableFuture<>()));
    repliesByCallId.putAll(pendingReplies);
    try {
      Channel channel = awaitResult(getConnection(), deadlineNanos, isCancelled);
      int index = 0;
      for (long callId : pendingReplies.keySet()) {
        RpcServer.sendCallMessage(channel, callId, method, requests.get(index++));
      }
      List<ByteBuffer> replies = new ArrayList<>();
      for (CompletableFuture<ByteBuffer> pendingReply : pendingReplies.values()) {
        ByteBuffer reply = awaitResult(pendingReply, deadlineNanos, isCancelled);
        if (reply.getInt() != RpcServer.STATUS_SUCCESS) {
          throw new IOException(address + " failed the call: " + UTF_8.decode(reply));
        }
        replies.add(reply);
      }
      return replies;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the call to " + address + " was interrupted");
    } catch (ExecutionException | TimeoutException exception) {
      throw new IOException("no reply from " + address + ": " + exception, exception);
    } finally {
      pendingReplies.keySet().forEach(repliesByCallId::remove);
    }
  }

  /** Fails the running calls. The next call connects again. */
  synchronized void closeConnection() {
    if (connection != null) {
      var _ = connection.thenAccept(Transport::closeChannel);
    }
  }

  private static <T> T awaitResult(
      Future<T> future, long deadlineNanos, BooleanSupplier isCancelled)
      throws InterruptedException, ExecutionException, TimeoutException {
    while (!isCancelled.getAsBoolean()) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      try {
        return future.get(Math.min(remainingNanos, CANCELLATION_POLL_NANOS), NANOSECONDS);
      } catch (TimeoutException exception) {
        if (remainingNanos <= CANCELLATION_POLL_NANOS) {
          throw exception;
        }
      }
    }
    throw new CancellationException("the call was cancelled");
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
