package org.lorvik.engine.coordinator.execution;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.lorvik.engine.coordinator.metadata.PeerCheckpoints;
import org.lorvik.engine.coordinator.metadata.ReplicatedJob;
import org.lorvik.engine.coordinator.metadata.SavedShards;
import org.lorvik.engine.placement.AdopterMap;
import org.lorvik.engine.proto.Adopters;
import org.lorvik.engine.proto.CheckpointManifest;
import org.lorvik.engine.proto.Configure;
import org.lorvik.engine.proto.ShardAssignment;

/**
 * Selects each owner's part of an epoch's adopters and checkpoints. The whole of them would grow
 * with the square of the worker count. See journal/epoch-messages.md.
 */
final class OwnConfigurations {
  private final ReplicatedJob job;
  private final Map<Long, List<ShardAssignment>> shardsByOwner;
  private final Map<Long, Adopters> adoptersByOwner;

  OwnConfigurations(ReplicatedJob job) {
    this.job = job;
    this.shardsByOwner =
        job.getShards().stream().collect(Collectors.groupingBy(ShardAssignment::getIncarnation));
    this.adoptersByOwner = AdopterMap.splitMap(job.getAdopters(), job.getShards());
  }

  Configure.Builder createConfiguration(long incarnation) {
    List<ShardAssignment> shards = shardsByOwner.getOrDefault(incarnation, List.of());
    Configure.Builder configuration =
        Configure.newBuilder()
            .setAdopters(adoptersByOwner.getOrDefault(incarnation, Adopters.getDefaultInstance()));
    shards.forEach(
        shard -> SavedShards.findSave(job, shard).ifPresent(configuration::addSavedShards));
    if (job.hasCheckpoint()) {
      configuration.setCheckpoint(
          retainBlocks(job.getCheckpoint(), PeerCheckpoints.collectPartitions(shards)));
    }
    if (job.hasPeerCheckpoint()) {
      configuration.setPeerCheckpoint(PeerCheckpoints.describeForOwner(job, shards));
    }
    return configuration;
  }

  private static CheckpointManifest retainBlocks(CheckpointManifest manifest, BitSet partitions) {
    CheckpointManifest.Builder retained = manifest.toBuilder().clearBlocks();
    for (var block : manifest.getBlocksList()) {
      int partition = partitions.nextSetBit(block.getFirstPartition());
      if (partition >= 0 && partition < block.getFirstPartition() + block.getPartitionCount()) {
        retained.addBlocks(block);
      }
    }
    if (manifest.hasBase()) {
      retained.setBase(retainBlocks(manifest.getBase(), partitions));
    }
    return retained.build();
  }
}
