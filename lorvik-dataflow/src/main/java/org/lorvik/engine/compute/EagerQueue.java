package org.lorvik.engine.compute;

/**
 * Delivers one thread's sendToNeighborsEagerly calls within the current partition and superstep.
 */
public interface EagerQueue {
  /** Sends {@code bits} to the neighbors in this partition. Returns whether no other is left. */
  boolean deliverMessages(int sender, long bits);

  /** Returns the next vertex to compute again, or -1. */
  int takeReceiver();
}
