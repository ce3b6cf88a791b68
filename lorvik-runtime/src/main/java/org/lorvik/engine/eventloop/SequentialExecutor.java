package org.lorvik.engine.eventloop;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs tasks one at a time in submission order, on the thread that submits while none is running.
 * That saves waking a thread for each event (journal/superstep-fixed-cost.md). Tasks must not
 * throw.
 */
final class SequentialExecutor implements Executor {
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger unfinishedCount = new AtomicInteger();

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (unfinishedCount.getAndIncrement() == 0) {
      do {
        tasks.remove().run();
      } while (unfinishedCount.decrementAndGet() > 0);
    }
  }
}
