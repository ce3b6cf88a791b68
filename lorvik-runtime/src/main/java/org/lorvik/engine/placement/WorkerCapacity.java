package org.lorvik.engine.placement;

/**
 * What a worker can take.
 *
 * @param speed the partition cost that it processes per millisecond of a superstep
 * @param acceptsWork false for a worker that must get no more partitions
 */
public record WorkerCapacity(double speed, long memoryBytes, boolean acceptsWork) {
  public WorkerCapacity scaleSpeed(double factor) {
    return new WorkerCapacity(speed * factor, memoryBytes, acceptsWork);
  }
}
