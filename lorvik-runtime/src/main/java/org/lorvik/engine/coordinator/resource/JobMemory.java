package org.lorvik.engine.coordinator.resource;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.coordinator.context.ActiveJob;
import org.lorvik.engine.coordinator.membership.WorkerRegistry;
import org.lorvik.engine.coordinator.metadata.ClusterState;
import org.lorvik.engine.coordinator.metadata.ReplicatedJob;
import org.lorvik.engine.graph.PartitionRange;
import org.lorvik.engine.placement.MemoryReserve;
import org.lorvik.engine.placement.PartitionSizes;
import org.lorvik.engine.placement.WorkerCapacity;
import org.lorvik.engine.program.InstanceHeap;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.proto.ProgramHeap;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.WorkerInfo;
import org.lorvik.engine.proto.WorkerMetrics;

/** Estimates the sizes of a job's partitions, and limits how much of them each worker may own. */
public final class JobMemory {
  /** The free disk space of equal workers differs by less than this factor. */
  public static final double MIN_CAPACITY_FACTOR = 1.25;

  // One job's program instances, or one of its readers, may take 85% of a worker's heap.
  private static final int CONCURRENT_PROGRAMS_HEAP_DIVISOR = 8;
  // The replay of one superstep overlaps with the redo of the previous one.
  private static final int MIN_REDO_WINDOW_LENGTH = 2;

  /**
   * A worker's failed allocation, with its least disk capacity since, and the worker count then.
   */
  private record Shortage(Failure failure, long spillCapacityBytes, int workerCount) {}

  private final ActiveJob job;
  private final ClusterState cluster;
  private final WorkerRegistry membership;
  private final Map<Long, Shortage> shortagesByIncarnation = new HashMap<>();
  private final Set<ShardAssignment> abandonedShards = new HashSet<>();
  private final Set<ShardAssignment> droppedShards = new HashSet<>();
  // The workers whose shortage has outlasted an epoch, and which have only healthy shards.
  // Each has the shards that it owned at its report, since a move of any of them may suffice.
  private final Map<WorkerInfo, List<ShardAssignment>> releasingWorkers = new LinkedHashMap<>();
  private List<Long> writers = List.of();
  private boolean hasHadShortage;
  private boolean hasOtherJobsTasks;
  private @Nullable PartitionCosts partitionCosts;
  private long memoryShortageVersion = -1;
  private long checkpointedEpoch = -1;

  public JobMemory(ActiveJob job, ClusterState cluster, WorkerRegistry membership) {
    this.job = job;
    this.cluster = cluster;
    this.membership = membership;
  }

  /** Returns the costs of the prepared graph's partitions. */
  public PartitionCosts getPartitionCosts() {
    if (partitionCosts == null) {
      partitionCosts = new PartitionCosts(job.getGraph());
    }
    return partitionCosts;
  }

  /** Returns the incarnation that ran each task of the last stage, and so has its partitions. */
  public List<Long> getWriters() {
    return writers;
  }

  public void setWriters(List<Long> incarnations) {
    writers = incarnations;
  }

  public PartitionSizes getPartitionSizes() {
    return getPartitionCosts().getSizes();
  }

  public long getMemoryBytes(List<ShardAssignment> shards) {
    return shards.stream()
        .map(PartitionRange::of)
        .mapToLong(range -> getPartitionSizes().getMemoryBytes(range.first(), range.end()))
        .sum();
  }

  /** Returns the estimated size of all partitions. */
  public long getJobBytes() {
    return getPartitionSizes().getMemoryBytes(0, job.getGraph().getPartitionCostsCount());
  }

  /** Returns the memory of the smallest worker that can run the largest partition. */
  public long getWorkingSetBytes() {
    return MemoryReserve.getRequiredBytes(getPartitionSizes().getMaxMemoryBytes(), 1);
  }

