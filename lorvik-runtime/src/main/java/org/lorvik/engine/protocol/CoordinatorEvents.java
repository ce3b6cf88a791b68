package org.lorvik.engine.protocol;

import org.lorvik.engine.proto.ClusterSnapshot;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.WorkerMessage;

/** The inputs of a coordinator's state machine, all called on its event thread. */
public interface CoordinatorEvents {
  /** Applies a committed command. Every member applies the same commands in the same order. */
  void applyCommand(Command command);

  ClusterSnapshot takeSnapshot();

  void restoreSnapshot(ClusterSnapshot snapshot);

  /** This member leads and has applied every earlier command. {@code term} never decreases. */
  void onLeadershipAcquired(long term);

  /** Ends a leadership. The caller closes every worker connection. */
  void onLeadershipLost();

  /** Delivers a message. Connection ids are never reused. */
  void onWorkerMessage(long connectionId, WorkerMessage message);

  /** {@code isReset} is false if the worker closed the connection in order, or is on this host. */
  void onConnectionClosed(long connectionId, boolean isReset);
}
