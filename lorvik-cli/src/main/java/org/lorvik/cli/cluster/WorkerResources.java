package org.lorvik.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;

/** What one worker may use. In a request, 0 selects the default. */
public record WorkerResources(int threadCount, long memoryBytes, long logBudgetBytes) {
  // What a busy worker's JVM and its kernel state take besides the off-heap memory.
  private static final long JVM_BYTES = 56 << 20;
  private static final long MIN_MEMORY_BYTES = 16 << 20;

  public static final WorkerResources DEFAULTS = new WorkerResources(0, 0, 0);

  /** Replaces each 0 with the value of {@code fallback}. */
  public WorkerResources withFallback(WorkerResources fallback) {
    return new WorkerResources(
        threadCount > 0 ? threadCount : fallback.threadCount,
        memoryBytes > 0 ? memoryBytes : fallback.memoryBytes,
        logBudgetBytes > 0 ? logBudgetBytes : fallback.logBudgetBytes);
  }

  /** Returns one worker's share of the cores, the memory and half of the free disk space. */
  public static WorkerResources computeShare(int workerCount, Path directory) throws IOException {
    long memoryBytes =
        ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getTotalMemorySize();
    long diskBytes = Files.getFileStore(directory).getUsableSpace();
    return new WorkerResources(
        Math.max(1, Runtime.getRuntime().availableProcessors() / workerCount),
        computeMemoryShare(memoryBytes, workerCount),
        Math.max(1, diskBytes / 2 / workerCount));
  }

  /** Shares 80% of the memory, or less if the JVMs would then raise the total above 90%. */
  static long computeMemoryShare(long machineBytes, int workerCount) {
    long shareBytes = machineBytes / workerCount;
    return Math.max(
        MIN_MEMORY_BYTES, Math.min(shareBytes / 5 * 4, shareBytes / 10 * 9 - JVM_BYTES));
  }
}