  /** Returns the size of the partitions that {@code worker} holds in memory beside other jobs'. */
  public long getFreeMemoryBytes(WorkerInfo worker) {
    return MemoryReserve.getPartitionBytes(worker.getMemoryBytes()) - getOtherJobsBytes(worker);
  }

  /** Returns the size of the partitions that {@code worker} may own, in memory and on disk. */
  public long getLimitBytes(WorkerInfo worker) {
    if (findShortage(worker).isPresent()) {
      return getMemoryBytes(
          job.getReplicated().getShardsOf(worker.getIncarnation()).stream()
              .filter(shard -> !isAbandoned(shard))
              .toList());
    }
    // Within its memory, a small worker cannot get a partition that it cannot run.
    long diskBytes =
        canRunEveryPartition(worker)
            ? Math.min(
                MemoryReserve.getDiskPartitionBytes(getSpillCapacityBytes(worker)),
                getJobBytes() + getOtherJobsBytes(worker))
            : 0;
    return Math.max(0, getFreeMemoryBytes(worker) + diskBytes);
  }

  /** Counts the partitions of other jobs towards the disk, to which the worker evicts them. */
  public WorkerCapacity getCapacity(WorkerInfo worker, double speed, boolean acceptsWork) {
    long limitBytes = getLimitBytes(worker);
    long memoryBytes =
        Math.min(limitBytes, MemoryReserve.getPartitionBytes(worker.getMemoryBytes()));
    return new WorkerCapacity(speed, memoryBytes, limitBytes - memoryBytes, acceptsWork);
  }

  /** Returns whether {@code worker} could own more if its disk had more free space. */
  public boolean isLimitedByFreeSpace(WorkerInfo worker) {
    return findShortage(worker)
        .map(Failure::getIsDiskFull)
        .orElse(
            canRunEveryPartition(worker)
                && getSpillCapacityBytes(worker) < getSpillBudgetBytes(worker));
  }

  /**
   * Returns whether the measured use of {@code worker} fits in the free memory and disk space of
   * the others and of a free replacement, except for {@code fullWorkers} and those with a shortage.
   */
  public boolean fitsOtherWorkers(WorkerInfo worker, Set<WorkerInfo> fullWorkers) {
    double freeBytes =
        Stream.concat(
                membership.getUsableWorkers(job.getReplicated()).stream(),
                findReplacement(worker, membership.getObtainableWorkers(job.getReplicated()))
                    .stream())
            .filter(other -> !other.equals(worker) && !fullWorkers.contains(other))
            .filter(other -> !hasShortage(other) && canRunEveryPartition(other))
            .mapToDouble(other -> getTotalBytes(other) - (double) getUsedBytes(other))
            .sum();
    return MemoryReserve.getDiskPartitionBytes((long) freeBytes) > getUsedBytes(worker);
  }

  /**
   * Returns whether {@code worker} has a shortage, and the job may exchange it for a larger one.
   */
  public boolean isReplaceable(WorkerInfo worker) {
    return hasShortage(worker)
        && findReplacement(worker, membership.getUsableWorkers()).isPresent();
  }

  /**
   * Returns whether the memory and disk of {@code other} clearly exceed those of {@code worker}.
   */
  public boolean isLarger(WorkerInfo other, WorkerInfo worker) {
    return canRunEveryPartition(other)
        && InstanceHeap.fitsWorker(job.getGraph().getProgramHeap(), other)
        && getTotalBytes(other) > MIN_CAPACITY_FACTOR * getTotalBytes(worker);
  }

  private Optional<WorkerInfo> findReplacement(WorkerInfo worker, List<WorkerInfo> candidates) {
    return candidates.stream()
        .filter(
            other ->
                !cluster.getAllocations().allowsWorker(job.getReplicated(), other.getIncarnation()))
        .filter(other -> isLarger(other, worker))
        .max(Comparator.comparingDouble(this::getTotalBytes));
  }

  private double getTotalBytes(WorkerInfo worker) {
    return (double) worker.getMemoryBytes() + (double) getSpillCapacityBytes(worker);
  }

