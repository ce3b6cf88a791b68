package org.lorvik.engine.coordinator.metadata;

import java.util.List;
import org.lorvik.engine.proto.SavedShard;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.StartEpoch;

/**
 * A shard that was restored from peers has a <i>partial log</i>, which starts after the storage
 * checkpoint. If other shards must redo from that checkpoint, it keeps its state, and a temporary
 * <i>replay shard</i> on its worker computes the missing outboxes again. See
 * journal/replay-shards.md.
 */
public final class ReplayShards {
  private ReplayShards() {}

  public static List<ShardAssignment> listShardsWithPartialLog(ReplicatedJob job) {
    return job.getShards().stream()
        .filter(shard -> job.getLogStart(shard) > job.getCheckpointSuperstep())
        .toList();
  }

  /** Adds the replay shards that {@code start} needs, once all its other fields are set. */
  public static void addReplayShards(ReplicatedJob job, StartEpoch.Builder start) {
    int nextId = findNextId(job, start);
    boolean restoresFromPeers = job.hasPeerCheckpoint() && !start.getDiscardsPeerCheckpoint();
    boolean restoresShard =
        start.getShardsList().stream().anyMatch(shard -> SavedShards.isRestored(job, shard));
    if (restoresFromPeers
        || start.getDiscardsCheckpoint()
        || (!restoresShard && job.getReplayShards().isEmpty())) {
      return;
    }
    for (ShardAssignment shard : start.getShardsList()) {
      int logStart =
          SavedShards.findResumedSave(job, shard)
              .map(SavedShard::getLogStart)
              .orElseGet(() -> job.getLogStart(shard));
      if (logStart > job.getCheckpointSuperstep()) {
        ShardAssignment.Builder replay =
            shard.toBuilder().setReplayEndSuperstep(logStart).setId(nextId++);
        start.addReplayShards(
            job.getReplayShards().stream()
                .filter(running -> running.getFirstPartition() == shard.getFirstPartition())
                .filter(_ -> shard.getId() < job.getNextShardId())
                .findFirst()
                .orElseGet(replay::build));
      }
    }
  }

  /** Returns the lowest id above those of the job's earlier shards and of {@code start}. */
  static int findNextId(ReplicatedJob job, StartEpoch.Builder start) {
    return start.getShardsList().stream()
        .mapToInt(shard -> shard.getId() + 1)
        .reduce(job.getNextShardId(), Math::max);
  }
}
