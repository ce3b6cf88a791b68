package org.lorvik.engine.protocol;

/** The CPU times of a worker's machine. Only the event thread calls it. */
public interface CpuMonitor {
  /**
   * Returns the share of the last few seconds that the hypervisor has withheld, or 0 if unknown.
   */
  int measureStealPercent();

  /**
   * Returns for how long this process has occupied the machine's mean core since the previous call,
   * or 0 if unknown. That includes the network stack's work for it, and the steal time.
   */
  double measureOccupiedMillis();
}
