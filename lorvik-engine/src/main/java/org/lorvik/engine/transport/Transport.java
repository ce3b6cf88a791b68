package org.lorvik.engine.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The I/O threads of a process, which open and accept authenticated TCP connections. */
public final class Transport implements AutoCloseable {
  /** What a port serves. A client that expects another protocol fails the handshake. */
  enum Protocol {
    CONTROL,
    FRAMES,
    RPC
  }

  /** The least time that sent bytes may stay unacknowledged, and that connecting may take. */
  static final int NETWORK_TIMEOUT_MILLIS = 3000;

  private static final Logger LOGGER = LoggerFactory.getLogger(Transport.class);
  private static final boolean USES_EPOLL = Epoll.isAvailable();
  private static final long WARNING_INTERVAL_NANOS = SECONDS.toNanos(5);

  /** One direct arena with 256 KiB chunks, since payloads never pass through this allocator. */
  private static final ByteBufAllocator ALLOCATOR =
      new PooledByteBufAllocator(true, 1, 1, 8192, 5, 32, 8, false);

  private final ClusterSecret secret;
  private final EventLoopGroup eventLoops;
  private volatile int networkTimeoutMillis = NETWORK_TIMEOUT_MILLIS;
  private volatile long nextWarningNanos = System.nanoTime();

  public Transport(ClusterSecret secret, int threadCount) {
    this.secret = secret;
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            threadCount,
            new DefaultThreadFactory("network", true),
            USES_EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  /** A peer that may delay its heartbeats that long may also be that slow to read and answer. */
  public void setHeartbeatTimeout(long timeoutMillis) {
    networkTimeoutMillis =
        Math.clamp(timeoutMillis / 4 * 3, NETWORK_TIMEOUT_MILLIS, Integer.MAX_VALUE / 4);
  }

  /**
   * Accepts connections, and returns the port. {@code onAccepted} configures a connection and
   * returns the action to run once it is authenticated.
   */
  int listen(InetSocketAddress address, Protocol protocol, Function<Channel, Runnable> onAccepted)
      throws IOException {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channelFactory(
                USES_EPOLL ? EpollServerSocketChannel::new : NioServerSocketChannel::new)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                createInitializer(
                    channel ->
                        new Handshake(
                            secret,
                            protocol,
                            true,
                            getHandshakeTimeoutMillis(),
                            onAccepted.apply(channel))))
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on " + address + ": " + binding.cause(), binding.cause());
    }
    return ((InetSocketAddress) binding.channel().localAddress()).getPort();
  }

  /**
   * Opens a connection. Both callbacks run on {@code eventLoop}, and {@code onClosed} runs exactly
   * once, also if the connection was never established.
   */
  void connect(
      EventLoop eventLoop,
      InetSocketAddress address,
      Protocol protocol,
      int handshakeTimeoutMillis,
      Consumer<Channel> onAuthenticated,
      Runnable onClosed) {
    ChannelFuture connecting =
        connectSocket(
            eventLoop,
            address,
            Math.min(handshakeTimeoutMillis, networkTimeoutMillis),
            createInitializer(
                channel ->
                    new Handshake(
                        secret,
                        protocol,
                        false,
                        handshakeTimeoutMillis,
                        () -> onAuthenticated.accept(channel))));
    connecting.addListener(
        _ -> {
          if (connecting.isSuccess()) {
            connecting.channel().closeFuture().addListener(_ -> onClosed.run());
          } else {
            LOGGER.debug("cannot connect to {}", address, connecting.cause());
            eventLoop.execute(onClosed);
          }
        });
  }

  /** Opens a connection without a handshake. */
  static ChannelFuture connectSocket(
      EventLoop eventLoop, InetSocketAddress address, int timeoutMillis, ChannelHandler handler) {
    return new Bootstrap()
        .group(eventLoop)
        .channelFactory(USES_EPOLL ? EpollSocketChannel::new : NioSocketChannel::new)
        .option(ChannelOption.ALLOCATOR, ALLOCATOR)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, timeoutMillis)
        .handler(handler)
        .connect(address);
  }

  /** Longer than the network timeout, because a handshake also waits for the peer's CPU. */
  int getHandshakeTimeoutMillis() {
    return networkTimeoutMillis / 3 * 10;
  }

  EventLoop selectEventLoop() {
    return eventLoops.next();
  }

  boolean usesTls() {
    return secret.getTls() != null;
  }

  boolean isClosed() {
    return eventLoops.isShuttingDown();
  }

  /** Adds the handler of an authenticated connection. If it throws, the connection closes. */
  static void addHandler(Channel channel, ChannelHandler handler) {
    channel.pipeline().addBefore("errors", null, handler);
  }

  static void closeChannel(Channel channel) {
    var _ = channel.close();
  }

  /** Closes every connection and listening socket. */
  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 5, SECONDS).awaitUninterruptibly();
  }

  private ChannelHandler createInitializer(Function<Channel, Handshake> handshakeFactory) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel.config().setAllocator(ALLOCATOR);
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        if (USES_EPOLL) {
          channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, networkTimeoutMillis);
        }
        channel
            .pipeline()
            .addLast(handshakeFactory.apply(channel))
            .addLast("errors", new ErrorHandler());
      }
    };
  }

  private final class ErrorHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      // Resets are routine, and a misconfigured peer retries many times per second.
      if (!(cause instanceof IOException) && System.nanoTime() - nextWarningNanos >= 0) {
        nextWarningNanos = System.nanoTime() + WARNING_INTERVAL_NANOS;
        LOGGER.warn(
            "closing the connection with {}: {}",
            context.channel().remoteAddress(),
            cause.toString());
      }
      closeChannel(context.channel());
    }
  }
}
