package org.lorvik.engine.coordinator.rebalance;

import org.lorvik.engine.job.SuperstepLimit;
import org.lorvik.engine.proto.RunSpec;
import org.lorvik.engine.proto.SuperstepRecord;

/** How long a move stalls one job, from its checkpoints and earlier moves. */
public final class MoveCosts {
  // The rounds of the pre-copy, the keyframes and the new shards' cold code (journal/precopy.md).
  private static final double SWITCH_SUPERSTEP_COUNT = 2;
  private static final double EPOCH_MILLIS = 200;
  // After an optional move, the job runs this many times its stall before the next one. That bounds
  // the loss if the speeds do not predict the gain.
  private static final double COOLDOWN_FACTOR = 10;

  private double lastMoveMillis;
  private boolean isMoveUnmeasured;
  private boolean isLastMoveOptional;
  private double cooldownMillis;

  /**
   * Returns the program's estimate of the supersteps after {@code record}, within the job's limit.
   * Without one, the job is expected to run as long again as it has run.
   */
  static int estimateRemainingSupersteps(RunSpec run, SuperstepRecord record) {
    int count =
        record.hasRemainingSuperstepCount()
            ? record.getRemainingSuperstepCount()
            : record.getSuperstep();
    int limit = SuperstepLimit.getLimit(run, record);
    return limit == 0 ? count : Math.min(count, limit - record.getSuperstep());
  }

  /** Records a move. An optional one neither emptied a worker nor utilized an underused one. */
  void countMove(boolean isOptional) {
    isLastMoveOptional = isOptional;
    isMoveUnmeasured = true;
  }

  /** Takes every superstep, and measures the one that includes the stall of a move. */
  public void addSuperstepTime(double millis) {
    cooldownMillis -= millis;
    if (isMoveUnmeasured) {
      isMoveUnmeasured = false;
      lastMoveMillis = millis;
      cooldownMillis = isLastMoveOptional ? COOLDOWN_FACTOR * millis : cooldownMillis;
    }
  }

  boolean allowsOptionalMove() {
    return !isMoveUnmeasured && cooldownMillis <= 0;
  }

  /** Returns a move's stall, which excludes its checkpoint. */
  double estimateStallMillis(double superstepMillis) {
    return estimateCostMillis(superstepMillis, /* checkpointMillis= */ 0);
  }

  /** Returns the cost that a move's savings must exceed: its stall, and at least the last one's. */
  public double estimateCostMillis(double superstepMillis, double checkpointMillis) {
    return Math.max(
        EPOCH_MILLIS + checkpointMillis + SWITCH_SUPERSTEP_COUNT * superstepMillis,
        lastMoveMillis - superstepMillis);
  }
}
