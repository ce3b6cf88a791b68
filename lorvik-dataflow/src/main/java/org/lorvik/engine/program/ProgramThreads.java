package org.lorvik.engine.program;

import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** The engine's threads that are running the code of one jar. Thread-safe. */
final class ProgramThreads {
  private final Map<Thread, Boolean> threads = new ConcurrentHashMap<>();
  private volatile boolean isAborted;

  void addCurrentThread() {
    threads.put(Thread.currentThread(), true);
    if (isAborted) {
      Thread.currentThread().interrupt();
    }
  }

  /** Clears the interrupt of {@link #interruptThreads}, which would close the engine's channels. */
  void removeCurrentThread() {
    threads.remove(Thread.currentThread());
    if (isAborted) {
      Thread.interrupted();
    }
  }

  /** Also interrupts the threads that are added later. Returns whether there is a thread. */
  boolean interruptThreads() {
    isAborted = true;
    for (Thread thread : threads.keySet()) {
      // Atomic with the thread's removal.
      threads.computeIfPresent(
          thread,
          (_, value) -> {
            thread.interrupt();
            return value;
          });
    }
    return !threads.isEmpty();
  }

  /** Returns the innermost frame of the jar on one thread's stack. */
  Optional<String> findRunningCall() {
    return threads.keySet().stream()
        .flatMap(thread -> Arrays.stream(thread.getStackTrace()))
        .filter(frame -> frame.getClassLoaderName() == null && frame.getModuleName() == null)
        .map(StackTraceElement::toString)
        .findFirst();
  }
}
