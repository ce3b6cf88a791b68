package org.lorvik.engine.worker;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Runs at most one task of a job per thread, since each may use that thread's share of the memory.
 * The leader does not know of tasks from an earlier connection or incarnation that have yet to
 * stop.
 */
final class TaskSlots {
  private final Queue<Runnable> waitingStarts = new ArrayDeque<>();
  private int freeSlotCount;

  TaskSlots(int threadCount) {
    this.freeSlotCount = threadCount;
  }

  /** Runs {@code start} once a slot is free. Its task must end with {@link #releaseSlot}. */
  void acquireSlot(Runnable start) {
    if (freeSlotCount > 0) {
      freeSlotCount--;
      start.run();
    } else {
      waitingStarts.add(start);
    }
  }

  void releaseSlot() {
    Runnable start = waitingStarts.poll();
    if (start == null) {
      freeSlotCount++;
    } else {
      start.run();
    }
  }
}