  private long getUsedBytes(WorkerInfo worker) {
    WorkerMetrics metrics = membership.getMetrics(worker.getIncarnation());
    return metrics.getNativeMemoryBytes() + metrics.getSpilledBytes();
  }

  /** Returns the size of the other jobs' partitions on {@code worker}. */
  public long getOtherJobsBytes(WorkerInfo worker) {
    return cluster.getStartedJobs().stream()
        .filter(other -> !other.equals(job.getReplicated()))
        .mapToLong(other -> other.getMemoryBytesOn(worker.getIncarnation()))
        .sum();
  }

  public long getOtherJobsBytes() {
    return membership.getLiveWorkers(job.getReplicated()).stream()
        .mapToLong(this::getOtherJobsBytes)
        .sum();
  }

  /** Returns the size of the other jobs' partitions on {@code worker} that exceed its disk. */
  public long getUnevictableBytes(WorkerInfo worker) {
    long diskBytes = MemoryReserve.getDiskPartitionBytes(getSpillCapacityBytes(worker));
    return Math.max(0, getOtherJobsBytes(worker) - diskBytes);
  }

  /**
   * Returns why the job must wait for the heap that other jobs' program instances retain, or "". A
   * job with shards never waits, so no two jobs wait for each other.
   */
  public String describeHeapShortage(ProgramHeap ownHeap) {
    if (!job.getShards().isEmpty() && !job.getReplicated().isUnloaded()) {
      return "";
    }
    // A job with an outcome has been closed on the workers, and an active one has other workers.
    List<ReplicatedJob> otherJobs =
        cluster.getStartedJobs().stream()
            .filter(other -> other.getShards().size() > 0 && !other.hasOutcome())
            .filter(other -> !other.isUnloaded() && !cluster.getAllocations().isActive(other))
            .filter(other -> other.getGraph().hasProgramHeap())
            .toList();
    if (otherJobs.isEmpty()) {
      return "";
    }
    for (WorkerInfo worker : membership.getLiveWorkers(job.getReplicated())) {
      List<ProgramHeap> otherHeaps =
          otherJobs.stream()
              .filter(other -> !other.getShardsOf(worker.getIncarnation()).isEmpty())
              .map(other -> other.getGraph().getProgramHeap())
              .toList();
      // A worker never gets a program that does not fit its heap.
      if (otherHeaps.stream().noneMatch(heap -> InstanceHeap.fitsWorker(heap, worker))) {
        continue;
      }
      int threadCount = worker.getThreadCount();
      long requiredBytes =
          Stream.concat(Stream.of(ownHeap), otherHeaps.stream())
              .filter(heap -> InstanceHeap.fitsWorker(heap, worker))
              .mapToLong(heap -> InstanceHeap.getRetainedBytes(heap, threadCount))
              .sum();
      long limitBytes = worker.getHeapBytes() / CONCURRENT_PROGRAMS_HEAP_DIVISOR;
      if (requiredBytes > limitBytes) {
        return "not enough memory: the program instances of this job and of other paused jobs require %d bytes of heap on %s, but concurrent jobs may retain %d bytes; the job starts when those jobs have ended"
            .formatted(requiredBytes, worker.getId(), limitBytes);
      }
    }
    return "";
  }

  /** Also counts the hung tasks of inactive jobs, which keep their memory. */
  public boolean isHeldByOtherJobs() {
    return getOtherJobsBytes() > 0 || hasOtherJobsTasks;
  }

  public void setOtherJobsTasks(boolean hasTasks) {
    hasOtherJobsTasks = hasTasks;
  }

  public long getPeakWorkerBytes() {
    return cluster.getPeakWorkerBytes();
  }

  /** Returns whether a working set of {@code requiredBytes} fits on no worker so far. */
  public boolean exceedsLargestWorker(long requiredBytes) {
    return requiredBytes > cluster.getPeakWorkerBytes();
  }

