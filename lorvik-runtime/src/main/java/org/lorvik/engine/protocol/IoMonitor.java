package org.lorvik.engine.protocol;

import java.util.List;
import java.util.function.Supplier;
import org.lorvik.storage.BlockingCall;
import org.lorvik.storage.Locations;

/**
 * The I/O calls of a worker's process that have not returned.
 *
 * @param localLocations the files and directories that no other worker uses
 */
public record IoMonitor(Supplier<List<BlockingCall>> pendingCalls, List<String> localLocations) {
  public boolean isLocal(String location) {
    return localLocations.stream().anyMatch(local -> Locations.isWithin(location, local));
  }
}
