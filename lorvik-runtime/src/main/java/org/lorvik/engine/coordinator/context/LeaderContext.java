package org.lorvik.engine.coordinator.context;

import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.lorvik.engine.coordinator.metadata.MetadataVersion;
import org.lorvik.engine.coordinator.metadata.ReplicatedJob;
import org.lorvik.engine.job.Failures;
import org.lorvik.engine.job.JobLocations;
import org.lorvik.engine.job.OutputClaim;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.CoordinatorMessage;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.protocol.CoordinatorNetwork;
import org.lorvik.engine.protocol.MessageLimit;
import org.lorvik.engine.protocol.Scheduler;
import org.lorvik.storage.Storage;

/**
 * One leadership's access to the clock, the executors, the network and storage. Each callback is
 * followed by {@code onChange}, and none runs once the leadership has ended.
 */
public final class LeaderContext {
  // About 30 s, in which a shortage of threads or native memory on this host can end.
  private static final int MAX_UNEXPECTED_FAILURE_COUNT = 22;

  private final CoordinatorConfig config;
  private final Scheduler scheduler;
  private final CoordinatorNetwork network;
  private final Storage storage;
  private final LeaderStalls stalls;
  private final long term;

  private final Supplier<String> instanceId;
  private final Runnable onChange;
  private boolean isActive = true;
  private boolean isComputing;
  private BiConsumer<Long, String> onSizeError = (_, _) -> {};

  public LeaderContext(
      CoordinatorConfig config,
      Supplier<String> instanceId,
      Scheduler scheduler,
      CoordinatorNetwork network,
      Storage storage,
      long term,
      Runnable onChange) {
    this.config = config;
    this.instanceId = instanceId;
    this.scheduler = scheduler;
    this.network = network;
    this.storage = storage;
    this.stalls = new LeaderStalls(network::listPendingCalls);
    this.term = term;

    this.onChange = onChange;
  }

  /** The leader's work is idempotent, so it is repeated after an unknown exception too. */
  public static boolean shouldRetry(Failure failure, int attemptCount) {
    return Failures.shouldRetry(failure, attemptCount)
        || (failure.getIsUnexpected() && attemptCount < MAX_UNEXPECTED_FAILURE_COUNT);
  }

  public void endLeadership() {
    isActive = false;
  }

  public CoordinatorConfig getConfig() {
    return config;
  }

  public Storage getStorage() {
    return storage;
  }

  public LeaderStalls getStalls() {
    return stalls;
  }

  public long getTerm() {
    return term;
  }

  /** Returns the scheduler whose callbacks also run after the leadership has ended. */
  public Scheduler getUnguardedScheduler() {
    return scheduler;
  }

  public long nextRandomLong() {
    return scheduler.nextRandomLong();
  }

  public long getWallClockMillis() {
    return scheduler.getWallClockMillis();
  }

  public long getNowNanos() {
    return scheduler.getMonotonicNanos();
  }

  public long getNowMillis() {
    return scheduler.getMonotonicMillis();
  }

  public String getClusterDirectory() {
    return config.storageLocation() + "/" + instanceId.get();
  }

  public JobLocations getJobLocations(ReplicatedJob job) {
    String output = job.getSpec().getOutputLocation();
    JobLocations locations = JobLocations.forJob(getClusterDirectory(), job.getId(), output);
    return job.hasClaim()
        ? new JobLocations(
            locations.jobDirectory(), output + "/" + job.getClaim().getDirectoryName())
        : locations;
  }

  public OutputClaim getOutputClaim(ReplicatedJob job) {
    String storageLocation =
        job.getClaim().getStorageLocationsList().stream()
            .findFirst()
            .orElse(config.storageLocation());
    return new OutputClaim(
        storage,
        job.getSpec().getRun().getInput().getLocation(),
        job.getSpec().getOutputLocation(),
        instanceId.get(),
        job.getMetadataVersion().namesStorageInClaims() ? storageLocation : "",
        job.getId());
  }

  /** {@code handler} receives the job number and the description of an oversized message. */
  public void setSizeErrorHandler(BiConsumer<Long, String> handler) {
    onSizeError = handler;
  }

  public void sendToWorker(long connectionId, CoordinatorMessage message) {
    if (message.getSerializedSize() <= MessageLimit.MAX_BYTES) {
      network.sendToWorker(connectionId, message);
    } else {
      String reason =
          MessageLimit.describeExcess(
              "the leader", message.getTypeCase(), message.getSerializedSize());
      scheduleCallback(0, () -> onSizeError.accept(message.getJobNumber(), reason));
    }
  }

  public void proposeCommand(Command.Builder command, Runnable onApplied) {
    command.setMetadataVersion(MetadataVersion.CURRENT.getNumber());
    network.proposeCommand(
        command.setTimeMs(scheduler.getWallClockMillis()).build(), guardCallback(onApplied));
  }

  public void scheduleCallback(long delayMillis, Runnable callback) {
    scheduler.scheduleCallback(delayMillis, guardCallback(callback));
  }

  public <T> void submitWork(
      Scheduler.ExecutorKind executorKind,
      Callable<T> work,
      Consumer<T> onSuccess,
      Consumer<Throwable> onFailure) {
    scheduler.submitWork(
        executorKind,
        work,
        result -> guardCallback(() -> onSuccess.accept(result)).run(),
        throwable -> guardCallback(() -> onFailure.accept(throwable)).run());
  }

  /** Runs {@code work} at once: on the compute thread, which responds sooner, if that is idle. */
  public <T> void submitComputeWork(
      Callable<T> work, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
    if (isComputing) {
      submitWork(Scheduler.ExecutorKind.CONCURRENT, work, onSuccess, onFailure);
      return;
    }
    isComputing = true;
    submitWork(
        Scheduler.ExecutorKind.COMPUTE,
        work,
        result -> {
          isComputing = false;
          onSuccess.accept(result);
        },
        throwable -> {
          isComputing = false;
          onFailure.accept(throwable);
        });
  }

  /**
   * Runs storage work in the background and retries it as {@link #shouldRetry} says.
   *
   * @param onFailure told of each failure and of whether a retry would follow. It returns whether
   *     to go on.
   */
  public <T> void runWithRetries(
      Callable<T> work, Consumer<T> onSuccess, BiPredicate<Failure, Boolean> onFailure) {
    runAttempt(work, onSuccess, onFailure, 1);
  }

  /** Deletes files in the background. What a failure leaves is deleted with the job's directory. */
  public void runCleanup(Callable<?> work) {
    runWithRetries(work, _ -> {}, (_, _) -> false);
  }

  public Runnable guardCallback(Runnable callback) {
    return () -> {
      if (isActive) {
        callback.run();
        onChange.run();
      }
    };
  }

  private <T> void runAttempt(
      Callable<T> work,
      Consumer<T> onSuccess,
      BiPredicate<Failure, Boolean> onFailure,
      int attemptCount) {
    Consumer<Throwable> retry =
        throwable -> {
          Failure failure = Failures.classifyFailure(throwable);
          boolean shouldRetry = shouldRetry(failure, attemptCount);
          if (onFailure.test(failure, shouldRetry) && shouldRetry) {
            scheduleCallback(
                Failures.RETRY_BACKOFF.getDelay(attemptCount),
                () -> runAttempt(work, onSuccess, onFailure, attemptCount + 1));
          }
        };
    submitWork(Scheduler.ExecutorKind.CONCURRENT, work, onSuccess, retry);
  }
}
