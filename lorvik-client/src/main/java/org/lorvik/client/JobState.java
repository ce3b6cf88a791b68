package org.lorvik.client;

/** The phase of a job. */
public enum JobState {
  QUEUED,
  LOADING,
  RUNNING,
  RECOVERING,
  PAUSED,
  WRITING_OUTPUT,
  COMPLETED,
  FAILED,
  CANCELLED;

  /** Returns whether the job has ended. A job never leaves a terminal state. */
  public boolean isTerminal() {
    return this == COMPLETED || this == FAILED || this == CANCELLED;
  }
}
