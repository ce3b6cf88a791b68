package org.lorvik.engine.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetSocketAddress;

/**
 * Tests whether a worker's process has ended. The kernel may close a dying process's listening
 * socket after its other sockets, so a connection that is reset before the worker's first bytes
 * counts as refused too.
 */
final class WorkerProbe extends SimpleChannelInboundHandler<ByteBuf> {
  private final Runnable onRefused;
  private boolean isDecided;

  private WorkerProbe(Runnable onRefused) {
    this.onRefused = onRefused;
  }

  static void startProbe(EventLoop eventLoop, InetSocketAddress address, Runnable onRefused) {
    ChannelFuture connecting =
        Transport.connectSocket(
            eventLoop, address, Transport.NETWORK_TIMEOUT_MILLIS, new WorkerProbe(onRefused));
    connecting.addListener(
        _ -> {
          if (!connecting.isSuccess() && isRefusal(connecting.cause())) {
            onRefused.run();
          }
        });
  }

  /** Netty reports most errors of connect(2) with one type, so only the text tells them apart. */
  static boolean isRefusal(Throwable cause) {
    String message = String.valueOf(cause.getMessage());
    return message.contains("Connection refused") || message.contains("Connection reset");
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    var _ =
        context
            .executor()
            .schedule(() -> abandonProbe(context), Transport.NETWORK_TIMEOUT_MILLIS, MILLISECONDS);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf greeting) {
    abandonProbe(context);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Transport.closeChannel(context.channel());
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (!isDecided && !context.executor().isShuttingDown()) {
      onRefused.run();
    }
  }

  private void abandonProbe(ChannelHandlerContext context) {
    isDecided = true;
    Transport.closeChannel(context.channel());
  }
}
