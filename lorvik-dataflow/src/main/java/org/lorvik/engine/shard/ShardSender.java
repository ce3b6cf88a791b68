package org.lorvik.engine.shard;

import java.util.List;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.exchange.Delivery;
import org.lorvik.engine.exchange.ExportPipeline;
import org.lorvik.engine.exchange.ExportRequest;
import org.lorvik.engine.exchange.ShardChannel;
import org.lorvik.engine.exchange.ShardExchange;
import org.lorvik.engine.log.LogSegment;
import org.lorvik.engine.log.MessageLog;

/**
 * Sends and logs one shard's outboxes, and replays them from its log. A job without a message log
 * keeps only the segments that an interrupted superstep needs, in evictable memory.
 */
final class ShardSender implements AutoCloseable {
  private final JobContext context;
  private final ShardExchange exchange;
  private final Partition[] partitions;
  private final LogSink logSink;
  private final MessageLog log;
  private final KeyframePolicy keyframes;
  // Until then, the exchange may hold the values of an abandoned pre-copy or of a rolled back
  // shard.
  private boolean ownsExportHistory;
  private int replayedKeyframeSuperstep = -1;
  private long networkBytes;
  private long logBytes;

  ShardSender(JobContext context, int shardId, ShardExchange exchange, Partition[] partitions) {
    this.context = context;
    this.exchange = exchange;
    this.partitions = partitions;
    this.logSink = context.logSink;
    this.keyframes =
        context.channels.stream().anyMatch(ShardChannel::hasExportVector)
            ? new CheckpointKeyframes(context.run)
            : KeyframePolicy.ALWAYS;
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
    LogSegment segment = log.getSegment(superstep);
    List<LogSegment> segments =
        superstep == replayedKeyframeSuperstep ? log.listSegments(superstep) : List.of(segment);
    exchange.replayOutboxes(delivery, segments);
    segments.forEach(LogSegment::unloadIndex);
  }

  /** Makes the replay of {@code superstep} hold whole values, whatever its segment holds. */
  void prepareReplayedKeyframe(int superstep) {
    replayedKeyframeSuperstep = superstep;
  }

  MessageLog getLog() {
    return log;
  }

  /** Sends the current outboxes, which are those of {@code superstep}. */
  void sendOutboxes(int superstep, Delivery delivery) {
    if (log.hasSegment(superstep)) {
      LogSegment segment = log.getSegment(superstep);
      networkBytes = exchange.resendOutboxes(partitions, delivery, segment);
      segment.unloadIndex();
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
      log.removeSegment(pipeline.getRequest().superstep(), this::releaseSegment);
    }
  }

  /**
   * Makes the current outboxes reach a shard that is restored at {@code superstep} as whole values.
   */
  void prepareCheckpoint(int superstep) {
    keyframes.recordSnapshot(superstep);
    Delivery relogging = log.hasSegment(superstep) ? keyframes.planRelogging() : null;
    if (relogging != null) {
      log.removeSegment(superstep, this::releaseSegment);
      ExportRequest request = createRequest(superstep, relogging);
      exchange.sendOutboxes(request);
      finishRequest(request, networkBytes);
    }
  }

  /** Continues the log of a pre-copy, whose states were handed over after {@code superstep}. */
  void inheritLog(MessageLog earlierLog, int superstep, int firstNewShardId) {
    log.takeSegments(earlierLog);
    ownsExportHistory = log.hasSegment(superstep - 1);
    keyframes.recordHandover(superstep, firstNewShardId);
  }

  /** Called once {@code superstep} has a record, and so every shard has completed it. */
  void passBarrier(int superstep) {
    if (!context.keepsLog) {
      releaseLog(superstep);
    }
  }

  void releaseLog(int checkpointSuperstep) {
    log.removeSegmentsBelow(checkpointSuperstep, this::releaseSegment);
  }

  @Override
  public void close() {
    releaseLog(Integer.MAX_VALUE);
  }

  private ExportRequest createRequest(int superstep, Delivery delivery) {
    if (!ownsExportHistory) {
      exchange.clearExportHistory();
      ownsExportHistory = true;
    }
    return new ExportRequest(
        partitions,
        superstep,
        keyframes.selectKeyframeTargets(superstep, delivery.targets()),
        keyframes.logsKeyframe(superstep),
        delivery,
        log.addSegment(superstep));
  }

  private void finishRequest(ExportRequest request, long sentBytes) {
    networkBytes = sentBytes;
    keyframes.recordDelivery(request);
    LogSegment segment = request.segment();
    if (segment != null && context.keepsLog) {
      logBytes = segment.getSize();
      logSink.appendSegment(segment);
    }
  }

  private void releaseSegment(LogSegment segment) {
    if (context.keepsLog) {
      logSink.releaseSegment(segment);
    } else {
      segment.releaseSegment();
    }
  }
}
