package org.lorvik.engine.eventloop;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.security.SecureRandom;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Consumer;
import org.lorvik.engine.protocol.Scheduler;
import org.lorvik.engine.protocol.Scheduler.Lane;
import org.slf4j.LoggerFactory;

/** The real clock and threads of one state machine. Tasks submitted after closing are dropped. */
public final class EventThread implements Scheduler, Executor, AutoCloseable {
  private static final int FAILURE_EXIT_CODE = 70;
  private static final long IDLE_THREAD_SECONDS = 5;
  private static final long CLOSE_TIMEOUT_SECONDS = 5;

  private final SecureRandom random = new SecureRandom();
  private final Consumer<Throwable> failureHandler;
  private final SequentialExecutor events = new SequentialExecutor();
  private final ScheduledThreadPoolExecutor executor =
      new ScheduledThreadPoolExecutor(
          1, createThreadFactory("event"), new ThreadPoolExecutor.DiscardPolicy());
  private final Map<Lane, ThreadPoolExecutor> executorsByLane = new EnumMap<>(Lane.class);

  /** An exception that escapes on the event thread halts the process. */
  public EventThread(int concurrentThreadCount) {
    this(concurrentThreadCount, EventThread::haltProcess);
  }

  /**
   * Creates the threads on demand.
   *
   * @param concurrentThreadCount the number of operations of the concurrent lane that run at once
   * @param failureHandler receives the exceptions that escape on the event thread
   */
  public EventThread(int concurrentThreadCount, Consumer<Throwable> failureHandler) {
    this.failureHandler = failureHandler;
    executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    executorsByLane.put(Lane.COMPUTE, createExecutor("compute", 1));
    executorsByLane.put(Lane.LOG, createExecutor("log", 1));
    executorsByLane.put(Lane.CONCURRENT, createExecutor("background", concurrentThreadCount));
  }

  /** Runs the tasks in submission order, one event at a time, on another thread. Thread-safe. */
  @Override
  public void execute(Runnable task) {
    scheduleCallback(0, task);
  }

  /**
   * Like {@link #execute}, but unless an event is running, the caller becomes the event thread for
   * this task and for those that arrive meanwhile. The task may overtake those of {@link #execute}.
   */
  public void executeOnCaller(Runnable task) {
    if (!executor.isShutdown()) {
      runEvent(task);
    }
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  @Override
  public long getWallClockMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long nextRandomLong() {
    return random.nextLong();
  }

  @Override
  public void scheduleCallback(long delayMillis, Runnable callback) {
    var _ = executor.schedule(() -> runEvent(callback), delayMillis, MILLISECONDS);
  }

  @Override
  public boolean sleepInWork(long millis) {
    try {
      Thread.sleep(millis);
      return true;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  @Override
  public <T> void submitWork(
      Lane lane, Callable<T> work, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
    // Events never block, so a serial lane runs its own completions and saves a thread switch.
    Executor completions = lane == Lane.CONCURRENT ? this : this::executeOnCaller;
    requireNonNull(executorsByLane.get(lane))
        .execute(
            () -> {
              try {
                T result = work.call();
                completions.execute(() -> onSuccess.accept(result));
              } catch (Throwable failure) {
                completions.execute(() -> onFailure.accept(failure));
              }
            });
  }

  /** Runs the callbacks that are due, then interrupts the background work and waits for it. */
  @Override
  public void close() {
    try {
      executor.shutdown();
      executor.awaitTermination(CLOSE_TIMEOUT_SECONDS, SECONDS);
      executorsByLane.values().forEach(ThreadPoolExecutor::shutdownNow);
      for (ThreadPoolExecutor laneExecutor : executorsByLane.values()) {
        laneExecutor.awaitTermination(CLOSE_TIMEOUT_SECONDS, SECONDS);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void runEvent(Runnable event) {
    events.execute(
        () -> {
          try {
            event.run();
          } catch (Throwable failure) {
            failureHandler.accept(failure);
          }
        });
  }

  private static ThreadPoolExecutor createExecutor(String name, int threadCount) {
    ThreadPoolExecutor laneExecutor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            IDLE_THREAD_SECONDS,
            SECONDS,
            new LinkedBlockingQueue<>(),
            createThreadFactory(name),
            new ThreadPoolExecutor.DiscardPolicy());
    laneExecutor.allowCoreThreadTimeOut(true);
    return laneExecutor;
  }

  private static ThreadFactory createThreadFactory(String name) {
    return Thread.ofPlatform().name(name + "-", 0).daemon().factory();
  }

  /** The state may be inconsistent, and the cluster recovers from a crash. */
  private static void haltProcess(Throwable failure) {
    try {
      LoggerFactory.getLogger(EventThread.class).error("halting the process", failure);
    } finally {
      Runtime.getRuntime().halt(FAILURE_EXIT_CODE);
    }
  }
}
