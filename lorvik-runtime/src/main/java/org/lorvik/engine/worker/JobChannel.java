package org.lorvik.engine.worker;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.WorkerMessage;
import org.lorvik.engine.protocol.MessageLimit;
import org.lorvik.engine.protocol.Scheduler;
import org.lorvik.engine.protocol.WorkerNetwork;

/** One job's access to the scheduler and the network, which knows when the job's work is over. */
final class JobChannel {
  private final long jobNumber;
  private final long incarnation;
  private final String logPrefix;
  private final Scheduler scheduler;
  private final WorkerNetwork network;
  private volatile boolean isClosed;
  private volatile boolean isActive = true;
  private volatile boolean isIsolated;
  private final Map<Scheduler.ExecutorKind, Integer> pendingWorkCounts =
      new EnumMap<>(Scheduler.ExecutorKind.class);
  private @Nullable Runnable onIdle;
  private volatile boolean hasReportedMemoryShortage;
  private boolean hasInitialPlacement = true;

  JobChannel(
      long jobNumber,
      String workerId,
      long incarnation,
      Scheduler scheduler,
      WorkerNetwork network) {
    this.logPrefix = "job=job-" + jobNumber + " worker=" + workerId;
    this.jobNumber = jobNumber;
    this.incarnation = incarnation;
    this.scheduler = scheduler;
    this.network = network;
  }

  /** Ends the process for a failure of work that cannot fail. */
  static void rethrowFailure(Throwable throwable) {
    throw new IllegalStateException("a background operation failed", throwable);
  }

  long getJobNumber() {
    return jobNumber;
  }

  long getIncarnation() {
    return incarnation;
  }

  String getLogPrefix() {
    return logPrefix;
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  WorkerNetwork getNetwork() {
    return network;
  }

  /** Thread-safe. */
  boolean isClosed() {
    return isClosed;
  }

  /** Returns false while another job has this worker. Thread-safe. */
  boolean isActive() {
    return isActive;
  }

  void setActive(boolean isActive) {
    this.isActive = isActive;
  }

  /** Returns whether the compute work runs concurrently with that of other jobs. Thread-safe. */
  boolean isIsolated() {
    return isIsolated;
  }

  /** Like {@link Scheduler#isolateComputeWork}, until the job has no pending compute work. */
  boolean isolateComputeWork() {
    if (!scheduler.isolateComputeWork(this)) {
      return false;
    }
    isIsolated = true;
    return true;
  }

  boolean hasPendingWork() {
    return !pendingWorkCounts.isEmpty();
  }

  boolean hasReportedMemoryShortage() {
    return hasReportedMemoryShortage;
  }

  /** Thread-safe. */
  void markMemoryShortage() {
    hasReportedMemoryShortage = true;
  }

  /** Sets the placement on which the {@link MessageLimit} of reports depends. */
  void setShards(List<ShardAssignment> shards) {
    hasInitialPlacement = MessageLimit.isInitialPlacement(shards);
  }

  void sendMessage(WorkerMessage.Builder message) {
    if (!isClosed) {

      WorkerMessage built = message.setJobNumber(jobNumber).build();
      if (!MessageLimit.allowsMessage(built, hasInitialPlacement)) {
        built =
            WorkerMessage.newBuilder()
                .setJobNumber(jobNumber)
                .setSizeError(
                    MessageLimit.describeExcess(
                        "a worker", built.getTypeCase(), built.getSerializedSize()))
                .build();
      }
      if (built.getFailure().getKind() == Failure.Kind.MEMORY_LIMIT) {
        markMemoryShortage();
      }
      network.sendToCoordinator(built);
    }
  }

  /** Like {@link Scheduler#submitWork}. The callbacks also run after the job has ended. */
  <T> void submitWork(
      Scheduler.ExecutorKind executorKind,
      Callable<T> work,
      Consumer<T> onSuccess,
      Consumer<Throwable> onFailure) {
    pendingWorkCounts.merge(executorKind, 1, Integer::sum);
    Consumer<T> handleSuccess =
        result -> {
          onSuccess.accept(result);
          finishWork(executorKind);
        };
    Consumer<Throwable> handleFailure =
        throwable -> {
          onFailure.accept(throwable);
          finishWork(executorKind);
        };
    if (executorKind == Scheduler.ExecutorKind.COMPUTE) {
      scheduler.submitComputeWork(this, work, handleSuccess, handleFailure);
    } else {
      scheduler.submitWork(executorKind, work, handleSuccess, handleFailure);
    }
  }

  /** Marks the job as ended. {@code callback} runs when the last work completes, so submit some. */
  void closeChannel(Runnable callback) {
    isClosed = true;
    onIdle = callback;
  }

  /** Describes the pending background work for the job's status. */
  Optional<String> describeWork() {
    return pendingWorkCounts.keySet().stream()
        .findFirst()
        .map(
            kind ->
                switch (kind) {
                  case COMPUTE -> "is loading or computing partitions";
                  case LOG -> "is accessing its log";
                  case CONCURRENT -> "is running a task or a storage transfer";
                });
  }

  private void finishWork(Scheduler.ExecutorKind executorKind) {
    pendingWorkCounts.computeIfPresent(executorKind, (_, count) -> count == 1 ? null : count - 1);
    if (isIsolated && !pendingWorkCounts.containsKey(Scheduler.ExecutorKind.COMPUTE)) {
      isIsolated = false;
      scheduler.endIsolation(this);
    }
    Runnable callback = onIdle;
    if (pendingWorkCounts.isEmpty() && callback != null) {
      onIdle = null;
      callback.run();
    }
  }
}
