package org.lorvik.engine.coordinator.rebalance;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.LongToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.lorvik.engine.coordinator.checkpoint.CheckpointTrigger;
import org.lorvik.engine.coordinator.checkpoint.RedoPredictor;
import org.lorvik.engine.coordinator.context.ActiveJob;
import org.lorvik.engine.coordinator.membership.WorkerRegistry;
import org.lorvik.engine.coordinator.metadata.SavedShards;
import org.lorvik.engine.coordinator.resource.JobMemory;
import org.lorvik.engine.job.CheckpointIntervals;
import org.lorvik.engine.placement.AdopterMap;
import org.lorvik.engine.placement.MoveEvidence;
import org.lorvik.engine.placement.MoveModel;
import org.lorvik.engine.placement.MovePlanner;
import org.lorvik.engine.placement.OvercommitSearch;
import org.lorvik.engine.placement.PartitionSizes;
import org.lorvik.engine.placement.Placement;
import org.lorvik.engine.placement.RecoveryModel;
import org.lorvik.engine.placement.RecoveryPlanner;
import org.lorvik.engine.placement.StealDiscount;
import org.lorvik.engine.placement.WorkerCapacity;
import org.lorvik.engine.program.InstanceHeap;
import org.lorvik.engine.proto.ProgramHeap;
import org.lorvik.engine.proto.RecoveryStrategy;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.WorkerInfo;

/** Translates between the job's shards and workers and the planner's runs and indexes. */
public final class ShardPlanner {
  /**
   * The shards of a new epoch, or the reason why there are none.
   *
   * @param lacksDiskSpace whether more free space on a worker's disk may allow a placement
   */
  public record Plan(
      List<ShardAssignment> shards,
      double predictedMillis,
      String failureReason,
      boolean lacksDiskSpace) {}

  /**
   * A new plan of a running recovery, whose slowest adopter needs {@code timeRatio} of the time.
   * Idle workers get {@code idleFraction} of the cost that it places.
   */
  record SharedPlan(Plan plan, double timeRatio, double idleFraction) {}

  // Within these supersteps, a move corrects an uneven placement.
  private static final int MOVE_DELAY_SUPERSTEP_COUNT = 3;
  // A longer first load was mostly the start of the job, which a move does not repeat.
  private static final double MAX_MOVE_LOAD_FACTOR = 20;
  // Short, because a recovery's stall is certain, while a predicted slowdown of a few percent is
  // mostly hidden by the noise of the other workers (journal/recovery-placement.md).
  private static final int RECOVERY_HORIZON_SUPERSTEP_COUNT = 20;
  private static final double TRANSFER_MILLIS = 0.02;
  private static final double STANDBY_LOAD_FACTOR = 1;
  private static final double EPOCH_MILLIS = 80;

  // What a worker that has not run the job yet loses to opening the graph and to the JIT compiler.
  private static final double COLD_START_MILLIS = 2000;
  private static final double MIN_COLD_SPEED_FACTOR = 0.01;

  private final ActiveJob job;
  private final JobMemory memory;
  private final WorkerSpeeds workerSpeeds;
  private final MoveCosts moveCosts;
  private final CheckpointTrigger storageTrigger;
  private final PartitionSizes sizes;
  private final List<WorkerInfo> workers;
  private final double[] stealFractions;
  // The indexes of the workers that only their entry in the blocklist keeps from new work.
  private final List<Integer> blockedWorkers = new ArrayList<>();
  private final List<WorkerInfo> workersLackingHeap = new ArrayList<>();
  private final List<WorkerCapacity> capacities = new ArrayList<>();
  private final Map<Long, Integer> workerIndexes = new HashMap<>();