  /**
   * Returns whether the job lacks memory that the cluster has had and its worker limit allows, or
   * that other jobs hold, or that a replacement has.
   */
  public boolean isCapacityReduced() {
    double limitBytes =
        (double) job.getReplicated().getMaxWorkerCount()
            * (double) MemoryReserve.getPartitionBytes(cluster.getPeakWorkerBytes());
    return cluster.sumPartitionBytes(membership.getUsableWorkers(job.getReplicated()))
            < Math.min(cluster.getPeakPartitionBytes(), (long) limitBytes)
        || isHeldByOtherJobs()
        || membership.getUsableWorkers(job.getReplicated()).stream().anyMatch(this::isReplaceable);
  }

  /** Gives {@code worker} no further partitions until a retry, or until the capacity has grown. */
  public void recordShortage(WorkerInfo worker, Failure failure) {
    hasHadShortage = true;
    shortagesByIncarnation.put(
        worker.getIncarnation(),
        new Shortage(
            failure, getSpillCapacityBytes(worker), membership.getLiveCount(job.getReplicated())));
  }

  public boolean hasShortage(WorkerInfo worker) {
    return findShortage(worker).isPresent();
  }

  /** Makes the next barrier take a checkpoint, after which {@code worker} releases a shard. */
  public void requestRelease(WorkerInfo worker) {
    releasingWorkers.put(worker, job.getReplicated().getShardsOf(worker.getIncarnation()));
  }

  /** Called at the barrier of a committed checkpoint, which no superstep of this epoch follows. */
  public void endRelease(WorkerInfo worker) {
    releasingWorkers.remove(worker);
    checkpointedEpoch = job.getEpoch();
  }

  /** Returns whether a worker must release a shard before it can do any work, even the output. */
  public boolean hasBlockedRelease() {
    return findReleasingWorker().isPresent()
        && releasingWorkers.keySet().stream()
            .flatMap(worker -> findShortage(worker).stream())
            .anyMatch(failure -> !failure.getUsesReserve());
  }

  /**
   * Returns a worker with a shortage whose shards a checkpoint holds, if other jobs have shards
   * too, or it is replaceable. Unless it drops them before a pause, the jobs may wait for each
   * other's space, and the job must keep the worker.
   */
  public Optional<WorkerInfo> findCheckpointedWorker() {
    return checkpointedEpoch != job.getEpoch()
        ? Optional.empty()
        : membership.getLiveWorkers(job.getReplicated()).stream()
            .filter(this::hasShortage)
            .filter(worker -> getOtherJobsBytes() > 0 || isReplaceable(worker))
            .filter(
                worker ->
                    !job.getReplicated().getShardsOf(worker.getIncarnation()).stream()
                        .allMatch(this::isAbandoned))
            .findFirst();
  }

  public Optional<WorkerInfo> findReleasingWorker() {
    releasingWorkers
        .entrySet()
        .removeIf(
            request ->
                !hasShortage(request.getKey()) || !job.getShards().containsAll(request.getValue()));
    return releasingWorkers.keySet().stream().findFirst();
  }

  public boolean hasHadShortage() {
    return hasHadShortage;
  }

  /**
   * Returns how many supersteps' replayed frames every adopter can keep in its free memory. A
   * replay of one superstep at a time needs only the space of a normal superstep.
   */
  public int computeMaxRedoWindow() {
    ReplicatedJob data = job.getReplicated();
    if (hasHadShortage || data.getCommittedSuperstep() < 0) {
      return hasHadShortage ? 1 : Integer.MAX_VALUE;
    }
    double frameBytes =
        (double)
            data.getHistory()
                .getRecord(data.getCommittedSuperstep())
                .getMetrics()
                .getNetworkBytes();
    Set<ShardAssignment> recoveringShards = Set.copyOf(data.getRecoveringShards());
    double windowLength = Integer.MAX_VALUE;
    for (WorkerInfo worker : membership.getLiveWorkers()) {
      List<ShardAssignment> shards = data.getShardsOf(worker.getIncarnation());
      long adoptedBytes =
          getMemoryBytes(shards.stream().filter(recoveringShards::contains).toList());
      if (adoptedBytes > 0) {
        double freeBytes = (double) (worker.getMemoryBytes() - getMemoryBytes(shards));
        double inputBytes = frameBytes * (double) adoptedBytes / (double) getJobBytes();
        windowLength = Math.min(windowLength, freeBytes / Math.max(1, inputBytes));
      }
    }
    return Math.max(MIN_REDO_WINDOW_LENGTH, (int) windowLength);
  }

