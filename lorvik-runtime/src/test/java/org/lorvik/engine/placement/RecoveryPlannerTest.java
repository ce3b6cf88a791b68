package org.lorvik.engine.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.engine.placement.Placement.NO_WORKER;
import static org.lorvik.engine.placement.PlannerFixtures.checkPlacement;
import static org.lorvik.engine.placement.PlannerFixtures.createSizes;
import static org.lorvik.engine.placement.PlannerFixtures.createWorkers;
import static org.lorvik.engine.placement.PlannerFixtures.placeEvenly;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RecoveryPlannerTest {
  private static final RecoveryModel MODEL = new RecoveryModel(12, 100, 3, 0.02);

  @Property(tries = 100, seed = "1")
  void placesLargePartitionOnOnlyWorkerThatHoldsIt(@ForAll long seed) {
    Random random = new Random(seed);
    List<Long> partitionBytes = new ArrayList<>(Collections.nCopies(13, 1L));
    partitionBytes.set(random.nextInt(13), 9L);
    PartitionSizes sizes = new PartitionSizes(partitionBytes, partitionBytes);
    List<WorkerCapacity> workers =
        new ArrayList<>(Collections.nCopies(4, new WorkerCapacity(1, 4, true)));
    workers.set(random.nextInt(4), new WorkerCapacity(1, 9, true));
    RecoveryPlanner planner =
        new RecoveryPlanner(sizes, workers, List.of(), List.of(new Placement(0, 13, NO_WORKER)));

    checkPlacement(planner.placeLargestFirst().orElseThrow(), sizes, workers, 13);
  }

  @Property(tries = 300, seed = "1")
  void placesEachLostPartitionOnceWithinMemory(@ForAll long seed) {
    Random random = new Random(seed);
    int workerCount = 1 + random.nextInt(20);
    int lostCount = 1 + random.nextInt(60);
    PartitionSizes sizes = createSizes(random, workerCount * 10 + lostCount);
    List<WorkerCapacity> workers = new ArrayList<>();
    for (int worker = 0; worker < workerCount; worker++) {
      workers.add(
          new WorkerCapacity(
              1 + random.nextDouble(), 10 + random.nextInt(12), random.nextInt(5) > 0));
    }
    List<Placement> kept = placeEvenly(workerCount, 10);
    RecoveryPlanner planner =
        new RecoveryPlanner(
            sizes, workers, kept, List.of(new Placement(workerCount * 10, lostCount, NO_WORKER)));
    long freeBytes =
        workers.stream()
            .filter(WorkerCapacity::acceptsWork)
            .mapToLong(worker -> worker.memoryBytes() - 10)
            .sum();

    for (var plan :
        List.of(
            planner.minimizeLostTime(MODEL),
            planner.scatterEvenly(),
            planner.placeOnOneWorker(),
            planner.preferAdopters(
                MODEL, List.of(new Placement(workerCount * 10, lostCount / 2, 0))))) {
      assertThat(plan.isPresent()).isEqualTo(lostCount <= freeBytes);
      if (plan.isPresent()) {
        assertThat(plan.get()).allMatch(run -> workers.get(run.worker()).acceptsWork());
        checkPlacement(
            Stream.concat(kept.stream(), plan.get().stream()).toList(),
            sizes,
            workers,
            workerCount * 10 + lostCount);
      }
    }
  }

  @Property(tries = 200, seed = "2")
  void staysCloseToExhaustiveSearch(@ForAll long seed) {
    Random random = new Random(seed);
    int workerCount = 2 + random.nextInt(3);
    int lostCount = 7;
    PartitionSizes sizes = createSizes(random, (workerCount + 1) * lostCount);
    List<WorkerCapacity> workers =
        Stream.generate(() -> new WorkerCapacity(10 + random.nextDouble(10), 100, true))
            .limit(workerCount)
            .toList();
    int firstLost = workerCount * lostCount;
    RecoveryPlanner planner =
        new RecoveryPlanner(
            sizes,
            workers,
            placeEvenly(workerCount, lostCount),
            List.of(new Placement(firstLost, lostCount, NO_WORKER)));
    double optimum = Double.POSITIVE_INFINITY;
    for (int code = 0; code < Math.powExact(workerCount, lostCount); code++) {
      List<Placement> plan = new ArrayList<>();
      for (int index = 0, rest = code; index < lostCount; index++, rest /= workerCount) {
        Placement.appendRun(plan, new Placement(firstLost + index, 1, rest % workerCount));
      }
      optimum = Math.min(optimum, planner.predictTotalMillis(MODEL, plan));
    }

    double planned =
        planner.predictTotalMillis(MODEL, planner.minimizeLostTime(MODEL).orElseThrow());

    assertThat(planned / optimum).isBetween(1 - 1e-9, 1.12);
  }

  @Test
  void givesHeavyPartitionToFastWorkerAndOneToEachOther() {
    List<Long> costs = new ArrayList<>(Collections.nCopies(31 * 20, 1000L));
    costs.set(30 * 20 + 3, 2000L);
    PartitionSizes sizes = new PartitionSizes(costs, Collections.nCopies(costs.size(), 1L));
    List<WorkerCapacity> workers = new ArrayList<>(createWorkers(30, 10));
    workers.set(17, new WorkerCapacity(20, 1000, true));
    RecoveryModel model = new RecoveryModel(12, 0, 0, 0);
    RecoveryPlanner planner =
        new RecoveryPlanner(
            sizes, workers, placeEvenly(30, 20), List.of(new Placement(600, 20, NO_WORKER)));

    List<Placement> plan = planner.minimizeLostTime(model).orElseThrow();

    assertThat(plan).hasSize(20).contains(new Placement(603, 1, 17));
    assertThat(planner.predictStallMillis(model, plan)).isEqualTo(1200);
  }

  @Test
  void slowIdleWorkersDoNotDisplaceTheLeastBusyAdopters() {
    List<Long> costs = new ArrayList<>(Collections.nCopies(101 * 5, 1000L));
    // Workers 0 to 4 are the least busy, and worker 50 sets the superstep time in every plan.
    Collections.fill(costs.subList(0, 5 * 5), 900L);
    costs.set(50 * 5, 20_000L);
    PartitionSizes sizes = new PartitionSizes(costs, Collections.nCopies(costs.size(), 1L));
    List<WorkerCapacity> workers = new ArrayList<>(createWorkers(100, 10));
    workers.addAll(createWorkers(2, 0.1));
    RecoveryPlanner planner =
        new RecoveryPlanner(
            sizes, workers, placeEvenly(100, 5), List.of(new Placement(500, 5, NO_WORKER)));

    assertThat(planner.minimizeLostTime(MODEL).orElseThrow())
        .extracting(Placement::worker)
        .containsExactlyInAnyOrder(0, 1, 2, 3, 4);
  }

  @Test
  void givesPartitionsToPreferredWorkersAndPlansTheRest() {
    PartitionSizes sizes = createSizes(new Random(7), 40);
    List<Placement> preferred = List.of(new Placement(28, 6, 2), new Placement(34, 3, 0));
    RecoveryPlanner planner =
        new RecoveryPlanner(
            sizes,
            createWorkers(3, 10),
            placeEvenly(3, 10),
            List.of(new Placement(30, 10, NO_WORKER)));

    List<Placement> plan = planner.followPreferences(MODEL, preferred).orElseThrow();

    assertThat(plan)
        .containsExactly(new Placement(30, 4, 2), new Placement(34, 3, 0), new Placement(37, 3, 1));
  }

  @Test
  void ignoresTheAdoptersOnlyForAFarShorterStall() {
    PartitionSizes sizes =
        new PartitionSizes(Collections.nCopies(110, 1000L), Collections.nCopies(110, 1L));
    List<Placement> lost = List.of(new Placement(100, 10, NO_WORKER));
    List<Placement> adopterRuns = List.of(new Placement(100, 5, 0), new Placement(105, 5, 1));
    RecoveryPlanner fast =
        new RecoveryPlanner(sizes, createWorkers(10, 50), placeEvenly(10, 10), lost);
    RecoveryPlanner slow =
        new RecoveryPlanner(sizes, createWorkers(10, 10), placeEvenly(10, 10), lost);

    assertThat(fast.preferAdopters(MODEL, adopterRuns)).contains(adopterRuns);
    assertThat(slow.preferAdopters(MODEL, adopterRuns).orElseThrow()).hasSize(10);
  }

  @Test
  void usesFewerAdoptersWhereTransfersDominate() {
    PartitionSizes sizes = createSizes(new Random(3), 301 * 100);
    List<Placement> kept = placeEvenly(300, 100);
    List<Placement> lost = List.of(new Placement(30_000, 100, NO_WORKER));

    assertThat(
            new RecoveryPlanner(sizes, createWorkers(300, 10), kept, lost)
                .minimizeLostTime(MODEL)
                .orElseThrow())
        .hasSizeGreaterThan(60);
    assertThat(
            new RecoveryPlanner(sizes, createWorkers(300, 100_000), kept, lost)
                .minimizeLostTime(MODEL)
                .orElseThrow())
        .hasSizeLessThan(12);
  }
}
