package org.lorvik.engine.coordinator.commit;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import org.lorvik.engine.coordinator.context.ActiveJob;
import org.lorvik.engine.coordinator.context.LeaderContext;
import org.lorvik.engine.coordinator.context.Timeouts;
import org.lorvik.engine.coordinator.failover.JobFailureHandler;
import org.lorvik.engine.coordinator.metadata.ClusterState;
import org.lorvik.engine.coordinator.metadata.JobError;
import org.lorvik.engine.job.Failures;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.job.NestedLocations;
import org.lorvik.engine.job.OutputClaim;
import org.lorvik.engine.proto.ClaimedOutput;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.ErrorCode;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.protocol.Scheduler;
import org.lorvik.storage.Locations;

/** Claims the active job's output location and commits the claim, before any worker writes. */
public final class OutputClaimer {
  // Simultaneous claimants all withdraw, so each retries after a random delay.
  private static final int MAX_CONFLICT_COUNT = 5;
  private static final int MAX_COMMIT_CHECK_COUNT = 600;
  private static final long COMMIT_CHECK_INTERVAL_MILLIS = 1000;
  private static final long ABSENCE_CHECK_INTERVAL_MILLIS = 1000;

  private final ActiveJob job;
  private final LeaderContext context;
  private final ClusterState cluster;
  private final JobFailureHandler failures;
  private final OutputClaim claim;
  private final OutputPresence presence;
  // Without the server of the cluster's storage, no other job could run either.
  private final boolean hasSeparateServer;
  private String absenceReason = "";
  private String foreignClaimReason = "";
  private boolean isOwnershipCheckStarted;
  private boolean isOwnershipConfirmed;
  private boolean isStarted;
  private boolean isWriting;
  private boolean isChecking;
  private long writeStartMillis;
  private long readStartMillis;
  private int conflictCount;
  private int failureCount;

  private record Attempt(
      boolean isNewDirectory,
      Optional<String> conflict,
      List<String> mountPoints,
      String resolvedOutput,
      String resolvedStorage) {}

  public OutputClaimer(
      ActiveJob job, LeaderContext context, ClusterState cluster, JobFailureHandler failures) {
    this.job = job;
    this.cluster = cluster;
    this.context = context;
    this.failures = failures;
    this.presence = new OutputPresence(context.getStorage(), job.getReplicated());
    this.claim = context.getOutputClaim(job.getReplicated());
    this.hasSeparateServer =
        !Locations.getServer(job.getSpec().getOutputLocation())
            .equals(Locations.getServer(context.getConfig().storageLocation()));
  }

  /**
   * Returns whether the job can proceed: it has its claim, or needs none. A job does not await an
   * overdue write to end, since {@link #scheduleCommitCheck} withdraws a late claim.
   */
  public boolean advanceClaim() {
    if (needsOwnershipCheck()) {
      if (!isOwnershipCheckStarted) {
        isOwnershipCheckStarted = true;
        checkOwnership();
      }
      return false;
    }
    if (needsClaim() && !isStarted) {
      isStarted = true;
      startAttempt();
      scheduleCommitCheck(MAX_COMMIT_CHECK_COUNT);
    }
    boolean isOverdue = isWriting && hasTimedOut(writeStartMillis);
    if (isOverdue && needsClaim() && failureCount == 0) {
      failures.handleError(ErrorCode.OUTPUT_UNAVAILABLE, describeTimeout());
    }
    return !needsClaim() && (!isWriting || isOverdue);
  }

  private boolean hasTimedOut(long startMillis) {
    return context.getNowMillis() - startMillis >= Timeouts.CLAIM_WRITE_TIMEOUT_MILLIS;
  }

  private String describeTimeout() {
    return "storage has not answered the leader's %s of the output %s"
        .formatted(needsClaim() ? "claim" : "check", job.getSpec().getOutputLocation());
  }

  /** A job that no longer writes or publishes needs none, because its cleanup has its own. */
  private boolean needsOwnershipCheck() {
    return !isOwnershipConfirmed
        && mayChangeOutput()
        && !ClaimOwnership.forJob(context, job.getReplicated()).hasSameStorageName();
  }

  private void checkOwnership() {
    ClaimOwnership ownership = ClaimOwnership.forJob(context, job.getReplicated());
    String reason =
        ("the claim %s belongs to a cluster with the storage %s; if that was moved, make its path a"
                + " link to %s; if this cluster is a copy, cancel the job")
            .formatted(
                job.getLocations().stagingDirectory(),
                ownership.claimantLocations().getFirst(),
                ownership.storageLocation());
    context.submitWork(
        Scheduler.ExecutorKind.CONCURRENT,
        ownership::isOwnClaim,
        isOwn -> finishOwnershipCheck(isOwn ? "" : reason),
        throwable ->
            finishOwnershipCheck(reason + "; " + Failures.classifyFailure(throwable).getMessage()));
  }

