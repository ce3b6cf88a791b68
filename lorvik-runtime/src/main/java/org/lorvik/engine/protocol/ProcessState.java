package org.lorvik.engine.protocol;

/** What a coordinator can read about a worker's process. */
public enum ProcessState {
  /** A thread runs or waits for a core or the disk, and none is stopped. */
  BUSY,
  /** The process is stopped, or all of its threads sleep. */
  IDLE,
  /** The process is on another host, or in another container, and no stop was reported. */
  UNKNOWN
}
