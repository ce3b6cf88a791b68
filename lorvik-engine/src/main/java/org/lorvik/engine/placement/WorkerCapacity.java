package org.lorvik.engine.placement;

/**
 * What a worker can take.
 *
 * @param speed relative to the other workers; 0 for a worker that must get no more partitions
 */
public record WorkerCapacity(double speed, long memoryBytes) {}
