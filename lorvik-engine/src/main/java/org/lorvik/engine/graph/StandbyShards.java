package org.lorvik.engine.graph;

import java.util.ArrayList;
import java.util.List;
import org.lorvik.engine.proto.ShardAssignment;

/** Says which worker keeps a standby copy of which partitions. */
public final class StandbyShards {
  private StandbyShards() {}

  /**
   * Returns what one worker copies: an equal piece of each other shard in {@code firstShards}. The
   * pieces have that worker as their owner, and no id.
   */
  public static List<ShardAssignment> selectPieces(
      List<ShardAssignment> firstShards, long incarnation) {
    List<ShardAssignment> pieces = new ArrayList<>();
    int otherCount = firstShards.size() - 1;
    for (int own = 0; own <= otherCount; own++) {
      if (firstShards.get(own).getIncarnation() != incarnation) {
        continue;
      }
      for (int rank = 0; rank < otherCount; rank++) {
        ShardAssignment shard = firstShards.get((own + 1 + rank) % firstShards.size());
        int start = (int) ((long) shard.getPartitionCount() * rank / otherCount);
        int end = (int) (shard.getPartitionCount() * (rank + 1L) / otherCount);
        if (start < end) {
          pieces.add(
              ShardAssignment.newBuilder()
                  .setFirstPartition(shard.getFirstPartition() + start)
                  .setPartitionCount(end - start)
                  .setIncarnation(incarnation)
                  .build());
        }
      }
    }
    return pieces;
  }
}
