package org.lorvik.engine.coordinator.health;

import java.util.List;
import java.util.Set;
import org.lorvik.engine.coordinator.metadata.ReplicatedJob;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.proto.WorkerInfo;

/** What a detector has observed. A report states facts, and leaves the action to a policy. */
public sealed interface FailureReport {
  /** Concerns a worker, a link or the leader, whatever job runs. */
  sealed interface ClusterReport extends FailureReport {}

  /** Evidence that a process has ended, or that the leader cannot reach it. */
  sealed interface LivenessReport extends ClusterReport {}

  /** Concerns the network between processes that are alive. */
  sealed interface LinkReport extends ClusterReport {}

  /** A process lacks a resource that others have. */
  sealed interface ResourceReport extends ClusterReport {}

  /** Concerns the failure of one task attempt, or of one owner in an epoch. */
  sealed interface WorkReport extends FailureReport {
    WorkerInfo worker();

    Failure failure();
  }

  /**
   * A worker has sent no heartbeat for more than the timeout.
   *
   * @param totalMillis includes the silence before the leader's last long pause
   * @param mayBeBusy whether its process waits for the CPU or the disk, or that probe is pending
   * @param wasMajoritySilent whether most workers are silent, or may still be reconnecting
   * @param isHostSilent whether every probe of its host in this silence has failed
   */
  record WorkerSilent(
      WorkerInfo worker,
      long silenceMillis,
      long totalMillis,
      boolean mayBeBusy,
      boolean wasMajoritySilent,
      boolean isHostSilent)
      implements LivenessReport {}

  /** More than half of the workers have each been silent for at least {@code silenceMillis}. */
  record MajoritySilent(long silenceMillis) implements LivenessReport {}

  /** More than half of the workers are connected and send heartbeats. */
  record MajorityResponding() implements LivenessReport {}

  /** A host has answered neither the leader nor the workers on {@code failedProberCount} hosts. */
  record HostUnreachable(
      WorkerInfo worker, long timeoutMillis, int failedProberCount, int proberCount)
      implements LivenessReport {}

  /** Why a worker has no connection to this leader. */
  enum Disconnection {
    ORDERLY_CLOSE,
    RESET,
    /** The worker has not connected to this leader yet. */
    LEADER_CHANGE
  }

  /**
   * The port of a disconnected worker refuses connections.
   *
   * @param isExitConfirmed whether the process is gone, or another has registered with its id
   * @param elapsedMillis the time since the disconnection
   * @param silentCount the workers that are disconnected, or have been silent for that time
   */
  record ConnectionRefused(
      WorkerInfo worker,
      Disconnection disconnection,
      boolean isExitConfirmed,
      long elapsedMillis,
      long silentCount)
      implements LivenessReport {}

  /** Another process has taken the address of a member. */
  record WorkerReplaced(WorkerInfo worker) implements LivenessReport {}

  /** A member's version or state does not match the leader's. */
  record WorkerIncompatible(long incarnation, String mismatch) implements LivenessReport {}

  /** The {@code links} fail between responding workers, {@code persistentLinks} for a long time. */
  record LinksFailed(List<Link> links, Set<Link> persistentLinks) implements LinkReport {}

  /** A link fails whenever it can be probed, and one of its endpoints is silent in between. */
  record LinkEndpointFlapping(Link link, long endpoint) implements LinkReport {}

  /**
   * The leader cannot deliver large messages to {@code affectedCount} workers, such as this one.
   */
  record LeaderLinkFailed(WorkerInfo worker, String description, long affectedCount)
      implements LinkReport {}

  /** The prepare phase of a move has timed out repeatedly with these future owners. */
  record PrepareTimedOut(List<String> workerIds) implements LinkReport {}

  /**
   * A future owner cannot reach {@code ownerCount} owners. Of those, {@code suspectCount} also fail
   * to exchange frames with other owners.
   */
  record JoinerUnreachable(WorkerInfo worker, int ownerCount, long suspectCount)
      implements LinkReport {}

  /** All links of a worker on the blocklist have passed a probe. */
  record LinksRepaired(String workerId) implements LinkReport {}

  /** A worker's call has not returned for {@code confirmedMillis} since another worker's has. */
  record WorkerCallStalled(
      WorkerInfo worker, String description, long confirmedMillis, int healthyCount)
      implements ResourceReport {}

  /** The leader's call has not succeeded for {@code confirmedMillis} since a worker's has. */
  record LeaderCallStalled(ReplicatedJob job, String description, long confirmedMillis)
      implements ResourceReport {}

  /** A worker has reported a failure, which nothing has probed yet. */
  record WorkFailed(WorkerInfo worker, Failure failure) implements WorkReport {}

  /** The leader has read the file that a worker found damaged. */
  record FileVerified(WorkerInfo worker, Failure failure, boolean isDamaged)
      implements WorkReport {}

  /** The leader cannot access the location either. {@code leaderFailure} is its error, if any. */
  record SharedAccessFault(WorkerInfo worker, Failure failure, Failure leaderFailure)
      implements WorkReport {}

  /**
   * The leader can access the location that a worker cannot.
   *
   * @param hasReplacement whether a usable worker that is free or has the job has had no such fault
   * @param affectedIds the workers that have had one
   */
  record WorkerAccessFault(
      WorkerInfo worker, Failure failure, boolean hasReplacement, Set<String> affectedIds)
      implements WorkReport {}
}
