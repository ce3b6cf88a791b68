package org.lorvik.testing.simulator;

/** The faults that a seed selects from. Each ends by itself. */
enum Fault {
  KILL_WORKER(6),
  POWER_OFF_WORKER(2),
  PAUSE_WORKER(3),
  ISOLATE_WORKER(3),
  BLOCK_PEER_LINK(2),
  RESET_CONTROL_CONNECTION(3),
  RESET_PEER_CONNECTION(2),
  ADD_WORKER(3),
  DRAIN_WORKER(2),
  SLOW_EXECUTOR(3),
  FILL_LOG_DISK(2),
  DAMAGE_LOG(3),
  DAMAGE_COPIES(3),
  KILL_COORDINATOR(2),
  PAUSE_COORDINATOR(2),
  ISOLATE_COORDINATOR(2),
  CHANGE_LEADER(3),
  STORAGE_OUTAGE(3),
  DAMAGE_CHECKPOINT(2),
  POWER_OFF_CLUSTER(1),
  CANCEL_JOB(1),
  // These last a minute, during which the job must show that it is paused. No fault follows them.
  HOLD_BELOW_MIN_WORKERS(1),
  HOLD_STORAGE_OUTAGE(1),
  // Only in the scenarios with scarce memory.
  FAIL_ALLOCATION(0),
  // Only in the scenarios with slow uploads.
  KILL_WAVE(0),
  // Only in the scenarios of a shared cluster.
  SUSPEND_JOB(0),
  HOLD_JOBS(0);

  final int maxWeight;

  Fault(int maxWeight) {
    this.maxWeight = maxWeight;
  }
}