  private void finishOwnershipCheck(String reason) {
    isOwnershipConfirmed = reason.isEmpty();
    foreignClaimReason = reason;
    if (hasForeignClaim()) {
      failures.handleError(ErrorCode.OUTPUT_UNAVAILABLE, reason);
      context.scheduleCallback(ABSENCE_CHECK_INTERVAL_MILLIS, this::checkOwnership);
    }
  }

  /** Returns whether the job waits because its claim may be that of another cluster. */
  public boolean hasForeignClaim() {
    return !foreignClaimReason.isEmpty() && mayChangeOutput();
  }

  /** Returns why the job waits for its output's file system or for its claim. */
  public Optional<JobError> findAbsenceError() {
    return JobError.fromOptionalMessage(
        ErrorCode.OUTPUT_UNAVAILABLE, hasForeignClaim() ? foreignClaimReason : describeAbsence());
  }

  /** A request to a hung server fails only after minutes, and is no overdue call meanwhile. */
  private String describeAbsence() {
    boolean isOverdue =
        needsClaim()
            ? isWriting && hasTimedOut(writeStartMillis)
            : isChecking && hasTimedOut(readStartMillis);
    return absenceReason.isEmpty() && hasSeparateServer && isOverdue
        ? describeTimeout()
        : absenceReason;
  }

  /** Fails the job if its claim was deleted, which a worker cannot tell from an outage. */
  public void checkClaim() {
    if (!isChecking && job.getReplicated().hasClaim()) {
      isChecking = true;
      readClaim();
    }
  }

  private void readClaim() {
    readStartMillis = context.getNowMillis();
    String directory = job.getLocations().stagingDirectory();
    context.submitWork(
        Scheduler.ExecutorKind.CONCURRENT,
        () -> {
          presence.checkClaim(directory);
          return Failure.getDefaultInstance();
        },
        this::finishCheck,
        throwable -> {
          Failure failure = Failures.classifyFailure(throwable);
          if (throwable instanceof JobFailedException) {
            failures.handleError(ErrorCode.OUTPUT_CLAIM_FAILED, failure.getMessage());
          }
          finishCheck(failure);
        });
  }

  private void finishCheck(Failure failure) {
    updateAbsenceReason(failure);
    // A job that has yielded its workers gets no further reports from them.
    isChecking = !absenceReason.isEmpty() && !job.isOutcomeProposed();
    if (isChecking) {
      context.scheduleCallback(ABSENCE_CHECK_INTERVAL_MILLIS, this::readClaim);
    }
  }

  private void updateAbsenceReason(Failure failure) {
    // Without the cluster's storage, no other job could run either.
    boolean isAbsent =
        (failure.getAccessError() == Failure.AccessError.ABSENT_STORAGE
                || failure.getAccessError() == Failure.AccessError.FILE_SYSTEM_FAULT)
            && !Locations.isWithin(failure.getLocations(0), context.getClusterDirectory());
    // A missing bucket refuses every request.
    boolean isRefused = job.getReplicated().hasClaim() && Failures.isRefusal(failure);
    // A network error has its location only in its message.
    boolean isUnreachable =
        hasSeparateServer
            && failure.getKind() == Failure.Kind.STORAGE_UNAVAILABLE
            && failure.getAccessError() == Failure.AccessError.NO_ACCESS_ERROR
            && failure.getMessage().contains(job.getSpec().getOutputLocation());
    absenceReason =
        isAbsent || isRefused || isUnreachable
            ? "storage is unavailable: " + failure.getMessage()
            : "";
  }

  /** Only release 0.1.0 decides that a job completes before it has a claim. */
  private boolean needsClaim() {
    return !job.getReplicated().hasClaim() && mayChangeOutput();
  }

  private boolean mayChangeOutput() {
    return !job.getReplicated().hasPublicationResult()
        && (!job.getReplicated().hasOutcome()
            || job.getReplicated().getOutcome().getFinalState().getState() == JobState.COMPLETED);
  }

