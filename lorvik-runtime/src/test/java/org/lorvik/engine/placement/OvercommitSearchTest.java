package org.lorvik.engine.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OvercommitSearchTest {
  private static final int PARTITION_COUNT = 400;
  private static final List<Long> UNIT_SIZES = Collections.nCopies(PARTITION_COUNT, 1L);
  private static final PartitionSizes SIZES = new PartitionSizes(UNIT_SIZES, UNIT_SIZES);

  @Property(tries = 200, seed = "1")
  void usesDiskOnlyIfMemoryIsShortAndNeverBeyondItsSpace(@ForAll long seed) {
    Random random = new Random(seed);
    List<WorkerCapacity> workers =
        Stream.generate(
                () ->
                    new WorkerCapacity(
                        1 + random.nextInt(4), 1 + random.nextInt(170), random.nextInt(100), true))
            .limit(4)
            .toList();
    boolean fitsMemory =
        workers.stream().mapToLong(WorkerCapacity::memoryBytes).sum() >= PARTITION_COUNT;

    Optional<long[]> loads = placePartitions(workers);

    assertThat(loads.isPresent())
        .isEqualTo(
            workers.stream().mapToLong(WorkerCapacity::getTotalBytes).sum() >= PARTITION_COUNT);
    for (int index = 0; loads.isPresent() && index < workers.size(); index++) {
      WorkerCapacity worker = workers.get(index);
      assertThat(loads.get()[index])
          .isLessThanOrEqualTo(fitsMemory ? worker.memoryBytes() : worker.getTotalBytes());
    }
  }

  @Test
  void overcommitsWorkersInProportionToTheirMemory() {
    long[] loads =
        placePartitions(
                List.of(
                    new WorkerCapacity(1, 20, 400, true), new WorkerCapacity(1, 180, 400, true)))
            .orElseThrow();
    assertThat(loads[0]).isBetween(40L, 48L);
  }

  @Test
  void movesPartitionsFromDiskToFreeMemoryAlthoughCostsAreBalanced() {
    List<WorkerCapacity> workers =
        List.of(new WorkerCapacity(1, 160, 400, true), new WorkerCapacity(1, 250, 400, true));
    List<Placement> current = List.of(new Placement(0, 200, 0), new Placement(200, 200, 1));
    MoveModel model = new MoveModel(10, 1, 50, 0, 50, 10);

    List<Placement> moved =
        OvercommitSearch.findPlan(
                workers,
                PARTITION_COUNT,
                limited ->
                    new MovePlanner(SIZES, limited, current, model, PlannerFixtures.AMPLE_EVIDENCE)
                        .planMoves(List.of()))
            .orElseThrow();

    assertThat(new WorkerLoads(SIZES, moved, 2).memoryBytes).containsExactly(160, 240);
  }

  @Test
  void fullWorkersRelieveSlowOneWithLittleDisk() {
    int workerCount = 128;
    int runLength = 458;
    PartitionSizes sizes = PlannerFixtures.createSizes(new Random(1), workerCount * runLength);
    List<WorkerCapacity> workers =
        new ArrayList<>(
            Collections.nCopies(workerCount, new WorkerCapacity(100, runLength, 1000, true)));
    workers.set(34, new WorkerCapacity(60, runLength, 1000, true));
    List<Placement> current = PlannerFixtures.placeEvenly(workerCount, runLength);
    MoveModel model = new MoveModel(30_000, 2, 75, 0.05, 75, 10_000);

    List<Placement> moved =
        OvercommitSearch.findOptionalPlan(
                workers,
                sizes,
                current,
                limited ->
                    new MovePlanner(sizes, limited, current, model, PlannerFixtures.AMPLE_EVIDENCE)
                        .planMoves(List.of()))
            .orElseThrow();

    long[] loadBytes = new WorkerLoads(sizes, moved, workerCount).memoryBytes;
    assertThat(loadBytes[34]).isLessThan(300);
    assertThat(Arrays.stream(loadBytes).max().orElseThrow()).isLessThanOrEqualTo(476);
  }

  @ParameterizedTest
  @CsvSource({"1, 230", "1, 276", "2, 276", "2, 293"})
  void joinersTakeWholePartitionsThatExceedSmallestLimits(int ownerCount, long memoryBytes) {
    List<Long> partitionBytes = Collections.nCopies(8, 98L);
    PartitionSizes sizes = new PartitionSizes(partitionBytes, partitionBytes);
    List<WorkerCapacity> workers =
        Collections.nCopies(3, new WorkerCapacity(1, memoryBytes, 1000, true));
    List<Placement> current = PlannerFixtures.placeEvenly(ownerCount, 8 / ownerCount);
    MoveModel model = new MoveModel(10, 1, 50, 0, 50, 10);

    List<Placement> moved =
        OvercommitSearch.findOptionalPlan(
                workers,
                sizes,
                current,
                limited ->
                    new MovePlanner(sizes, limited, current, model, PlannerFixtures.AMPLE_EVIDENCE)
                        .planMoves(List.of()))
            .orElseThrow();

    assertThat(new WorkerLoads(sizes, moved, 3).memoryBytes)
        .containsExactlyInAnyOrder(294, 294, 196);
  }

  private static Optional<long[]> placePartitions(List<WorkerCapacity> workers) {
    List<Placement> unplaced = List.of(new Placement(0, PARTITION_COUNT, Placement.NO_WORKER));
    return OvercommitSearch.findPlan(
            workers,
            PARTITION_COUNT,
            limited -> new RecoveryPlanner(SIZES, limited, List.of(), unplaced).scatterEvenly())
        .map(runs -> new WorkerLoads(SIZES, runs, workers.size()).memoryBytes);
  }
}
