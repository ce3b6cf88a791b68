package org.lorvik.engine.coordinator;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import org.lorvik.engine.job.JobLocations;
import org.lorvik.engine.job.OutputClaim;
import org.lorvik.engine.proto.JobDataOrBuilder;
import org.lorvik.storage.Storage;

/**
 * Deletes the temporary files of ended jobs again. A worker that was paused or cut off can write
 * after its job's cleanup, and storage may have been unavailable for that cleanup.
 */
final class StorageSweeper {
  private static final long INTERVAL_MILLIS = 10_000;
  private static final int MAX_JOB_COUNT = 8;
  // The first sweep after a worker returns may precede the end of its writes.
  private static final int SWEEPS_PER_CHANGE = 2;

  private final LeaderContext context;
  private final ClusterState cluster;
  private final Membership membership;
  private long membershipVersion = -1;
  private long endedJobCount;
  private int remainingSweepCount;
  private int runningDeletionCount;

  StorageSweeper(LeaderContext context, ClusterState cluster, Membership membership) {
    this.context = context;
    this.cluster = cluster;
    this.membership = membership;
  }

  /** Returns the work that deletes everything that {@code job} wrote, except published files. */
  static Callable<Boolean> prepareDeletion(LeaderContext context, JobDataOrBuilder job) {
    Storage storage = context.getStorage();
    JobLocations locations = context.getJobLocations(job);
    OutputClaim claim = context.getOutputClaim(job);
    return () -> {
      try {
        claim.releaseClaims();
      } finally {
        storage.deleteRecursively(locations.jobDirectory());
      }
      return true;
    };
  }

  void scheduleSweep() {
    context.scheduleCallback(INTERVAL_MILLIS, this::sweepJobs);
  }

  private void sweepJobs() {
    scheduleSweep();
    if (membershipVersion != membership.getVersion()
        || endedJobCount != cluster.getEndedJobCount()) {
      membershipVersion = membership.getVersion();
      endedJobCount = cluster.getEndedJobCount();
      remainingSweepCount = SWEEPS_PER_CHANGE;
    }
    if (remainingSweepCount > 0 && runningDeletionCount == 0) {
      remainingSweepCount--;
      List.copyOf(cluster.getJobs()).reversed().stream()
          .filter(ReplicatedJob::hasEnded)
          .sorted(Comparator.comparingLong(job -> -job.getData().getEndNumber()))
          .limit(MAX_JOB_COUNT)
          .forEach(this::startDeletion);
    }
  }

  private void startDeletion(ReplicatedJob job) {
    runningDeletionCount++;
    context.runWithRetries(
        prepareDeletion(context, job.getData()),
        _ -> runningDeletionCount--,
        (_, isRetried) -> {
          runningDeletionCount--;
          remainingSweepCount = Math.max(remainingSweepCount, isRetried ? 1 : 0);
          return false;
        });
  }
}
