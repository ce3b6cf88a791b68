package org.lorvik.engine.protocol;

import java.util.function.Consumer;
import org.lorvik.engine.proto.WorkerInfo;
import org.lorvik.engine.proto.WorkerMessage;

/** A worker's connections. No method blocks or calls back into the worker before it returns. */
public interface WorkerNetwork extends HostProber {
  /** Sends in order on the current coordinator connection, or drops the message without one. */
  void sendToCoordinator(WorkerMessage message);

  /** Closes the coordinator connection and connects to another member, without a callback. */
  void reconnectToCoordinator();

  /**
   * Sends a frame to another worker or to this one, and closes its payload. Thread-safe. Frames may
   * be reordered. If one may have been lost, {@link WorkerEvents#onPeerUnreachable} follows.
   */
  void sendFrame(WorkerInfo peer, Frame frame);

  /**
   * Sends more bytes than any MTU on a new connection for frames. {@code onResult} runs on the
   * event thread, with whether that incarnation acknowledged them.
   */
  void probeLink(WorkerInfo peer, Consumer<Boolean> onResult);

  /** Lets the network drop unsent frames of earlier epochs, without a report. */
  void discardFramesBefore(long epoch);

  /** Scales the timeouts of connections that open from now on. */
  void setHeartbeatTimeout(long timeoutMillis);
}
