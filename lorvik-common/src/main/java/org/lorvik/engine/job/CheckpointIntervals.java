package org.lorvik.engine.job;

import org.lorvik.engine.proto.RunSpec;

/** Interprets the {@code checkpoint_interval} of a stored job. */
public final class CheckpointIntervals {
  /** The stored value of an omitted interval. */
  public static final int AUTOMATIC = -1;

  private CheckpointIntervals() {}

  public static boolean isAutomatic(RunSpec run) {
    return run.getCheckpointInterval() == AUTOMATIC;
  }

  /** Returns whether the job has checkpoints and a message log. */
  public static boolean keepsLog(RunSpec run) {
    return run.getCheckpointInterval() != 0;
  }

  /** Returns whether an explicit interval has a multiple in {@code (start, end]}. */
  public static boolean hasMultipleBetween(RunSpec run, int start, int end) {
    int interval = run.getCheckpointInterval();
    return interval > 0 && Math.floorDiv(end, interval) > Math.floorDiv(start, interval);
  }
}
