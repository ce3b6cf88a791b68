package org.lorvik.engine.coordinator.checkpoint;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.coordinator.context.ActiveJob;
import org.lorvik.engine.coordinator.context.JobMessages;
import org.lorvik.engine.coordinator.context.LeaderContext;
import org.lorvik.engine.coordinator.execution.EpochOwners;
import org.lorvik.engine.coordinator.health.WorkerStallDetector;
import org.lorvik.engine.coordinator.membership.WorkerRegistry;
import org.lorvik.engine.coordinator.metadata.ReplayShards;
import org.lorvik.engine.coordinator.rebalance.MoveScheduler;
import org.lorvik.engine.job.CheckpointIntervals;
import org.lorvik.engine.proto.CheckpointBlock;
import org.lorvik.engine.proto.CheckpointManifest;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.CommitCheckpoint;
import org.lorvik.engine.proto.PeerCopy;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.SuperstepRecord;
import org.lorvik.engine.proto.TakeCheckpoint;
import org.lorvik.engine.proto.TimeCategory;
import org.lorvik.engine.proto.WorkerInfo;

/**
 * Decides at each barrier of one epoch whether to take a checkpoint, and whether to wait for it.
 */
public final class CheckpointScheduler {
  // Fractions of a worker's log budget. The other half is reserved for redo.
  private static final double EARLY_CHECKPOINT_PRESSURE = 0.25;
  private static final double MAX_PACED_PRESSURE = 0.3;
  private static final double MAX_DEFERRED_PRESSURE = 0.35;
  private static final double WAITING_PRESSURE = 0.5;
  // A paced upload takes this multiple of its cost, so that it can use the time in which workers
  // and storage servers would be idle (journal/checkpoint-after-recovery.md).
  private static final double PACING_FACTOR = 8;
  private static final double MAX_PACING_MILLIS = 8000;
  // Limits the work that an automatic interval loses if every worker stops.
  private static final double MAX_INTERVAL_MILLIS = 300_000;
  // The cost before the first measurement. It fits PageRank on two-core machines.
  private static final double FIXED_COST_MILLIS = 10;
  private static final double LOCAL_VERTICES_PER_MILLI = 20_000;
  private static final double REMOTE_VERTICES_PER_MILLI = 3500;
  // A peer checkpoint's cost relative to that (journal/failure-domains.md).
  private static final double LOCAL_PEER_COST_FACTOR = 0.75;
  private static final double REMOTE_PEER_COST_FACTOR = 0.25;

  private final PeerCheckpointScheduler peers;
  private final ActiveJob job;
  private final LeaderContext context;
  private final WorkerRegistry membership;
  private final WorkerStallDetector ioStalls;
  private final JobMessages messages;

  private final RedoPredictor redo;
  private final CheckpointTrigger peerTrigger;
  private final CheckpointTrigger storageTrigger;
  private final EpochOwners owners;
  private final MoveScheduler moves;
  private @Nullable CheckpointUpload pending;
  private int lastStartedSuperstep;
  private boolean isPaced;
  // The job's committed superstep time when the last checkpoint started.
  private double startSuperstepMillis;
  private double logPressure;
  private TimeCategory delayCause = TimeCategory.TIME_NONE;
  private List<ShardAssignment> readyDrain = List.of();

  public CheckpointScheduler(
      ActiveJob job,
      LeaderContext context,
      WorkerRegistry membership,
      WorkerStallDetector ioStalls,
      JobMessages messages,
      RedoPredictor redo,
      CheckpointTrigger peerTrigger,
      CheckpointTrigger storageTrigger,
      EpochOwners owners,
      MoveScheduler moves) {
    this.job = job;
    this.context = context;
    this.membership = membership;
    this.ioStalls = ioStalls;
    this.messages = messages;

    this.redo = redo;
    this.peerTrigger = peerTrigger;
    this.storageTrigger = storageTrigger;
    this.owners = owners;
    this.moves = moves;
    this.lastStartedSuperstep = job.getReplicated().getCheckpointSuperstep();
    initializeCosts();
    storageTrigger.cancelMeasurement();
    this.peers =
        new PeerCheckpointScheduler(
            job, context, messages, redo, peerTrigger, storageTrigger, owners);
  }

  public void addLogPressure(double pressure) {
    logPressure = Math.max(logPressure, pressure);
  }

  /** Returns the background work that delays the superstep after the last barrier. */
  public TimeCategory getDelayCause() {
    return delayCause;
  }

  public void markFailing() {
    if (pending != null) {
      pending.markFailing();
    }
    storageTrigger.cancelMeasurement();
  }

  public boolean isLogBudgetSpent() {
    return logPressure > WAITING_PRESSURE;
  }

  public boolean isOverdue() {
    return pending != null && pending.isOverdue(context.getNowMillis());
  }

  /** Returns the shards after a drain without a log, whose checkpoint has committed, or none. */
  public List<ShardAssignment> getReadyDrain() {
    return readyDrain;
  }

