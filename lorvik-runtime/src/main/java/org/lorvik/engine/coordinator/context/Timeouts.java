package org.lorvik.engine.coordinator.context;

import org.lorvik.engine.job.Backoff;

/** The durations of failure detection and handling. A factor multiplies the heartbeat timeout. */
public final class Timeouts {
  // Silent workers. journal/dead-machines.md has the measured silences of healthy hosts.

  public static final long TICK_MILLIS = 100;
  public static final long KEEPALIVE_INTERVAL_MILLIS = 100;
  public static final long KEEPALIVE_OVERDUE_MILLIS = 150;
  public static final long HEARTBEAT_OVERDUE_MILLIS = 600;
  public static final long ROUTE_PROBE_TIMEOUT_MILLIS = 400;
  // No fault of under 2 s evicts a worker. The rest covers the interval between two probes.
  public static final long MIN_OUTAGE_MILLIS = 2200;
  // A host's timeout is this multiple of the longest recent silence from which any has returned.
  public static final int RETURNED_SILENCE_FACTOR = 2;
  // Machines from this steal time on were silent for up to 2.6 s (journal/starved-hosts.md).
  public static final int STARVED_STEAL_PERCENT = 30;
  public static final long SILENT_HOST_PROBE_INTERVAL_MILLIS = 200;
  // A process in an infinite loop is busy too.
  public static final int BUSY_PROCESS_FACTOR = 8;
  public static final int MAJORITY_STEP_DOWN_FACTOR = 2;
  public static final int MAJORITY_EVICTION_FACTOR = 3;
  // Workers reconnect one by one after an outage.
  public static final int MAJORITY_RECONNECTION_FACTOR = 2;
  public static final Backoff REJOIN_FACTOR_BACKOFF = new Backoff(1, 2, 16);
  public static final long REJOIN_FACTOR_EXPIRY_MILLIS = 600_000;

  // Links

  // Follows the eviction of a peer that has exited, and the commands that a reconnection causes.
  public static final long LINK_PROBE_DELAY_MILLIS = 200;
  public static final long LINK_PROBE_INTERVAL_MILLIS = 2000;
  // How long probes must fail. A link that timed out had failed for up to 20 s before its report.
  public static final long LINK_TIMEOUT_GRACE_MILLIS = 10_000;
  public static final long LINK_REFUSAL_GRACE_MILLIS = 34_000;
  public static final long LEADER_LINK_GRACE_MILLIS = 30_000;
  // Collects the results for the other links. During a longer delay, the fault might end.
  public static final long LINK_RESULT_WINDOW_MILLIS = 800;
  // A leader that resumes reads results of any age. Exceeds LINK_RESULT_WINDOW_MILLIS.
  public static final long STALE_RESULT_WINDOW_MILLIS = 1000;
  // Longer than a worker needs to replace a connection that a probe has blocked.
  public static final long LINK_REPAIR_PROBE_INTERVAL_MILLIS = 5000;
  // Ends before a move's next attempt.
  public static final long JOINER_PROBE_TIMEOUT_MILLIS = 1000;
  // A redelivery adds to the congestion that may have caused it.
  public static final Backoff REDELIVERY_BACKOFF = new Backoff(LINK_PROBE_DELAY_MILLIS, 4, 10_000);

  // Saved shards

  // An eviction waits this long for a save, plus the duration of the supersteps that it saves.
  public static final long MIN_SAVE_TIMEOUT_MILLIS = 20_000;
  public static final long SAVE_RETRY_DELAY_MILLIS = 2000;

  // Blocked calls, measured from the end of a call's own timeout

  public static final long STALL_PROBE_INTERVAL_MILLIS = 2000;
  // Machines resume at different times when a storage server returns.
  public static final long STALL_GRACE_MILLIS = 15_000;
  // Where many workers share a core, their calls wait for locks whose holders wait for the CPU.
  public static final int STALL_GRACE_FACTOR = 3;

  /** Until a coordinator steps down again for a job that has not progressed since the last time. */
  public static final Backoff STEP_DOWN_BACKOFF = new Backoff(600_000, 2, 86_400_000);

  /** How long a worker waits for disk space before its job pauses. */
  public static final long DISK_WAIT_GRACE_MILLIS = 3000;

  /** How long others have the space before the job tries to save and move a waiting worker. */
  public static final long DISK_RELEASE_DELAY_MILLIS = 20_000;

