package org.lorvik.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.testing.simulator.EventQueue.SECOND;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.lorvik.engine.coordinator.Coordinator;
import org.lorvik.engine.proto.Register;
import org.lorvik.engine.proto.WorkerInfo;
import org.lorvik.engine.proto.WorkerMessage;

class RegistrationTest {
  private final Cluster cluster =
      new Cluster(
          new EventQueue(0, false),
          Scenario.createWithoutFaults(
              /* workerCount= */ 0, /* maxWorkDuration= */ 100, Scenario.AMPLE_LOG_BYTES));
  private final Coordinator coordinator = cluster.coordinators.getFirst().coordinator;

  @Test
  void admitsOnlyFirstOfConcurrentWorkersWithSameId() {
    runEventsUntil(SECOND);

    for (int number = 1; number <= 2; number++) {
      Register.Builder register =
          Register.newBuilder()
              .setInfo(WorkerInfo.newBuilder().setId("w").setIncarnation(number).setPort(number))
              .setNonce(ByteString.copyFromUtf8(coordinator.takeSnapshot().getClusterName()));
      coordinator.onWorkerMessage(number, WorkerMessage.newBuilder().setRegister(register).build());
    }
    runEventsUntil(2 * SECOND);

    assertThat(cluster.members).containsExactly(1L);
  }

  private void runEventsUntil(long time) {
    while (cluster.queue.getTime() < time) {
      cluster.queue.runNextEvent();
    }
  }
}
