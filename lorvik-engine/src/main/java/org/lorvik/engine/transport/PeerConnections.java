package org.lorvik.engine.transport;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.proto.WorkerInfo;
import org.lorvik.engine.protocol.Frame;

/** A worker's outbound connections: one per peer incarnation, opened by the first frame. */
final class PeerConnections {
  private final Transport transport;
  private final LongConsumer onPeerUnreachable;
  private final Map<Long, Connection> connectionsByIncarnation = new ConcurrentHashMap<>();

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
              peer.getIncarnation(), _ -> new Connection(peer));
      if (connection.offerFrame(frame)) {
        return;
      }
    }
    frame.payload().close();
  }

  /** Releases the queued frames, after the transport has closed. */
  void discardFrames() {
    connectionsByIncarnation.values().forEach(Connection::closeConnection);
  }

  private final class Connection {
    private final WorkerInfo peer;
    private final EventLoop eventLoop = transport.selectEventLoop();
    private final Queue<Frame> queuedFrames = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isFlushScheduled = new AtomicBoolean();
    private boolean isClosed;
    private boolean isConnecting;
    private @Nullable Channel channel;

    Connection(WorkerInfo peer) {
      this.peer = peer;
    }

    boolean offerFrame(Frame frame) {
      synchronized (this) {
        if (isClosed) {
          return false;
        }
        queuedFrames.add(frame);
      }
      if (!isFlushScheduled.getAndSet(true)) {
        try {
          eventLoop.execute(this::flushFrames);
        } catch (RejectedExecutionException _) {
          closeConnection();
        }
      }
      return true;
    }

    private void flushFrames() {
      isFlushScheduled.set(false);
      if (channel != null) {
        writeFrames(channel);
      } else if (!isConnecting) {
        isConnecting = true;
        transport.connect(
            eventLoop,
            InetSocketAddress.createUnresolved(peer.getHost(), peer.getPort()),
            Transport.Protocol.FRAMES,
            Transport.HANDSHAKE_TIMEOUT_MILLIS,
            authenticatedChannel -> {
              channel = authenticatedChannel;
              writeFrames(authenticatedChannel);
            },
            () -> {
              closeConnection();
              onPeerUnreachable.accept(peer.getIncarnation());
            });
      }
    }

    /** Writes the queued frames with one system call, without copying their payloads. */
    private void writeFrames(Channel target) {
      for (Frame frame = queuedFrames.poll(); frame != null; frame = queuedFrames.poll()) {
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
