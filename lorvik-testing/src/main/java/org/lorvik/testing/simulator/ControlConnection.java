package org.lorvik.testing.simulator;

import org.lorvik.engine.proto.CoordinatorMessage;
import org.lorvik.engine.proto.WorkerMessage;

/** An ordered stream in each direction between one worker process and one coordinator process. */
final class ControlConnection {
  private static final int LARGE_MESSAGE_BYTES = 200;

  final long id;
  private final Cluster cluster;
  private final WorkerNode worker;
  private final CoordinatorNode coordinator;
  private long lastWorkerArrivalTime;
  private long lastCoordinatorArrivalTime;
  private boolean isReset;
  private boolean isBlockedToWorker;

  ControlConnection(Cluster cluster, long id, WorkerNode worker, CoordinatorNode coordinator) {
    this.cluster = cluster;
    this.id = id;
    this.worker = worker;
    this.coordinator = coordinator;
  }

  void sendToCoordinator(WorkerMessage message) {
    scheduleAtCoordinator(
        () -> {
          if (!isReset) {
            coordinator.receiveMessage(id, message);
          }
        });
  }

  void sendToWorker(CoordinatorMessage message) {
    isBlockedToWorker |=
        worker.dropsLargeMessages && message.getSerializedSize() > LARGE_MESSAGE_BYTES;
    if (isBlockedToWorker) {
      return;
    }
    scheduleAtWorker(
        () -> {
          if (!isReset) {
            worker.receiveMessage(id, message);
          }
        });
  }

  /** Tells both ends of the close, after the messages already sent. */
  void closeConnection() {
    // The kernel closes the socket of an exited process in order.
    boolean isResetByNetwork = isReset && worker.process.isAlive();
    scheduleAtCoordinator(() -> coordinator.handleClosedConnection(id, isResetByNetwork));
    scheduleAtWorker(() -> worker.handleClosedConnection(id));
  }

  /** Closes the connection and loses the messages in flight. */
  void resetConnection() {
    isReset = true;
    closeConnection();
  }

  private void scheduleAtCoordinator(Runnable action) {
    lastCoordinatorArrivalTime =
        Math.max(lastCoordinatorArrivalTime, drawArrivalTime(worker.host, coordinator.host));
    coordinator.process.scheduleAction(
        lastCoordinatorArrivalTime - cluster.queue.getTime(), action);
  }

  private void scheduleAtWorker(Runnable action) {
    lastWorkerArrivalTime =
        Math.max(lastWorkerArrivalTime, drawArrivalTime(coordinator.host, worker.host));
    worker.process.scheduleAction(lastWorkerArrivalTime - cluster.queue.getTime(), action);
  }

  private long drawArrivalTime(int source, int target) {
    return cluster.queue.getTime()
        + cluster.links.getBlockedDuration(source, target)
        + cluster.links.drawLatency();
  }
}