  /** How long others have the space before a worker that still waits counts as failed. */
  public static final long DISK_FAULT_TIMEOUT_MILLIS = 45_000;

  // Exceeds STALL_GRACE_MILLIS, so that a job does not pause before an eviction.
  public static final long LONG_STALL_MILLIS = 25_000;
  // A connector may list millions of entries in one call.
  public static final long LONG_REMOTE_LISTING_MILLIS = 540_000;

  // Failed calls

  public static final long INPUT_REJECTION_TIMEOUT_MILLIS = 30_000;
  // Machines mount a share again at different times.
  public static final long ACCESS_FAULT_GRACE_MILLIS = 10_000;
  // Exceeds every retry delay, so a longer interval means that the operation has succeeded.
  public static final long MAX_FAILURE_INTERVAL_MILLIS = 4000;
  // A soft mount blocks each call before it fails. A call that takes longer counts as blocked.
  public static final long MAX_BLOCKED_FAILURE_INTERVAL_MILLIS = 90_000;
  // An idle worker cannot show that its disk has space again.
  public static final long JAR_FAILURE_EXPIRY_MILLIS = 30_000;
  public static final long EPOCH_RETRY_DELAY_MILLIS = 5000;

  // The blocklist

  public static final long WORKER_FAULT_EXPIRY_MILLIS = 30_000;
  // Each further trial of an unrepaired worker costs a move and a recovery.
  public static final long ACCESS_FAULT_EXPIRY_MILLIS = 300_000;
  // With Hadoop's defaults, a NameNode offers a dead DataNode for 630 s.
  public static final long UNREACHABLE_HOST_EXPIRY_MILLIS = 660_000;

  // Repeated exits

  public static final long EXIT_BACKOFF_STEP_MILLIS = 3000;
  // Applies if only unknown causes keep the job from failing.
  public static final Backoff UNKNOWN_EXIT_BACKOFF = new Backoff(60_000, 2, 120_000);
  // A backoff of at least this length lets other jobs run.
  public static final long LONG_EXIT_BACKOFF_MILLIS = 30_000;
  // No other job starts for this long, since a restarted worker's report may fail this one.
  public static final long EXIT_REPORT_TIMEOUT_MILLIS = 30_000;

  // Jobs

  public static final long PROGRESS_TIMEOUT_MILLIS = 160_000;
  public static final long ACTIVITY_REQUEST_INTERVAL_MILLIS = 10_000;

  // Scheduling, checkpoints and output
  // After a restart of the whole cluster, the first worker to return should not get everything.
  public static final long JOIN_DELAY_MILLIS = 1000;
  // Other jobs wait for a drain, which may be impossible for lack of memory or storage.
  public static final long DRAIN_TIMEOUT_MILLIS = 60_000;
  // Outlasts the interval between a client's requests, and the stop of a cluster after the last
  // one.
  public static final long HOLD_LEASE_MILLIS = 5000;
  public static final long CLAIM_CHECK_INTERVAL_MILLIS = 10_000;
  public static final long INITIALIZATION_RETRY_DELAY_MILLIS = 1000;
  // Only a drain preempts a running job, so a worker's restart must not reorder the queue.
  public static final long BACKFILL_DELAY_MILLIS = 5000;

  /** Until a job that has yielded because of its own pause may take workers from another again. */
  public static final Backoff YIELD_BACKOFF = new Backoff(10_000, 2, 600_000);

  public static final long CLAIM_WRITE_TIMEOUT_MILLIS = 10_000;
  public static final long JOB_STOP_TIMEOUT_MILLIS = 5000;
  // The job then ends while its deletion continues, so that a hung mount cannot block the queue.
  public static final long CLEANUP_TIMEOUT_MILLIS = 15_000;
  public static final long OUTCOME_READ_TIMEOUT_MILLIS = 2000;
  public static final long MASTER_RETRY_DELAY_MILLIS = 2000;
  // After this time, supersteps continue without the upload until the log budget is exhausted.
  public static final long CHECKPOINT_UPLOAD_TIMEOUT_MILLIS = 10_000;

  // Moves
  public static final Backoff MOVE_BACKOFF = new Backoff(2000, 2, 120_000);
  public static final Backoff PREPARE_FACTOR_BACKOFF = new Backoff(1, 2, 64);

  private Timeouts() {}
}
