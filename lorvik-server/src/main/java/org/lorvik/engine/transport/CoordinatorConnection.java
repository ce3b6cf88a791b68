package org.lorvik.engine.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.proto.CoordinatorMessage;
import org.lorvik.engine.proto.WorkerMessage;
import org.lorvik.engine.protocol.WorkerEvents;
import org.slf4j.LoggerFactory;

/** A worker's connection to the leader, which it finds by trying the members in turn. */
final class CoordinatorConnection {
  private static final int MIN_HANDSHAKE_TIMEOUT_MILLIS = 1000;
  private static final long MIN_RETRY_DELAY_MILLIS = 10;
  private static final long MAX_RETRY_DELAY_MILLIS = 500;

  private final Transport transport;
  private final EventLoop eventLoop;
  private final List<InetSocketAddress> members;
  private final Executor eventThread;
  private final WorkerEvents events;
  private final HeartbeatRepeater heartbeats;

  /** The connection that the state machine knows of. Confined to the event thread. */
  private @Nullable Channel currentChannel;

  // Confined to the event loop.
  private int memberIndex;
  private int attemptsSinceMessage;
  private int attemptsSinceHandshake;
  private long searchStartNanos;

  CoordinatorConnection(
      Transport transport,
      List<InetSocketAddress> members,
      Executor eventThread,
      WorkerEvents events) {
    this.transport = transport;
    this.eventLoop = transport.getControlEventLoop();
    this.heartbeats = new HeartbeatRepeater(transport::getHeartbeatTimeoutMillis);
    this.members = members;
    this.eventThread = eventThread;
    this.events = events;
  }

  void startConnecting() {
    eventLoop.execute(this::connectToMember);
  }

  void sendMessage(WorkerMessage message) {
    if (currentChannel != null) {
      for (WorkerMessage part : MessageParts.splitMessage(message)) {
        MessageCodec.sendMessage(currentChannel, part.toByteArray());
      }
    }
    if (message.hasHeartbeat()) {
      heartbeats.recordHeartbeat(message);
    }
  }

  /** Closes the current connection, which starts an attempt on the next member. */
  void closeConnection() {
    if (currentChannel != null) {
      Transport.closeChannel(currentChannel);
      currentChannel = null;
    }
  }

  private void connectToMember() {
    if (attemptsSinceMessage++ == 0) {
      searchStartNanos = System.nanoTime();
    }
    // If no member answers in time, this process may be the slow one.
    int timeoutMillis =
        Math.min(
            MIN_HANDSHAKE_TIMEOUT_MILLIS * (1 + attemptsSinceHandshake++ / members.size()),
            transport.getHandshakeTimeoutMillis());
    transport.openConnection(
        eventLoop,
        members.get(memberIndex),
        Transport.Protocol.CONTROL,
        Math.min(timeoutMillis, transport.getNetworkTimeoutMillis()),
        timeoutMillis,
        this::onAuthenticated,
        this::scheduleNextAttempt);
  }

  @SuppressWarnings("ReferenceEquality")
  private void onAuthenticated(Channel channel) {
    attemptsSinceHandshake = 0;
    heartbeats.startRepeating(channel);
    eventThread.execute(
        () -> {
          currentChannel = channel;
          events.onCoordinatorConnected();
        });
    MessageCodec.receiveMessages(
        channel,
        bytes -> {
          attemptsSinceMessage = 0;
          eventThread.execute(
              () -> {
                if (currentChannel == channel) {
                  deliverMessage(bytes);
                }
              });
        });
  }

  /**
   * Parses on the event thread, because a process's first job loads hundreds of protobuf classes,
   * during which the I/O thread could send no heartbeat (journal/overloaded-workers.md).
   */
  private void deliverMessage(byte[] bytes) {
    try {
      events.onCoordinatorMessage(CoordinatorMessage.parseFrom(bytes));
    } catch (InvalidProtocolBufferException exception) {
      LoggerFactory.getLogger(CoordinatorConnection.class)
          .warn("closing the connection to the coordinator: {}", exception.toString());
      closeConnection();
    }
  }

  /** Tries every member at once, then waits for a tenth of the time that the search has taken. */
  private void scheduleNextAttempt() {
    memberIndex = (memberIndex + 1) % members.size();
    long searchMillis = NANOSECONDS.toMillis(System.nanoTime() - searchStartNanos);
    long delayMillis =
        attemptsSinceMessage == 0 || attemptsSinceMessage % members.size() != 0
            ? 0
            : Math.clamp(searchMillis / 10, MIN_RETRY_DELAY_MILLIS, MAX_RETRY_DELAY_MILLIS);
    if (!transport.isClosed()) {
      var _ = eventLoop.schedule(this::connectToMember, delayMillis, MILLISECONDS);
    }
  }
}
