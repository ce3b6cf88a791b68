package org.lorvik.engine.coordinator;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.proto.CheckpointBlock;
import org.lorvik.engine.proto.CheckpointManifest;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.CommitCheckpoint;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.TakeCheckpoint;
import org.lorvik.engine.proto.TimeCategory;

/**
 * Decides at each barrier of one epoch whether to take a checkpoint, and whether to wait for it.
 */
final class CheckpointScheduler {
  // Fractions of a worker's log budget. The other half is reserved for redo.
  private static final double EARLY_CHECKPOINT_PRESSURE = 0.25;
  private static final double WAITING_PRESSURE = 0.5;
  // After this time, supersteps go on without the upload until the log budget is spent.
  private static final long UPLOAD_TIMEOUT_MILLIS = 10_000;

  private final ActiveJob job;
  private final EpochOwners owners;
  private final MoveScheduler moves;
  private CheckpointManifest.@Nullable Builder pending;
  private long pendingStartMillis;
  private boolean isFailing;
  private int lastStartedSuperstep;
  private double logPressure;
  private TimeCategory delayCause = TimeCategory.TIME_NONE;
  private boolean isMoveReady;

  CheckpointScheduler(ActiveJob job, EpochOwners owners, MoveScheduler moves) {
    this.job = job;
    this.owners = owners;
    this.moves = moves;
    this.lastStartedSuperstep = job.replicated.getCheckpointSuperstep();
  }

  void addLogPressure(double pressure) {
    logPressure = Math.max(logPressure, pressure);
  }

  /** Returns the background work that delays the superstep after the last barrier. */
  TimeCategory getDelayCause() {
    return delayCause;
  }

  void markFailing() {
    isFailing = true;
  }

  boolean isOverdue() {
    return pending != null
        && (isFailing || job.context.getNowMillis() - pendingStartMillis > UPLOAD_TIMEOUT_MILLIS);
  }

  /** Returns the shards of a move whose checkpoint has committed at this barrier, or none. */
  List<ShardAssignment> getReadyMove() {
    return isMoveReady ? moves.getPreparedMove() : List.of();
  }

  /** Called while every shard waits after {@code superstep}. Returns whether the next may start. */
  boolean passBarrier(int superstep) {
    int interval = job.getRun().getCheckpointInterval();
    if (interval == 0 || superstep < 0) {
      return true;
    }
    boolean isDue = superstep / interval > Math.max(0, lastStartedSuperstep) / interval;
    moves.updatePlan(isDue && pending == null);
    if (pending == null
        && superstep > lastStartedSuperstep
        && (isDue
            || moves.needsCheckpoint()
            || job.revocations.needsCheckpoint()
            || logPressure > EARLY_CHECKPOINT_PRESSURE)) {
      startCheckpoint(superstep);
      moves.countCheckpoint();
      isDue = false;
    }
    delayCause =
        pending != null || lastStartedSuperstep == superstep
            ? TimeCategory.TIME_CHECKPOINTS
            : moves.hasPreloads() ? TimeCategory.TIME_MOVES : TimeCategory.TIME_NONE;
    if (job.revocations.needsCheckpoint()) {
      if (pending == null) {
        job.revocations.confirmCheckpoint();
      }
      return false;
    }
    if (lastStartedSuperstep == superstep && !isOverdue() && moves.isPreloadAwaited()) {
      return false;
    }
    // Moving at any other barrier would leave the logs of the moved partitions on the old owner.
    boolean canMove = lastStartedSuperstep == superstep && !moves.getPreparedMove().isEmpty();
    if (pending == null) {
      isMoveReady = canMove;
      return !canMove;
    }
    return logPressure <= WAITING_PRESSURE && (isOverdue() || !(isDue || canMove));
  }

  void addBlocks(List<CheckpointBlock> blocks) {
    if (pending == null
        || pending.addAllBlocks(blocks).getBlocksCount() < job.data.getShardsCount()) {
      return;
    }
    CheckpointManifest manifest = pending.build();
    job.proposeCommand(
        Command.newBuilder()
            .setCommitCheckpoint(
                CommitCheckpoint.newBuilder()
                    .setEpoch(owners.getEpoch())
                    .setManifest(manifest)
                    .setKeepsPrevious(true)),
        () -> {
          pending = null;
          logPressure = 0;
          job.moveCosts.setCheckpointMillis(
              (double) (job.context.getNowMillis() - pendingStartMillis));
          if (job.data.getCheckpoint().equals(manifest)) {
            owners.broadcastMessage(job.createMessage().setReleaseLog(manifest.getSuperstep()));
            CheckpointRetention.deleteObsoleteCheckpoints(job);
          }
        });
  }

  private void startCheckpoint(int superstep) {
    String directory = CheckpointRetention.getDirectory(job, owners.getEpoch(), superstep);
    pending = CheckpointManifest.newBuilder().setSuperstep(superstep).setDirectory(directory);
    pendingStartMillis = job.context.getNowMillis();
    isFailing = false;
    lastStartedSuperstep = superstep;
    owners.broadcastMessage(
        job.createMessage()
            .setTakeCheckpoint(
                TakeCheckpoint.newBuilder().setSuperstep(superstep).setDirectory(directory)));
  }
}
