package org.lorvik.engine.coordinator.metadata;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.lorvik.engine.checkpoint.PeerCopyReader;
import org.lorvik.engine.graph.PartitionRange;
import org.lorvik.engine.proto.CheckpointCommitted;
import org.lorvik.engine.proto.PeerCheckpoint;
import org.lorvik.engine.proto.PeerCopy;
import org.lorvik.engine.proto.PeerSlice;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.StartEpoch;

/** What a job's committed peer checkpoint means for its shards. */
public final class PeerCheckpoints {
  private PeerCheckpoints() {}

  /** Returns whether the owners of {@code shards} hold enough blocks to restore the new ones. */
  public static boolean canRestoreShards(ReplicatedJob job, List<ShardAssignment> shards) {
    Set<Long> owners = new HashSet<>();
    List<ShardAssignment> newShards = new ArrayList<>();
    for (ShardAssignment shard : shards) {
      owners.add(shard.getIncarnation());
      if (SavedShards.isRestored(job, shard)) {
        newShards.add(shard);
      }
    }
    BitSet partitions = collectPartitions(newShards);
    for (PeerCopy copy : selectCopies(job.getPeerCheckpoint(), partitions)) {
      List<PeerSlice> lostSlices = listLostSlices(copy, owners);
      if (lostSlices.size() > copy.getParityCount() && hasPartition(lostSlices, partitions)) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether each copy of the peer checkpoint could lose a further holder. */
  public static boolean hasSpareParity(ReplicatedJob job) {
    Set<Long> owners = groupPartitions(job.getShards()).keySet();
    return job.getPeerCheckpoint().getCopiesList().stream()
        .allMatch(copy -> listLostSlices(copy, owners).size() < copy.getParityCount());
  }

  /**
   * Returns whether the peer checkpoint survives as many losses as when it was taken: every holder
   * is an owner, but not of a partition that its blocks protect.
   */
  public static boolean isIntact(ReplicatedJob job) {
    Map<Long, BitSet> partitionsByOwner = groupPartitions(job.getShards());
    return job.getPeerCheckpoint().getCopiesList().stream()
        .allMatch(copy -> isIntact(copy, partitionsByOwner));
  }

  private static boolean isIntact(PeerCopy copy, Map<Long, BitSet> partitionsByOwner) {
    for (PeerSlice slice : copy.getSlicesList()) {
      BitSet partitions = partitionsByOwner.get(slice.getHolder());
      if (partitions == null || hasPartition(copy.getSlicesList(), partitions)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Makes {@code start} restore from storage. So do the shards whose redo from peers is unfinished,
   * since they may lack their states.
   */
  public static void discardCheckpoint(ReplicatedJob job, StartEpoch.Builder start) {
    List<ShardAssignment> obsoleteShards =
        ReplayShards.listShardsWithPartialLog(job).stream()
            .filter(job.getRecoveringShards()::contains)
            .toList();
    int nextId = ReplayShards.findNextId(job, start);
    start.setDiscardsPeerCheckpoint(true);
    for (int index = 0; index < start.getShardsCount(); index++) {
      if (obsoleteShards.contains(start.getShards(index))) {
        start.setIsRecovery(true).getShardsBuilder(index).setId(nextId++);
      }
    }
  }

  /** Returns the peer checkpoint with only the copies that {@code shards} may have yet to read. */
  public static PeerCheckpoint describeForOwner(ReplicatedJob job, List<ShardAssignment> shards) {
    PeerCheckpoint checkpoint = job.getPeerCheckpoint();
    List<ShardAssignment> restoredShards =
        shards.stream()
            .filter(shard -> SavedShards.findSave(job, shard).isEmpty())
            .filter(
                shard ->
                    job.getRestoredSupersteps().getOrDefault(shard.getId(), -1)
                        >= checkpoint.getSuperstep())
            .toList();
    return retainCopies(checkpoint, collectPartitions(restoredShards));
  }

  private static PeerCheckpoint retainCopies(PeerCheckpoint checkpoint, BitSet partitions) {
    return checkpoint.toBuilder()
        .clearCopies()
        .addAllCopies(selectCopies(checkpoint, partitions))
        .clearBases()
        .addAllBases(
            checkpoint.getBasesList().stream().map(base -> retainCopies(base, partitions)).toList())
        .build();
  }

  /** Returns the event of {@code checkpoint}, whose size excludes the parity. */
  public static CheckpointCommitted createEvent(PeerCheckpoint checkpoint) {
    return CheckpointCommitted.newBuilder()
        .setSuperstep(checkpoint.getSuperstep())
        .setBytes(
            checkpoint.getCopiesList().stream()
                .flatMap(copy -> copy.getSlicesList().stream())
                .mapToLong(PeerSlice::getSize)
                .sum())
        .build();
  }

  private static List<PeerCopy> selectCopies(PeerCheckpoint checkpoint, BitSet partitions) {
    // Most owners restore nothing.
    if (partitions.isEmpty()) {
      return List.of();
    }
    return checkpoint.getCopiesList().stream()
        .filter(copy -> hasPartition(copy.getSlicesList(), partitions))
        .toList();
  }

  private static boolean hasPartition(List<PeerSlice> slices, BitSet partitions) {
    return slices.stream().anyMatch(slice -> PeerCopyReader.hasPartition(slice, partitions));
  }

  private static List<PeerSlice> listLostSlices(PeerCopy copy, Set<Long> owners) {
    return copy.getSlicesList().stream()
        .filter(slice -> !owners.contains(slice.getHolder()))
        .toList();
  }

  private static Map<Long, BitSet> groupPartitions(List<ShardAssignment> shards) {
    return shards.stream()
        .collect(
            Collectors.groupingBy(
                ShardAssignment::getIncarnation,
                Collectors.collectingAndThen(
                    Collectors.toList(), PeerCheckpoints::collectPartitions)));
  }

  public static BitSet collectPartitions(List<ShardAssignment> shards) {
    BitSet partitions = new BitSet();
    for (ShardAssignment shard : shards) {
      partitions.set(shard.getFirstPartition(), PartitionRange.of(shard).end());
    }
    return partitions;
  }
}
