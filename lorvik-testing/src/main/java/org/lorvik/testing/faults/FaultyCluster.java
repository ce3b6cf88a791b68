package org.lorvik.testing.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.lorvik.cli.cluster.ClusterDirectory;
import org.lorvik.client.ClusterFile;
import org.lorvik.client.ClusterStatus;
import org.lorvik.client.LorvikClient;
import org.lorvik.client.LorvikException;
import org.lorvik.engine.process.ProcessIdentity;
import org.lorvik.testing.cluster.Signal;
import org.lorvik.testing.cluster.TestCluster;
import org.lorvik.testing.history.History;
import org.lorvik.testing.history.JobRecorder;

/** A local cluster, and the faults that can be applied to it. Each fault is recorded. */
public final class FaultyCluster implements AutoCloseable {
  private static final String STORAGE_TARGET = "storage-files";

  private final TestCluster processes;
  private final ClusterDirectory clusterDirectory;
  private final Path storageLink;
  private final LorvikClient client;

  /** Takes further options of {@code cluster start}. A worker has one thread by default. */
  public FaultyCluster(Path directory, int coordinatorCount, int workerCount, Object... options)
      throws IOException, InterruptedException {
    Files.createDirectories(directory.resolve(STORAGE_TARGET));
    this.storageLink =
        Files.createSymbolicLink(directory.resolve("storage-link"), Path.of(STORAGE_TARGET));
    this.clusterDirectory = new ClusterDirectory(directory.resolve("cluster"));
    this.processes =
        TestCluster.startCluster(
            clusterDirectory.root(),
            workerCount,
            List.of("--coordinators", coordinatorCount),
            List.of(options).contains("--threads") ? List.of() : List.of("--threads", 1),
            List.of("--storage", getStorageDirectory()),
            List.of(options));
    this.client = processes.createClient();
  }

  public LorvikClient getClient() {
    return client;
  }

  public TestCluster getProcesses() {
    return processes;
  }

  public Path getStorageDirectory() {
    return storageLink.resolve("storage");
  }

  public Path getDataDirectory(String processId) {
    return clusterDirectory.getDataDirectory(processId);
  }

  /** Returns the ids of the processes that exist, stopped or not, and start with {@code prefix}. */
  public List<String> listProcessIds(String prefix) throws IOException {
    return processes.findLiveProcesses().keySet().stream()
        .filter(id -> id.startsWith(prefix))
        .toList();
  }

  /** Returns the leader's id, or nothing if none answers within {@code timeout}. */
  public Optional<String> findLeader(Duration timeout) throws InterruptedException {
    try {
      return new LorvikClient(ClusterFile.readFile(clusterDirectory.root()), timeout)
          .getClusterStatus().coordinators().stream()
              .filter(coordinator -> coordinator.role().equals("leader"))
              .map(ClusterStatus.Coordinator::id)
              .findFirst();
    } catch (LorvikException exception) {
      return Optional.empty();
    }
  }

  public void sendSignal(JobRecorder job, String processId, Signal signal)
      throws IOException, InterruptedException {
    job.recordFault("SIG" + signal, processId);
    processes.sendSignal(processId, signal);
  }

  /** Kills a process and deletes its data directory. */
  public void destroyProcess(JobRecorder job, String processId)
      throws IOException, InterruptedException {
    job.recordFault("DESTROY", processId);
    processes.destroyProcess(processId);
  }

  /**
   * Kills a process, and gives it the data directory that the previous call removed, or an empty
   * one.
   */
  void restoreOldDisk(JobRecorder job, String processId) throws IOException, InterruptedException {
    job.recordFault("RESTORE_OLD_DISK", processId);
    processes.sendSignal(processId, Signal.KILL);
    Path backup = Files.createDirectories(storageLink.resolveSibling("old-disk-" + processId));
    Path current = Files.move(getDataDirectory(processId), backup.resolveSibling("current-disk"));
    Files.move(backup, getDataDirectory(processId));
    Files.move(current, backup);
  }

  /** Asks for a drain, which must not cause an eviction, and so has no target in the history. */
  void drainWorker(JobRecorder job, String workerId) throws InterruptedException {
    job.recordFault("DRAIN", "");
    client.drainWorker(workerId);
  }

  public void killAllProcesses(JobRecorder job) throws IOException, InterruptedException {
    job.recordFault("KILL_ALL", History.Fault.ANY_TARGET);
    processes.stopProcesses();
  }

  /** Makes every access to the cluster's storage fail, with a symbolic link to itself. */
  public void disconnectStorage(JobRecorder job) throws IOException {
    job.recordFault("DISCONNECT_STORAGE", getStorageDirectory().toString());
    replaceStorageLink(storageLink);
  }

  public void reconnectStorage() throws IOException {
    replaceStorageLink(Path.of(STORAGE_TARGET));
  }

  /** Ends every fault, and returns when the configured processes have registered. */
  public void repairCluster() throws IOException, InterruptedException {
    reconnectStorage();
    for (ProcessIdentity process : processes.findLiveProcesses().values()) {
      if (process.isStopped()) {
        Signal.CONT.sendToProcess(process.pid());
      }
    }
    processes.startProcesses();
  }

  @Override
  public void close() {
    processes.close();
  }

  private void replaceStorageLink(Path target) throws IOException {
    Path link = Files.createSymbolicLink(storageLink.resolveSibling("new-storage-link"), target);
    Files.move(link, storageLink, StandardCopyOption.ATOMIC_MOVE);
  }
}
