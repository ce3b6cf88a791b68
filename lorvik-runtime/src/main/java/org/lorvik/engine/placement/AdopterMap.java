package org.lorvik.engine.placement;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.lorvik.engine.graph.PartitionRange;
import org.lorvik.engine.proto.Adopters;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.WorkerInfo;

/**
 * Selects the owner that would adopt each partition if its present owner were lost. The owners form
 * a ring, and each one's partitions are cut into one run for each of its successors. A new owner
 * takes a lost one's position, which restores the earlier map and so reuses the standby copies. See
 * journal/adopter-map.md.
 */
public final class AdopterMap {
  // More adopters did not shorten a recovery (journal/separate-machines.md).
  private static final int MAX_ADOPTER_COUNT = 32;
  // One holder of data, and two of parity.
  private static final int MIN_REMOTE_COUNT = 3;

  private record Owner(int position, List<Integer> partitions) {}

  private AdopterMap() {}

  /**
   * Returns the map for {@code shards}, with the ring of {@code previous}.
   *
   * @param shards in partition order, covering every partition
   * @param workers by incarnation
   */
  public static Adopters updateMap(
      Adopters previous, List<ShardAssignment> shards, Map<Long, WorkerInfo> workers) {
    Map<Long, List<Integer>> partitionsByOwner = new LinkedHashMap<>();
    for (ShardAssignment shard : shards) {
      PartitionRange.of(shard)
          .streamPartitions()
          .forEach(
              partitionsByOwner.computeIfAbsent(shard.getIncarnation(), _ -> new ArrayList<>())
                  ::add);
    }
    if (partitionsByOwner.size() == 1) {
      return Adopters.getDefaultInstance();
    }
    List<Long> ring = updateRing(previous.getIncarnationsList(), partitionsByOwner.keySet());
    List<Owner> owners = new ArrayList<>();
    List<WorkerInfo> infos = new ArrayList<>();
    for (int position = 0; position < ring.size(); position++) {
      List<Integer> partitions = partitionsByOwner.get(ring.get(position));
      if (partitions != null) {
        owners.add(new Owner(position, partitions));
        infos.add(workers.getOrDefault(ring.get(position), WorkerInfo.getDefaultInstance()));
      }
    }
    int[] positions = new int[PartitionRange.of(shards.getLast()).end()];
    for (int index = 0; index < owners.size(); index++) {
      List<Owner> adopters =
          selectCandidates(infos, index).stream()
              .limit(MAX_ADOPTER_COUNT)
              .map(owners::get)
              .toList();
      assignPartitions(owners.get(index).partitions(), adopters, positions);
    }
    return encodeRuns(ring, positions);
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

  /** Former owners stay in the ring until a new owner takes their position. */
  private static List<Long> updateRing(List<Long> previousRing, Set<Long> owners) {
    SequencedSet<Long> newOwners = new LinkedHashSet<>(owners);
    previousRing.forEach(newOwners::remove);
    List<Long> ring = new ArrayList<>(previousRing);
    ring.replaceAll(
        worker ->
            owners.contains(worker) || newOwners.isEmpty() ? worker : newOwners.removeFirst());
    ring.addAll(newOwners);
    return ring;
  }

  /** Each adopter's share is proportional to its own partition count, which reflects its speed. */
  private static void assignPartitions(
      List<Integer> partitions, List<Owner> adopters, int[] positions) {
    long totalWeight = adopters.stream().mapToLong(adopter -> adopter.partitions().size()).sum();
    long weight = 0;
    int index = 0;
    for (Owner adopter : adopters) {
      weight += adopter.partitions().size();
      for (long end = (partitions.size() * weight + totalWeight / 2) / totalWeight;
          index < end;
          index++) {
        positions[partitions.get(index)] = adopter.position();
      }
    }
  }

  private static Adopters encodeRuns(List<Long> ring, int[] positions) {
    Adopters.Builder map = Adopters.newBuilder().addAllIncarnations(ring);
    for (int start = 0, end = 1; start < positions.length; end++) {
      if (end == positions.length || positions[end] != positions[start]) {
        map.addRunLengths(end - start).addRunWorkers(positions[start]);
        start = end;
      }
    }
    return map.build();
  }
}
