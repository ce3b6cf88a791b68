package org.lorvik.engine.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.proto.CoordinatorMessage;
import org.lorvik.engine.proto.RunTask;
import org.lorvik.engine.proto.Welcome;
import org.lorvik.engine.proto.WorkerInfo;
import org.lorvik.engine.protocol.IoMonitor;
import org.lorvik.engine.protocol.ProductVersion;
import org.lorvik.engine.protocol.Scheduler;
import org.lorvik.engine.protocol.WorkerNetwork;

class WorkerTest {
  private final List<String> calls = new ArrayList<>();
  private final List<Runnable> timers = new ArrayList<>();
  private final Worker worker =
      new Worker(
          new WorkerConfig(WorkerInfo.newBuilder().setThreadCount(1).build(), 1, null),
          createRecorder(Scheduler.class),
          createRecorder(WorkerNetwork.class),
          new WorkerResources(
              null,
              null,
              null,
              null,
              new IoMonitor(List::of, List.of()),
              null,
              new BufferManager(),
              null,
              () -> calls.add("gc"),
              null,
              null,
              () -> 0));

  @Test
  void collectsGarbageOnceAfterJob() {
    sendHeartbeats();
    worker.onCoordinatorMessage(
        createMessage(1).setJobNumber(1).setRunTask(RunTask.getDefaultInstance()).build());
    sendHeartbeats();
    assertThat(calls).doesNotContain("gc");

    worker.onCoordinatorMessage(createMessage(1).setJobNumber(1).setEndJob(true).build());
    sendHeartbeats();

    assertThat(calls).containsOnlyOnce("gc");
  }

  @Test
  void runsFirstJobOfClusterThatReplacedItsOwn() {
    worker.onCoordinatorMessage(
        createMessage(5)
            .setClusterName("old")
            .setWelcome(Welcome.newBuilder().setLastEndedJobNumber(3))
            .build());
    worker.onCoordinatorMessage(createMessage(1).setClusterName("new").setFenced(true).build());
    worker.onCoordinatorMessage(
        createMessage(1).setClusterName("new").setWelcome(Welcome.getDefaultInstance()).build());
    calls.clear();

    worker.onCoordinatorMessage(
        createMessage(1).setJobNumber(1).setRunTask(RunTask.getDefaultInstance()).build());

    assertThat(calls).containsExactly("submitWork");
  }

  @Test
  void startsNoTaskWhileThatOfEarlierConnectionHasItsThread() {
    var message = createMessage(1).setJobNumber(1).setRunTask(RunTask.getDefaultInstance()).build();
    worker.onCoordinatorMessage(message);
    worker.onCoordinatorConnected();
    worker.onCoordinatorMessage(message);

    assertThat(calls).containsOnlyOnce("submitWork");
  }

  @Test
  void startsTaskWhileThatOfEndedJobIsBlocked() {
    var message = createMessage(1).setRunTask(RunTask.getDefaultInstance());
    worker.onCoordinatorMessage(message.setJobNumber(1).build());
    worker.onCoordinatorMessage(createMessage(1).setJobNumber(1).setEndJob(true).build());
    calls.clear();

    worker.onCoordinatorMessage(message.setJobNumber(2).build());

    assertThat(calls).containsOnlyOnce("submitWork");
  }

  @Test
  void readsNonceOnlyForCoordinatorOfSameVersion() {
    var reply = createMessage(1).setClusterName("cluster").setNonceLocation("file:/nonce");
    calls.clear();

    worker.onCoordinatorMessage(reply.clone().clearVersion().build());
    assertThat(calls).isEmpty();

    worker.onCoordinatorMessage(reply.build());
    assertThat(calls).containsExactly("submitWork");
  }

  private void sendHeartbeats() {
    worker.start();
    for (int index = 0; index < 10; index++) {
      timers.getLast().run();
    }
  }

  private static CoordinatorMessage.Builder createMessage(long term) {
    return CoordinatorMessage.newBuilder().setTerm(term).setVersion(ProductVersion.CURRENT);
  }

  private <T> T createRecorder(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              if (method.getName().equals("scheduleCallback")) {
                timers.add((Runnable) arguments[1]);
              }
              calls.add(method.getName());
              return method.getReturnType() == long.class ? 0L : null;
            }));
  }
}
