package org.lorvik.engine.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.engine.process.RuntimeFixtures.takeNext;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.lorvik.engine.protocol.Scheduler.Lane;

class EventThreadTest {
  private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
  @AutoClose private final EventThread eventThread = new EventThread(3, events::add);

  @ParameterizedTest
  @EnumSource(names = {"COMPUTE", "LOG"})
  void serialLaneCompletesInOrderOnEventThread(Lane lane) throws Exception {
    eventThread.execute(() -> events.add(Thread.currentThread().getName()));
    Object threadName = takeNext(events);
    for (int index = 0; index < 1000; index++) {
      int value = index;
      eventThread.submitWork(
          lane,
          () -> value,
          result -> events.add(Thread.currentThread().getName() + result),
          events::add);
    }
    for (int index = 0; index < 1000; index++) {
      assertThat(takeNext(events)).isEqualTo("" + threadName + index);
    }
  }

  @Test
  void concurrentLaneOverlapsOperations() throws Exception {
    CyclicBarrier barrier = new CyclicBarrier(3);
    for (int index = 0; index < 3; index++) {
      eventThread.submitWork(Lane.CONCURRENT, barrier::await, events::add, events::add);
    }
    assertThat(new Object[] {takeNext(events), takeNext(events), takeNext(events)})
        .containsExactlyInAnyOrder(0, 1, 2);
  }

  @Test
  void routesWorkFailureToCallbackAndCallbackFailureToHandler() throws Exception {
    Error workFailure = new StackOverflowError();
    eventThread.submitWork(
        Lane.COMPUTE,
        () -> {
          throw workFailure;
        },
        events::add,
        failure -> {
          throw new IllegalStateException(failure);
        });
    assertThat((Throwable) takeNext(events))
        .isInstanceOf(IllegalStateException.class)
        .hasCause(workFailure);
  }
}
