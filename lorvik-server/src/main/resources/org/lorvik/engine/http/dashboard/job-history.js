// Folds a job's events into what the timeline, the partition map and the lists show.

export const TERMINAL_STATES = ["COMPLETED", "FAILED", "CANCELLED"];

/** The error codes of the pauses that a client or the scheduler has requested. */
const SUSPENSION_CODES = ["SUSPENDED", "PREEMPTED"];
const RATE_WINDOW_SIZE = 20;

export class JobHistory {
  nextIndex = 0;
  hasEnded = false;
  /** The durations exclude the pauses and recoveries that interrupted a superstep. */
  supersteps = [];
  /** Every event except the supersteps. */
  events = [];
  /** Each has `startMs`, `reason`, `isSuspension`, and `endMs` once it has ended. */
  pauses = [];
  /** The times without a leader. Each has `startMs`, `endMs` and its `event`. */
  outages = [];
  /** Each has the losses and recoveries between two supersteps, and `endMs` once it has ended. */
  faults = [];
  /** The `recovery_started` event of the recovery in progress, or null. */
  openRecovery = null;
  /** Partition id to "lost", "recomputing", "recovered", "moved" or "unrecovered". */
  partitionStates = new Map();
  /** Worker id to the partitions that it had when it was lost, since the last suspension. */
  lostPartitions = new Map();
  startMs = null;
  endMs = null;
  #recentDurations = [];
  #resumeMs = 0;
  /** When the running superstep started, or null outside the supersteps. */
  #superstepStartMs = null;

  constructor(jobId) {
    this.jobId = jobId;
  }

  addPage(page) {
    for (const event of page.events) {
      this.#addEvent(event);
    }
    this.nextIndex = page.next_index;
    this.hasEnded = page.ended;
  }

  /** Returns the mean duration of the last uninterrupted supersteps, or 0 if there are none. */
  getMeanSuperstepMs() {
    const durations = this.#recentDurations;
    return durations.reduce((sum, duration) => sum + duration, 0) / Math.max(1, durations.length);
  }

  #addEvent(event) {
    this.endMs = Math.max(this.endMs, event.time_ms);
    if (event.type === "superstep_completed") {
      this.#addSuperstep(event);
      return;
    }
    this.events.push(event);
    if (event.type === "state_changed") {
      this.#changeState(event);
    } else if (event.type === "worker_lost") {
      this.#addLoss(event);
    } else if (event.type === "recovery_started") {
      this.openRecovery = event;
      this.#openFault(event).recoveries.push(event);
      this.#setStates(Object.values(event.assignments).flat(), "recomputing");
    } else if (event.type === "recovery_completed") {
      const isSuperstepComplete = this.#superstepStartMs > this.openRecovery?.time_ms;
      this.openRecovery = null;
      this.#resumeMs = event.time_ms;
      this.faults.at(-1)?.completions.push(event);
      this.#setStates(event.recomputed_partitions, "recovered");
      if (isSuperstepComplete) {
        this.#endFault(event.time_ms);
      }
    } else if (event.type === "leader_changed") {
      const endMs = event.time_ms;
      this.outages.push({ startMs: endMs - event.no_leader_ms, endMs, event });
      this.#resumeMs = endMs;
    } else if (event.type === "partitions_moved") {
      const partitions = Object.values(event.assignments).flat();
      this.#setStates(
        partitions.filter((id) => this.partitionStates.has(id)),
        "moved",
      );
    }
  }

  #addSuperstep(event) {
    // The interrupted superstep can complete before its recovery does.
    const durationMs = this.openRecovery ? this.getMeanSuperstepMs() : event.duration_ms;
    const startMs = Math.max(event.time_ms - durationMs, Math.min(this.#resumeMs, event.time_ms));
    const fault = findOpenInterval(this.faults);
    if (fault) {
      fault.usefulMs += this.getMeanSuperstepMs();
      this.#endFault(event.time_ms);
    } else if (startMs > this.#resumeMs) {
      this.#recentDurations = [...this.#recentDurations, event.duration_ms].slice(
        -RATE_WINDOW_SIZE,
      );
    }
    this.startMs ??= startMs;
    this.#superstepStartMs = event.time_ms;
    this.supersteps.push({ ...event, duration_ms: event.time_ms - startMs });
  }

  #changeState({ state, reason, error_code: errorCode, time_ms: timeMs }) {
    const isSuspension = SUSPENSION_CODES.includes(errorCode);
    const pause = findOpenInterval(this.pauses);
    if (pause && (state !== "PAUSED" || pause.isSuspension !== isSuspension)) {
      pause.endMs = timeMs;
      this.#resumeMs = timeMs;
    }
    if (state === "PAUSED" && !findOpenInterval(this.pauses)) {
      this.pauses.push({ startMs: timeMs, reason, isSuspension });
    }
    // A job can also be suspended while it waits for workers to recover its partitions.
    if (isSuspension && !this.#listPendingPartitions().length) {
      this.lostPartitions.clear();
      this.#endFault(timeMs);
    }
    if (TERMINAL_STATES.includes(state)) {
      this.openRecovery = null;
      this.#setStates(this.#listPendingPartitions(), "unrecovered");
    }
    if (!["RUNNING", "RECOVERING", "PAUSED"].includes(state)) {
      this.#superstepStartMs = null;
      this.#endFault(timeMs);
    }
  }

  #addLoss(event) {
    this.#setStates(event.partitions, "lost");
    this.lostPartitions.set(event.worker, event.partitions);
    if (event.partitions.length) {
      this.#openFault(event).losses.push(event);
    }
  }

  /** Returns the open fault, or a new one that starts with the interrupted superstep. */
  #openFault(event) {
    if (!findOpenInterval(this.faults)) {
      this.faults.push({
        startMs: this.#superstepStartMs ?? event.time_ms,
        usefulMs: 0,
        losses: [],
        recoveries: [],
        completions: [],
      });
    }
    return this.faults.at(-1);
  }

  #endFault(timeMs) {
    const fault = findOpenInterval(this.faults);
    if (fault && !this.#listPendingPartitions().length) {
      fault.endMs = timeMs;
    }
  }

  #listPendingPartitions() {
    return [...this.partitionStates.keys()].filter((id) =>
      ["lost", "recomputing"].includes(this.partitionStates.get(id)),
    );
  }

  #setStates(partitions, state) {
    for (const partition of partitions) {
      this.partitionStates.set(partition, state);
    }
  }
}

/** Returns the last of the pauses or faults if it has not ended, or null. */
export function findOpenInterval(intervals) {
  const last = intervals.at(-1);
  return last && last.endMs === undefined ? last : null;
}
