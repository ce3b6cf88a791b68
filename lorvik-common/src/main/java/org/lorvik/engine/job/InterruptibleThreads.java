package org.lorvik.engine.job;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The threads that run some work, which can be interrupted without blocking the caller. {@link
 * Thread#interrupt} itself waits until the thread's call of a file channel returns. Thread-safe.
 */
public final class InterruptibleThreads {
  private final Map<Thread, Registration> registrations = new ConcurrentHashMap<>();
  private volatile boolean isAborted;

  private static final class Registration {
    private final Thread thread = Thread.currentThread();
    private final AtomicBoolean isInterruptPending = new AtomicBoolean();
    private boolean isRemoved;

    void startInterrupt() {
      if (isInterruptPending.compareAndSet(false, true)) {
        // A blocked virtual thread would keep its carrier.
        Thread.ofPlatform().daemon().name("interrupter").start(this::interruptThread);
      }
    }

    synchronized void markRemoved() {
      isRemoved = true;
    }

    private synchronized void interruptThread() {
      if (!isRemoved) {
        thread.interrupt();
      }
      isInterruptPending.set(false);
    }
  }

  /** Interrupts the current thread at once if {@link #interruptThreads} has been called. */
  public void addCurrentThread() {
    registrations.computeIfAbsent(Thread.currentThread(), _ -> new Registration());
    if (isAborted) {
      Thread.currentThread().interrupt();
    }
  }

  /** Clears the interrupt of {@link #interruptThreads}, which must not reach the next work. */
  public void removeCurrentThread() {
    Registration registration = registrations.remove(Thread.currentThread());
    if (registration != null) {
      registration.markRemoved();
    }
    if (isAborted) {
      Thread.interrupted();
    }
  }

  /** Also interrupts the threads that are added later. Returns whether there is a thread. */
  public boolean interruptThreads() {
    isAborted = true;
    registrations.values().forEach(Registration::startInterrupt);
    return !registrations.isEmpty();
  }

  public List<Thread> listThreads() {
    return List.copyOf(registrations.keySet());
  }
}
