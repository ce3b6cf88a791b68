package org.lorvik.engine.preparation.sort;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.storage.Storage;

/** The resources of the task that sorts records or reads runs. */
public interface SortContext {
  Storage getStorage();

  BufferManager getBufferManager();

  /** Returns a location that no other run uses. */
  String createRunLocation();

  /** Returns this task's index in its stage. */
  int getTaskIndex();

  /** Returns the number of tasks in this task's stage. */
  int getTaskCount();

  /** Returns {@code memoryShare} sixteenths of the task's memory. */
  long getMemoryBytes(int memoryShare);

  /** Returns the useful number of concurrent reads of runs, which is 1 unless they are remote. */
  int getRequestConcurrency();

  /** Throws CancellationException if the task was cancelled. */
  void checkCancellation();

  /**
   * Runs a loop whose iterations mostly wait for storage. Concurrent ones start in random order, so
   * that the tasks do not all read from one machine first.
   */
  default void runRequests(int count, ParallelExecutor.LoopBody body) {
    try (ParallelExecutor executor = ParallelExecutor.create(getRequestConcurrency())) {
      List<Integer> order = new ArrayList<>(IntStream.range(0, count).boxed().toList());
      if (getRequestConcurrency() > 1) {
        Collections.shuffle(order);
      }
      executor.runLoop(count, (thread, position) -> body.runIteration(thread, order.get(position)));
    }
  }
}