  private void startAttempt() {
    if (!needsClaim()) {
      return;
    }
    isWriting = true;
    writeStartMillis = context.getNowMillis();
    Set<String> publishedNames =
        job.getReplicated().hasOutcome()
            ? OutputPublisher.listFileNames(job.getReplicated().getOutcome().getOutput())
            : Set.of();
    JobSpec spec = job.getSpec();
    String output = spec.getOutputLocation();
    // Only a job of release 0.1.0 reads its input before it has a claim.
    boolean hasReadInput = job.getReplicated().hasGraph() || job.getReplicated().hasOutcome();
    boolean hasStarted = hasReadInput || job.getReplicated().hasStage();
    OutcomeFile outcomeFile = new OutcomeFile(context, job.getReplicated());
    OutputAccess access =
        new OutputAccess(context.getStorage(), output, job.getLocations().jobDirectory());
    // The conflict may be the claim of an ended job whose cleanup met an outage.
    Callable<Boolean> cleanup =
        conflictCount == 0
            ? () -> true
            : StorageSweeper.prepareOutputCleanup(context, cluster, output);
    context
        .getUnguardedScheduler()
        .submitWork(
            Scheduler.ExecutorKind.CONCURRENT,
            () -> {
              // A consumer may have moved the output of a job that a restored log still queues.
              outcomeFile.checkAbsent();
              cleanup.call();
              boolean isNewDirectory =
                  access.retryOperation(() -> context.getStorage().getStatus(output).isEmpty());
              presence.checkUnclaimedOutput(hasStarted);
              if (!hasReadInput) {
                NestedLocations.checkOutput(
                    context.getStorage(), spec, context.getConfig().storageLocation());
              }
              return new Attempt(
                  isNewDirectory,
                  access.retryOperation(
                      () -> claim.acquireClaim(context.getTerm(), publishedNames)),
                  context.getStorage().listMountPoints(context.getStorage().followLinks(output)),
                  context.getStorage().resolveLocation(output),
                  context.getStorage().resolveLocation(context.getConfig().storageLocation()));
            },
            attempt -> finishWrite(() -> finishAttempt(attempt)),
            throwable -> finishWrite(() -> handleFailure(Failures.classifyFailure(throwable))));
  }

  private void finishWrite(Runnable leaderCallback) {
    isWriting = false;
    context.guardCallback(leaderCallback).run();
  }

  private void handleFailure(Failure failure) {
    updateAbsenceReason(failure);
    JobError pause = JobError.fromStorageOutage(failure);
    JobError error = new JobError(ErrorCode.OUTPUT_CLAIM_FAILED, failure.getMessage());
    if (failure.getLocationsList().stream().anyMatch(this::overlapsOutput)) {
      pause = new JobError(ErrorCode.OUTPUT_UNAVAILABLE, pause.message());
    } else if (Failures.isRefusal(failure)) {
      // The check for overlapping locations reads the input.
      error = JobError.fromFailure(failure);
    }
    if (needsClaim()
        && !failures.handleLeaderFailure(failure, ++failureCount, pause, this::startAttempt)) {
      failJob(error);
    }
  }

  private boolean overlapsOutput(String location) {
    String output = job.getSpec().getOutputLocation();
    return Locations.isWithin(location, output) || Locations.isWithin(output, location);
  }

  private void finishAttempt(Attempt attempt) {
    absenceReason = "";
    if (attempt.conflict().isEmpty()) {
      ClaimedOutput.Builder claimed =
          ClaimedOutput.newBuilder()
              .setDirectoryName(claim.getDirectoryName(context.getTerm()))
              .setIsNewDirectory(attempt.isNewDirectory())
              .setResolvedLocation(attempt.resolvedOutput());
      if (job.getReplicated().getMetadataVersion().namesStorageInClaims()) {
        claimed
            .addStorageLocations(claim.storageLocation())
            .addStorageLocations(attempt.resolvedStorage());
      }
      job.proposeCommand(
          Command.newBuilder().setClaimOutput(claimed).addAllMountPoints(attempt.mountPoints()),
          () -> {});
    } else if (++conflictCount < MAX_CONFLICT_COUNT) {
      context.scheduleCallback(
          Math.floorMod(context.nextRandomLong(), Failures.RETRY_BACKOFF.getDelay(conflictCount)),
          this::startAttempt);
    } else {
      failJob(new JobError(ErrorCode.OUTPUT_CLAIM_FAILED, attempt.conflict().get()));
    }
  }

  private void failJob(JobError error) {
    if (!job.getReplicated().hasOutcome()) {
      failures.handleError(error);
    } else if (needsClaim()) {
      OutputPublisher.failPublication(job, error.message());
    }
  }

  /**
   * Withdraws this term's claim if the job proceeds without it. The checks outlive the leadership,
   * because a deposed leader can create its claim after the successor's cleanup.
   */
  private void scheduleCommitCheck(int remainingCount) {
    if (remainingCount == 0
        || job.getReplicated()
            .getClaim()
            .getDirectoryName()
            .equals(claim.getDirectoryName(context.getTerm()))) {
      return;
    }
    Runnable repeatCheck =
        () ->
            context
                .getUnguardedScheduler()
                .scheduleCallback(
                    COMMIT_CHECK_INTERVAL_MILLIS,
                    () -> scheduleCommitCheck(isWriting ? remainingCount : remainingCount - 1));
    if (needsClaim() || isWriting) {
      repeatCheck.run();
      return;
    }
    context
        .getUnguardedScheduler()
        .submitWork(
            Scheduler.ExecutorKind.CONCURRENT,
            () -> {
              claim.withdrawClaim(context.getTerm());
              return true;
            },
            _ -> {},
            _ -> repeatCheck.run());
  }
}
