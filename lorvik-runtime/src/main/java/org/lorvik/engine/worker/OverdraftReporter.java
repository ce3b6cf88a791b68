package org.lorvik.engine.worker;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.job.CheckpointIntervals;
import org.lorvik.engine.job.MemoryLimitException;
import org.lorvik.engine.memory.BufferPool;
import org.lorvik.engine.memory.MemoryOverdraft;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.proto.RunSpec;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.WorkerMessage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives each epoch of a job a {@link MemoryOverdraft}, and reports its first use. */
final class OverdraftReporter {
  private static final Logger LOGGER = LoggerFactory.getLogger(OverdraftReporter.class);

  private final JobChannel channel;
  private final BufferPool pool;
  private final ShardExecutor executor;
  private final Runnable suspendEpoch;
  private @Nullable MemoryOverdraft overdraft;
  private @Nullable WorkerEpoch openEpoch;
  private boolean hasReportedOverdraft;
  private boolean keepsLog;
  // The own shards of the last epoch that an overdraft stopped.
  private List<ShardAssignment> stoppedShards = List.of();

  OverdraftReporter(
      JobChannel channel, BufferPool pool, ShardExecutor executor, Runnable suspendEpoch) {
    this.channel = channel;
    this.pool = pool;
    this.executor = executor;
    this.suspendEpoch = suspendEpoch;
  }

  /** Takes effect on the compute executor, so that the previous epoch's work is not reported. */
  void startEpoch(WorkerEpoch epoch, RunSpec run) {
    keepsLog = CheckpointIntervals.keepsLog(run);
    MemoryOverdraft next =
        new MemoryOverdraft(
            pool,
            createListener(epoch, /* fitsSpillFile= */ false),
            createListener(epoch, /* fitsSpillFile= */ true));
    hasReportedOverdraft = false;
    overdraft = next;
    openEpoch = epoch;
    if (channel.isIsolated()) {
      // Another job may have disabled the overdraft of the superstep that now continues.
      MemoryOverdraft.setEnabled(next);
    }
    executor.runCleanup(
        () -> {
          // Isolated work must not replace the active job's overdraft.
          if (!channel.isClosed() && (channel.isActive() || !channel.isIsolated())) {
            MemoryOverdraft.setEnabled(next);
          }
        });
  }

  /** Disables the overdraft once the work that is on the compute executor has ended. */
  void disableOverdraft() {
    openEpoch = null;
    if (overdraft != null) {
      executor.runCleanup(overdraft::disableOverdraft);
      overdraft = null;
    }
  }

  /** Returns whether the last epoch has lacked memory. */
  boolean hasReportedOverdraft() {
    return hasReportedOverdraft;
  }

  private Consumer<MemoryLimitException> createListener(WorkerEpoch epoch, boolean fitsSpillFile) {
    AtomicBoolean isReported = new AtomicBoolean();
    return refusal -> {
      if (isDiskError(refusal)) {
        channel.recordSpillDiskError(String.valueOf(refusal.getMessage()));
      }
      if (!isReported.getAndSet(true)) {
        channel
            .getScheduler()
            .scheduleCallback(0, () -> reportOverdraft(epoch, refusal, fitsSpillFile));
      }
    };
  }

  private static boolean isDiskError(MemoryLimitException refusal) {
    return refusal.getCause() instanceof IOException;
  }

  private void reportOverdraft(
      WorkerEpoch epoch, MemoryLimitException refusal, boolean fitsSpillFile) {
    if (!epoch.equals(openEpoch)) {
      return;
    }
    hasReportedOverdraft = true;
    String message = String.valueOf(refusal.getMessage());
    LOGGER.warn("{} epoch={} {}", channel.getLogPrefix(), epoch.getNumber(), message);
    // If the same shards run again, the coordinator needs them to reach a checkpoint or the end.
    // Without a log, the next epoch would roll back every shard.
    boolean stopsEpoch =
        keepsLog && !fitsSpillFile && !stoppedShards.equals(epoch.getPeers().getOwnShards());
    if (stopsEpoch) {
      stoppedShards = epoch.getPeers().getOwnShards();
      suspendEpoch.run();
    }
    channel.sendMessage(
        WorkerMessage.newBuilder()
            .setEpoch(epoch.getNumber())
            .setFailure(
                Failure.newBuilder()
                    .setKind(Failure.Kind.MEMORY_OVERDRAFT)
                    .setMessage(message)
                    .setFitsSpillFile(fitsSpillFile)
                    .setIsSpillDiskError(isDiskError(refusal))
                    .setBlocksSuperstep(stopsEpoch)));
  }
}
