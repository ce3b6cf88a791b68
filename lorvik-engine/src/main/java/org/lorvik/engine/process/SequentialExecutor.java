package org.lorvik.engine.process;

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
      runQueuedTasks();
    }
  }

  /**
   * Runs only {@code task}, and leaves those that arrive meanwhile to {@code successor}. Returns
   * false instead if another task is unfinished.
   */
  boolean tryRunAlone(Runnable task, Executor successor) {
    if (!unfinishedCount.compareAndSet(0, 1)) {
      return false;
    }
    task.run();
    if (unfinishedCount.decrementAndGet() > 0) {
      successor.execute(this::runQueuedTasks);
    }
    return true;
  }

  private void runQueuedTasks() {
    do {
      tasks.remove().run();
    } while (unfinishedCount.decrementAndGet() > 0);
  }
}