  /** Takes a snapshot of the membership. */
  public ShardPlanner(
      ActiveJob job,
      WorkerRegistry membership,
      JobMemory memory,
      WorkerSpeeds workerSpeeds,
      MoveCosts moveCosts,
      CheckpointTrigger storageTrigger) {
    this.job = job;
    this.memory = memory;
    this.workerSpeeds = workerSpeeds;
    this.moveCosts = moveCosts;
    this.storageTrigger = storageTrigger;
    this.sizes = memory.getPartitionSizes();
    this.workers = membership.getLiveWorkers(job.getReplicated());
    this.stealFractions =
        workers.stream()
            .mapToLong(WorkerInfo::getIncarnation)
            .mapToDouble(membership::getStealFraction)
            .toArray();
    Set<WorkerInfo> usableWorkers = new HashSet<>(membership.getUsableWorkers(job.getReplicated()));
    double[] speeds = workerSpeeds.estimateSpeeds(workers);
    for (WorkerInfo worker : workers) {
      int index = capacities.size();
      workerIndexes.put(worker.getIncarnation(), index);
      boolean acceptsWork = usableWorkers.contains(worker);
      if (acceptsWork && !InstanceHeap.fitsWorker(getProgramHeap(), worker)) {
        workersLackingHeap.add(worker);
        acceptsWork = false;
      } else if (!acceptsWork
          && membership.isLastResort(worker)
          && InstanceHeap.fitsWorker(getProgramHeap(), worker)) {
        blockedWorkers.add(index);
      }
      capacities.add(memory.getCapacity(worker, speeds[index], acceptsWork));
    }
  }

  /**
   * Places the partitions that have no live owner, on blocked workers only if the others are full.
   *
   * @param restoresAll whether the live owners get new shards too, which rolls them back
   */
  public Plan planRecovery(boolean restoresAll) {
    Plan plan = placeUnownedPartitions(restoresAll);
    if (!plan.shards().isEmpty() || blockedWorkers.isEmpty()) {
      return plan;
    }
    for (int index : blockedWorkers) {
      double speed = capacities.get(index).speed();
      capacities.set(index, memory.getCapacity(workers.get(index), speed, /* acceptsWork= */ true));
    }
    return placeUnownedPartitions(restoresAll);
  }

  private Plan placeUnownedPartitions(boolean restoresAll) {
    List<Placement> kept = new ArrayList<>();
    List<Placement> unplaced = new ArrayList<>();
    List<Placement> saved = new ArrayList<>();
    for (ShardAssignment shard : job.getShards()) {
      Placement run =
          memory.isAbandoned(shard)
              ? new Placement(
                  shard.getFirstPartition(), shard.getPartitionCount(), Placement.NO_WORKER)
              : convertShard(shard);
      boolean isSaved =
          !restoresAll && SavedShards.findResumedSave(job.getReplicated(), shard).isPresent();
      (run.worker() != Placement.NO_WORKER ? kept : isSaved ? saved : unplaced).add(run);
    }
    saved.sort(Comparator.comparingLong(run -> -sizes.getMemoryBytes(List.of(run))));
    for (Placement run : saved) {
      placeWholeRun(run, kept).ifPresentOrElse(kept::add, () -> unplaced.add(run));
    }
    if (job.getShards().isEmpty()) {
      unplaced.add(new Placement(0, job.getGraph().getPartitionCostsCount(), Placement.NO_WORKER));
    }
    RecoveryModel model = createModel(kept);
    boolean usesIdleWorkers = shouldIdleWorkersAdopt(kept, unplaced);
    // A recovery is short, so only a placement of all partitions anticipates steal time.
    return OvercommitSearch.findPlan(
            kept.isEmpty()
                ? discountFirstShares()
                : usesIdleWorkers ? capacities : slowColdWorkers(model, kept, unplaced),
            memory.getJobBytes(),
            limited ->
                placeRuns(
                    new RecoveryPlanner(sizes, limited, kept, unplaced),
                    model,
                    kept,
                    restoresAll,
                    usesIdleWorkers))
        .orElseGet(() -> new Plan(List.of(), 0, describeFailure(unplaced, kept), lacksDiskSpace()));
  }

