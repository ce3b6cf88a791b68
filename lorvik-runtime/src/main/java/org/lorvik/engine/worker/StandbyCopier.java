package org.lorvik.engine.worker;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.lorvik.engine.graph.PartitionRange;
import org.lorvik.engine.graph.SectionRange;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.job.CheckpointIntervals;
import org.lorvik.engine.placement.AdopterMap;
import org.lorvik.engine.proto.Configure;
import org.lorvik.engine.proto.CoordinatorMessage;
import org.lorvik.engine.proto.RecoveryStrategy;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.protocol.Scheduler;
import org.lorvik.engine.shard.ShardSet;
import org.lorvik.engine.shard.StandbyCopies;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the topology of the partitions that this worker would adopt, with one paced request at a
 * time, and only while normal supersteps run. See journal/standby-copies.md.
 */
final class StandbyCopier {
  private static final Logger LOGGER = LoggerFactory.getLogger(StandbyCopier.class);
  private static final long CHUNK_BYTES = 2 << 20;
  // The delay after a full chunk, as a multiple of its duration, so that a busy cluster copies more
  // slowly. A smaller chunk's duration is mostly latency, and its delay is reduced in proportion.
  private static final long DELAY_FACTOR = 16;
  private static final long MAX_DELAY_MILLIS = 1000;
  // Limits the time by which a joining worker's copies delay its move.
  private static final long MAX_AHEAD_MILLIS = 5000;

  private final JobChannel channel;
  private final ShardSet shardSet;
  private final StandbyCopies copies;
  private Configure configuration = Configure.getDefaultInstance();
  // The supersteps of all shards that have started since the last pause.
  private int fullSuperstepCount;
  // The graph's loaded column count at the last plan, or 0 if this epoch has no plan yet.
  private int plannedColumnCount;
  private boolean hasMissingChunk;
  private boolean isCopying;
  private boolean hasLoggedFailure;
  private boolean isReleasePending;

  StandbyCopier(JobChannel channel, ShardSet shardSet, StandbyCopies copies) {
    this.channel = channel;
    this.shardSet = shardSet;
    this.copies = copies;
  }

  void setConfiguration(Configure newConfiguration) {
    configuration = newConfiguration;
    isReleasePending = false;
    plannedColumnCount = 0;
  }

  /** Starts no request until a superstep of all shards has completed. */
  void pauseCopying() {
    fullSuperstepCount = 0;
  }

  /** Deletes every copy, once the running request has ended. */
  void releaseCopies() {
    isReleasePending = isCopying;
    if (!isCopying) {
      isCopying = true;
      channel.submitWork(
          Scheduler.ExecutorKind.CONCURRENT,
          () -> {
            copies.planCopies(List.of(), List.of());
            return true;
          },
          _ -> finishRequest(/* hasMore= */ false, 0),
          this::handleFailure);
    }
  }

  /** Takes each command of the current epoch. */
  void observeCommand(CoordinatorMessage command) {
    if (command.hasWriteOutput()) {
      pauseCopying();
    } else if (command.hasRunSuperstep()) {
      BitSet targets = BitSet.valueOf(command.getRunSuperstep().getTargetShards().toByteArray());
      if (targets.cardinality() == configuration.getShardsCount()) {
        fullSuperstepCount++;
        startRequest();
      }
    }
  }

  /**
   * Copies without pacing what this idle worker will adopt after the move of {@code preload}, until
   * {@code isCancelled}. It then runs {@code onEnd}, also after a failure.
   */
  void copyAhead(Configure preload, BooleanSupplier isCancelled, Runnable onEnd) {
    setConfiguration(preload);
    StoredGraph graph = shardSet.getGraph();
    if (isCopying || graph == null || !keepsCopies(graph)) {
      onEnd.run();
      return;
    }
    isCopying = true;
    long endMillis = channel.getScheduler().getMonotonicMillis() + MAX_AHEAD_MILLIS;
    Consumer<Object> finish =
        _ -> {
          isCopying = false;
          onEnd.run();
        };
    channel.submitWork(
        Scheduler.ExecutorKind.CONCURRENT,
        () -> {
          planCopies(graph, preload);
          boolean hasMore = true;
          while (hasMore
              && !isCancelled.getAsBoolean()
              && channel.getScheduler().getMonotonicMillis() < endMillis) {
            hasMore = copies.copyNextChunk(CHUNK_BYTES) > 0;
          }
          return true;
        },
        finish::accept,
        finish::accept);
  }

  private void startRequest() {
    if (isReleasePending) {
      releaseCopies();
    }
    StoredGraph graph = shardSet.getGraph();
    if (isCopying || fullSuperstepCount < 2 || graph == null || !keepsCopies(graph)) {
      return;
    }
    // A program may read further columns, such as edge lists, in any superstep.
    int columnCount = graph.countLoadedColumns();
    boolean needsPlan = columnCount != plannedColumnCount;
    if (!needsPlan && !hasMissingChunk) {
      return;
    }
    plannedColumnCount = columnCount;
    isCopying = true;
    Configure current = configuration;
    long startMillis = channel.getScheduler().getMonotonicMillis();
    channel.submitWork(
        Scheduler.ExecutorKind.CONCURRENT,
        () -> {
          if (needsPlan) {
            planCopies(graph, current);
          }
          return copies.copyNextChunk(CHUNK_BYTES);
        },
        byteCount -> {
          long durationMillis = channel.getScheduler().getMonotonicMillis() - startMillis;
          finishRequest(byteCount > 0, DELAY_FACTOR * durationMillis * byteCount / CHUNK_BYTES);
        },
        this::handleFailure);
  }

  private boolean keepsCopies(StoredGraph graph) {
    RecoveryStrategy strategy = configuration.getRun().getRecoveryStrategy();
    return CheckpointIntervals.keepsLog(configuration.getRun())
        && (strategy == RecoveryStrategy.STANDBY
            || (strategy == RecoveryStrategy.PLANNED && graph.isRemote()));
  }

  private void planCopies(StoredGraph graph, Configure current) {
    List<List<SectionRange>> runs = listSections(graph, AdopterMap.listRuns(current.getAdopters()));
    // In partition order, all workers would read the same file at the same time.
    Collections.shuffle(runs, new Random(channel.getIncarnation()));
    // An adopter keeps its copies, since it may be the adopter again after a move.
    List<List<SectionRange>> ownRuns = listSections(graph, current.getShardsList());
    copies.planCopies(runs, ownRuns.stream().flatMap(List::stream).toList());
  }

  /** Returns the sections of each of this worker's {@code runs}. */
  private List<List<SectionRange>> listSections(StoredGraph graph, List<ShardAssignment> runs) {
    List<List<SectionRange>> sections = new ArrayList<>();
    for (ShardAssignment run : runs) {
      if (run.getIncarnation() == channel.getIncarnation()) {
        sections.add(graph.listSectionsOfLoadedColumns(PartitionRange.of(run)));
      }
    }
    return sections;
  }

  private void handleFailure(Throwable failure) {
    if (!hasLoggedFailure && !channel.isClosed()) {
      hasLoggedFailure = true;
      LOGGER.warn("{} will retry a standby copy: {}", channel.getLogPrefix(), failure.toString());
    }
    finishRequest(/* hasMore= */ true, MAX_DELAY_MILLIS);
  }

  private void finishRequest(boolean hasMore, long delayMillis) {
    hasMissingChunk = hasMore;
    channel
        .getScheduler()
        .scheduleCallback(
            Math.min(delayMillis, MAX_DELAY_MILLIS),
            () -> {
              isCopying = false;
              startRequest();
            });
  }
}
