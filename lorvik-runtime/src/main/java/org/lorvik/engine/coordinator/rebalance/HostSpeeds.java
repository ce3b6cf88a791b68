package org.lorvik.engine.coordinator.rebalance;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.lorvik.engine.proto.WorkerInfo;

/**
 * The recently measured relative speed of each host. It predicts a worker that has not run the job
 * yet: in a job's first placement, or as a replacement. See journal/load-balancing.md.
 */
public final class HostSpeeds {
  private static final long MAX_AGE_MILLIS = 300_000;
  // A measurement also contains the errors of its job's partition costs, so it counts in part.
  private static final double WEIGHT = 0.8;

  private record Measurement(double relativeSpeed, long timeMillis) {}

  private final LongSupplier clockMillis;
  private final Map<String, Measurement> measurementsByHost = new HashMap<>();

  public HostSpeeds(LongSupplier clockMillis) {
    this.clockMillis = clockMillis;
  }

  void setRelativeSpeed(WorkerInfo worker, double relativeSpeed) {
    measurementsByHost.put(
        worker.getHost(), new Measurement(relativeSpeed, clockMillis.getAsLong()));
  }

  double predictRelativeSpeed(WorkerInfo worker) {
    Measurement measurement = measurementsByHost.get(worker.getHost());
    return measurement == null || clockMillis.getAsLong() - measurement.timeMillis > MAX_AGE_MILLIS
        ? 1
        : Math.pow(measurement.relativeSpeed, WEIGHT);
  }
}
