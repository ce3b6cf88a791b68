package org.lorvik.engine.coordinator.commit;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Callable;
import org.lorvik.engine.coordinator.context.LeaderContext;
import org.lorvik.engine.coordinator.membership.WorkerRegistry;
import org.lorvik.engine.coordinator.metadata.ClusterState;
import org.lorvik.engine.coordinator.metadata.ReplicatedJob;
import org.lorvik.engine.job.JobLocations;
import org.lorvik.engine.job.OutputClaim;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.protocol.Scheduler;
import org.lorvik.storage.FencedDirectories;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.PreparedMove;
import org.lorvik.storage.Storage;

/**
 * Deletes the temporary files of ended jobs again. A worker that was paused or cut off can write
 * after its job's cleanup, and storage may have been unavailable for that cleanup.
 */
public final class StorageSweeper {
  private static final long INTERVAL_MILLIS = 10_000;
  private static final int RECENT_JOB_COUNT = 8;
  // Deletions from before the last sweep don't count, since they may hang.
  private static final int MAX_DELETION_COUNT = 4;
  // The first sweep after a worker returns may precede the end of its writes.
  private static final int SWEEPS_PER_CHANGE = 2;

  private final LeaderContext context;
  private final ClusterState cluster;
  private final WorkerRegistry membership;
  // The sweeps that each retained ended job still needs. A new leader sweeps each of them.
  private final Map<ReplicatedJob, Integer> remainingSweepCounts = new HashMap<>();
  private final SequencedSet<ReplicatedJob> waitingJobs = new LinkedHashSet<>();
  private final Set<ReplicatedJob> runningDeletions = new HashSet<>();
  private final Set<ReplicatedJob> recentDeletions = new HashSet<>();
  private List<ReplicatedJob> recentJobs = List.of();
  private long membershipVersion = -1;
  private long endedJobCount;

  public StorageSweeper(LeaderContext context, ClusterState cluster, WorkerRegistry membership) {
    this.context = context;
    this.cluster = cluster;
    this.membership = membership;
  }

  /**
   * Returns the work that deletes everything that {@code job} wrote, except published files and the
   * claim of a partial output.
   */
  static Callable<Boolean> prepareDeletion(LeaderContext context, ReplicatedJob job) {
    Storage storage = context.getStorage();
    ClaimOwnership ownership = ClaimOwnership.forJob(context, job);
    boolean hasS3Claim = hasS3Claim(job);
    JobLocations locations = context.getJobLocations(job);
    OutputClaim claim = context.getOutputClaim(job);
    // A restored log may lack the claim and the publication of a job that has moved files.
    boolean isAbandoned = job.getPublicationResult().getState() != JobState.COMPLETED;
    Map<String, String> tokens = isAbandoned ? job.getPublication().getMoveTokensMap() : Map.of();
    List<PreparedMove> moves = OutputPublisher.listMoves(tokens.keySet(), tokens);
    return () -> {
      try {
        if (!ownership.isOwnClaim()) {
          return true;
        }
        // A delayed request could otherwise add a file to the output of the next claimant.
        if (!moves.isEmpty()) {
          storage.abortMoves(locations.stagingDirectory(), claim.output(), moves);
        }
        boolean isReleased = true;
        if (isAbandoned) {
          isReleased = claim.abandonPublication();
        } else {
          claim.releaseClaims();
        }
        if (isReleased && hasS3Claim) {
          // After an interrupted deletion the claim may have only uploads, which no listing shows.
          storage.deleteRecursively(locations.stagingDirectory());
        }
      } finally {
        storage.deleteRecursively(locations.jobDirectory());
      }
      return true;
    };
  }

  /** Returns the work that sweeps each ended job that still has a claim in {@code output}. */
  static Callable<Boolean> prepareOutputCleanup(
      LeaderContext context, ClusterState cluster, String output) {
    record Deletion(OutputClaim claim, Callable<Boolean> work) {}
    Storage storage = context.getStorage();
    List<Deletion> deletions =
        cluster.getJobs().stream()
            .filter(job -> job.hasEnded() && job.getSpec().getOutputLocation().equals(output))
            .map(job -> new Deletion(context.getOutputClaim(job), prepareDeletion(context, job)))
            .toList();
    return () -> {
      List<FileStatus> claims =
          deletions.isEmpty()
              ? List.of()
              : storage.listByPrefix(output, FencedDirectories.NAME_PREFIX);
      for (Deletion deletion : deletions) {
        if (claims.stream().map(FileStatus::getName).anyMatch(deletion.claim()::isOwnDirectory)) {
          deletion.work().call();
        }
      }
      return true;
    };
  }

  public void scheduleSweep() {
    context.scheduleCallback(INTERVAL_MILLIS, this::sweepJobs);
  }

  private void sweepJobs() {
    scheduleSweep();
    recentDeletions.clear();
    List<ReplicatedJob> endedJobs =
        List.copyOf(cluster.getJobs()).reversed().stream()
            .filter(ReplicatedJob::hasEnded)
            .sorted(Comparator.comparingLong(job -> -job.getEndNumber()))
            .toList();
    recentJobs = endedJobs.stream().limit(RECENT_JOB_COUNT).toList();
    // The output of a job without a claim may never have worked.
    List<ReplicatedJob> jobs =
        endedJobs.stream().filter(job -> job.hasClaim() || recentJobs.contains(job)).toList();
    jobs.forEach(job -> remainingSweepCounts.putIfAbsent(job, 1));
    remainingSweepCounts.keySet().retainAll(Set.copyOf(jobs));
    if (membershipVersion != membership.getVersion()
        || endedJobCount != cluster.getEndedJobCount()) {
      membershipVersion = membership.getVersion();
      endedJobCount = cluster.getEndedJobCount();
      recentJobs.forEach(job -> remainingSweepCounts.put(job, SWEEPS_PER_CHANGE));
    }
    jobs.stream()
        .filter(
            job -> remainingSweepCounts.getOrDefault(job, 0) > 0 && !runningDeletions.contains(job))
        .forEach(waitingJobs::add);
    startDeletions();
  }

  private void startDeletions() {
    while (recentDeletions.size() < MAX_DELETION_COUNT && !waitingJobs.isEmpty()) {
      ReplicatedJob job = waitingJobs.removeFirst();
      runningDeletions.add(job);
      recentDeletions.add(job);
      context.submitWork(
          Scheduler.ExecutorKind.CONCURRENT,
          prepareSweep(job),
          isFenced -> {
            if (isFenced || !recentJobs.contains(job)) {
              remainingSweepCounts.computeIfPresent(job, (_, count) -> count - 1);
            }
            finishDeletion(job);
          },
          _ -> finishDeletion(job));
    }
  }

  /** The work returns false if an upload of a paused worker may have survived the deletion. */
  private Callable<Boolean> prepareSweep(ReplicatedJob job) {
    Callable<Boolean> deletion = prepareDeletion(context, job);
    if (!hasS3Claim(job)) {
      return deletion;
    }
    Storage storage = context.getStorage();
    String claim = context.getJobLocations(job).stagingDirectory();
    return () -> {
      boolean canAbortUploads;
      try {
        canAbortUploads = storage.canListUploads(claim);
      } finally {
        deletion.call();
      }
      return canAbortUploads;
    };
  }

  private static boolean hasS3Claim(ReplicatedJob job) {
    return job.hasClaim() && job.getSpec().getOutputLocation().startsWith("s3:");
  }

  private void finishDeletion(ReplicatedJob job) {
    runningDeletions.remove(job);
    recentDeletions.remove(job);
    startDeletions();
  }
}
