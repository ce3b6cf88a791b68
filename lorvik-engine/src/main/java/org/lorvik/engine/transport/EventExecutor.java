package org.lorvik.engine.transport;

import java.util.concurrent.Executor;

/** Runs a state machine's events one at a time, in submission order. Thread-safe. */
public interface EventExecutor extends Executor {
  /**
   * Like {@link #execute}, but runs {@code event} on the calling thread if no other is running or
   * waiting, which saves a thread switch. The event must be short.
   */
  void executeInlineIfIdle(Runnable event);
}
