package org.lorvik.engine.coordinator.stage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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

    assertThat(queue.takeTask(WORKER, true)).hasValue(1);
    assertThat(queue.takeTask(WORKER, true)).isEmpty();
    assertThat(queue.takeTask(WORKER, false)).hasValue(0);
  }

  @Test
  void workerRunsItsFutureRangeAndThenTheEndOfTheLongestOtherRange() {
    WorkerInfo first = WorkerInfo.newBuilder().setIncarnation(1).setThreadCount(1).build();
    WorkerInfo second = first.toBuilder().setIncarnation(2).build();
    WorkerInfo third = first.toBuilder().setIncarnation(3).setThreadCount(2).build();
    queue.startStage(Stage.newBuilder().setTaskCount(8).setFollowsPlacement(true).build());
    queue.assignOwners(List.of(first, second, third));

    assertThat(queue.takeTask(second, true)).hasValue(2);
    assertThat(queue.takeTask(second, true)).hasValue(3);
    assertThat(queue.takeTask(second, true)).isEmpty();
    assertThat(queue.takeTask(second, false)).hasValue(7);
    assertThat(queue.takeTask(third, true)).hasValue(4);
  }

  @Test
  void negativeKeyLeavesThePreferenceUnchanged() {
    Stage reader = Stage.newBuilder().setTaskCount(1).addAffinityKeys(~5).build();
    queue.startStage(Stage.newBuilder().setTaskCount(1).addAffinityKeys(5).build());
    queue.recordCompletion(0, 10);
    queue.startStage(reader);
    queue.recordCompletion(0, 11);
    queue.startStage(reader);

    assertThat(queue.takeTask(WORKER, true)).hasValue(0);
  }
}