  /** A saved shard's log cannot be split, so it goes to the least busy worker that can hold it. */
  private Optional<Placement> placeWholeRun(Placement run, List<Placement> kept) {
    Map<Integer, List<Placement>> runsByWorker = new HashMap<>();
    listCandidates().forEach(worker -> runsByWorker.put(worker, new ArrayList<>(List.of(run))));
    kept.forEach(each -> runsByWorker.getOrDefault(each.worker(), new ArrayList<>()).add(each));
    return runsByWorker.entrySet().stream()
        .filter(
            entry ->
                sizes.getMemoryBytes(entry.getValue())
                    <= capacities.get(entry.getKey()).getTotalBytes())
        .min(
            Comparator.comparingDouble(
                entry ->
                    (double) sizes.getCost(entry.getValue())
                        / capacities.get(entry.getKey()).speed()))
        .map(entry -> new Placement(run.firstPartition(), run.partitionCount(), entry.getKey()));
  }

  /** A share that is small by its discount does not make its owner a joining worker. */
  private List<WorkerCapacity> discountFirstShares() {
    List<WorkerCapacity> discounted = StealDiscount.discountSpeeds(capacities, stealFractions);
    for (int index = 0; index < workers.size(); index++) {
      if (discounted.get(index).speed() < capacities.get(index).speed()) {
        workerSpeeds.markEstablished(workers.get(index).getIncarnation());
      }
    }
    return discounted;
  }

  /** Places {@code laggingShards} again, also on idle workers. */
  Optional<SharedPlan> planSharedRecovery(List<ShardAssignment> laggingShards) {
    boolean restoresAll = !CheckpointIntervals.keepsLog(job.getRun());
    if (laggingShards.isEmpty()
        || !prefersAdopters()
        || (restoresAll && laggingShards.size() < job.getShards().size())) {
      return Optional.empty();
    }
    List<Placement> current = convertShards(job.getShards());
    Set<Integer> owners = collectOwners(current);
    List<Placement> lagging = convertShards(laggingShards);
    List<Placement> kept = new ArrayList<>(current);
    kept.removeAll(Set.copyOf(lagging));
    RecoveryModel model =
        new RecoveryModel(
            getRedoCount(), MOVE_DELAY_SUPERSTEP_COUNT, STANDBY_LOAD_FACTOR, TRANSFER_MILLIS);
    return OvercommitSearch.findPlan(
        capacities,
        memory.getJobBytes(),
        limited -> {
          RecoveryPlanner planner = new RecoveryPlanner(sizes, limited, kept, lagging);
          return (kept.isEmpty() ? planner.scatterEvenly() : planner.minimizeLostTime(model))
              .map(
                  placed ->
                      new SharedPlan(
                          createPlan(planner, model, kept, placed, restoresAll),
                          getSlowestMillis(placed) / getSlowestMillis(lagging),
                          (double)
                                  sizes.getCost(
                                      placed.stream()
                                          .filter(run -> !owners.contains(run.worker()))
                                          .toList())
                              / (double) sizes.getCost(lagging)));
        });
  }

  /**
   * Returns whether the designated adopters would delay the supersteps until a move by more than an
   * idle worker needs to load the partitions instead.
   */
  private boolean shouldIdleWorkersAdopt(List<Placement> kept, List<Placement> unplaced) {
    long idleCount = countIdleWorkers(kept);
    if (kept.isEmpty() || idleCount == 0) {
      return false;
    }
    double superstepMillis =
        workerSpeeds.getSuperstepMillis() > 0
            ? workerSpeeds.getSuperstepMillis()
            : job.getReplicated().getLastSuperstepMillis();
    double reliefFraction =
        Math.min(
            (double) sizes.getCost(unplaced) / (double) sizes.getCost(kept),
            (double) idleCount / collectOwners(kept).size());
    return MOVE_DELAY_SUPERSTEP_COUNT
            * superstepMillis
            * workerSpeeds.getBusyFraction(workers)
            * reliefFraction
        > COLD_START_MILLIS + workerSpeeds.getLoadMillis();
  }

