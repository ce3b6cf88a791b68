package org.lorvik.engine.coordinator.rebalance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.lorvik.engine.coordinator.stage.TaskSpeeds;
import org.lorvik.engine.proto.WorkerInfo;

class WorkerSpeedsTest {
  private long nowMillis;
  private double activeFraction = 1;
  private final HostSpeeds hostSpeeds = new HostSpeeds(() -> nowMillis);
  private final WorkerSpeeds speeds = new WorkerSpeeds(hostSpeeds);

  @Test
  void countsPersistentSlowness() {
    assertThat(measureRelativeSpeed(_ -> 400)).isCloseTo(0.5, within(0.1));
  }

  @Test
  void limitsShareOfFastWorker() {
    assertThat(measureRelativeSpeed(_ -> 100)).isCloseTo(1.6, within(0.06));
  }

  @Test
  void discountsIntermittentSlowness() {
    assertThat(measureRelativeSpeed(superstep -> superstep % 4 == 0 ? 200 : 400))
        .isBetween(0.55, 0.7);
  }

  @Test
  void ignoresSingleSlowSupersteps() {
    assertThat(measureRelativeSpeed(superstep -> superstep % 7 == 0 ? 2000 : 200)).isEqualTo(1);
  }

  @Test
  void followsAbruptSlowdownWithinTwoSupersteps() {
    assertThat(measureRelativeSpeed(superstep -> superstep < 18 ? 200 : 1000)).isBetween(0.13, 0.2);
  }

  @Test
  void followsModerateSlowdownWithinThreeSupersteps() {
    assertThat(measureRelativeSpeed(superstep -> superstep < 17 ? 200 : 400))
        .isCloseTo(0.5, within(0.05));
  }

  @Test
  void ignoresTwoModeratelySlowSupersteps() {
    assertThat(measureRelativeSpeed(superstep -> superstep < 18 ? 200 : 400)).isEqualTo(1);
  }

  @Test
  void predictsNewWorkerByRecentSpeedOfItsHost() {
    measureRelativeSpeed(_ -> 400);
    WorkerInfo replacement = WorkerInfo.newBuilder().setHost("host-0").build();

    assertThat(hostSpeeds.predictRelativeSpeed(replacement)).isBetween(0.5, 0.65);
    nowMillis = 600_000;
    assertThat(hostSpeeds.predictRelativeSpeed(replacement)).isEqualTo(1);
  }

  @Test
  void learnsNoHostSpeedFromSparseSupersteps() {
    activeFraction = 0.1;

    assertThat(measureRelativeSpeed(_ -> 400)).isCloseTo(0.5, within(0.1));
    assertThat(hostSpeeds.predictRelativeSpeed(WorkerInfo.newBuilder().setHost("host-0").build()))
        .isEqualTo(1);
  }

  @Test
  void predictsHostSpeedByTasksOfSeveralStages() {
    WorkerInfo slowWorker = WorkerInfo.newBuilder().setHost("slow").setThreadCount(2).build();
    WorkerInfo fastWorker = slowWorker.toBuilder().setHost("fast").setIncarnation(1).build();
    TaskSpeeds tasks = new TaskSpeeds(hostSpeeds);

    for (int stage = 1; stage <= 5; stage++) {
      assertThat(hostSpeeds.predictRelativeSpeed(slowWorker)).isEqualTo(1);
      for (int task = 0; task < 3; task++) {
        tasks.addTask(slowWorker, 2000L * stage);
        tasks.addTask(fastWorker, 1000L * stage);
      }
      tasks.endStage();
    }

    assertThat(
            hostSpeeds.predictRelativeSpeed(fastWorker)
                / hostSpeeds.predictRelativeSpeed(slowWorker))
        .isCloseTo(2, within(0.05));
  }

  @Test
  void horizonGrowsWithTheEpoch() {
    measureRelativeSpeed(_ -> 200);
    int count = speeds.estimateHorizonSuperstepCount();

    speeds.startEpoch(Map.of());

    assertThat(speeds.estimateHorizonSuperstepCount()).isEqualTo(count - 20);
  }

  @Test
  void expectsDecliningSuperstepsToDeclineFurther() {
    measureRelativeSpeed(_ -> 200);
    assertThat(speeds.estimateDeclineFactor()).isCloseTo(1, within(1e-9));

    DoubleStream.of(300, 200, 150, 100).forEach(millis -> speeds.addSuperstepTime(millis, 1));

    assertThat(speeds.estimateDeclineFactor() * speeds.getSuperstepMillis()).isLessThan(100);
  }

  /** Returns the speed of one worker with the given busy times, relative to 19 that take 200 ms. */
  private double measureRelativeSpeed(IntToDoubleFunction busyMillis) {
    List<WorkerInfo> workers =
        IntStream.range(0, 20)
            .mapToObj(
                index ->
                    WorkerInfo.newBuilder()
                        .setIncarnation(index)
                        .setHost("host-" + index)
                        .setThreadCount(1)
                        .build())
            .toList();
    for (int superstep = 0; superstep < 20; superstep++) {

      for (int worker = 0; worker < workers.size(); worker++) {
        double millis = worker == 0 ? busyMillis.applyAsDouble(superstep) : 200;
        speeds.addBusyTime(worker, 1000, millis);
        speeds.addSpeedSample(workers.get(worker), 1000, millis);
      }
      speeds.addSuperstepTime(400, activeFraction);
    }
    double[] estimates = speeds.estimateSpeeds(workers);
    return estimates[0] / estimates[1];
  }
}
