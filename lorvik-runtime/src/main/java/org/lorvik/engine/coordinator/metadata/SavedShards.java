package org.lorvik.engine.coordinator.metadata;

import java.util.List;
import java.util.Optional;
import org.lorvik.engine.graph.PartitionRange;
import org.lorvik.engine.job.CheckpointIntervals;
import org.lorvik.engine.proto.RecoveryStrategy;
import org.lorvik.engine.proto.RunSpec;
import org.lorvik.engine.proto.SavedShard;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.StartEpoch;

/**
 * A <i>saved</i> shard is in storage with its log, and has no owner. The next epoch <i>resumes</i>
 * it as a new shard with the same range, which is healthy. See journal/saved-shards.md.
 */
public final class SavedShards {
  private SavedShards() {}

  /** Returns false if a worker's loss restarts every partition of {@code job}. */
  public static boolean canSaveShards(ReplicatedJob job) {
    RunSpec run = job.getSpec().getRun();
    return CheckpointIntervals.keepsLog(run)
        && run.getRecoveryStrategy() != RecoveryStrategy.GLOBAL_ROLLBACK;
  }

  /** Returns the save of one of the job's shards, which is saved or resumed. */
  public static Optional<SavedShard> findSave(ReplicatedJob job, ShardAssignment shard) {
    return job.getSavedShards().stream()
        .filter(save -> save.getShard().getId() == shard.getId())
        .findFirst();
  }

  /** Returns the save from which the next epoch's {@code shard} starts. */
  public static Optional<SavedShard> findResumedSave(ReplicatedJob job, ShardAssignment shard) {
    return job.getSavedShards().stream()
        .filter(save -> save.getShard().getIncarnation() == 0)
        .filter(save -> PartitionRange.of(save.getShard()).equals(PartitionRange.of(shard)))
        .findFirst();
  }

  /** Returns whether the next epoch's {@code shard} is new, and starts from a checkpoint. */
  public static boolean isRestored(ReplicatedJob job, ShardAssignment shard) {
    return shard.getId() >= job.getNextShardId() && findResumedSave(job, shard).isEmpty();
  }

  /** Returns the saves of the shards that {@code start} resumes or keeps. */
  static List<SavedShard> listSavesAfter(ReplicatedJob job, StartEpoch start) {
    return start.getShardsList().stream()
        .filter(_ -> !start.getDiscardsCheckpoint())
        .flatMap(
            shard ->
                findResumedSave(job, shard)
                    .or(() -> findSave(job, shard))
                    .map(save -> save.toBuilder().setShard(shard).clearComputeCounts().build())
                    .stream())
        .toList();
  }
}
