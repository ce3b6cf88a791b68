package org.lorvik.engine.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.lorvik.engine.proto.Adopters;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.WorkerInfo;

/**
 * Selects the owner that would adopt each partition if its present owner were lost. An adopter
 * holds copies of the partition, so it changes only if it must. See journal/peer-checkpoints.md.
 */
public final class AdopterMap {
  // More adopters did not shorten a recovery (journal/separate-machines.md).
  private static final int MAX_ADOPTER_COUNT = 32;
  // One holder of data, and two of parity.
  private static final int MIN_REMOTE_COUNT = 3;

  private final List<WorkerInfo> owners = new ArrayList<>();
  private final Map<Long, Integer> ownerIndexes = new LinkedHashMap<>();
  // By partition, an index into owners.
  private final int[] adopters;
  private final int[] totalCounts;

  private AdopterMap(List<ShardAssignment> shards, Map<Long, WorkerInfo> workers) {
    for (ShardAssignment shard : shards) {
      if (ownerIndexes.putIfAbsent(shard.getIncarnation(), owners.size()) == null) {
        owners.add(workers.getOrDefault(shard.getIncarnation(), WorkerInfo.getDefaultInstance()));
      }
    }
    adopters = new int[shards.getLast().getFirstPartition() + shards.getLast().getPartitionCount()];
    Arrays.fill(adopters, Placement.NO_WORKER);
    totalCounts = new int[owners.size()];
  }

  /**
   * Returns the map for {@code shards}, with few changes from {@code previous}.
   *
   * @param shards in partition order, covering every partition
   * @param workers by incarnation
   */
  public static Adopters updateMap(
      Adopters previous, List<ShardAssignment> shards, Map<Long, WorkerInfo> workers) {
    AdopterMap map = new AdopterMap(shards, workers);
    if (map.owners.size() == 1) {
      return Adopters.getDefaultInstance();
    }
    for (ShardAssignment run : listRuns(previous)) {
      int first = run.getFirstPartition();
      Arrays.fill(map.adopters, first, first + run.getPartitionCount(), map.findOwnerIndex(run));
    }
    List<List<Placement>> runsByOwner = map.groupRunsByOwner(shards);
    for (int owner = 0; owner < runsByOwner.size(); owner++) {
      map.assignRuns(runsByOwner.get(owner), selectCandidates(map.owners, owner));
    }
    return map.encodeRuns();
  }

  /** Returns the runs in partition order, each with its adopter's incarnation and without an id. */
  public static List<ShardAssignment> listRuns(Adopters map) {
    List<ShardAssignment> runs = new ArrayList<>();
    for (int index = 0, first = 0; index < map.getRunLengthsCount(); index++) {
      runs.add(
          ShardAssignment.newBuilder()
              .setFirstPartition(first)
              .setPartitionCount(map.getRunLengths(index))
              .setIncarnation(map.getIncarnations(map.getRunWorkers(index)))
              .build());
      first += map.getRunLengths(index);
    }
    return runs;
  }

  /**
   * Returns the indexes of the workers that may hold copies for {@code owner}, in ring order. They
   * are on other hosts if there are enough of those.
   */
  public static List<Integer> selectCandidates(List<WorkerInfo> owners, int owner) {
    List<Integer> others = new ArrayList<>();
    List<Integer> remote = new ArrayList<>();
    for (int distance = 1; distance < owners.size(); distance++) {
      int index = (owner + distance) % owners.size();
      others.add(index);
      if (!owners.get(index).getHost().equals(owners.get(owner).getHost())) {
        remote.add(index);
      }
    }
    return remote.size() >= MIN_REMOTE_COUNT ? remote : others;
  }

  private int findOwnerIndex(ShardAssignment shard) {
    return ownerIndexes.getOrDefault(shard.getIncarnation(), Placement.NO_WORKER);
  }

  /** Returns each owner's runs, with their previous adopters as workers. */
  private List<List<Placement>> groupRunsByOwner(List<ShardAssignment> shards) {
    List<List<Placement>> runsByOwner = new ArrayList<>();
    while (runsByOwner.size() < owners.size()) {
      runsByOwner.add(new ArrayList<>());
    }
    for (ShardAssignment shard : shards) {
      int first = shard.getFirstPartition();
      appendRuns(runsByOwner.get(findOwnerIndex(shard)), first, first + shard.getPartitionCount());
    }
    return runsByOwner;
  }

  private void appendRuns(List<Placement> runs, int first, int end) {
    for (int start = first, next = first + 1; start < end; next++) {
      if (next == end || adopters[next] != adopters[start]) {
        Placement.appendRun(runs, new Placement(start, next - start, adopters[start]));
        start = next;
      }
    }
  }

  /** Runs are cut only to the quota, because each becomes a shard of its own in a recovery. */
  private void assignRuns(List<Placement> runs, List<Integer> candidates) {
    int partitionCount = 0;
    for (Placement run : runs) {
      partitionCount += run.partitionCount();
    }
    int quota = Math.ceilDiv(partitionCount, Math.min(MAX_ADOPTER_COUNT, candidates.size()));
    int[] counts = new int[owners.size()];
    List<Placement> pendingRuns = new ArrayList<>();
    for (Placement run : runs) {
      int previous = candidates.contains(run.worker()) ? run.worker() : Placement.NO_WORKER;
      for (int first = run.firstPartition(); first < run.getEndPartition(); first += quota) {
        Placement part =
            new Placement(first, Math.min(quota, run.getEndPartition() - first), previous);
        if (previous != Placement.NO_WORKER && counts[previous] + part.partitionCount() <= quota) {
          assignRun(part, previous, counts);
        } else {
          pendingRuns.add(part);
        }
      }
    }
    for (Placement run : pendingRuns) {
      int best = findLeastLoaded(candidates, counts);
      boolean keepsAdopter =
          run.worker() != Placement.NO_WORKER && counts[run.worker()] <= counts[best] + quota / 2;
      assignRun(run, keepsAdopter ? run.worker() : best, counts);
    }
  }

  private int findLeastLoaded(List<Integer> candidates, int[] counts) {
    int best = candidates.getFirst();
    for (int candidate : candidates) {
      if (counts[candidate] < counts[best]
          || (counts[candidate] == counts[best] && totalCounts[candidate] < totalCounts[best])) {
        best = candidate;
      }
    }
    return best;
  }

  private void assignRun(Placement run, int adopter, int[] counts) {
    Arrays.fill(adopters, run.firstPartition(), run.getEndPartition(), adopter);
    counts[adopter] += run.partitionCount();
    totalCounts[adopter] += run.partitionCount();
  }

  private Adopters encodeRuns() {
    List<Placement> runs = new ArrayList<>();
    appendRuns(runs, 0, adopters.length);
    Adopters.Builder map = Adopters.newBuilder().addAllIncarnations(ownerIndexes.keySet());
    for (Placement run : runs) {
      map.addRunLengths(run.partitionCount()).addRunWorkers(run.worker());
    }
    return map.build();
  }
}
