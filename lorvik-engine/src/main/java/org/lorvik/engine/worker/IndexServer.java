package org.lorvik.engine.worker;

import java.util.ArrayList;
import java.util.List;
import org.lorvik.engine.job.Failures;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.protocol.Frame;

/**
 * Answers the requests of one epoch's {@link IndexClient}s, in batches on the compute lane. It is
 * not a step, because this worker's own superstep may be waiting for the requester.
 */
final class IndexServer {
  private final WorkerJob job;
  private final EpochPeers peers;
  private final EpochSteps steps;
  private List<Frame> requests = new ArrayList<>();
  // False before startServing, and while a batch runs or waits for its retry.
  private boolean isIdle;
  private int failureCount;

  IndexServer(WorkerJob job, EpochPeers peers, EpochSteps steps) {
    this.job = job;
    this.peers = peers;
    this.steps = steps;
  }

  /** Requires that the graph is open. */
  void startServing() {
    isIdle = true;
    answerRequests();
  }

  /** Takes the frame's payload. */
  void receiveRequest(Frame frame) {
    requests.add(frame);
    answerRequests();
  }

  void dropRequests() {
    requests.forEach(frame -> frame.payload().close());
    requests.clear();
  }

  private void answerRequests() {
    if (!isIdle || requests.isEmpty()) {
      return;
    }
    isIdle = false;
    List<Frame> batch = requests;
    requests = new ArrayList<>();
    job.runOnShards(
        () -> {
          job.shards.answerIndexRequests(batch.stream().map(Frame::payload).toList());
          batch.forEach(this::sendResponse);
          return true;
        },
        _ -> {
          failureCount = 0;
          startServing();
        },
        throwable -> {
          requests.addAll(batch);
          if (!scheduleRetry(throwable)) {
            dropRequests();
          }
        });
  }

  private boolean scheduleRetry(Throwable throwable) {
    Failure failure =
        Failures.classifyFailure(throwable).toBuilder().setBlocksSuperstep(true).build();
    return steps.scheduleRetry(
        Failures.reclassifyFailure(failure, failure.getKind()), ++failureCount, this::startServing);
  }

  private void sendResponse(Frame request) {
    peers.sendFrame(
        peers.getOwnerIndex(request.sourceShard()),
        Frame.Kind.INDEX_RESPONSE,
        request.round(),
        request.targetShard(),
        request.sourceShard(),
        request.partIndex(),
        0,
        request.payload());
  }
}
