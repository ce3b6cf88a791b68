package org.lorvik.engine.worker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.protocol.Frame;

/** The frames that a worker has received in one epoch and not yet consumed. */
final class EpochReceiver implements AutoCloseable {
  private final WorkerJob job;
  private final EpochPeers peers;
  private final TransferAssembler subscriptionTransfers = new TransferAssembler();
  private final TransferAssembler messageTransfers = new TransferAssembler();
  private final Map<Integer, Integer> completeCountsBySuperstep = new HashMap<>();
  private int consumedSuperstep = -1;

  EpochReceiver(WorkerJob job, EpochPeers peers) {
    this.job = job;
    this.peers = peers;
  }

  /** Takes the frame's payload, and returns whether it completes a transfer. */
  boolean addFrame(Frame frame) {
    if (frame.kind() == Frame.Kind.SUBSCRIPTION) {
      return addSubscriptionFrame(frame);
    }
    if (frame.kind() == Frame.Kind.SUBSCRIPTION_ACK) {
      job.subscriptions.markAcknowledged(frame.sourceShard(), frame.targetShard());
    } else if (frame.superstep() > consumedSuperstep) {
      boolean isComplete = messageTransfers.addFrame(frame);
      completeCountsBySuperstep.merge(frame.superstep(), isComplete ? 1 : 0, Integer::sum);
      return isComplete;
    }
    frame.payload().close();
    return false;
  }

  /** Returns the number of complete transfers that {@code superstep} consumes. */
  int getCompleteTransferCount(int superstep) {
    return completeCountsBySuperstep.getOrDefault(superstep, 0);
  }

  /** Removes a target's whole input. The caller frees the payloads. */
  List<NativeBuffer> takeInput(
      int superstep, List<ShardAssignment> senders, ShardAssignment target) {
    consumedSuperstep = superstep;
    completeCountsBySuperstep.remove(superstep);
    List<NativeBuffer> payloads = new ArrayList<>();
    for (ShardAssignment sender : senders) {
      payloads.addAll(messageTransfers.takeTransfer(superstep, sender.getId(), target.getId()));
    }
    return payloads;
  }

  @Override
  public void close() {
    subscriptionTransfers.close();
    messageTransfers.close();
  }

  private boolean addSubscriptionFrame(Frame frame) {
    if (!subscriptionTransfers.addFrame(frame)) {
      return false;
    }
    int subscriber = frame.sourceShard();
    int exporter = frame.targetShard();
    job.subscriptions.addSubscription(
        exporter,
        subscriber,
        subscriptionTransfers.takeTransfer(frame.superstep(), subscriber, exporter));
    peers
        .createSink(Frame.Kind.SUBSCRIPTION_ACK, 0)
        .sendPayload(
            exporter, peers.getShard(subscriber), 0, 1, job.resources.pool().acquireBuffer(0));
    return true;
  }
}
