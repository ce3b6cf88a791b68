package org.lorvik.engine.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.coordinator.context.ActiveJob;
import org.lorvik.engine.coordinator.context.CoordinatorConfig;
import org.lorvik.engine.coordinator.context.LeaderContext;
import org.lorvik.engine.coordinator.context.Timeouts;
import org.lorvik.engine.coordinator.failover.FailureHandler;
import org.lorvik.engine.coordinator.metadata.ClusterState;
import org.lorvik.engine.coordinator.metadata.JobError;
import org.lorvik.engine.coordinator.metadata.ReplicatedJob;
import org.lorvik.engine.job.Failures;
import org.lorvik.engine.job.NonceGuard;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.protocol.Scheduler;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.Storage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates a new cluster's directory in storage, and commits its name as the instance id. */
final class ClusterInitializer {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterInitializer.class);

  private final LeaderContext context;
  private final ClusterState cluster;
  private final FailureHandler failures;
  private boolean isFinishProposed;

  ClusterInitializer(LeaderContext context, ClusterState cluster, FailureHandler failures) {
    this.context = context;
    this.cluster = cluster;
    this.failures = failures;
  }

  /** Does nothing if the cluster has an instance id. */
  void initializeCluster(Runnable onApplied) {
    if (cluster.getInstanceId().isEmpty()) {
      startAttempt("cluster-" + Long.toHexString(context.nextRandomLong()), onApplied);
    }
  }

  /**
   * Ends a cancelled or failed job of a cluster without an instance id, which has no driver and no
   * files.
   */
  void finishDecidedJob() {
    ReplicatedJob job = findActiveJob();
    if (cluster.getInstanceId().isEmpty() && job != null && job.hasOutcome() && !isFinishProposed) {
      isFinishProposed = true;
      new ActiveJob(context, job)
          .proposeCommand(
              Command.newBuilder().setFinishJob(job.getOutcome().getFinalState()),
              () -> isFinishProposed = false);
    }
  }

  /** Without an instance id, no scheduler activates a second job. */
  private @Nullable ReplicatedJob findActiveJob() {
    return cluster.getAllocations().listActiveJobs().stream().findFirst().orElse(null);
  }

  private void startAttempt(String newId, Runnable onApplied) {
    context.submitWork(
        Scheduler.ExecutorKind.CONCURRENT,
        () -> createDirectory(context.getStorage(), context.getConfig(), newId),
        instanceId ->
            context.proposeCommand(
                Command.newBuilder().setInitializeCluster(instanceId), onApplied),
        throwable -> {
          handleFailure(Failures.classifyFailure(throwable));
          context.scheduleCallback(
              Timeouts.INITIALIZATION_RETRY_DELAY_MILLIS, () -> startAttempt(newId, onApplied));
        });
  }

  private void handleFailure(Failure failure) {
    LOGGER.error("cannot write to the cluster's storage: {}", failure.getMessage());
    ReplicatedJob job = findActiveJob();
    if (job != null) {
      boolean isDenied = failure.getAccessError() == Failure.AccessError.DENIED_ACCESS;
      failures
          .createJobHandler(new ActiveJob(context, job))
          .handleError(
              isDenied ? JobError.fromFailure(failure) : JobError.fromStorageOutage(failure));
    }
  }

  /**
   * Returns the directory's name: the id that an earlier leader has reserved, or else {@code
   * newId}.
   */
  static String createDirectory(Storage storage, CoordinatorConfig config, String newId)
      throws IOException {
    String reservation = config.reservationDirectory() + "/id";
    String instanceId =
        storage.getStatus(reservation).isEmpty()
            ? ""
            : new String(storage.readFile(reservation), UTF_8);
    if (!instanceId.matches("cluster-[0-9a-f]{1,16}")
        || hasJobFiles(storage, config.storageLocation() + "/" + instanceId)) {
      instanceId = newId;
      storage.deleteUncommittedFiles(config.reservationDirectory());
      storage.writeFile(reservation, instanceId.getBytes(UTF_8));
    }
    String directory = config.storageLocation() + "/" + instanceId;
    storage.deleteUncommittedFiles(directory);
    storage.writeFile(NonceGuard.getNonceLocation(directory), instanceId.getBytes(UTF_8));
    return instanceId;
  }

  /** Such a directory belongs to an instance whose replicated state is lost. */
  private static boolean hasJobFiles(Storage storage, String directory) throws IOException {
    return storage.listDirectory(directory).stream().anyMatch(FileStatus::isDirectory);
  }
}
