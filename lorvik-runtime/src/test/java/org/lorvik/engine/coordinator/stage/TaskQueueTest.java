package org.lorvik.engine.coordinator.stage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.lorvik.engine.proto.HostList;
import org.lorvik.engine.proto.Stage;
import org.lorvik.engine.proto.WorkerInfo;

class TaskQueueTest {
  private static final WorkerInfo WORKER =
      WorkerInfo.newBuilder().setIncarnation(10).setHost("b").build();

  private final TaskQueue queue = new TaskQueue();

  @Test
  void taskPrefersAHostOfItsInput() {
    queue.startStage(
        Stage.newBuilder()
            .setTaskCount(2)
            .addInputHosts(HostList.newBuilder().addHosts("a"))
            .addInputHosts(HostList.newBuilder().addHosts("a").addHosts("b"))
            .build());

    assertThat(queue.takePreferringTask(WORKER)).hasValue(1);
    assertThat(queue.takePreferringTask(WORKER)).isEmpty();
    assertThat(queue.stealTask(Map.of())).hasValue(0);
  }

  @Test
  void workerRunsItsFutureRangeAndThenTheEndOfTheLongestOtherRange() {
    WorkerInfo first = WorkerInfo.newBuilder().setIncarnation(1).setThreadCount(1).build();
    WorkerInfo second = first.toBuilder().setIncarnation(2).build();
    WorkerInfo third = first.toBuilder().setIncarnation(3).setThreadCount(2).build();
    queue.startStage(Stage.newBuilder().setTaskCount(8).setFollowsPlacement(true).build());
    queue.assignOwners(List.of(first, second, third));

    assertThat(queue.takePreferringTask(second)).hasValue(2);
    assertThat(queue.takePreferringTask(second)).hasValue(3);
    assertThat(queue.takePreferringTask(second)).isEmpty();
    assertThat(queue.stealTask(Map.of())).hasValue(7);
    assertThat(queue.takePreferringTask(third)).hasValue(4);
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
            .setLocalInputBytes(320_000_000)
            .build());

    assertThat(queue.stealTask(Map.of(10L, 2000L))).isEmpty();
    assertThat(queue.stealTask(Map.of(10L, 3000L))).hasValue(3);
    assertThat(queue.stealTask(Map.of(10L, 3000L))).isEmpty();
    // The worker is lost, or may not run tasks.
    assertThat(queue.stealTask(Map.of())).hasValue(2);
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

    assertThat(queue.takePreferringTask(WORKER)).hasValue(0);
  }
}
