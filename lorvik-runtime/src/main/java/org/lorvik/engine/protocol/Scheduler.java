package org.lorvik.engine.protocol;

import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** The clock and threads of one state machine. Callbacks run later, on its single event thread. */
public interface Scheduler {
  /** Where background work runs. */
  enum ExecutorKind {
    /** One operation at a time, in submission order. */
    COMPUTE,
    /** One operation at a time, in submission order. */
    LOG,
    /** Any number at a time, in any order. */
    CONCURRENT
  }

  long getMonotonicNanos();

  long getWallClockMillis();

  default long getMonotonicMillis() {
    return getMonotonicNanos() / 1_000_000;
  }

  /** Returns a value that no other process or call is expected to return. */
  long nextRandomLong();

  /** Also callable from background work. */
  void scheduleCallback(long delayMillis, Runnable callback);

  /** Blocks the calling background work. Returns false if it was interrupted or cannot block. */
  boolean sleepInWork(long millis);

  /** Runs {@code work}, which returns a non-null value, and then exactly one of the callbacks. */
  <T> void submitWork(
      ExecutorKind executorKind,
      Callable<T> work,
      Consumer<T> onSuccess,
      Consumer<Throwable> onFailure);

  /** Like {@link #submitWork} on the compute executor, for {@link #isolateComputeWork}. */
  default <T> void submitComputeWork(
      Object owner, Callable<T> work, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
    submitWork(ExecutorKind.COMPUTE, work, onSuccess, onFailure);
  }

  /**
   * If the running compute work is that of {@code owner}, leaves the thread to that owner's queued
   * and future work, moves all other work to a new thread, and returns true.
   */
  default boolean isolateComputeWork(Object owner) {
    return false;
  }

  /** Returns {@code owner}, which must have no pending compute work, to the shared thread. */
  default void endIsolation(Object owner) {}

  /** Lets the concurrent executor run as many operations as if {@code count} were not blocked. */
  default void setBlockedThreadCount(int count) {}

  /** Runs later compute work on a new thread, which frees the old one's thread-local values. */
  default void replaceComputeThread() {}
}