  /**
   * Returns the busy time of the slowest worker with {@code shards}, relative to the present one.
   */
  double predictTimeRatio(List<ShardAssignment> shards) {
    return getSlowestMillis(convertShards(shards))
        / getSlowestMillis(convertShards(job.getShards()));
  }

  private double getSlowestMillis(List<Placement> runs) {
    double[] millis = new double[capacities.size()];
    runs.forEach(
        run ->
            millis[run.worker()] +=
                (double) sizes.getCost(List.of(run)) / capacities.get(run.worker()).speed());
    return Arrays.stream(millis).max().orElse(0);
  }

  /** A redo includes the interrupted superstep, which the survivors complete at once. */
  private RecoveryModel createIdleWorkerModel() {
    return new RecoveryModel(
        getRedoCount() == 0 ? 0 : getRedoCount() + 1,
        MOVE_DELAY_SUPERSTEP_COUNT,
        Math.min(STANDBY_LOAD_FACTOR, workerSpeeds.getLoadFactor()),
        TRANSFER_MILLIS);
  }

  private long countIdleWorkers(List<Placement> kept) {
    Set<Integer> owners = collectOwners(kept);
    return listCandidates().stream().filter(worker -> !owners.contains(worker)).count();
  }

  private int getRedoCount() {
    return job.getReplicated().getCommittedSuperstep() - job.getReplicated().getRestoreSuperstep();
  }

  private Optional<Plan> placeRuns(
      RecoveryPlanner planner,
      RecoveryModel model,
      List<Placement> kept,
      boolean restoresAll,
      boolean usesIdleWorkers) {
    RecoveryModel balanceModel = new RecoveryModel(0, 1, 0, TRANSFER_MILLIS);
    Optional<List<Placement>> placed =
        switch (kept.isEmpty()
            ? RecoveryStrategy.EVEN_SCATTER
            : job.getRun().getRecoveryStrategy()) {
          case EVEN_SCATTER ->
              job.getShards().isEmpty()
                  ? planner.scatterNearWriters(
                      memory.getWriters().stream()
                          .mapToInt(
                              writer -> workerIndexes.getOrDefault(writer, Placement.NO_WORKER))
                          .toArray())
                  : planner.scatterEvenly();
          case ONE_REPLACEMENT -> planner.placeOnOneWorker();
          // Every worker redoes its partitions anyway, so only the balance afterwards matters.
          case GLOBAL_ROLLBACK -> planner.minimizeLostTime(balanceModel);
          default ->
              memory.hasHadShortage()
                  ? planner.minimizeLostTime(balanceModel)
                  : usesIdleWorkers
                      ? planner.minimizeLostTime(createIdleWorkerModel())
                      : planner.preferAdopters(model, listAdopterRuns());
        };
    return placed
        .or(planner::placeLargestFirst)
        .map(runs -> createPlan(planner, model, kept, runs, restoresAll));
  }

  private Plan createPlan(
      RecoveryPlanner planner,
      RecoveryModel model,
      List<Placement> kept,
      List<Placement> placed,
      boolean restoresAll) {
    double predictedMillis = planner.predictStallMillis(model, placed) + predictFixedMillis(model);
    if (restoresAll) {
      predictedMillis =
          Math.max(predictedMillis, model.redoSuperstepCount() * workerSpeeds.getSuperstepMillis());
    }
    List<Placement> runs = new ArrayList<>(kept);
    runs.addAll(placed);
    return new Plan(
        assignShards(runs, !restoresAll), predictedMillis, "", /* lacksDiskSpace= */ false);
  }

