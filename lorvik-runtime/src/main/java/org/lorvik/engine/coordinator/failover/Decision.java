package org.lorvik.engine.coordinator.failover;

import org.lorvik.engine.coordinator.context.Timeouts;
import org.lorvik.engine.coordinator.membership.Blocklist;
import org.lorvik.engine.coordinator.metadata.JobError;
import org.lorvik.engine.proto.WorkerInfo;

/** One step of a policy's response to a {@link FailureReport}. No step means to keep waiting. */
public sealed interface Decision {
  /** Changes the membership or the leadership, and so needs no job. */
  sealed interface ClusterDecision extends Decision {}

  /** Repeats the failed work after {@code delayMillis}. {@code reason} explains a wider scope. */
  record Retry(Scope scope, long delayMillis, String reason) implements Decision {
    /** How much is repeated. */
    public enum Scope {
      /** The task, the leader's call, or the epoch. */
      ATTEMPT,
      WITHOUT_PEER_CHECKPOINT,
      WITHOUT_LAST_CHECKPOINT,
      /** The stages since the last one whose input is in storage. */
      STAGE_CHAIN,
      ALL_STAGES
    }

    public Retry(long delayMillis) {
      this(Scope.ATTEMPT, delayMillis, "");
    }
  }

  /** Makes a live worker drop the job's shards, which are then recovered like lost ones. */
  record ResetWorker(WorkerInfo worker, String cause) implements Decision {}

  /** Makes a resumed shard that its owner cannot load a lost one. */
  record DiscardSave(int shardId, String cause) implements Decision {}

  /** Shows the job as paused until its work succeeds. */
  record Pause(JobError error) implements Decision {}

  /** Ends the job. */
  record Fail(JobError error) implements Decision {}

  /** Removes a worker if it is live, and puts it on the blocklist for {@code blockMillis}. */
  record Evict(long incarnation, String cause, Liveness liveness, long blockMillis)
      implements ClusterDecision {
    /** What is known about the worker's process. */
    public enum Liveness {
      ALIVE,
      /** Only its links to other workers fail, so it can save its shards. */
      PARTITIONED,
      EXITED,
      /** It may be overloaded, so its timeouts double if it rejoins. */
      SILENT,
      /** Like {@link #SILENT}, and storage clients avoid its host. */
      UNREACHABLE
    }

    Evict(WorkerInfo worker, String cause, Liveness liveness) {
      this(worker.getIncarnation(), cause, liveness, /* blockMillis= */ 0);
    }

    /** Evicts a worker that is alive but faulty, and avoids its next incarnation for a while. */
    static Evict forWorkerFault(long incarnation, String cause) {
      return new Evict(incarnation, cause, Liveness.ALIVE, Timeouts.WORKER_FAULT_EXPIRY_MILLIS);
    }

    static Evict forLinkFault(long incarnation, String cause) {
      return new Evict(
          incarnation, cause, Liveness.PARTITIONED, Timeouts.WORKER_FAULT_EXPIRY_MILLIS);
    }

    static Evict forAccessFault(long incarnation, String cause) {
      return new Evict(incarnation, cause, Liveness.ALIVE, Timeouts.ACCESS_FAULT_EXPIRY_MILLIS);
    }
  }

  /** Puts a worker on the blocklist until its links pass a probe. */
  record Block(String workerId, String cause) implements ClusterDecision {}

  /** Asks which links of a worker without partitions fail. */
  record ProbeLinks(long incarnation) implements ClusterDecision {}

  /** Removes an entry from the blocklist. */
  record Unblock(String workerId, Blocklist.Reason reason) implements ClusterDecision {}

  /** Lets another coordinator lead. {@code isIsolated} tells it that most workers were silent. */
  record StepDown(String cause, boolean isIsolated) implements ClusterDecision {}

  /** Records that a leader reaches most workers again. */
  record EndIsolation() implements ClusterDecision {}

  /** Applies {@code decision} after {@code delayMillis}. */
  record Defer(long delayMillis, ClusterDecision decision) implements ClusterDecision {}

  /** Asks for more evidence, which arrives as another {@link WorkReport}. */
  enum Diagnose implements Decision {
    VERIFY_FILE,
    PROBE_LOCATIONS
  }
}