  /** Describes the shortage of one of {@code workers}, preferably a full disk. */
  public Optional<String> describeShortage(List<WorkerInfo> workers) {
    return workers.stream()
        .sorted(Comparator.comparing(worker -> !isLimitedByFreeSpace(worker)))
        .flatMap(
            worker ->
                findShortage(worker).stream()
                    .map(failure -> failure.getMessage() + " (worker " + worker.getId() + ")"))
        .findFirst();
  }

  /** Makes the next epoch replace {@code shards}, as if they were lost. */
  public void abandonShards(List<ShardAssignment> shards) {
    abandonedShards.addAll(shards);
  }

  /** Returns the current epoch's abandoned shards, or none if an earlier call returned them all. */
  public List<ShardAssignment> takeAbandonedShards() {
    List<ShardAssignment> shards = job.getShards().stream().filter(this::isAbandoned).toList();
    return droppedShards.addAll(shards) ? shards : List.of();
  }

  public boolean isAbandoned(ShardAssignment shard) {
    return abandonedShards.contains(shard)
        || job.getReplicated().getAbandonedShards().contains(shard);
  }

  /** Forgets the shortages, so that the job tries every worker again. */
  public void clearShortages() {
    shortagesByIncarnation.clear();
    memoryShortageVersion = -1;
  }

  /** Makes {@link #lacksMemory} true until a retry, or a change of the workers or their jobs. */
  public void markBlocked() {
    memoryShortageVersion = getCapacityVersion();
  }

  public boolean lacksMemory() {
    return memoryShortageVersion == getCapacityVersion();
  }

  /** A shortage ends once a further worker has joined, or the disk capacity has doubled. */
  private Optional<Failure> findShortage(WorkerInfo worker) {
    Shortage shortage = shortagesByIncarnation.remove(worker.getIncarnation());
    long capacityBytes = getSpillCapacityBytes(worker);
    if (shortage == null
        || membership.getLiveCount(job.getReplicated()) > shortage.workerCount()
        || capacityBytes / 2 > shortage.spillCapacityBytes()) {
      return Optional.empty();
    }
    shortagesByIncarnation.put(
        worker.getIncarnation(),
        new Shortage(
            shortage.failure(),
            Math.min(capacityBytes, shortage.spillCapacityBytes()),
            shortage.workerCount()));
    return Optional.of(shortage.failure());
  }

  private boolean canRunEveryPartition(WorkerInfo worker) {
    return worker.getMemoryBytes() >= getWorkingSetBytes();
  }

  private long getSpillCapacityBytes(WorkerInfo worker) {
    WorkerMetrics metrics = membership.getMetrics(worker.getIncarnation());
    return Math.min(
        getSpillBudgetBytes(worker),
        metrics.hasSpillCapacityBytes() ? metrics.getSpillCapacityBytes() : Long.MAX_VALUE);
  }

  private static long getSpillBudgetBytes(WorkerInfo worker) {
    return worker.getSpillBudgetBytes() > 0 ? worker.getSpillBudgetBytes() : Long.MAX_VALUE;
  }

  /** Returns a number that grows whenever memory may have become available. */
  private long getCapacityVersion() {
    return membership.getVersion() + cluster.getEndedJobCount() + cluster.getLastEpoch();
  }
}
