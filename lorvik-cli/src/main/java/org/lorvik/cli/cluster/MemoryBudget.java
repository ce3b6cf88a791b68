package org.lorvik.cli.cluster;

import org.lorvik.engine.process.MachineMemory;

/**
 * Divides the memory of a machine, or of its cgroup, among its workers' heaps and off-heap limits.
 * See journal/process-budget.md.
 */
public record MemoryBudget(long machineBytes, int workerCount) {
  private static final int PROCESS_PERCENT = 90;
  // For the heaps, the operating system and its page cache, and a storage server.
  private static final long MACHINE_RESERVE_BYTES = 3L << 30;
  // What the JVM of a busy worker takes at least, including its heap and its kernel state.
  private static final long MIN_JVM_BYTES = 72 << 20;
  private static final long MIN_OFF_HEAP_BYTES = 16 << 20;
  private static final long MIN_HEAP_BYTES = 128 << 20;
  private static final long SMALL_HEAP_BYTES = 512 << 20;
  // Suffices for one reader of Parquet pages of 100 MB, as DuckDB writes in large row groups.
  private static final long PARQUET_HEAP_BYTES = 1L << 30;

  public static MemoryBudget measureMachine(int workerCount) {
    return new MemoryBudget(MachineMemory.measureTotalBytes(), workerCount);
  }

  /** Returns the default off-heap limit of a worker whose maximum heap is {@code heapBytes}. */
  public long getOffHeapBytes(long heapBytes) {
    long sharedBytes =
        Math.clamp(machineBytes - MACHINE_RESERVE_BYTES, machineBytes / 2, machineBytes / 5 * 4);
    long remainingBytes = getProcessBytes() - Math.max(MIN_JVM_BYTES, heapBytes);
    return Math.max(MIN_OFF_HEAP_BYTES, Math.min(sharedBytes / workerCount, remainingBytes));
  }

  /** Returns the default off-heap limit of a worker whose heap follows {@link #getHeapBytes}. */
  long getOffHeapBytes() {
    return getOffHeapBytes(
        getHeapShare(Math.min(getOffHeapBytes(/* heapBytes= */ 0), getProcessBytes() / 5 * 4)));
  }

  /** Returns the maximum heap of a worker that a local cluster starts. */
  long getHeapBytes(long offHeapBytes) {
    return Math.max(MIN_HEAP_BYTES, getHeapShare(offHeapBytes));
  }

  private long getHeapShare(long offHeapBytes) {
    long minBytes = Math.clamp(offHeapBytes / 2, SMALL_HEAP_BYTES, PARQUET_HEAP_BYTES);
    return Math.min(Math.max(minBytes, offHeapBytes / 4), getProcessBytes() / 5 * 2);
  }

  private long getProcessBytes() {
    return machineBytes / workerCount / 100 * PROCESS_PERCENT;
  }
}
