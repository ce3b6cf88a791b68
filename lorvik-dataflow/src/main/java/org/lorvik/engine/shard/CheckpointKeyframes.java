package org.lorvik.engine.shard;

import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.exchange.Delivery;
import org.lorvik.engine.exchange.ExportRequest;
import org.lorvik.engine.job.CheckpointIntervals;
import org.lorvik.engine.proto.RunSpec;
import org.lorvik.engine.proto.ShardAssignment;

/** Makes keyframes only of the supersteps at which a shard may be restored. */
final class CheckpointKeyframes implements KeyframePolicy {
  private final RunSpec run;
  private int snapshotSuperstep = -1;
  private boolean isLastSegmentKeyframe;
  private long lastDenseChannels;
  // The targets of the previous outboxes, by shard id.
  private final BitSet lastTargetIds = new BitSet();

  CheckpointKeyframes(RunSpec run) {
    this.run = run;
  }

  @Override
  public Set<Integer> selectKeyframeTargets(int superstep, List<ShardAssignment> targets) {
    Set<Integer> targetIds = new HashSet<>();
    if (superstep == snapshotSuperstep) {
      // A restored shard has a new id. Every other target has consumed the previous outboxes.
      targets.forEach(target -> targetIds.add(target.getId()));
      targetIds.removeIf(lastTargetIds::get);
    }
    return targetIds;
  }

  @Override
  public boolean logsKeyframe(int superstep) {
    // An early delivery precedes the snapshot, which would otherwise have to log it again.
    return superstep == snapshotSuperstep
        || CheckpointIntervals.hasMultipleBetween(run, superstep - 1, superstep);
  }

  @Override
  public void recordDelivery(ExportRequest request) {
    isLastSegmentKeyframe = request.logsKeyframe();
    lastDenseChannels = request.delivery().denseChannels();
    lastTargetIds.clear();
    request.delivery().targets().forEach(target -> lastTargetIds.set(target.getId()));
  }

  @Override
  public void recordSnapshot(int superstep) {
    snapshotSuperstep = superstep;
  }

  @Override
  public void recordHandover(int superstep, int firstNewShardId) {
    recordSnapshot(superstep);
    lastTargetIds.set(0, firstNewShardId);
  }

  @Override
  public @Nullable Delivery planRelogging() {
    return isLastSegmentKeyframe ? null : Delivery.createWithoutTargets(lastDenseChannels);
  }
}
