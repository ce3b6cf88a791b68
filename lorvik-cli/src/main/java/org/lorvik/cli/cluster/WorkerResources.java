package org.lorvik.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.lorvik.engine.process.MachineMemory;
import org.lorvik.engine.process.WorkerProcess;

/** What one worker may use. In a request, 0 selects the default. */
public record WorkerResources(
    int threadCount, long memoryBytes, long logBudgetBytes, long spillBudgetBytes) {
  public static final WorkerResources DEFAULTS = new WorkerResources(0, 0, 0, 0);

  /** Replaces each 0 with the value of {@code fallback}. */
  public WorkerResources withFallback(WorkerResources fallback) {
    return new WorkerResources(
        threadCount > 0 ? threadCount : fallback.threadCount,
        memoryBytes > 0 ? memoryBytes : fallback.memoryBytes,
        logBudgetBytes > 0 ? logBudgetBytes : fallback.logBudgetBytes,
        spillBudgetBytes > 0 ? spillBudgetBytes : fallback.spillBudgetBytes);
  }

  /** Returns the defaults of a worker that runs in this JVM, and has the machine to itself. */
  public static WorkerResources computeDefaults(Path dataDirectory) throws IOException {
    long memoryBytes =
        MemoryBudget.measureMachine(1).getOffHeapBytes(MachineMemory.measureHeapBytes());
    return computeShare(1, memoryBytes, dataDirectory, dataDirectory);
  }

  /** Returns the defaults of each worker of the local cluster in {@code directory}. */
  static WorkerResources computeShare(int workerCount, Path directory, Path... dataDirectories)
      throws IOException {
    long memoryBytes = MemoryBudget.measureMachine(workerCount).getOffHeapBytes();
    return computeShare(workerCount, memoryBytes, directory, dataDirectories);
  }

  /**
   * The logs in {@code dataDirectories} count as free space, because a worker deletes them at its
   * start.
   */
  private static WorkerResources computeShare(
      int workerCount, long memoryBytes, Path directory, Path... dataDirectories)
      throws IOException {
    long diskBytes = Files.getFileStore(directory).getUsableSpace();
    for (Path dataDirectory : dataDirectories) {
      diskBytes += WorkerProcess.measureLogBytes(dataDirectory);
    }
    return new WorkerResources(
        Math.max(1, Runtime.getRuntime().availableProcessors() / workerCount),
        memoryBytes,
        Math.max(1, diskBytes / 2 / workerCount),
        /* spillBudgetBytes= */ 0);
  }
}
