package org.lorvik.engine.coordinator;

import org.lorvik.engine.proto.RunSpec;
import org.lorvik.engine.proto.SuperstepRecord;
import org.lorvik.engine.proto.TimeCategory;

/** How long a move stalls one job, from its checkpoints and earlier moves. */
final class MoveCosts {
  // The wait for the slowest copy, the keyframes and new shards' cold code
  // (journal/move-barrier.md).
  private static final double SWITCH_SUPERSTEP_COUNT = 3;
  private static final double EPOCH_MILLIS = 200;
  private static final int MAX_UPLOAD_SUPERSTEP_COUNT = 20;
  // After an optional move, the job runs this many times its stall before the next one. That bounds
  // the loss if the speeds do not predict the gain.
  private static final double COOLDOWN_FACTOR = 10;

  private double lastMoveMillis;
  private boolean isMoveUnmeasured;
  private boolean isLastMoveOptional;
  private double cooldownMillis;
  // The supersteps that ran beside the last move's storage checkpoint.
  private double uploadSuperstepMillis;
  private int uploadSuperstepCount;
  private boolean isUploading;
  private double uploadDelayMillis;

  /**
   * Returns the program's estimate of the supersteps after {@code record}, within the job's limit.
   * Without one, the job is expected to run as long again as it has run.
   */
  static int estimateRemainingSupersteps(RunSpec run, SuperstepRecord record) {
    int count =
        record.hasRemainingSuperstepCount()
            ? record.getRemainingSuperstepCount()
            : record.getSuperstep();
    return run.getSuperstepLimit() == 0
        ? count
        : Math.min(count, run.getSuperstepLimit() - record.getSuperstep());
  }

  /** Records a move. An optional one neither emptied a worker nor utilized an underused one. */
  void countMove(boolean isOptional) {
    isLastMoveOptional = isOptional;
    isMoveUnmeasured = true;
  }

  /** Takes every superstep, and measures those that a move and its storage checkpoint delay. */
  void addSuperstepTime(double millis, TimeCategory delayCause) {
    cooldownMillis -= millis;
    if (isMoveUnmeasured) {
      isMoveUnmeasured = false;
      lastMoveMillis = millis;
      cooldownMillis = isLastMoveOptional ? COOLDOWN_FACTOR * millis : cooldownMillis;
      isUploading = true;
      uploadSuperstepMillis = 0;
      uploadSuperstepCount = 0;
    } else if (isUploading
        && delayCause == TimeCategory.TIME_CHECKPOINTS
        && uploadSuperstepCount < MAX_UPLOAD_SUPERSTEP_COUNT) {
      uploadSuperstepMillis += millis;
      uploadSuperstepCount++;
    } else if (isUploading) {
      isUploading = false;
      // One superstep is a noisy baseline, so the delay counts for at most as much as the stall.
      uploadDelayMillis =
          Math.min(lastMoveMillis, uploadSuperstepMillis - uploadSuperstepCount * millis);
    }
  }

  boolean allowsOptionalMove() {
    return !isMoveUnmeasured && cooldownMillis <= 0;
  }

  /**
   * Returns the cost that a move's savings must exceed: its stall, at least the last one's, and the
   * storage checkpoint that it causes.
   */
  double estimateCostMillis(
      double superstepMillis, double peerCheckpointMillis, double storageCheckpointMillis) {
    double estimate =
        EPOCH_MILLIS + peerCheckpointMillis + SWITCH_SUPERSTEP_COUNT * superstepMillis;
    return Math.max(estimate, lastMoveMillis - superstepMillis)
        + Math.max(storageCheckpointMillis, uploadDelayMillis);
  }
}
