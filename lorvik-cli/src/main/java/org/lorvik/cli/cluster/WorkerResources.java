package org.lorvik.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import org.lorvik.engine.process.WorkerProcess;

/** What one worker may use. In a request, 0 selects the default. */
public record WorkerResources(int threadCount, long memoryBytes, long logBudgetBytes) {
  // What a busy worker's JVM and its kernel state take besides the off-heap memory.
  private static final long JVM_BYTES = 56 << 20;
  private static final long MIN_MEMORY_BYTES = 16 << 20;
  // For the Java heap, the operating system and its page cache, and a storage server.
  private static final long MACHINE_RESERVE_BYTES = 3L << 30;

  public static final WorkerResources DEFAULTS = new WorkerResources(0, 0, 0);

  /** Replaces each 0 with the value of {@code fallback}. */
  public WorkerResources withFallback(WorkerResources fallback) {
    return new WorkerResources(
        threadCount > 0 ? threadCount : fallback.threadCount,
        memoryBytes > 0 ? memoryBytes : fallback.memoryBytes,
        logBudgetBytes > 0 ? logBudgetBytes : fallback.logBudgetBytes);
  }

  /**
   * Returns one worker's share of the cores, the memory and half of the free disk space. The logs
   * in {@code dataDirectories} count as free, because a worker deletes them at its start.
   */
  public static WorkerResources computeShare(
      int workerCount, Path directory, Path... dataDirectories) throws IOException {
    long memoryBytes =
        ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getTotalMemorySize();
    long diskBytes = Files.getFileStore(directory).getUsableSpace();
    for (Path dataDirectory : dataDirectories) {
      diskBytes += WorkerProcess.measureLogBytes(dataDirectory);
    }
    return new WorkerResources(
        Math.max(1, Runtime.getRuntime().availableProcessors() / workerCount),
        computeMemoryShare(memoryBytes, workerCount),
        Math.max(1, diskBytes / 2 / workerCount));
  }

  /**
   * Shares 80% of the memory. It shares less, down to half, to leave the machine's reserve, and
   * less if the JVMs would raise the total above 90%.
   */
  static long computeMemoryShare(long machineBytes, int workerCount) {
    long sharedBytes =
        Math.clamp(machineBytes - MACHINE_RESERVE_BYTES, machineBytes / 2, machineBytes / 5 * 4);
    return Math.max(
        MIN_MEMORY_BYTES,
        Math.min(sharedBytes / workerCount, machineBytes / workerCount / 10 * 9 - JVM_BYTES));
  }
}
