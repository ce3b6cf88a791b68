package org.lorvik.engine.shard;

import java.io.IOException;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.checkpoint.CheckpointReader;
import org.lorvik.engine.checkpoint.StateSource;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.exchange.PayloadSink;
import org.lorvik.engine.graph.PartitionRange;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.proto.Configure;
import org.lorvik.engine.proto.Handover;
import org.lorvik.engine.proto.SavedShard;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.ShardReport;
import org.lorvik.engine.proto.WriteOutput;

/**
 * Loads, keeps and drops one worker's shards of one job. Its operations block, run one at a time,
 * and can be retried.
 */
public final class ShardSet implements AutoCloseable {
  private final ShardResources resources;
  private final Map<Integer, Shard> shards = new LinkedHashMap<>();
  private final ShardSupersteps supersteps = new ShardSupersteps(shards);
  private final FutureShards futureShards;
  private final ShardSaves saves;
  private volatile IntPredicate isAnnounced = _ -> true;
  private final Map<ShardAssignment, ShardLoad> preloads = new HashMap<>();
  private Map<Integer, ShardLoad> backgroundLoads = Map.of();
  private volatile @Nullable JobContext context;
  private volatile Set<Integer> loadedShardIds = Set.of();
  private @Nullable StateSource peerStates;
  private @Nullable IdRangeCache idRanges;
  private boolean isClosed;

  public ShardSet(ShardResources resources) {
    this.resources = resources;
    this.futureShards = new FutureShards(shards, resources);
    this.saves = new ShardSaves(shards, supersteps, resources);
  }

  public ShardSaves getSaves() {
    return saves;
  }

  public ShardSupersteps getSupersteps() {
    return supersteps;
  }

  public FutureShards getFutureShards() {
    return futureShards;
  }

  /**
   * Names the shards of a coming configuration, which cancels the load of any other. Thread-safe.
   */
  public void announceShards(List<ShardAssignment> ownShards) {
    isAnnounced =
        ownShards.stream().map(ShardAssignment::getId).collect(Collectors.toSet())::contains;
  }

  /** Returns whether a failure now would lose the state of an announced shard. Thread-safe. */
  public boolean isChangingAnnouncedShard() {
    return supersteps.getChangingShardIds().stream().anyMatch(isAnnounced::test);
  }

  /** Makes new shards start from {@code states}, or with null from the storage checkpoint. */
  public void setPeerStates(@Nullable StateSource states) {
    peerStates = states;
  }

  /** Returns whether a shard has its states. Thread-safe. */
  public boolean isLoaded(int shardId) {
    return loadedShardIds.contains(shardId);
  }

  /** Returns whether a loaded shard is not among {@code shardIds}. Thread-safe. */
  public boolean dropsShard(BitSet shardIds) {
    return !loadedShardIds.stream().allMatch(shardIds::get);
  }

  /**
   * Returns the partitions that dropped shards will pass to {@code ownShards} with the state of
   * {@code superstep}.
   */
  public BitSet findReusableStates(List<ShardAssignment> ownShards, int superstep) {
    List<PartitionRange> ownRanges = ownShards.stream().map(PartitionRange::of).toList();
    BitSet partitions = new BitSet();
    for (Shard shard : shards.values()) {
      if (shard.getStateSuperstep() == superstep
          && !shard.isReplayShard()
          && !ownRanges.contains(shard.getRange())) {
        partitions.set(shard.getRange().first(), shard.getRange().end());
      }
    }
    return partitions;
  }

  /** Returns a new load, or null before the first configuration or preload. Thread-safe. */
  public @Nullable ShardLoad createLoad(ShardAssignment assignment, BooleanSupplier isObsolete) {
    JobContext current = context;
    return current == null ? null : new ShardLoad(current, assignment, isObsolete);
  }

  /**
   * Keeps or loads {@code ownShards}, drops all others, and returns their progress.
   *
   * @param loads by shard id, the loads that run in the background. Those shards can only subscribe
   *     until {@link #finishLoad}. The caller closes the loads.
   */
  public List<ShardReport> configureShards(
      Configure configuration, List<ShardAssignment> ownShards, Map<Integer, ShardLoad> loads)
      throws IOException {
    backgroundLoads = loads;
    try (ReusablePartitions reusable = new ReusablePartitions(ownShards)) {
      replaceShards(configuration, ownShards, reusable);
    }
    loadedShardIds = Set.copyOf(shards.keySet());
    return shards.values().stream().flatMap(shard -> shard.getReports().stream()).toList();
  }

  /** Opens the graph and the program for a preload, and returns the ranges of the loaded shards. */
  public List<PartitionRange> preparePreload(Configure configuration) throws IOException {
    openContext(configuration);
    return shards.values().stream().map(Shard::getRange).toList();
  }

  /** Takes an ended preload, which {@link #configureShards} completes as {@code assignment}. */
  public void addPreload(ShardAssignment assignment, ShardLoad load) {
    load.setAssignment(assignment);
    preloads.put(assignment, load);
  }

