package org.lorvik.engine.shard;

import java.util.List;
import java.util.Map;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.exchange.Delivery;
import org.lorvik.engine.exchange.ExportPipeline;
import org.lorvik.engine.exchange.ExportRequest;
import org.lorvik.engine.exchange.ShardChannel;
import org.lorvik.engine.exchange.ShardExchange;
import org.lorvik.engine.job.CheckpointIntervals;
import org.lorvik.engine.log.LogSegment;
import org.lorvik.engine.log.MessageLog;
import org.lorvik.engine.proto.ShardAssignment;

/** Sends and logs one shard's outboxes, and replays them from its log. */
final class ShardSender implements AutoCloseable {
  private final JobContext context;
  private final ShardExchange exchange;
  private final Partition[] partitions;
  private final LogSink logSink;
  private final MessageLog log;
  private final boolean hasExportVector;

  private int snapshotSuperstep = -1;
  private boolean isLastSegmentKeyframe;
  private long lastDenseChannels;
  private List<ShardAssignment> lastTargets = List.of();
  private long networkBytes;
  private long logBytes;

  ShardSender(JobContext context, int shardId, ShardExchange exchange, Partition[] partitions) {
    this.context = context;
    this.exchange = exchange;
    this.partitions = partitions;
    this.logSink = context.logSink;
    this.hasExportVector = context.channels.stream().anyMatch(ShardChannel::hasExportVector);
    this.log = new MessageLog(shardId);
  }

  /** Returns the bytes that the current outboxes sent to other workers. */
  long getNetworkBytes() {
    return networkBytes;
  }

  long getLogBytes() {
    return logBytes;
  }

  void replayOutboxes(int superstep, Delivery delivery) {
    exchange.replayOutboxes(delivery, log.getSegment(superstep));
  }

  /** Sends the current outboxes, which are those of {@code superstep}. */
  void sendOutboxes(int superstep, Delivery delivery) {
    if (log.hasSegment(superstep)) {
      networkBytes = exchange.resendOutboxes(partitions, delivery, log.getSegment(superstep));
    } else {
      ExportRequest request = createRequest(superstep, delivery);
      finishRequest(request, exchange.sendOutboxes(request));
    }
  }

  /** Prepares to send the outboxes of {@code superstep} while they are computed. */
  ExportPipeline openPipeline(int superstep, Delivery delivery) {
    return exchange.openPipeline(createRequest(superstep, delivery));
  }

  /** Ends the delivery of {@code pipeline}, if it has started, after the last partition. */
  void finishPipeline(ExportPipeline pipeline) {
    if (pipeline.hasStarted()) {
      finishRequest(pipeline.getRequest(), exchange.finishPipeline(pipeline));
    } else {
      log.removeSegment(pipeline.getRequest().superstep(), logSink::releaseSegment);
    }
  }

  /**
   * Makes the current outboxes reach a shard that is restored at {@code superstep} as whole values.
   */
  void prepareCheckpoint(int superstep) {
    snapshotSuperstep = superstep;
    if (log.hasSegment(superstep) && !isLastSegmentKeyframe) {
      log.removeSegment(superstep, logSink::releaseSegment);
      ExportRequest request =
          createRequest(
              superstep,
              new Delivery(
                  lastDenseChannels,
                  List.of(),
                  Map.of(),
                  _ -> false,
                  (_, _, _, payload) -> payload.close()));
      exchange.sendOutboxes(request);
      finishRequest(request, networkBytes);
    }
  }

  void releaseLog(int checkpointSuperstep) {
    log.removeSegmentsBelow(checkpointSuperstep, logSink::releaseSegment);
  }

  @Override
  public void close() {
    releaseLog(Integer.MAX_VALUE);
  }

  private ExportRequest createRequest(int superstep, Delivery delivery) {
    boolean hasSnapshot = superstep == snapshotSuperstep;
    // A restored shard has a new id. Every other target has consumed the previous outboxes.
    boolean hasNewTarget = !delivery.targets().equals(lastTargets);
    // An early delivery precedes the snapshot, which would otherwise have to log it again.
    boolean isCheckpointDue =
        CheckpointIntervals.hasMultipleBetween(context.run, superstep - 1, superstep);
    LogSegment segment = !context.keepsLog ? null : log.addSegment(superstep);
    return new ExportRequest(
        partitions,
        superstep,
        hasSnapshot && hasNewTarget,
        hasSnapshot || isCheckpointDue,
        delivery,
        segment);
  }

  private void finishRequest(ExportRequest request, long sentBytes) {
    networkBytes = sentBytes;
    isLastSegmentKeyframe = request.logsKeyframe() || !hasExportVector;
    lastDenseChannels = request.delivery().denseChannels();
    lastTargets = request.delivery().targets();
    LogSegment segment = request.segment();
    if (segment != null) {
      logBytes = segment.getSize();
      logSink.appendSegment(segment);
    }
  }
}
