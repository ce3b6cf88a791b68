package org.lorvik.engine.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.proto.WorkerInfo;

/**
 * Keeps a connection to a worker's {@link StopNotifier} while the worker's control connection is
 * open. Runs on the event loop of that connection.
 */
final class StopListener {
  private static final long RETRY_DELAY_MILLIS = 1000;

  private final Transport transport;
  private final Channel controlChannel;
  private final AtomicBoolean hasStarted = new AtomicBoolean();
  private @Nullable Channel channel;
  private volatile boolean isStopped;

  StopListener(Transport transport, Channel controlChannel) {
    this.transport = transport;
    this.controlChannel = controlChannel;
  }

  /** Only the first call counts, since a connection belongs to one process. Thread-safe. */
  void startListening(WorkerInfo worker) {
    if (!hasStarted.getAndSet(true) && !transport.isClosed()) {
      controlChannel.closeFuture().addListener(_ -> closeConnection());
      controlChannel.eventLoop().execute(() -> openConnection(worker));
    }
  }

  /** Returns whether the process was stopped, and has completed no handshake since. Thread-safe. */
  boolean isStopped() {
    return isStopped;
  }

  private void openConnection(WorkerInfo worker) {
    if (controlChannel.isOpen()) {
      transport.openConnection(
          controlChannel.eventLoop(),
          InetSocketAddress.createUnresolved(worker.getHost(), worker.getPort()),
          Transport.Protocol.STOP_NOTIFICATION,
          transport.getNetworkTimeoutMillis(),
          transport.getHandshakeTimeoutMillis(),
          this::observeConnection,
          () -> scheduleRetry(worker));
    }
  }

  private void observeConnection(Channel newChannel) {
    channel = newChannel;
    isStopped = false;
    ResetDetector detector = ResetDetector.observeChannel(newChannel);
    newChannel.closeFuture().addListener(_ -> isStopped = detector.isClosedByPeer());
    if (!controlChannel.isOpen()) {
      closeConnection();
    }
  }

  private void scheduleRetry(WorkerInfo worker) {
    if (!transport.isClosed()) {
      var _ =
          controlChannel
              .eventLoop()
              .schedule(() -> openConnection(worker), RETRY_DELAY_MILLIS, MILLISECONDS);
    }
  }

  private void closeConnection() {
    if (channel != null) {
      Transport.closeChannel(channel);
    }
  }
}
