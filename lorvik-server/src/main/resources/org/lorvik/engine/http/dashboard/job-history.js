// Folds a job's events into what the timeline, the partition map and the event list show.

export class JobHistory {
  nextIndex = 0;
  hasEnded = false;
  supersteps = [];
  /** Every event except the supersteps. */
  events = [];
  /** Each has the `recovery_started` fields, and `endMs` once it has ended. */
  recoveries = [];
  /** Partition id to "lost", "recomputing" or "recovered". */
  partitionStates = new Map();
  /** Worker id to the partitions that it had when it was lost. */
  lostPartitions = new Map();
  startMs = null;
  endMs = null;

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

  /** Returns the recovery in progress, or null. */
  getOpenRecovery() {
    const recovery = this.recoveries.at(-1);
    return recovery && recovery.endMs === undefined && !this.hasEnded ? recovery : null;
  }

  #addEvent(event) {
    this.endMs = Math.max(this.endMs, event.time_ms);
    if (event.type === "superstep_completed") {
      this.startMs ??= event.time_ms - event.duration_ms;
      this.supersteps.push(event);
      return;
    }
    this.events.push(event);
    if (event.type === "worker_lost") {
      this.#setStates(event.partitions, "lost");
      this.lostPartitions.set(event.worker, event.partitions);
    } else if (event.type === "recovery_started") {
      this.#endRecovery(event.time_ms);
      this.recoveries.push({ ...event });
      this.#setStates(Object.values(event.assignments).flat(), "recomputing");
    } else if (event.type === "recovery_completed") {
      this.#endRecovery(event.time_ms);
      this.#setStates(event.recomputed_partitions, "recovered");
    }
  }

  #endRecovery(timeMs) {
    const recovery = this.getOpenRecovery();
    if (recovery) {
      recovery.endMs = timeMs;
    }
  }

  #setStates(partitions, state) {
    for (const partition of partitions) {
      this.partitionStates.set(partition, state);
    }
  }
}
