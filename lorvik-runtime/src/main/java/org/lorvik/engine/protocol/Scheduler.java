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

  /** Runs later compute work on a new thread, which frees the old one's thread-local values. */
  default void replaceComputeThread() {}
}
