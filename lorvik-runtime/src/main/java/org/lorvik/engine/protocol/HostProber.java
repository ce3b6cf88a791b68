package org.lorvik.engine.protocol;

import java.util.function.Consumer;
import org.lorvik.engine.proto.WorkerInfo;

/** Tests whether the kernel of a worker's host answers. */
public interface HostProber {
  /**
   * Opens a connection to the worker's port. {@code onResult} runs on the event thread, with true
   * if the host accepts or refuses it, and with false after a timeout or without a route. It does
   * not run after a local error, such as a failed name lookup.
   */
  void probeHost(WorkerInfo worker, long timeoutMillis, Consumer<Boolean> onResult);
}