  /**
   * Returns better balanced shards that keep {@code reserved}, if any. Every owner must be alive.
   */
  public Optional<List<ShardAssignment>> planMoves(
      List<ShardAssignment> reserved,
      int amortizationSuperstepCount,
      double joinAmortizationSuperstepCount) {
    return findMove(
            convertShards(reserved), amortizationSuperstepCount, joinAmortizationSuperstepCount)
        .map(runs -> assignShards(runs, true));
  }

  /**
   * Plans nothing for the workers without shards that {@code isExcluded} selects by incarnation.
   */
  public ShardPlanner excludeIdleWorkers(LongPredicate isExcluded) {
    workerIndexes.forEach(
        (incarnation, index) -> {
          if (isExcluded.test(incarnation)
              && job.getReplicated().getShardsOf(incarnation).isEmpty()) {
            capacities.set(
                index,
                new WorkerCapacity(capacities.get(index).speed(), 0, /* acceptsWork= */ false));
          }
        });
    return this;
  }

  /** Plans a move in which every shard is new, so that none needs a message log. */
  public Optional<List<ShardAssignment>> planMoveWithoutLog() {
    return findMove(List.of(), 1, Double.POSITIVE_INFINITY).map(runs -> assignShards(runs, false));
  }

  /** Returns the job's shards after a move of only {@code newShards}. */
  public List<ShardAssignment> overlayShards(List<ShardAssignment> newShards) {
    return assignShards(
        Placement.overlayRuns(convertShards(job.getShards()), convertShards(newShards)), true);
  }

  private Optional<List<Placement>> findMove(
      List<Placement> reserved,
      int amortizationSuperstepCount,
      double joinAmortizationSuperstepCount) {
    // A move shortens, and its preloads lengthen, only the busy part of a superstep.
    double busyFraction = workerSpeeds.getBusyFraction(workers);
    double costMillis =
        moveCosts.estimateCostMillis(
            workerSpeeds.getSuperstepMillis(), storageTrigger.getCostMillis());
    MoveEvidence evidence =
        createEvidence(moveCosts.getEvidenceFactor() * costMillis, amortizationSuperstepCount);
    MoveModel model =
        new MoveModel(
            costMillis / busyFraction,
            Math.min(MAX_MOVE_LOAD_FACTOR, workerSpeeds.getLoadFactor()),
            amortizationSuperstepCount,
            workerSpeeds.estimateNoise(),
            joinAmortizationSuperstepCount,
            // A further worker also takes a share of the traffic.
            moveCosts.estimateStallMillis(workerSpeeds.getSuperstepMillis()));
    List<Placement> current = convertShards(job.getShards());
    // Only a drain justifies much more disk than the job's size requires.
    boolean isDrain = current.stream().anyMatch(run -> !capacities.get(run.worker()).acceptsWork());
    Function<List<WorkerCapacity>, Optional<List<Placement>>> planner =
        limited -> new MovePlanner(sizes, limited, current, model, evidence).planMoves(reserved);
    Optional<List<Placement>> plan =
        isDrain
            ? OvercommitSearch.findPlan(capacities, memory.getJobBytes(), planner)
            : OvercommitSearch.findOptionalPlan(
                StealDiscount.discountSpeeds(limitSharedWorkers(), stealFractions),
                sizes,
                current,
                planner);
    return plan.filter(runs -> !runs.equals(current));
  }

  /** Requires a saving of {@code requiredMillis} within the last {@code superstepCount}. */
  private MoveEvidence createEvidence(double requiredMillis, int superstepCount) {
    return new MoveEvidence() {
      @Override
      public boolean isEstablished(int worker) {
        return workerSpeeds.isEstablished(workers.get(worker).getIncarnation());
      }

      @Override
      public boolean justifiesChange(double[] oldRatios, double[] newRatios) {
        return workerSpeeds
                .getHistory()
                .replaySavingMillis(
                    indexByIncarnation(oldRatios), indexByIncarnation(newRatios), superstepCount)
            > requiredMillis;
      }
    };
  }

