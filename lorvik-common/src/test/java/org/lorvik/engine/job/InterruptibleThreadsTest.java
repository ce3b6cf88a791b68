package org.lorvik.engine.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class InterruptibleThreadsTest {
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void blockedInterruptDelaysNoCallerAndReachesNoLaterWork() throws Exception {
    InterruptibleThreads threads = new InterruptibleThreads();
    CountDownLatch threadAdded = new CountDownLatch(1);
    CountDownLatch interruptStarted = new CountDownLatch(1);
    Semaphore callEnds = new Semaphore(0);
    AtomicInteger interruptCount = new AtomicInteger();
    FutureTask<Boolean> isInterrupted =
        new FutureTask<>(
            () -> {
              threads.addCurrentThread();
              threadAdded.countDown();
              callEnds.acquireUninterruptibly();
              threads.removeCurrentThread();
              return Thread.interrupted();
            });
    new Thread(isInterrupted) {
      // Blocks like the interrupt of a thread in a file channel's call.
      @Override
      public void interrupt() {
        if (!equals(currentThread())) {
          interruptCount.incrementAndGet();
          interruptStarted.countDown();
          callEnds.acquireUninterruptibly();
        }
        super.interrupt();
      }
    }.start();
    threadAdded.await();

    assertThat(threads.interruptThreads()).isTrue();
    interruptStarted.await();
    assertThat(threads.interruptThreads()).isTrue();
    callEnds.release(2);

    assertThat(isInterrupted.get()).isFalse();
    assertThat(interruptCount).hasValue(1);
    assertThat(threads.interruptThreads()).isFalse();
  }
}
