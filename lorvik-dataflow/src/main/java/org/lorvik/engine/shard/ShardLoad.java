package org.lorvik.engine.shard;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.checkpoint.StateSource;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.compute.PartitionTopology;
import org.lorvik.engine.exchange.Delivery;
import org.lorvik.engine.exchange.ExportRequest;
import org.lorvik.engine.exchange.PayloadSink;
import org.lorvik.engine.exchange.ShardExchange;
import org.lorvik.engine.graph.PartitionRange;
import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.log.LogSegment;
import org.lorvik.engine.proto.ShardAssignment;

/**
 * The steps that load a new shard, which may run beside any operation of the {@link ShardSet}.
 * After {@link #readGhosts}, {@link #buildExchange} and {@link #readPartitions} may run
 * concurrently. A repeated step does only what is missing.
 */
public final class ShardLoad implements AutoCloseable {
  private final JobContext context;
  private final BooleanSupplier isCancelled;
  private final ShardPartitions partitions;
  private ShardAssignment assignment;
  private @Nullable ShardExchange exchange;
  private boolean hasGhosts;
  private boolean isFinished;

  ShardLoad(JobContext context, ShardAssignment assignment, BooleanSupplier isCancelled) {
    this.context = context;
    this.assignment = assignment;
    this.isCancelled = isCancelled;
    this.partitions = new ShardPartitions(context, assignment);
  }

  public void readGhosts() {
    if (!hasGhosts) {
      ShardLimits.checkShard(context.graph, context.channels, assignment);
      partitions.readGhosts(isCancelled);
      hasGhosts = true;
    }
  }

  /** Builds the inboxes, after which the shard can subscribe. */
  public void buildExchange() {
    if (exchange != null) {
      return;
    }
    readGhosts();
    ShardExchange created = new ShardExchange(context.exchange, assignment);
    try (ParallelExecutor threads = ParallelExecutor.create(context.executor.getThreadCount())) {
      threads.runLoop(
          assignment.getPartitionCount(),
          (_, index) -> created.addPartition(index, partitions.topologies[index]));
      created.buildInboxes(threads);
    } catch (RuntimeException exception) {
      created.close();
      throw exception;
    }
    exchange = created;
    Arrays.stream(partitions.topologies).forEach(PartitionTopology::freeGhosts);
  }

  /** Reads the rest of the topology, and the states of {@code reader} or else the initial ones. */
  public void readPartitions(@Nullable StateSource reader) {
    partitions.readPartitions(reader, Set.of(), isCancelled);
  }

  /** Reads the rest of the topology. */
  public void readTopologies() {
    partitions.readTopologies(List.of(), isCancelled);
  }

  /** Loads all but the states. The partitions in {@code ownRanges} will come from other shards. */
  public void preloadShard(List<PartitionRange> ownRanges) {
    buildExchange();
    partitions.readTopologies(ownRanges, isCancelled);
  }

  /**
   * Sends a preload's subscriptions with the id of {@code shard}. Returns false without inboxes.
   */
  public boolean subscribeAs(
      ShardAssignment shard, List<ShardAssignment> sources, PayloadSink sink) {
    setAssignment(shard);
    if (exchange != null) {
      exchange.sendSubscriptions(sources, sink);
    }
    return exchange != null;
  }

  /**
   * Logs the outboxes in {@code ownPartitions}, by id, and the others in {@code states}. Keeps only
   * their exported values, which the next superstep's differences refer to.
   */
  void logOutboxes(
      Map<Integer, Partition> ownPartitions,
      StateSource states,
      long denseChannels,
      boolean logsKeyframe,
      LogSegment segment) {
    Partition[] sources = new Partition[assignment.getPartitionCount()];
    try {
      partitions.readPartitions(states, ownPartitions.keySet(), isCancelled);
      Arrays.setAll(
          sources,
          index ->
              ownPartitions.getOrDefault(
                  assignment.getFirstPartition() + index, partitions.partitions[index]));
      getExchange()
          .sendOutboxes(
              new ExportRequest(
                  sources,
                  states.getSuperstep(),
                  /* keyframeTargetIds= */ Set.of(),
                  logsKeyframe,
                  Delivery.createWithoutTargets(denseChannels),
                  segment));
    } finally {
      getExchange().setShard(assignment);
      partitions.discardStates();
    }
  }

  /** Frees what no shard has taken. No step may be running. */
  @Override
  public void close() {
    if (!isFinished) {
      partitions.close();
      if (exchange != null) {
        exchange.close();
      }
    }
  }

  /** Takes partitions instead of reading them, with their states if those are the checkpoint's. */
  void takePartitions(ReusablePartitions reusable, @Nullable StateSource checkpoint) {
    partitions.takePartitions(reusable, Shard.getRestoredSuperstep(checkpoint));
    // The taken partitions have freed their ghosts.
    hasGhosts &= exchange != null;
  }

  /** Gives a preloaded shard its id. {@code newAssignment} has the same range. */
  public void setAssignment(ShardAssignment newAssignment) {
    assignment = newAssignment;
    if (exchange != null) {
      exchange.setShard(newAssignment);
    }
  }

  ShardExchange getExchange() {
    return Objects.requireNonNull(exchange);
  }

  /** Runs the missing steps, and passes their results to a new shard. */
  Shard finishShard(@Nullable StateSource checkpoint) {
    buildExchange();
    readPartitions(checkpoint);
    isFinished = true;
    return new Shard(context, assignment, checkpoint, partitions, getExchange());
  }
}