  /** Frees every shard and preload. */
  public void dropShards() {
    shards.values().forEach(Shard::close);
    shards.clear();
    futureShards.dropHistories();
    retainPreloads(List.of());
    retainIdRanges(List.of());
  }

  /** Frees the shards that a failure has left unusable. A configuration with one reports that. */
  public void dropUnusableShards() {
    dropSelectedShards(id -> !supersteps.isUsable(id));
  }

  /** Frees the shards whose ids {@code isSelected} accepts. A configuration loads them again. */
  public void dropSelectedShards(IntPredicate isSelected) {
    for (int id : List.copyOf(shards.keySet())) {
      if (isSelected.test(id)) {
        getShard(id).close();
        shards.remove(id);
      }
    }
    loadedShardIds = Set.copyOf(shards.keySet());
  }

  /** Completes a background load whose steps have ended, unless its shard exists already. */
  public void finishLoad(int shardId, Configure configuration) {
    shards.computeIfAbsent(
        shardId, id -> getBackgroundLoad(id).finishShard(openCheckpoint(configuration)));
    loadedShardIds = Set.copyOf(shards.keySet());
  }

  private void replaceShards(
      Configure configuration, List<ShardAssignment> ownShards, ReusablePartitions reusable)
      throws IOException {
    dropUnusableShards();
    supersteps.clearFailureUnlessOwned(ownShards);
    supersteps.checkUsable();
    JobContext current = openContext(configuration);
    current.exchange.residualPolicy.setOwnShards(ownShards);
    StateSource checkpoint = openCheckpoint(configuration);

    retainPreloads(ownShards);
    retainIdRanges(ownShards);
    Map<Integer, StateSource> handedOverStates = new HashMap<>();
    Handover handover = configuration.getHandover();
    for (ShardAssignment shard : ownShards) {
      if (!shards.containsKey(shard.getId())
          && handover.getShardIdsList().contains(shard.getId())) {
        handedOverStates.put(shard.getId(), futureShards.getStates(shard, handover.getSuperstep()));
      }
    }
    if (handedOverStates.isEmpty()) {
      futureShards.dropHistories();
    }
    Map<Integer, StateSource> ownStates = new HashMap<>(handedOverStates);
    Map<Integer, SavedShard> savesById = new HashMap<>();
    for (SavedShard save : configuration.getSavedShardsList()) {
      savesById.put(save.getShard().getId(), save);
      ownStates.put(save.getShard().getId(), saves.openStates(save));
    }
    dropOtherShards(ownShards, ownStates.keySet(), checkpoint, reusable);
    if (configuration.hasCheckpoint()) {
      releaseLog(configuration.getCheckpoint().getSuperstep());
    }
    // The loads take all reusable states before any can fail, since a retry has no other source.
    for (ShardAssignment assignment : ownShards) {
      int id = assignment.getId();
      if (!backgroundLoads.containsKey(id) && !shards.containsKey(id)) {
        preloads
            .computeIfAbsent(
                assignment, _ -> new ShardLoad(current, assignment, () -> !isAnnounced.test(id)))
            .takePartitions(reusable, ownStates.getOrDefault(id, checkpoint));
      }
    }
    for (ShardAssignment assignment : ownShards) {
      ShardLoad load = preloads.get(assignment);
      if (backgroundLoads.containsKey(assignment.getId())) {
        getBackgroundLoad(assignment.getId()).buildExchange();
      } else if (load != null) {
        SavedShard save = savesById.get(assignment.getId());
        Shard shard =
            save == null
                ? load.finishShard(ownStates.getOrDefault(assignment.getId(), checkpoint))
                : saves.resumeShard(load, save);
        shards.put(assignment.getId(), shard);
        preloads.remove(assignment);
        if (handedOverStates.containsKey(assignment.getId())) {
          futureShards.transferHistory(assignment.getId(), shard);
        }
      }
    }
    futureShards.dropHistories();
  }

  /**
   * Passes each shard outside {@code ownShards} to a new one with its range, or else to {@code
   * reusable}.
   */
  private void dropOtherShards(
      List<ShardAssignment> ownShards,
      Set<Integer> handedOverIds,
      @Nullable StateSource checkpoint,
      ReusablePartitions reusable) {
    Set<Integer> otherIds = new LinkedHashSet<>(shards.keySet());
    ownShards.forEach(shard -> otherIds.remove(shard.getId()));
    for (int id : otherIds) {
      Shard shard = Objects.requireNonNull(shards.remove(id));
      ShardAssignment successor =
          ownShards.stream()
              .filter(each -> PartitionRange.of(each).equals(shard.getRange()))
              .filter(
                  each ->
                      !shards.containsKey(each.getId()) && !handedOverIds.contains(each.getId()))
              .findFirst()
              .orElse(null);
      if (shard.isReplayShard()) {
        shard.close();
      } else if (successor == null) {
        shard.closeForReuse(reusable);
      } else {
        rollBackShard(shard, successor, checkpoint);
      }
    }
  }