  private LongToDoubleFunction indexByIncarnation(double[] ratios) {
    return incarnation -> {
      Integer index = workerIndexes.get(incarnation);
      return index == null ? 0 : ratios[index];
    };
  }

  /**
   * Returns capacities that add nothing to a worker with another job's shards. No estimate covers
   * their arrays and messages, so a move to that worker could lose the moved shards.
   */
  private List<WorkerCapacity> limitSharedWorkers() {
    List<WorkerCapacity> limited = new ArrayList<>(capacities);
    for (int index = 0; index < workers.size(); index++) {
      WorkerInfo worker = workers.get(index);
      if (memory.getOtherJobsBytes(worker) > 0) {
        WorkerCapacity capacity = capacities.get(index);
        long ownBytes =
            memory.getMemoryBytes(job.getReplicated().getShardsOf(worker.getIncarnation()));
        limited.set(index, new WorkerCapacity(capacity.speed(), ownBytes, capacity.acceptsWork()));
      }
    }
    return limited;
  }

  private List<Placement> convertShards(List<ShardAssignment> shards) {
    return shards.stream().map(this::convertShard).toList();
  }

  /**
   * Returns the part of a recovery that no placement changes: the epoch, the interrupted superstep
   * and the replay.
   */
  private double predictFixedMillis(RecoveryModel model) {
    int superstep = job.getReplicated().getCommittedSuperstep();
    double logBytes =
        superstep < 0
            ? 0
            : (double)
                job.getReplicated().getHistory().getRecord(superstep).getMetrics().getLogBytes();
    return EPOCH_MILLIS
        + workerSpeeds.getSuperstepMillis() / 2
        + model.redoSuperstepCount()
            * logBytes
            / workers.size()
            / RedoPredictor.REPLAY_BYTES_PER_MILLI;
  }

  /** Returns the capacities with each idle worker's speed reduced by its cold start. */
  private List<WorkerCapacity> slowColdWorkers(
      RecoveryModel model, List<Placement> kept, List<Placement> unplaced) {
    if (!prefersAdopters() || workerSpeeds.getSuperstepMillis() == 0) {
      return capacities;
    }
    Set<Integer> owners = collectOwners(kept);
    double warmSpeed = owners.stream().mapToDouble(worker -> capacities.get(worker).speed()).sum();
    double warmMillis =
        (model.loadFactor() + model.redoSuperstepCount())
            * (double) sizes.getCost(unplaced)
            / warmSpeed;
    double factor = Math.max(MIN_COLD_SPEED_FACTOR, 1 - COLD_START_MILLIS / warmMillis);
    return IntStream.range(0, capacities.size())
        .mapToObj(worker -> capacities.get(worker).scaleSpeed(owners.contains(worker) ? 1 : factor))
        .toList();
  }

  private boolean prefersAdopters() {
    RecoveryStrategy strategy = job.getRun().getRecoveryStrategy();
    return strategy == RecoveryStrategy.PLANNED || strategy == RecoveryStrategy.STANDBY;
  }

  private List<Placement> listAdopterRuns() {
    return convertShards(AdopterMap.listRuns(job.getReplicated().getAdopters())).stream()
        .filter(run -> run.worker() != Placement.NO_WORKER)
        .toList();
  }

  private static Set<Integer> collectOwners(List<Placement> runs) {
    return runs.stream().map(Placement::worker).collect(Collectors.toSet());
  }

  private RecoveryModel createModel(List<Placement> kept) {
    boolean hasIdleWorker = countIdleWorkers(kept) > 0;
    int redoCount = getRedoCount();
    // At the next checkpoint, a move gives an idle worker its full share.
    int laterCount =
        hasIdleWorker && !CheckpointIntervals.isAutomatic(job.getRun())
            ? Math.clamp(
                job.getRun().getCheckpointInterval() - redoCount,
                1,
                RECOVERY_HORIZON_SUPERSTEP_COUNT)
            : RECOVERY_HORIZON_SUPERSTEP_COUNT;
    double loadFactor = prefersAdopters() ? STANDBY_LOAD_FACTOR : workerSpeeds.getLoadFactor();
    return new RecoveryModel(redoCount, laterCount, loadFactor, TRANSFER_MILLIS);
  }

