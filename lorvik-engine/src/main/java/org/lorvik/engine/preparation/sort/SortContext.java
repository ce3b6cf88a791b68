package org.lorvik.engine.preparation.sort;

import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.storage.Storage;

/** The resources of the task that sorts records or reads runs. */
public interface SortContext {
  Storage getStorage();

  /** Returns a location that no other run uses. */
  String createRunLocation();

  /** Returns the number of tasks in this task's stage. */
  int getTaskCount();

  /** Returns {@code memoryShare} sixteenths of the task's memory. */
  long getMemoryBytes(int memoryShare);

  /** Returns the useful number of concurrent reads of runs, which is 1 unless they are remote. */
  int getRequestConcurrency();

  /** Throws CancellationException if the task was cancelled. */
  void checkCancellation();

  /** Runs a loop whose iterations mostly wait for storage. */
  default void runRequests(int count, ParallelExecutor.LoopBody body) {
    try (ParallelExecutor executor = ParallelExecutor.create(getRequestConcurrency())) {
      executor.runLoop(count, body);
    }
  }
}
