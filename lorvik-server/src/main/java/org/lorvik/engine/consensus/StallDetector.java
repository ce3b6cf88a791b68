package org.lorvik.engine.consensus;

/**
 * Detects that the local Raft server has work but makes no progress. It counts samples instead of
 * time, so a pause of the whole process is no stall.
 */
final class StallDetector {
  static final long SAMPLE_INTERVAL_MILLIS = 250;

  /** A leader then yields to followers whose disks work. */
  static final long DISK_TIMEOUT_SECONDS = 10;

  /** Clients are then told. An overloaded disk may exceed the shorter timeout. */
  static final long DISK_FAILURE_SECONDS = 25;

  static final long ELECTION_TIMEOUT_SECONDS = 60;

  /** What the server is waiting for. */
  enum Activity {
    NONE,
    DISK,
    ELECTION
  }

  /** {@code progress} changes with each step that {@code activity} completes. */
  record Sample(Activity activity, long progress) {}

  private Sample lastSample = new Sample(Activity.NONE, 0);
  private long stalledMillis;

  synchronized void addSample(Sample sample) {
    stalledMillis = sample.equals(lastSample) ? stalledMillis + SAMPLE_INTERVAL_MILLIS : 0;
    lastSample = sample;
  }

  boolean isDiskStalled() {
    return isStalled(Activity.DISK, DISK_TIMEOUT_SECONDS);
  }

  boolean hasDiskFailed() {
    return isStalled(Activity.DISK, DISK_FAILURE_SECONDS);
  }

  /** Ratis's election thread ends if it cannot store a term, and leaves the member a candidate. */
  boolean isElectionStalled() {
    return isStalled(Activity.ELECTION, ELECTION_TIMEOUT_SECONDS);
  }

  private synchronized boolean isStalled(Activity activity, long timeoutSeconds) {
    return lastSample.activity() == activity && stalledMillis >= 1000 * timeoutSeconds;
  }
}
