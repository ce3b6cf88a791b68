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

  private enum State {
    IDLE,
    BUSY,
    CLOSED
  }

  private final JobChannel channel;
  private final ShardExecutor executor;
  private final LogWriter logWriter;
  private final long number;
  private final Runnable onIdle;
  private long busyNanos;
  private State state = State.IDLE;

  /** {@code onIdle} runs after each step, and may start the next. */
  EpochSteps(
      JobChannel channel,
      ShardExecutor executor,
      LogWriter logWriter,
      long number,
      Runnable onIdle) {
    this.channel = channel;
    this.executor = executor;
    this.logWriter = logWriter;
    this.number = number;
    this.onIdle = onIdle;
  }

  boolean canStartStep() {
    return state == State.IDLE;
  }

  /** Lets no step start before the caller's next {@link #runStep} has succeeded. */
  void markBusy() {
    transitionTo(State.BUSY);
  }

  boolean isClosed() {
    return state == State.CLOSED;
  }

  void markClosed() {
    transitionTo(State.CLOSED);
  }

  /** Returns the total duration of the finished steps. */
  long getBusyNanos() {
    return busyNanos;
  }

  /** Runs {@code action} at {@code endMillis}, and lets no step start before. */
  void delayAction(long endMillis, Runnable action) {
    long remainingMillis = endMillis - channel.getScheduler().getMonotonicMillis();
    if (remainingMillis > 0) {
      transitionTo(State.BUSY);
      channel
          .getScheduler()
          .scheduleCallback(
              remainingMillis,
              () -> {
                delayAction(endMillis, action);
                onIdle.run();
              });
    } else {
      transitionTo(State.IDLE);
      action.run();
    }
  }

  /** Runs {@code work} on the shards, with retries. No other step starts until it has succeeded. */
  <T> void runStep(Callable<T> work, Consumer<T> onSuccess) {
    transitionTo(State.BUSY);
    runAttempt(work, onSuccess, 1);
  }

  /** {@code CLOSED} is terminal. */
  private void transitionTo(State next) {
    if (state != State.CLOSED) {
      state = next;
    }
  }

  private <T> void runAttempt(Callable<T> work, Consumer<T> onSuccess, int attemptCount) {
    long startNanos = channel.getScheduler().getMonotonicNanos();
    executor.runStep(
        work,
        result -> {
          busyNanos += channel.getScheduler().getMonotonicNanos() - startNanos;
          transitionTo(State.IDLE);
          onSuccess.accept(result);
          onIdle.run();
        },
        throwable ->
            scheduleRetry(
                throwable,
                /* isStep= */ true,
                attemptCount,
                () -> {
                  if (!isClosed()) {
                    runAttempt(work, onSuccess, attemptCount + 1);
                  }
                }));
  }

  /** Reports a failure where the coordinator must know, and returns whether a retry follows. */
  boolean scheduleRetry(Throwable throwable, int attemptCount, Runnable retry) {
    return scheduleRetry(throwable, /* isStep= */ false, attemptCount, retry);
  }

  /** No superstep runs while a step is being retried, even if that step writes a checkpoint. */
  private boolean scheduleRetry(
      Throwable throwable, boolean isStep, int attemptCount, Runnable retry) {
    if (isClosed()) {
      return false;
    }
    Failure failure = Failures.classifyFailure(throwable);
    LOGGER.warn("{} epoch={} {}", channel.getLogPrefix(), number, failure.getMessage());
    boolean shouldRetry = Failures.shouldRetry(failure, attemptCount);
    if (!shouldRetry || failure.getKind() == Failure.Kind.STORAGE_UNAVAILABLE) {
      sendMessage(
          WorkerMessage.newBuilder()
              .setFailure(isStep ? failure.toBuilder().setBlocksSuperstep(true).build() : failure));
    }
    if (shouldRetry) {
      channel
          .getScheduler()
          .scheduleCallback(
              Failures.RETRY_BACKOFF.getJitteredDelay(attemptCount, channel.getIncarnation()),
              retry);
    }
    return shouldRetry;
  }

  Progress.Builder createProgress(List<ShardReport> reports) {
    return Progress.newBuilder().addAllReports(reports).setLogPressure(logWriter.getPressure());
  }

  void sendMessage(WorkerMessage.Builder message) {
    if (!isClosed()) {
      channel.sendMessage(message.setEpoch(number));
    }
  }
}