  /** Returns the superstep of the last started checkpoint, or -1 while its upload is blocked. */
  public int findUnblockedCheckpoint() {
    return pending != null && isUploadBlocked(pending) ? -1 : lastStartedSuperstep;
  }

  /** Called with the last record before {@link #passBarrier}. Ignores a repeated call. */
  public void observeSuperstep(SuperstepRecord record) {
    if (redo.addSuperstep(record, owners.getIncarnations().size())) {
      for (CheckpointTrigger trigger : List.of(peerTrigger, storageTrigger)) {
        trigger.addSuperstepTime(record.getMetrics().getDurationMs());
        trigger.setMinCost(redo.getKeyframeMillis());
      }
    }
  }

  /**
   * Starts a checkpoint of {@code superstep}, after which every shard waits, unless one of at least
   * {@code minSuperstep} has started. An older upload must end first, so it is no longer paced.
   */
  public void forceCheckpoint(int superstep, int minSuperstep) {
    if (lastStartedSuperstep < Math.min(superstep, minSuperstep) && pending == null) {
      startCheckpoint(superstep, /* shouldPace= */ false);
      moves.countCheckpoint();
    } else if (lastStartedSuperstep <= minSuperstep) {
      stopPacing();
    }
  }

  private void stopPacing() {
    if (isPaced) {
      isPaced = false;
      owners.broadcastMessage(messages.createMessage().setStopPacing(true));
    }
  }

  /** Called while every shard waits after {@code superstep}. Returns whether the next may start. */
  public boolean passBarrier(int superstep) {
    if (superstep < 0) {
      return true;
    }
    if (!CheckpointIntervals.keepsLog(job.getRun())) {
      return passBarrierWithoutLog(superstep);
    }
    boolean isAutomatic = CheckpointIntervals.isAutomatic(job.getRun());
    // Only an explicit interval makes a barrier wait for the previous upload.
    boolean isDue =
        CheckpointIntervals.hasMultipleBetween(
            job.getRun(), Math.max(0, lastStartedSuperstep), superstep);
    moves.updatePlan(superstep, isDue && pending == null);
    if (pending == null
        && !moves.isCopying()
        && superstep > lastStartedSuperstep
        && (isDue
            || (isAutomatic && isAutomaticCheckpointDue())
            || moves.needsCheckpoint()
            || isLogCheckpointDue(isAutomatic))) {
      startCheckpoint(superstep, isAutomatic && canPaceUpload());
      moves.countCheckpoint();
      isDue = false;
    } else if (pending != null && moves.needsCheckpoint()) {
      stopPacing();
    }
    delayCause =
        pending != null || lastStartedSuperstep == superstep
            ? TimeCategory.TIME_CHECKPOINTS
            : moves.hasPreloads() ? TimeCategory.TIME_MOVES : TimeCategory.TIME_NONE;
    if (moves.isPreparationAwaited()) {
      return false;
    }
    if (!isAutomatic
        && lastStartedSuperstep == superstep
        && !isOverdue()
        && moves.isPreloadAwaited()) {
      return false;
    }
    return pending == null || (!isLogBudgetSpent() && (isOverdue() || !isDue));
  }

  /** A job without a message log takes a checkpoint only for a drain. */
  private boolean passBarrierWithoutLog(int superstep) {
    readyDrain = List.of();
    if (pending != null) {
      return superstep > lastStartedSuperstep || isUploadBlocked(pending);
    }
    List<ShardAssignment> shards = moves.planDrainWithoutLog();
    if (!shards.isEmpty() && superstep > lastStartedSuperstep) {
      startCheckpoint(superstep, /* shouldPace= */ false);
    } else {
      readyDrain = shards;
    }
    delayCause =
        superstep == lastStartedSuperstep ? TimeCategory.TIME_MOVES : TimeCategory.TIME_NONE;
    return shards.isEmpty();
  }

  /** A move has no timeout, since the checkpoint of its next attempt would take as long. */
  private boolean isUploadBlocked(CheckpointUpload upload) {
    return upload.isFailing()
        || ioStalls.hasStallWithin(upload.getElapsedMillis(context.getNowMillis()));
  }

  /** Called once {@link #passBarrier} has returned true. */
  public void leaveBarrier(int superstep) {
    int committedSuperstep = job.getReplicated().getCheckpointSuperstep();
    int expectedSuperstep = isOverdue() ? committedSuperstep : lastStartedSuperstep;
    // A paced upload bounds no redo for seconds. After a recovery, that is cheaper than two
    // checkpoints at once (journal/checkpoint-after-recovery.md).
    boolean isDelayed = isPaced && !hasPartialLog();
    peers.startIfDue(
        superstep, isDelayed ? committedSuperstep : expectedSuperstep, expectedSuperstep);
    if (pending != null) {
      peerTrigger.cancelMeasurement();
    }
    if (moves.isCopying()) {
      storageTrigger.cancelMeasurement();
      delayCause = TimeCategory.TIME_MOVES;
    } else if (peers.isPending()) {
      delayCause = TimeCategory.TIME_CHECKPOINTS;
    }
  }

  public void addPeerCopy(PeerCopy copy) {
    peers.addCopy(copy);
  }

