package org.lorvik.engine.transport;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.proto.WorkerInfo;
import org.lorvik.engine.protocol.Frame;

/** A worker's outbound connections: one per peer incarnation, opened by the first frame. */
final class PeerConnections {
  // Frames beyond this wait in a connection's queue, where a new epoch can still drop them.
  private static final WriteBufferWaterMark WRITE_LIMITS =
      new WriteBufferWaterMark(256 << 10, 512 << 10);

  private final Transport transport;
  private final LongConsumer onPeerUnreachable;
  private final Map<Long, Connection> connectionsByIncarnation = new ConcurrentHashMap<>();
  private volatile long minEpoch = Long.MIN_VALUE;

  PeerConnections(Transport transport, LongConsumer onPeerUnreachable) {
    this.transport = transport;
    this.onPeerUnreachable = onPeerUnreachable;
  }

  /** Sends the frame and closes its payload. Thread-safe. */
  void sendFrame(WorkerInfo peer, Frame frame) {
    // A connection that closed after the lookup has already been reported, so it cannot take the
    // frame: the report has to follow the loss.
    while (!transport.isClosed()) {
      Connection connection =
          connectionsByIncarnation.computeIfAbsent(
              peer.getIncarnation(), _ -> new Connection(peer, frame.epoch()));
      if (connection.offerFrame(frame)) {
        return;
      }
    }
    frame.payload().close();
  }

  /** Drops the frames of earlier epochs that are not being written yet. */
  void discardFramesBefore(long epoch) {
    minEpoch = epoch;
    connectionsByIncarnation.values().forEach(Connection::discardStaleFrames);
  }

  /** Releases the queued frames, after the transport has closed. */
  void discardFrames() {
    connectionsByIncarnation.values().forEach(Connection::closeConnection);
  }

  private final class Connection extends ChannelInboundHandlerAdapter {
    private final WorkerInfo peer;
    private final long firstEpoch;
    private final EventLoop eventLoop = transport.selectEventLoop();
    private final Queue<Frame> queuedFrames = new ArrayDeque<>();
    private final AtomicBoolean isFlushScheduled = new AtomicBoolean();
    private boolean isClosed;
    private boolean isConnecting;
    private volatile @Nullable Channel channel;

    Connection(WorkerInfo peer, long firstEpoch) {
      this.peer = peer;
      this.firstEpoch = firstEpoch;
    }

    boolean offerFrame(Frame frame) {
      synchronized (this) {
        if (isClosed) {
          return false;
        }
        queuedFrames.add(frame);
      }
      scheduleFlush();
      return true;
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      if (context.channel().isWritable()) {
        scheduleFlush();
      }
    }

    synchronized void discardStaleFrames() {
      while (!queuedFrames.isEmpty() && queuedFrames.element().epoch() < minEpoch) {
        queuedFrames.remove().payload().close();
      }
    }

    private synchronized @Nullable Frame pollFrame() {
      discardStaleFrames();
      return queuedFrames.poll();
    }

    private void scheduleFlush() {
      if (!isFlushScheduled.getAndSet(true)) {
        try {
          eventLoop.execute(this::flushFrames);
        } catch (RejectedExecutionException _) {
          closeConnection();
        }
      }
    }

    private void flushFrames() {
      isFlushScheduled.set(false);
      if (channel != null) {
        writeFrames(channel);
      } else if (!isConnecting) {
        isConnecting = true;
        closeEarlierIncarnations();
        transport.openConnection(
            eventLoop,
            InetSocketAddress.createUnresolved(peer.getHost(), peer.getPort()),
            Transport.Protocol.FRAMES,
            transport.getHandshakeTimeoutMillis(),
            transport.getHandshakeTimeoutMillis(),
            authenticatedChannel -> {
              channel = authenticatedChannel;
              authenticatedChannel.config().setWriteBufferWaterMark(WRITE_LIMITS);
              Transport.addHandler(authenticatedChannel, this);
              writeFrames(authenticatedChannel);
            },
            () -> {
              closeConnection();
              onPeerUnreachable.accept(peer.getIncarnation());
            });
      }
    }

    /** An evicted process that rejoins would keep its old connections open indefinitely. */
    private void closeEarlierIncarnations() {
      for (Connection other : connectionsByIncarnation.values()) {
        if (other.firstEpoch < firstEpoch
            && other.channel != null
            && other.peer.getPort() == peer.getPort()
            && other.peer.getHost().equals(peer.getHost())) {
          Transport.closeChannel(other.channel);
        }
      }
    }

    /** Writes queued frames with one system call, without copying their payloads. */
    private void writeFrames(Channel target) {
      while (target.isWritable()) {
        Frame frame = pollFrame();
        if (frame == null) {
          break;
        }
        var payload = frame.payload();
        var _ =
            target.write(
                FrameHeader.writeHeader(frame, target.alloc().ioBuffer(FrameHeader.SIZE_BYTES)));
        target
            .write(Unpooled.wrappedBuffer(payload.getSegment().asByteBuffer()))
            .addListener(_ -> payload.close())
            .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
      }
      target.flush();
    }

    synchronized void closeConnection() {
      isClosed = true;
      connectionsByIncarnation.remove(peer.getIncarnation(), this);
      for (Frame frame = queuedFrames.poll(); frame != null; frame = queuedFrames.poll()) {
        frame.payload().close();
      }
    }
  }
}
