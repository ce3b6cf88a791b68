package org.lorvik.engine.placement;

/** A contiguous run of partitions on the worker with index {@code worker}. */
public record Placement(int firstPartition, int partitionCount, int worker) {
  int getEndPartition() {
    return firstPartition + partitionCount;
  }
}
