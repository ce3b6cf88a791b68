package org.lorvik.engine.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WriterOrderTest {
  @Test
  void followsTheWriters() {
    double[] shares = {2, 1, 2, 1};

    assertThat(WriterOrder.orderWorkers(createSizes(60), shares, new int[] {3, 0, 0, 2, 2, 1}))
        .containsExactly(3, 0, 2, 1);
    assertThat(WriterOrder.orderWorkers(createSizes(60), shares, new int[0]))
        .containsExactly(0, 1, 2, 3);
  }

  @Test
  void returnsPermutation() {
    for (int seed = 0; seed < 2000; seed++) {
      Random random = new Random(seed);
      int workerCount = random.nextInt(9);
      List<Long> costs = random.longs(1 + random.nextInt(20), 0, 4).boxed().toList();
      int[] order =
          WriterOrder.orderWorkers(
              new PartitionSizes(costs, costs),
              random.ints(workerCount, 0, 5).asDoubleStream().toArray(),
              random.ints(random.nextInt(30), Placement.NO_WORKER, workerCount).toArray());

      assertThat(order).containsExactlyInAnyOrder(IntStream.range(0, workerCount).toArray());
    }
  }

  @Test
  void keepsMostPartitionsOnTheirWritersDespiteUnequalSpeeds() {
    int workerCount = 300;
    int partitionsPerWorker = 50;
    int partitionCount = workerCount * partitionsPerWorker;
    for (int seed = 0; seed < 5; seed++) {
      List<WorkerCapacity> workers =
          new Random(seed)
              .doubles(workerCount, 0.5, 1.5)
              .mapToObj(speed -> new WorkerCapacity(speed, partitionCount, true))
              .toList();
      List<Placement> runs =
          new RecoveryPlanner(
                  createSizes(partitionCount),
                  workers,
                  List.of(),
                  List.of(new Placement(0, partitionCount, Placement.NO_WORKER)))
              .scatterNearWriters(IntStream.range(0, workerCount).toArray())
              .orElseThrow();

      assertThat(runs).hasSize(workerCount);
      assertThat(
              runs.stream()
                  .flatMapToInt(
                      run ->
                          IntStream.range(run.firstPartition(), run.getEndPartition())
                              .filter(partition -> partition / partitionsPerWorker == run.worker()))
                  .count())
          .isGreaterThan(partitionCount * 6L / 10);
    }
  }

  private static PartitionSizes createSizes(int partitionCount) {
    List<Long> ones = Collections.nCopies(partitionCount, 1L);
    return new PartitionSizes(ones, ones);
  }
}
