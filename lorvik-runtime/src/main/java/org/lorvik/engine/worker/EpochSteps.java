package org.lorvik.engine.worker;

import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.lorvik.engine.job.Failures;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.proto.Progress;
import org.lorvik.engine.proto.ShardReport;
import org.lorvik.engine.proto.WorkerMessage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one epoch's operations on the shards, and sends its reports until it has ended. */
final class EpochSteps {
  private static final Logger LOGGER = LoggerFactory.getLogger(EpochSteps.class);

  private final WorkerJob job;
  private final long number;
  private final Runnable onIdle;
  private long busyNanos;
  private boolean isBusy;
  private boolean isClosed;

  /** {@code onIdle} runs after each step, and may start the next. */
  EpochSteps(WorkerJob job, long number, Runnable onIdle) {
    this.job = job;
    this.number = number;
    this.onIdle = onIdle;
  }

  boolean canStartStep() {
    return !isBusy && !isClosed;
  }

  /** Lets no step start before the caller's next {@link #runStep} has succeeded. */
  void markBusy() {
    isBusy = true;
  }

  boolean isClosed() {
    return isClosed;
  }

  void markClosed() {
    isClosed = true;
  }

  /** Returns the total duration of the finished steps. */
  long getBusyNanos() {
    return busyNanos;
  }

  /** Runs {@code action} at {@code endMillis}, and lets no step start before. */
  void delayAction(long endMillis, Runnable action) {
    long remainingMillis = endMillis - job.channel.scheduler.getMonotonicMillis();
    isBusy = remainingMillis > 0;
    if (isBusy) {
      job.channel.scheduler.scheduleCallback(
          remainingMillis,
          () -> {
            delayAction(endMillis, action);
            onIdle.run();
          });
    } else {
      action.run();
    }
  }

  /** Runs {@code work} on the shards, with retries. No other step starts until it has succeeded. */
  <T> void runStep(Callable<T> work, Consumer<T> onSuccess) {
    isBusy = true;
    runAttempt(work, onSuccess, 1);
  }

  private <T> void runAttempt(Callable<T> work, Consumer<T> onSuccess, int attemptCount) {
    long startNanos = job.channel.scheduler.getMonotonicNanos();
    job.runStep(
        work,
        result -> {
          busyNanos += job.channel.scheduler.getMonotonicNanos() - startNanos;
          isBusy = false;
          onSuccess.accept(result);
          onIdle.run();
        },
        throwable ->
            scheduleRetry(
                throwable,
                attemptCount,
                () -> {
                  if (!isClosed) {
                    runAttempt(work, onSuccess, attemptCount + 1);
                  }
                }));
  }

  /** Reports a failure where the coordinator must know, and returns whether a retry follows. */
  boolean scheduleRetry(Throwable throwable, int attemptCount, Runnable retry) {
    if (isClosed) {
      return false;
    }
    Failure failure = Failures.classifyFailure(throwable);
    LOGGER.warn("{} epoch={} {}", job.channel.logPrefix, number, failure.getMessage());
    boolean shouldRetry = Failures.shouldRetry(failure, attemptCount);
    if (!shouldRetry || failure.getKind() == Failure.Kind.STORAGE_UNAVAILABLE) {
      sendMessage(WorkerMessage.newBuilder().setFailure(failure));
    }
    if (shouldRetry) {
      job.channel.scheduler.scheduleCallback(
          Failures.getRetryDelayMillis(attemptCount, job.channel.incarnation), retry);
    }
    return shouldRetry;
  }

  Progress.Builder createProgress(List<ShardReport> reports) {
    return Progress.newBuilder().addAllReports(reports).setLogPressure(job.logWriter.getPressure());
  }

  void sendMessage(WorkerMessage.Builder message) {
    if (!isClosed) {
      job.channel.sendMessage(message.setEpoch(number));
    }
  }
}
