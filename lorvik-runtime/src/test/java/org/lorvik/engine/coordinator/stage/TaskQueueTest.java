package org.lorvik.engine.coordinator.stage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.lorvik.engine.coordinator.stage.StageForecast.RunningAttempt;
import org.lorvik.engine.proto.HostList;
import org.lorvik.engine.proto.Stage;
import org.lorvik.engine.proto.WorkerInfo;

class TaskQueueTest {
  private static final WorkerInfo WORKER =
      WorkerInfo.newBuilder().setIncarnation(10).setHost("b").build();

  private static final WorkerInfo THIEF = WORKER.toBuilder().setIncarnation(11).build();
  private static final StageForecast IDLE =
      new StageForecast(new TaskDurations(), Map.of(1L, 1, 2L, 1, 3L, 1, 10L, 1), List.of(), 8);

  private final TaskQueue queue = new TaskQueue();

  @Test
  void taskPrefersAHostOfItsInput() {
    queue.startStage(
        Stage.newBuilder()
            .setTaskCount(2)
            .addInputHosts(HostList.newBuilder().addHosts("a"))
            .addInputHosts(HostList.newBuilder().addHosts("a").addHosts("b"))
            .build());

    assertThat(queue.takePreferringTask(WORKER, IDLE)).hasValue(1);
    assertThat(queue.takePreferringTask(WORKER, IDLE)).isEmpty();
    assertThat(queue.stealTask(WORKER, IDLE)).hasValue(0);
  }

  @Test
  void workerRunsItsFutureRangeAndThenTheEndOfTheLongestOtherRange() {
    WorkerInfo first = WorkerInfo.newBuilder().setIncarnation(1).setThreadCount(1).build();
    WorkerInfo second = first.toBuilder().setIncarnation(2).build();
    WorkerInfo third = first.toBuilder().setIncarnation(3).setThreadCount(2).build();
    queue.startStage(Stage.newBuilder().setTaskCount(8).setFollowsPlacement(true).build());
    queue.assignOwners(List.of(first, second, third), _ -> 1);

    assertThat(queue.takePreferringTask(second, IDLE)).hasValue(2);
    assertThat(queue.takePreferringTask(second, IDLE)).hasValue(3);
    assertThat(queue.takePreferringTask(second, IDLE)).isEmpty();
    assertThat(queue.stealTask(second, IDLE)).hasValue(7);
    assertThat(queue.takePreferringTask(third, IDLE)).hasValue(4);
  }

  @Test
  void fasterWorkerOwnsALongerRange() {
    WorkerInfo slow = WorkerInfo.newBuilder().setIncarnation(1).setThreadCount(1).build();
    WorkerInfo fast = slow.toBuilder().setIncarnation(2).build();
    queue.startStage(Stage.newBuilder().setTaskCount(8).setFollowsPlacement(true).build());
    queue.assignOwners(List.of(slow, fast), worker -> worker.equals(slow) ? 0.5 : 1.5);

    assertThat(queue.takePreferringTask(fast, IDLE)).hasValue(2);
  }

  @Test
  void busyWorkerKeepsTheTasksThatItStartsBeforeTheirInputIsTransferred() {
    queue.startStage(Stage.newBuilder().setTaskCount(1).addAffinityKeys(5).build());
    queue.recordCompletion(0, 10);
    // The transfer takes 10 s.
    queue.startStage(
        Stage.newBuilder()
            .setTaskCount(4)
            .addAllAffinityKeys(List.of(~5, ~5, ~5, ~5))
            .setLocalInputBytes(640_000_000)
            .build());

    assertThat(queue.stealTask(THIEF, forecastBusyWorker(2000))).isEmpty();
    assertThat(queue.stealTask(THIEF, forecastBusyWorker(3000))).hasValue(3);
    assertThat(queue.stealTask(THIEF, forecastBusyWorker(3000))).isEmpty();
    // The worker is lost, or may not run tasks.
    StageForecast withoutWorker =
        new StageForecast(new TaskDurations(), Map.of(11L, 1), List.of(), 3);
    assertThat(queue.stealTask(THIEF, withoutWorker)).hasValue(2);
    assertThat(queue.getTransferMillis(0, WORKER)).isZero();
    assertThat(queue.getTransferMillis(0, WORKER.toBuilder().setIncarnation(11).build()))
        .isEqualTo(10_000);
  }

  @Test
  void negativeKeyLeavesThePreferenceUnchanged() {
    Stage reader = Stage.newBuilder().setTaskCount(1).addAffinityKeys(~5).build();
    queue.startStage(Stage.newBuilder().setTaskCount(1).addAffinityKeys(5).build());
    queue.recordCompletion(0, 10);
    queue.startStage(reader);
    queue.recordCompletion(0, 11);
    queue.startStage(reader);

    assertThat(queue.takePreferringTask(WORKER, IDLE)).hasValue(0);
  }

  @Test
  void slowWorkerRunsItsTaskOnlyIfTheTransferTakesLonger() {
    TaskDurations durations = new TaskDurations();
    for (int sample = 0; sample < 8; sample++) {
      durations.recordDuration(10, 4000);
      durations.recordDuration(11, 1000);
      durations.recordDuration(12, 1000);
    }
    StageForecast forecast = new StageForecast(durations, Map.of(10L, 1, 11L, 1), List.of(), 1);
    Stage stage = Stage.newBuilder().setTaskCount(1).addAffinityKeys(5).build();
    queue.startStage(stage);
    queue.recordCompletion(0, 10);

    assertThat(queue.takePreferringTask(WORKER, forecast)).isEmpty();
    assertThat(queue.stealTask(THIEF, forecast)).hasValue(0);

    queue.startStage(stage.toBuilder().setLocalInputBytes(640_000_000).build());

    assertThat(queue.stealTask(THIEF, forecast)).isEmpty();
    assertThat(queue.takePreferringTask(WORKER, forecast)).hasValue(0);
  }

  /** Both workers need {@code taskMillis} per task, and WORKER has just started one. */
  private static StageForecast forecastBusyWorker(long taskMillis) {
    TaskDurations durations = new TaskDurations();
    durations.recordDuration(10, taskMillis);
    return new StageForecast(
        durations, Map.of(10L, 1, 11L, 1), List.of(new RunningAttempt(10, 0, 0)), 4);
  }
}
