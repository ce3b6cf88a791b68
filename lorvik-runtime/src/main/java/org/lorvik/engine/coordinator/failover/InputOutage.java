package org.lorvik.engine.coordinator.failover;

import java.util.List;
import java.util.stream.Stream;
import org.lorvik.engine.coordinator.health.WorkerStallDetector;
import org.lorvik.engine.job.ResolvedLocations;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.storage.InputNames;
import org.lorvik.storage.Locations;

/** Detects that a job waits for its inputs or its jar, which other jobs may not need. */
public final class InputOutage {
  private final List<String> prefixes;
  private final String clusterServer;
  private final WorkerStallDetector stalls;
  private boolean hasFailedRequest;

  InputOutage(JobSpec spec, String storageLocation, WorkerStallDetector stalls) {
    this.prefixes =
        Stream.concat(
                ResolvedLocations.listInputs(spec).stream(),
                Stream.of(spec.getRun().getProgram().getJarLocation()))
            .filter(location -> !location.isEmpty())
            .map(InputNames::getFixedPrefix)
            .toList();
    this.clusterServer = Locations.getServer(storageLocation);
    this.stalls = stalls;
  }

  public boolean hasFailedRequest() {
    return hasFailedRequest;
  }

  public boolean isOngoing() {
    return hasFailedRequest || prefixes.stream().anyMatch(stalls::hasStallIn);
  }

  /** Only a further attempt shows whether the outage lasts. */
  public void clearFailures() {
    hasFailedRequest = false;
  }

  /** Without the server of the cluster's storage, no other job could run either. */
  void recordFailure(Failure failure) {
    // A network error has its location only in its message.
    hasFailedRequest |=
        failure.getKind() == Failure.Kind.STORAGE_UNAVAILABLE
            && prefixes.stream()
                .filter(prefix -> !Locations.getServer(prefix).equals(clusterServer))
                .anyMatch(failure.getMessage()::contains);
  }
}