  private ProgramHeap getProgramHeap() {
    return job.getGraph().getProgramHeap();
  }

  private String describeFailure(List<Placement> unplaced, List<Placement> kept) {
    boolean hasCandidate = !listCandidates().isEmpty();
    if (workersLackingHeap.isEmpty()) {
      return hasCandidate
          ? describeMemoryShortage(unplaced, kept)
          : "every live worker is draining";
    }
    return (hasCandidate ? describeMemoryShortage(unplaced, kept) + "; " : "not enough memory: ")
        + InstanceHeap.describeShortage(
            job.getRun().getProgram(), getProgramHeap(), workersLackingHeap.getFirst());
  }

  private List<Integer> listCandidates() {
    return IntStream.range(0, workers.size())
        .filter(worker -> capacities.get(worker).acceptsWork())
        .boxed()
        .toList();
  }

  private boolean lacksDiskSpace() {
    return listCandidates().stream().map(workers::get).anyMatch(memory::isLimitedByFreeSpace);
  }

  private String describeMemoryShortage(List<Placement> unplaced, List<Placement> kept) {
    List<WorkerInfo> candidates = listCandidates().stream().map(workers::get).toList();
    long largestBytes = candidates.stream().mapToLong(WorkerInfo::getMemoryBytes).max().orElse(0);
    if (memory.getWorkingSetBytes() > largestBytes) {
      return "not enough memory: the largest partition requires %d bytes, and the largest worker has %d bytes; raise --worker-memory or --partitions"
          .formatted(memory.getWorkingSetBytes(), largestBytes);
    }
    long availableBytes =
        listCandidates().stream()
                .map(capacities::get)
                .mapToLong(WorkerCapacity::getTotalBytes)
                .sum()
            - sizes.getMemoryBytes(
                kept.stream().filter(run -> capacities.get(run.worker()).acceptsWork()).toList());
    return memory
        .describeShortage(candidates)
        .orElse(
            "not enough memory: the partitions require %d bytes, and the workers have %d bytes available in memory and on disk; add workers, free disk space, or raise --spill-budget"
                .formatted(sizes.getMemoryBytes(unplaced), Math.max(0, availableBytes)));
  }

  private Placement convertShard(ShardAssignment shard) {
    return new Placement(
        shard.getFirstPartition(),
        shard.getPartitionCount(),
        workerIndexes.getOrDefault(shard.getIncarnation(), Placement.NO_WORKER));
  }

  /** Returns the runs as shards in partition order. A new id makes the owner load the shard. */
  private List<ShardAssignment> assignShards(List<Placement> runs, boolean reusesShards) {
    Map<Placement, ShardAssignment> existing = new HashMap<>();
    if (reusesShards) {
      job.getShards().stream()
          .filter(shard -> !memory.isAbandoned(shard))
          .forEach(shard -> existing.put(convertShard(shard), shard));
    }
    List<ShardAssignment> shards = new ArrayList<>();
    int nextId = job.getReplicated().getNextShardId();
    for (Placement run : Placement.sortRuns(runs)) {
      WorkerInfo worker = workers.get(run.worker());
      ShardAssignment shard = existing.get(run);
      shards.add(
          shard != null
              ? shard
              : ShardAssignment.newBuilder()
                  .setId(nextId++)
                  .setFirstPartition(run.firstPartition())
                  .setPartitionCount(run.partitionCount())
                  .setIncarnation(worker.getIncarnation())
                  .setWorkerId(worker.getId())
                  .build());
    }
    return shards;
  }
}
