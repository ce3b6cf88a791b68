package org.lorvik.engine.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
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
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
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
    RPC,
    /** Has no data after the handshake; see {@link StopNotifier}. */
    STOP_NOTIFICATION,
    /** Has one byte after the handshake if the worker ends itself; see {@link ExitNotifier}. */
    EXIT_NOTIFICATION
  }

  /** The least time that sent bytes may stay unacknowledged, and that connecting may take. */
  static final int NETWORK_TIMEOUT_MILLIS = 3000;

  /**
   * Keeps an idle connection in the tables of cloud firewalls, some of which expire in 60 s. It
   * also releases the sockets and partial frames of a lost machine.
   */
  private static final int KEEPALIVE_IDLE_SECONDS = 45;

  private static final Logger LOGGER = LoggerFactory.getLogger(Transport.class);
  private static final boolean USES_EPOLL = Epoll.isAvailable();
  private static final long WARNING_INTERVAL_NANOS = SECONDS.toNanos(5);

  /** One direct arena with 256 KiB chunks, since payloads never pass through this allocator. */
  private static final ByteBufAllocator ALLOCATOR =
      new PooledByteBufAllocator(true, 1, 1, 8192, 5, 32, 8, false);

  /** Runs what must not block an I/O thread: name resolution and logging. */
  private static final Executor BLOCKING_EXECUTOR =
      Executors.newCachedThreadPool(new DefaultThreadFactory("network-blocking", true));

  private static final HostResolvers RESOLVERS = new HostResolvers(BLOCKING_EXECUTOR);

  private final ClusterSecret secret;
  private final EventLoopGroup eventLoops;
  private final EventLoopGroup controlEventLoops = createEventLoops("control", 1);
  private volatile int networkTimeoutMillis = NETWORK_TIMEOUT_MILLIS;
  private final Map<Protocol, Consumer<Channel>> additionalProtocols = new ConcurrentHashMap<>();
  private volatile long nextWarningNanos = System.nanoTime();

  public Transport(ClusterSecret secret, int threadCount) {
    this.secret = secret;
    eventLoops = createEventLoops("network", threadCount);
  }

  /** A peer that may delay its heartbeats that long may also be that slow to read and answer. */
  public void setHeartbeatTimeout(long timeoutMillis) {
    networkTimeoutMillis =
        Math.clamp(timeoutMillis / 4 * 3, NETWORK_TIMEOUT_MILLIS, Integer.MAX_VALUE / 4);
  }

  /**
   * Makes every port also accept {@code protocol}, and passes those connections to {@code action}.
   */
  void acceptProtocol(Protocol protocol, Consumer<Channel> action) {
    additionalProtocols.put(protocol, action);
  }

  /**
   * Accepts connections, and returns the port. {@code onAccepted} configures a connection and
   * returns the action to run once it is authenticated.
   */
  int bindPort(InetSocketAddress address, Protocol protocol, Function<Channel, Runnable> onAccepted)
      throws IOException {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channelFactory(
                USES_EPOLL ? EpollServerSocketChannel::new : NioServerSocketChannel::new)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                createInitializer(
                    protocol,
                    channel -> {
                      Handshake handshake =
                          new Handshake(
                              secret,
                              protocol,
                              true,
                              getHandshakeTimeoutMillis(),
                              onAccepted.apply(channel));
                      additionalProtocols.forEach(
                          (each, action) ->
                              handshake.acceptProtocol(each, () -> action.accept(channel)));
                      return handshake;
                    }))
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
  void openConnection(
      EventLoop eventLoop,
      InetSocketAddress address,
      Protocol protocol,
      int connectTimeoutMillis,
      int handshakeTimeoutMillis,
      Consumer<Channel> onAuthenticated,
      Runnable onClosed) {
    ChannelFuture connecting =
        connectSocket(
            eventLoop,
            address,
            connectTimeoutMillis,
            createInitializer(
                protocol,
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
        .resolver(RESOLVERS)
        .channelFactory(USES_EPOLL ? EpollSocketChannel::new : NioSocketChannel::new)
        .option(ChannelOption.ALLOCATOR, ALLOCATOR)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, timeoutMillis)
        .handler(handler)
        .connect(address);
  }

  int getNetworkTimeoutMillis() {
    return networkTimeoutMillis;
  }

  /** Returns the heartbeat timeout, or the default one if that is longer. */
  int getHeartbeatTimeoutMillis() {
    return networkTimeoutMillis / 3 * 4;
  }

  /** Longer than the network timeout, because a handshake also waits for the peer's CPU. */
  int getHandshakeTimeoutMillis() {
    return networkTimeoutMillis / 3 * 10;
  }

  EventLoop selectEventLoop() {
    return eventLoops.next();
  }

  /** Returns a thread that no frame can delay, for a worker's heartbeats. It starts on demand. */
  EventLoop getControlEventLoop() {
    return controlEventLoops.next();
  }

  /** Returns whether frames are encrypted. */
  public boolean usesTls() {
    return secret.getTls(Protocol.FRAMES) != null;
  }

  boolean isClosed() {
    return eventLoops.isShuttingDown();
  }

  /** Adds the handler of an authenticated connection. If it throws, the connection closes. */
  static void addHandler(Channel channel, ChannelHandler handler) {
    channel.pipeline().addBefore("errors", null, handler);
  }

  /**
   * Runs {@code action} in a later task, once the TLS handshake of {@code channel}, if any, has
   * ended.
   */
  static void runAfterTlsHandshake(Channel channel, Runnable action) {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    Future<?> handshake = tls == null ? channel.newSucceededFuture() : tls.handshakeFuture();
    handshake.addListener(_ -> channel.eventLoop().execute(action));
  }

  /** Closes {@code channel} if its peer sends anything. */
  static void refuseInput(Channel channel) {
    runOnInput(channel, () -> closeChannel(channel));
  }

  /** Runs {@code action} whenever {@code channel} receives bytes, and discards them. */
  static void runOnInput(Channel channel, Runnable action) {
    addHandler(
        channel,
        new SimpleChannelInboundHandler<ByteBuf>() {
          @Override
          protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
            action.run();
          }
        });
  }

  static void closeChannel(Channel channel) {
    var _ = channel.close();
  }

  /** Returns whether the calling thread serves connections, and so must not wait for a disk. */
  public static boolean isNetworkThread() {
    return Thread.currentThread() instanceof FastThreadLocalThread;
  }

  /** Closes every connection and listening socket. */
  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 5, SECONDS).awaitUninterruptibly();
    controlEventLoops.shutdownGracefully(0, 5, SECONDS).awaitUninterruptibly();
  }

  private static EventLoopGroup createEventLoops(String name, int threadCount) {
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        new DefaultThreadFactory(name, true),
        USES_EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  /** For a connection with its own timeout. The kernel's also expires on a closed TCP window. */
  static void disableSendTimeout(Channel channel) {
    if (USES_EPOLL) {
      channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, 0);
    }
  }

  /**
   * Returns how long sent bytes may stay unacknowledged. Heartbeats detect a dead peer sooner, so
   * frames can wait for a link that was idle, or for a receiver that spills to a busy disk.
   */
  private int getSendTimeoutMillis(Protocol protocol) {
    return protocol == Protocol.FRAMES ? getHandshakeTimeoutMillis() : networkTimeoutMillis;
  }

  private ChannelHandler createInitializer(
      Protocol protocol, Function<Channel, Handshake> handshakeFactory) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel.config().setAllocator(ALLOCATOR);
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        if (USES_EPOLL) {
          channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS);
          // Linux restarts the timer with this interval after each probe, also an answered one.
          channel.config().setOption(EpollChannelOption.TCP_KEEPINTVL, KEEPALIVE_IDLE_SECONDS);
          channel
              .config()
              .setOption(EpollChannelOption.TCP_USER_TIMEOUT, getSendTimeoutMillis(protocol));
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
        SocketAddress peer = context.channel().remoteAddress();
        BLOCKING_EXECUTOR.execute(
            () -> LOGGER.warn("closing the connection with {}: {}", peer, cause.toString()));
      }
      closeChannel(context.channel());
    }
  }
}
