package org.lorvik.engine.eventloop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.engine.protocol.Scheduler;
import org.lorvik.engine.protocol.Scheduler.ExecutorKind;

@Timeout(60)
class EventThreadTest {
  private static final ThreadLocal<String> LOCAL = new InheritableThreadLocal<>();
  private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
  @AutoClose private final EventThread eventThread = new EventThread(3, events::add);

  @ParameterizedTest
  @EnumSource(names = {"COMPUTE", "LOG"})
  void serialExecutorCompletesInOrderAndNeverBesideAnotherEvent(ExecutorKind executorKind)
      throws Exception {
    Semaphore exclusion = new Semaphore(1);
    Runnable checkExclusion =
        () -> {
          assertThat(exclusion.tryAcquire()).isTrue();
          LockSupport.parkNanos(1);
          exclusion.release();
        };

    for (int index = 0; index < 1000; index++) {
      int value = index;
      eventThread.submitWork(
          executorKind,
          () -> value,
          result -> {
            checkExclusion.run();
            events.add(result);
          },
          events::add);
      eventThread.execute(checkExclusion);
      eventThread.executeOnCaller(checkExclusion);
    }

    for (int index = 0; index < 1000; index++) {
      assertThat(events.take()).isEqualTo(index);
    }
  }

  @Test
  void nestedEventRunsAfterTheCurrentOne() {
    eventThread.executeOnCaller(
        () -> {
          eventThread.executeOnCaller(() -> events.add("inner"));
          events.add("outer");
        });

    assertThat(events).containsExactly("outer", "inner");
  }

  @Test
  void concurrentExecutorOverlapsOperations() throws Exception {
    CyclicBarrier barrier = new CyclicBarrier(3);
    for (int index = 0; index < 3; index++) {
      eventThread.submitWork(ExecutorKind.CONCURRENT, barrier::await, events::add, events::add);
    }
    assertThat(new Object[] {events.take(), events.take(), events.take()})
        .containsExactlyInAnyOrder(0, 1, 2);
  }

  @Test
  void routesWorkFailureToCallbackAndCallbackFailureToHandler() throws Exception {
    Error workFailure = new StackOverflowError();
    eventThread.submitWork(
        ExecutorKind.COMPUTE,
        () -> {
          throw workFailure;
        },
        events::add,
        failure -> {
          throw new IllegalStateException(failure);
        });
    assertThat((Throwable) events.take())
        .isInstanceOf(IllegalStateException.class)
        .hasCause(workFailure);
  }

  @Test
  void replacedComputeThreadHasNoThreadLocalValues() {
    CompletableFuture<Boolean> hasValue = new CompletableFuture<>();
    try (EventThread scheduler = new EventThread(1, hasValue::completeExceptionally)) {
      scheduler.submitWork(
          ExecutorKind.COMPUTE,
          () -> {
            LOCAL.set("value");
            return true;
          },
          _ -> {},
          hasValue::completeExceptionally);
      scheduler.replaceComputeThread();
      scheduler.submitWork(
          ExecutorKind.COMPUTE,
          () -> LOCAL.get() != null,
          hasValue::complete,
          hasValue::completeExceptionally);

      assertThat(hasValue.join()).isFalse();
    }
  }

  @Test
  void computeWorkKeepsItsOrderAcrossThreadReplacements() throws InterruptedException {
    for (int index = 0; index < 300; index++) {
      int value = index;
      eventThread.submitWork(ExecutorKind.COMPUTE, () -> events.add(value), _ -> {}, events::add);
      eventThread.replaceComputeThread();
      LockSupport.parkNanos(1);
    }

    for (int index = 0; index < 300; index++) {
      assertThat(events.take()).isEqualTo(index);
    }
  }

  @Test
  void isolatedOwnerBlocksOnlyItsOwnWork() throws InterruptedException {
    CompletableFuture<Integer> result = new CompletableFuture<>();
    eventThread.submitComputeWork(
        "blocked", () -> events.add(0) && events.add(result.join()), _ -> {}, events::add);
    eventThread.submitComputeWork("blocked", () -> events.add(4), _ -> {}, events::add);
    eventThread.submitComputeWork("next", () -> events.add(1), _ -> {}, events::add);
    assertThat(events.take()).isEqualTo(0);

    assertThat(eventThread.isolateComputeWork("next")).isFalse();
    assertThat(eventThread.isolateComputeWork("blocked")).isTrue();
    eventThread.submitComputeWork("blocked", () -> events.add(5), _ -> {}, events::add);
    eventThread.submitComputeWork(
        "next", () -> events.add(2), _ -> result.complete(3), events::add);

    for (int index = 1; index <= 5; index++) {
      assertThat(events.take()).isEqualTo(index);
    }
  }

  @Test
  void ownerCanBeIsolatedAgainAfterItsIsolationHasEnded() throws InterruptedException {
    for (int round = 0; round < 2; round++) {
      CompletableFuture<Integer> result = new CompletableFuture<>();
      eventThread.submitComputeWork(
          "blocked",
          () -> {
            events.add(0);
            return result.join();
          },
          events::add,
          events::add);
      eventThread.submitComputeWork("next", () -> result.complete(1), _ -> {}, events::add);
      assertThat(events.take()).isEqualTo(0);

      assertThat(eventThread.isolateComputeWork("blocked")).isTrue();
      assertThat(events.take()).isEqualTo(1);
      eventThread.endIsolation("blocked");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void blockedWorkDelaysNoOtherWork(boolean isUnlimited) throws InterruptedException {
    int blockedCount = 40;
    CompletableFuture<Integer> result = new CompletableFuture<>();
    try (EventThread thread =
        new EventThread(isUnlimited ? EventThread.UNLIMITED_THREAD_COUNT : 2)) {
      for (int index = 0; index < blockedCount; index++) {
        thread.submitWork(Scheduler.ExecutorKind.CONCURRENT, result::get, _ -> {}, events::add);
      }
      thread.submitWork(
          Scheduler.ExecutorKind.CONCURRENT, () -> result.complete(0), events::add, events::add);
      if (!isUnlimited) {
        thread.setBlockedThreadCount(blockedCount);
      }

      assertThat(events.poll(30, TimeUnit.SECONDS)).isEqualTo(true);
    }
  }
}