  /** Returns the graph, or null before the first configuration or preload. Thread-safe. */
  public @Nullable StoredGraph getGraph() {
    JobContext current = context;
    return current == null ? null : current.graph;
  }

  public void sendSubscriptions(int shardId, List<ShardAssignment> sources, PayloadSink sink) {
    if (shards.containsKey(shardId)) {
      getShard(shardId).sendSubscriptions(sources, sink);
    } else {
      getBackgroundLoad(shardId).getExchange().sendSubscriptions(sources, sink);
    }
  }

  /** Drops the log segments below a committed checkpoint. */
  public void releaseLog(int checkpointSuperstep) {
    shards.values().forEach(shard -> shard.releaseLog(checkpointSuperstep));
  }

  /** See {@link IdRangeCache#serveRequests}. */
  public void serveIndexRequests(
      Configure configuration, List<NativeBuffer> requests, IntConsumer onResponse)
      throws IOException {
    if (idRanges == null) {
      idRanges = new IdRangeCache(openContext(configuration));
    }
    idRanges.serveRequests(requests, onResponse);
  }

  /**
   * Sends the rows of other workers' output files, and the target lists of {@link
   * UndeliveredMessages}, to {@code sink}. The caller closes the result.
   */
  public OutputStager startOutput(
      WriteOutput command, List<ShardAssignment> allShards, PayloadSink sink) {
    shards.values().forEach(Shard::discardInboxes);
    List<Partition> partitions = listPartitions();
    AtomicInteger nextChunkIndex = new AtomicInteger();
    PayloadSink numberingSink =
        (source, target, _, payload) ->
            sink.sendPayload(source, target, nextChunkIndex.getAndIncrement(), payload);
    int sourceShard = shards.keySet().iterator().next();
    UndeliveredMessages.sendTargets(
        Objects.requireNonNull(context),
        partitions,
        allShards,
        (target, payload) -> numberingSink.sendPayload(sourceShard, target, 0, payload));
    OutputStager stager = new OutputStager(Objects.requireNonNull(context), command);
    try {
      stager.distributeRows(
          Objects.requireNonNull(context), partitions, allShards, shards.keySet(), numberingSink);
      return stager;
    } catch (RuntimeException exception) {
      stager.close();
      throw exception;
    }
  }

  /** Fails the job if one of {@code targetLists} names a missing vertex. Closes them. */
  public void checkTargets(List<NativeBuffer> targetLists) {
    try {
      UndeliveredMessages.checkTargets(
          Objects.requireNonNull(context), listPartitions(), targetLists);
    } finally {
      targetLists.forEach(NativeBuffer::close);
    }
  }

  /** Frees an ended job's instances while a blocked call delays {@link #close}. Thread-safe. */
  public void releaseInstances() {
    JobContext current = context;
    if (current != null) {
      current.releaseInstances();
    }
  }

  /** Also drops every reference to the program, since a hung write's callback retains this set. */
  @Override
  public void close() {
    isClosed = true;
    dropShards();
    if (context != null) {
      context.close();
    }
    context = null;
    idRanges = null;
    backgroundLoads = Map.of();
  }

  private List<Partition> listPartitions() {
    return shards.values().stream()
        .sorted(Comparator.comparingInt(shard -> shard.getRange().first()))
        .flatMap(shard -> Stream.of(shard.getPartitions()))
        .toList();
  }

  private JobContext openContext(Configure configuration) throws IOException {
    if (isClosed) {
      throw new CancellationException();
    }
    if (context == null) {
      context = new JobContext(configuration, resources);
    }
    return context;
  }

  private void retainIdRanges(List<ShardAssignment> ownShards) {
    if (idRanges != null) {
      idRanges.retainRanges(ownShards);
    }
  }

  private void retainPreloads(List<ShardAssignment> assignments) {
    for (ShardAssignment assignment : List.copyOf(preloads.keySet())) {
      if (!assignments.contains(assignment)) {
        Objects.requireNonNull(preloads.remove(assignment)).close();
      }
    }
  }

  private void rollBackShard(
      Shard shard, ShardAssignment successor, @Nullable StateSource checkpoint) {
    try {
      shard.rollBack(successor, checkpoint);
      shards.put(successor.getId(), shard);
    } catch (RuntimeException exception) {
      shard.close();
      throw exception;
    }
  }

  private @Nullable StateSource openCheckpoint(Configure configuration) {
    return peerStates != null || !configuration.hasCheckpoint()
        ? peerStates
        : new CheckpointReader(resources.storage(), configuration.getCheckpoint());
  }

  private ShardLoad getBackgroundLoad(int id) {
    return Objects.requireNonNull(backgroundLoads.get(id));
  }

  private Shard getShard(int id) {
    return Objects.requireNonNull(shards.get(id));
  }
}
