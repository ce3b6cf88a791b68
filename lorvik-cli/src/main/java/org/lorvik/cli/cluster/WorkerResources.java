package org.lorvik.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;

/** What one worker may use. In a request, 0 selects the default. */
public record WorkerResources(int threadCount, long memoryBytes, long logBudgetBytes) {
  public static final WorkerResources DEFAULTS = new WorkerResources(0, 0, 0);

  /** Replaces each 0 with the value of {@code fallback}. */
  public WorkerResources withFallback(WorkerResources fallback) {
    return new WorkerResources(
        threadCount > 0 ? threadCount : fallback.threadCount,
        memoryBytes > 0 ? memoryBytes : fallback.memoryBytes,
        logBudgetBytes > 0 ? logBudgetBytes : fallback.logBudgetBytes);
  }

  /** Returns one worker's share of the cores, 80% of the memory and half of the free disk space. */
  public static WorkerResources computeShare(int workerCount, Path directory) throws IOException {
    long memoryBytes =
        ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getTotalMemorySize();
    long diskBytes = Files.getFileStore(directory).getUsableSpace();
    return new WorkerResources(
        Math.max(1, Runtime.getRuntime().availableProcessors() / workerCount),
        memoryBytes / 5 * 4 / workerCount,
        Math.max(1, diskBytes / 2 / workerCount));
  }
}
