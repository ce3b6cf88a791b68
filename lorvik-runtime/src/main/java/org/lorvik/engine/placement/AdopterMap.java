package org.lorvik.engine.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.lorvik.engine.graph.PartitionRange;
import org.lorvik.engine.proto.Adopters;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.WorkerInfo;

/**
 * Selects the owner that would adopt each partition if its present owner were lost. The owners form
 * a ring, and each one's partitions are cut into one run for each of its successors. A new owner
 * takes a lost one's position, which restores the earlier map and so reuses the standby copies.
 * Adopters are outside the owner's failure domain, so the loss of a domain spares every copy that
 * its recovery reads. See journal/adopter-map.md and journal/failure-domains.md.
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
    List<Long> ring =
        updateRing(previous.getIncarnationsList(), partitionsByOwner.keySet(), workers);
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
          selectAdopters(infos, index).stream().limit(MAX_ADOPTER_COUNT).map(owners::get).toList();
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
   * Returns, by incarnation, the runs that a worker adopts or owns. The partitions between them
   * have the adopter 0.
   *
   * @param shards in partition order, covering every partition
   */
  public static Map<Long, Adopters> splitMap(Adopters map, List<ShardAssignment> shards) {
    Map<Long, SequencedSet<ShardAssignment>> runsByWorker = new HashMap<>();
    int shardIndex = 0;
    for (ShardAssignment run : listRuns(map)) {
      runsByWorker.computeIfAbsent(run.getIncarnation(), _ -> new LinkedHashSet<>()).add(run);
      for (int partition = run.getFirstPartition(); partition < PartitionRange.of(run).end(); ) {
        while (PartitionRange.of(shards.get(shardIndex)).end() <= partition) {
          shardIndex++;
        }
        ShardAssignment shard = shards.get(shardIndex);
        runsByWorker.computeIfAbsent(shard.getIncarnation(), _ -> new LinkedHashSet<>()).add(run);
        partition = PartitionRange.of(shard).end();
      }
    }
    Map<Long, Adopters> mapsByWorker = new HashMap<>();
    runsByWorker.forEach((worker, runs) -> mapsByWorker.put(worker, encodePart(runs)));
    return mapsByWorker;
  }

  private static Adopters encodePart(SequencedSet<ShardAssignment> runs) {
    List<Long> incarnations =
        Stream.concat(Stream.of(0L), runs.stream().map(ShardAssignment::getIncarnation))
            .distinct()
            .toList();
    Adopters.Builder part = Adopters.newBuilder().addAllIncarnations(incarnations);
    int end = 0;
    for (ShardAssignment run : runs) {
      if (run.getFirstPartition() > end) {
        part.addRunLengths(run.getFirstPartition() - end).addRunWorkers(0);
      }
      part.addRunLengths(run.getPartitionCount())
          .addRunWorkers(incarnations.indexOf(run.getIncarnation()));
      end = PartitionRange.of(run).end();
    }
    return part.build();
  }

  /** Returns the indexes of all other workers, as holders for {@code owner}: the adopters first. */
  public static List<Integer> listHolders(List<WorkerInfo> owners, int owner) {
    SequencedSet<Integer> holders = new LinkedHashSet<>(selectAdopters(owners, owner));
    holders.addAll(selectSuccessors(owners, owner, _ -> true));
    return List.copyOf(holders);
  }

  /** Returns the workers outside the owner's domain, or else on other hosts, or else all others. */
  private static List<Integer> selectAdopters(List<WorkerInfo> owners, int owner) {
    String domain = owners.get(owner).getFailureDomain();
    if (!domain.isEmpty()) {
      List<Integer> foreign =
          selectSuccessors(owners, owner, other -> !other.getFailureDomain().equals(domain));
      if (!foreign.isEmpty()) {
        return foreign;
      }
    }
    String host = owners.get(owner).getHost();
    List<Integer> remote = selectSuccessors(owners, owner, other -> !other.getHost().equals(host));
    return remote.size() >= MIN_REMOTE_COUNT ? remote : selectSuccessors(owners, owner, _ -> true);
  }

  private static List<Integer> selectSuccessors(
      List<WorkerInfo> owners, int owner, Predicate<WorkerInfo> isSelected) {
    List<Integer> successors = new ArrayList<>();
    for (int distance = 1; distance < owners.size(); distance++) {
      int index = (owner + distance) % owners.size();
      if (isSelected.test(owners.get(index))) {
        successors.add(index);
      }
    }
    return successors;
  }

  /** Spaces each domain's workers evenly, or its neighbors in the ring would adopt all of it. */
  private static SequencedSet<Long> interleaveDomains(
      Set<Long> incarnations, Map<Long, WorkerInfo> workers) {
    Map<String, List<Long>> membersByDomain = new HashMap<>();
    for (long incarnation : incarnations) {
      WorkerInfo worker = workers.getOrDefault(incarnation, WorkerInfo.getDefaultInstance());
      membersByDomain
          .computeIfAbsent(worker.getFailureDomain(), _ -> new ArrayList<>())
          .add(incarnation);
    }
    Map<Long, Double> positions = new HashMap<>();
    for (List<Long> members : membersByDomain.values()) {
      for (int index = 0; index < members.size(); index++) {
        positions.put(members.get(index), (index + 0.5) / members.size());
      }
    }
    List<Long> sorted = new ArrayList<>(incarnations);
    sorted.sort(Comparator.comparingDouble(each -> Objects.requireNonNull(positions.get(each))));
    return new LinkedHashSet<>(sorted);
  }

  /** Former owners stay in the ring until a new owner takes their position. */
  private static List<Long> updateRing(
      List<Long> previousRing, Set<Long> owners, Map<Long, WorkerInfo> workers) {
    SequencedSet<Long> newOwners = interleaveDomains(owners, workers);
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
