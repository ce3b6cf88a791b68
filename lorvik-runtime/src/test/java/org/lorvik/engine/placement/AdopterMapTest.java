package org.lorvik.engine.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.lorvik.engine.graph.PartitionRange;
import org.lorvik.engine.proto.Adopters;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.WorkerInfo;

class AdopterMapTest {
  private static final int OWNER_COUNT = 9;
  private static final int SHARD_LENGTH = 80;

  private final List<ShardAssignment> firstShards =
      IntStream.range(0, OWNER_COUNT).mapToObj(index -> createShard(index, index)).toList();
  private final Adopters firstMap =
      AdopterMap.updateMap(Adopters.getDefaultInstance(), firstShards, Map.of());

  @Test
  void spreadsEachShardEvenlyOverTheOtherOwners() {
    checkEvenRuns(firstMap, firstShards);
    assertThat(AdopterMap.updateMap(firstMap, firstShards, Map.of())).isEqualTo(firstMap);
  }

  @Test
  void partOfAWorkerHasThePartitionsThatItOwnsOrAdopts() {
    List<ShardAssignment> shards =
        new ArrayList<>(AdopterMap.listRuns(firstMap).subList(0, OWNER_COUNT - 1));
    shards.addAll(firstShards.subList(1, OWNER_COUNT));
    Adopters map = AdopterMap.updateMap(firstMap, shards, Map.of());
    long[] owners = expandRuns(shards);
    long[] adopters = expandRuns(AdopterMap.listRuns(map));
    Map<Long, Adopters> parts = AdopterMap.splitMap(map, shards);
    assertThat(parts).hasSize(OWNER_COUNT - 1);
    parts.forEach(
        (worker, part) -> {
          long[] known = Arrays.copyOf(expandRuns(AdopterMap.listRuns(part)), adopters.length);
          for (int partition = 0; partition < known.length; partition++) {
            if (owners[partition] == worker || adopters[partition] == worker) {
              assertThat(known[partition]).isEqualTo(adopters[partition]);
            } else {
              assertThat(known[partition]).isIn(0L, adopters[partition]);
            }
          }
          assertThat(part.getSerializedSize()).isLessThan(map.getSerializedSize());
        });
  }

  @Test
  void lossKeepsTheBalanceAndItsReplacementRestoresTheMap() {
    List<ShardAssignment> shards =
        new ArrayList<>(AdopterMap.listRuns(firstMap).subList(0, OWNER_COUNT - 1));
    shards.addAll(firstShards.subList(1, OWNER_COUNT));
    Adopters mapAfterLoss = AdopterMap.updateMap(firstMap, shards, Map.of());

    long[] before = expandRuns(AdopterMap.listRuns(firstMap));
    long[] after = expandRuns(AdopterMap.listRuns(mapAfterLoss));
    long[] owners = expandRuns(shards);
    for (int partition = 0; partition < after.length; partition++) {
      assertThat(after[partition]).isNotIn(0L, owners[partition]);
    }
    assertThat(
            IntStream.range(0, after.length).filter(index -> after[index] == before[index]).count())
        .isGreaterThan(after.length / 3);
    // 90 partitions per owner go to 7 adopters.
    assertThat(
            IntStream.range(0, after.length)
                .boxed()
                .collect(
                    Collectors.groupingBy(
                        index -> List.of(owners[index], after[index]), Collectors.counting()))
                .values())
        .containsOnly(12L, 13L);

    List<ShardAssignment> replaced = new ArrayList<>(firstShards);
    replaced.set(0, createShard(0, OWNER_COUNT));
    assertThat(AdopterMap.updateMap(mapAfterLoss, replaced, Map.of()))
        .isEqualTo(firstMap.toBuilder().setIncarnations(0, OWNER_COUNT).build());
  }

  @Test
  void avoidsTheOwnersHost() {
    Map<Long, WorkerInfo> workers = new HashMap<>();
    for (long worker = 0; worker < OWNER_COUNT; worker++) {
      workers.put(worker, WorkerInfo.newBuilder().setHost("host-" + worker / 3).build());
    }

    long[] adopters =
        expandRuns(AdopterMap.listRuns(AdopterMap.updateMap(firstMap, firstShards, workers)));

    for (int partition = 0; partition < adopters.length; partition++) {
      assertThat(adopters[partition] / 3).isNotEqualTo(partition / SHARD_LENGTH / 3);
    }
  }

  @Test
  void spreadsLargeDomainEvenlyOverTheOtherDomains() {
    int ownerCount = 200;
    int domainSize = 50;
    Map<Long, WorkerInfo> workers = new HashMap<>();
    List<ShardAssignment> shards = new ArrayList<>();
    for (int index = 0; index < ownerCount; index++) {
      workers.put(
          (long) index,
          WorkerInfo.newBuilder().setFailureDomain("rack-" + index / domainSize).build());
      shards.add(createShard(index, index));
    }

    long[] adopters =
        expandRuns(
            AdopterMap.listRuns(
                AdopterMap.updateMap(Adopters.getDefaultInstance(), shards, workers)));

    Map<Long, Long> countsByAdopter =
        LongStream.of(adopters)
            .limit((long) domainSize * SHARD_LENGTH)
            .boxed()
            .collect(Collectors.groupingBy(adopter -> adopter, Collectors.counting()));
    assertThat(countsByAdopter.keySet())
        .hasSize(ownerCount - domainSize)
        .allMatch(adopter -> adopter >= domainSize);
    // The mean is 26.7.
    assertThat(countsByAdopter.values()).allMatch(count -> count >= 24 && count <= 29);
  }

  private static void checkEvenRuns(Adopters map, List<ShardAssignment> shards) {
    long[] adopters = expandRuns(AdopterMap.listRuns(map));
    for (ShardAssignment shard : shards) {
      Map<Long, Integer> counts = new HashMap<>();
      PartitionRange.of(shard)
          .streamPartitions()
          .forEach(partition -> counts.merge(adopters[partition], 1, Integer::sum));
      assertThat(counts).doesNotContainKey(shard.getIncarnation());
      assertThat(counts.values()).containsOnly(SHARD_LENGTH / (OWNER_COUNT - 1));
    }
  }

  private static long[] expandRuns(List<ShardAssignment> runs) {
    return runs.stream()
        .flatMapToLong(
            run -> LongStream.generate(run::getIncarnation).limit(run.getPartitionCount()))
        .toArray();
  }

  private static ShardAssignment createShard(int index, long incarnation) {
    return ShardAssignment.newBuilder()
        .setFirstPartition(index * SHARD_LENGTH)
        .setPartitionCount(SHARD_LENGTH)
        .setIncarnation(incarnation)
        .build();
  }
}