  public void addBlocks(List<CheckpointBlock> blocks) {
    if (pending == null) {
      return;
    }
    CheckpointManifest manifest = pending.addBlocks(blocks, job.getShards().size());
    if (manifest == null) {
      return;
    }
    storageTrigger.setUploadMillis((double) pending.getElapsedMillis(context.getNowMillis()));
    job.proposeCommand(
        Command.newBuilder()
            .setCommitCheckpoint(
                CommitCheckpoint.newBuilder()
                    .setEpoch(owners.getEpoch())
                    .setManifest(manifest)
                    .setSuperstepMs(startSuperstepMillis)),
        () -> {
          pending = null;
          logPressure = 0;
          if (job.getReplicated().getCheckpoint().equals(manifest)) {
            owners.broadcastMessage(
                messages.createMessage().setReleaseLog(manifest.getSuperstep()));
            CheckpointRetention.deleteObsoleteCheckpoints(job, context);
            redo.removeCheckpointsBefore(manifest.getSuperstep());
          }
        });
  }

  /** Until the next checkpoint, losses beyond the parity would need a replay shard. */
  private boolean hasPartialLog() {
    return !ReplayShards.listShardsWithPartialLog(job.getReplicated()).isEmpty();
  }

  /**
   * Returns whether a log is long or partial. With an automatic interval, a checkpoint for that is
   * left to a replacement's move if possible. See journal/checkpoint-after-recovery.md.
   */
  private boolean isLogCheckpointDue(boolean isAutomatic) {
    if (isAutomatic && moves.expectsCheckpoint()) {
      return logPressure > MAX_DEFERRED_PRESSURE;
    }
    boolean isAffordable =
        !isAutomatic || storageTrigger.isWithinBudget(redo.getWorkSince(lastStartedSuperstep));
    return logPressure > EARLY_CHECKPOINT_PRESSURE || (hasPartialLog() && isAffordable);
  }

  private boolean isAutomaticCheckpointDue() {
    RedoPredictor.Work work = redo.getWorkSince(lastStartedSuperstep);
    // The predictor only estimates an earlier leader's supersteps, but has the uncommitted ones.
    double committedMillis = job.getReplicated().getMillisSinceCheckpoint();
    return Math.max(committedMillis, work.runMillis()) >= MAX_INTERVAL_MILLIS
        || (!peers.boundsRedo()
            && storageTrigger.isDue(work, job.getReplicated().getEventTotals()));
  }

  private void initializeCosts() {
    boolean isOnOneHost =
        membership.getLiveWorkers(job.getReplicated()).stream()
                .map(WorkerInfo::getHost)
                .distinct()
                .count()
            == 1;
    double storageMillis =
        FIXED_COST_MILLIS
            + (double) job.getGraph().getVertexCount()
                / owners.getIncarnations().size()
                / (isOnOneHost ? LOCAL_VERTICES_PER_MILLI : REMOTE_VERTICES_PER_MILLI);
    storageTrigger.initializeCost(storageMillis);
    peerTrigger.initializeCost(
        storageMillis * (isOnOneHost ? LOCAL_PEER_COST_FACTOR : REMOTE_PEER_COST_FACTOR));
  }

  /** Returns whether neither a barrier nor the length of a redo depends on the upload's end. */
  private boolean canPaceUpload() {
    return peers.boundsRedo() && !moves.needsCheckpoint() && logPressure <= MAX_PACED_PRESSURE;
  }

  private double computePacingMillis() {
    double millis = Math.min(MAX_PACING_MILLIS, PACING_FACTOR * storageTrigger.getCostMillis());
    // The log then grows by at most a third during the upload, and stays below WAITING_PRESSURE.
    double logMillis = redo.getWorkSince(job.getReplicated().getCheckpointSuperstep()).runMillis();
    return logPressure > EARLY_CHECKPOINT_PRESSURE ? Math.min(millis, logMillis / 3) : millis;
  }

  private void startCheckpoint(int superstep, boolean shouldPace) {
    String directory = CheckpointRetention.getDirectory(job, owners.getEpoch(), superstep);
    CheckpointManifest.Builder manifest =
        CheckpointManifest.newBuilder().setSuperstep(superstep).setDirectory(directory);
    startSuperstepMillis = job.getReplicated().getEventTotals().getSuperstepMs();
    lastStartedSuperstep = superstep;
    isPaced = shouldPace;
    redo.markCheckpoint();
    TakeCheckpoint.Builder request =
        TakeCheckpoint.newBuilder().setSuperstep(superstep).setDirectory(directory);
    if (shouldPace) {
      request.setPacingMs((long) computePacingMillis());
    } else if (!hasPartialLog()) {
      storageTrigger.startMeasurement();
    }
    CheckpointManifest base = CheckpointRetention.selectBase(job.getReplicated());
    if (base != null) {
      manifest.setBase(base);
      request.setBaseSuperstep(base.getSuperstep());
    }
    pending = new CheckpointUpload(manifest, context.getNowMillis());
    owners.broadcastMessage(messages.createMessage().setTakeCheckpoint(request));
  }
}
