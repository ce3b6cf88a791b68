package org.lorvik.engine.shard;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.lorvik.engine.checkpoint.CheckpointReader;
import org.lorvik.engine.checkpoint.ShardSnapshot;
import org.lorvik.engine.checkpoint.StateSource;
import org.lorvik.engine.compute.PartitionCodec;
import org.lorvik.engine.job.Failures;
import org.lorvik.engine.log.MessageLog;
import org.lorvik.engine.log.SavedLog;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.proto.SaveShards;
import org.lorvik.engine.proto.SavedShard;
import org.lorvik.engine.proto.ShardReport;
import org.lorvik.engine.proto.ShardsSaved;
import org.lorvik.engine.proto.TakeCheckpoint;

/**
 * Writes shards to storage without a barrier, and resumes them. A save has all that a surviving
 * shard gives a recovery: its states, its log and its reports. See journal/saved-shards.md.
 */
public final class ShardSaves {
  private final Map<Integer, Shard> shards;
  private final ShardSupersteps supersteps;
  private final ShardResources resources;
  private final SavedLog savedLog;

  /** {@code shards} is a view of the loaded shards by id. */
  ShardSaves(Map<Integer, Shard> shards, ShardSupersteps supersteps, ShardResources resources) {
    this.shards = shards;
    this.supersteps = supersteps;
    this.resources = resources;
    this.savedLog = new SavedLog(resources.storage(), resources.bufferManager());
  }

  /** Returns the failure of a shard that must be recovered from a checkpoint instead. */
  public static Failure describeUnusableSave(SavedShard save, String cause) {
    return Failure.newBuilder()
        .setKind(Failure.Kind.UNUSABLE_SAVE)
        .setSavedShardId(save.getShard().getId())
        .setMessage(cause)
        .build();
  }

  /**
   * Saves the loaded shards of {@code request}. Fails if a started superstep cannot complete,
   * because it needs a lookup or {@code shouldSuspend} is true.
   */
  public ShardsSaved.Builder saveShards(
      SaveShards request, String productVersion, BooleanSupplier shouldSuspend) throws IOException {
    supersteps.checkUsable();
    List<Integer> ids = request.getShardIdsList().stream().filter(shards::containsKey).toList();
    List<Integer> startedIds =
        ids.stream().filter(supersteps.getStartedSupersteps()::containsKey).toList();
    ShardsSaved.Builder result = ShardsSaved.newBuilder();
    if (supersteps.continueSupersteps(startedIds, shouldSuspend).size() < startedIds.size()) {
      return result.setFailure(
          Failure.newBuilder().setMessage("a started superstep waits for other workers"));
    }
    for (Shard shard : shards.values()) {
      if (ids.contains(shard.getAssignment().getId())
          && shard.getStateSuperstep() > request.getCheckpointSuperstep()) {
        result.addShards(
            writeShard(shard, request.getDirectory()).setProductVersion(productVersion));
      }
    }
    return result;
  }

  StateSource openStates(SavedShard save) {
    return new CheckpointReader(resources.storage(), save.getStates());
  }

  /** Completes {@code load} from {@code save}. */
  Shard resumeShard(ShardLoad load, SavedShard save) throws IOException {
    MessageLog log = new MessageLog(save.getShard().getId());
    try {
      StateSource states = openStates(save);
      load.buildExchange();
      load.readPartitions(states);
      List<ShardReport> reports = savedLog.readFile(save, log, resources.logSink()::writeSegment);
      Shard shard = load.finishShard(states);
      shard.inheritSavedLog(log, reports);
      return shard;
    } catch (IOException | RuntimeException exception) {
      log.removeSegmentsBelow(Integer.MAX_VALUE, resources.logSink()::releaseSegment);
      Failure failure = Failures.classifyFailure(exception);
      switch (failure.getKind()) {
        case DAMAGED_FILE, DAMAGED_CHECKPOINT, MEMORY_LIMIT ->
            throw Failures.reclassifyFailure(
                describeUnusableSave(save, failure.getMessage()), Failure.Kind.UNUSABLE_SAVE);
        default -> throw exception;
      }
    }
  }

  private SavedShard.Builder writeShard(Shard shard, String directory) throws IOException {
    int superstep = shard.getStateSuperstep();
    SavedShard.Builder save = SavedShard.newBuilder().setShard(shard.getAssignment());
    TakeCheckpoint request =
        TakeCheckpoint.newBuilder().setSuperstep(superstep).setDirectory(directory).build();
    boolean hasCopy = supersteps.canCopyStates(resources.bufferManager());
    try (ShardSnapshot snapshot = shard.takeSnapshot(PartitionCodec.NO_BASE, hasCopy)) {
      save.getStatesBuilder()
          .setSuperstep(superstep)
          .setDirectory(directory)
          .addAllBlocks(ShardSnapshot.writeFile(List.of(snapshot), resources.storage(), request));
    }
    List<ShardReport> reports = shard.getReports();
    savedLog.writeFile(save, shard.listEarlierSegments(), reports);
    return save.addAllComputeCounts(
        reports.isEmpty() ? List.of() : reports.getLast().getComputeCountsList());
  }
}
