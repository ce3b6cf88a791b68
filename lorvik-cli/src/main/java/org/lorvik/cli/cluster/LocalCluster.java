package org.lorvik.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.lorvik.client.ClusterFile;
import org.lorvik.client.ClusterFile.Coordinator;
import org.lorvik.client.LorvikClient;
import org.lorvik.client.LorvikException;
import org.lorvik.engine.process.ProcessIdentity;
import org.lorvik.storage.Locations;

/** A cluster whose processes run on this machine, with all its files in one directory. */
public final class LocalCluster {
  private static final int MAX_PORT_ATTEMPT_COUNT = 5;

  private final ClusterDirectory directory;

  public LocalCluster(ClusterDirectory directory) {
    this.directory = directory;
  }

  /** Returns up to 4 workers that divide the cores evenly, and more than 1 if that is possible. */
  public static int getDefaultWorkerCount() {
    int coreCount = Runtime.getRuntime().availableProcessors();
    return coreCount % 4 == 0 && coreCount >= 8
        ? 4
        : coreCount % 2 == 0 ? 2 : coreCount % 3 == 0 ? 3 : 1;
  }

  /** Starts the processes that are not running, and returns them by id when all are ready. */
  public Map<String, Process> startCluster(ClusterSettings requested)
      throws IOException, InterruptedException {
    try (var _ = directory.acquireLock()) {
      ClusterSettings settings = updateSettings(requested);
      AddedWorkers added =
          storeAddedWorkers(
              requested.workerCount() > 0
                  ? AddedWorkers.NONE
                  : readAddedWorkers().overrideResources(requested.resources()),
              directory.findLiveProcesses().keySet());
      Map<String, WorkerResources> addedResources = new LinkedHashMap<>();
      added.workers().forEach(worker -> addedResources.put(worker.id(), worker.resources()));
      for (int attempt = 1; ; attempt++) {
        ClusterFile cluster = assignPorts(settings);
        try {
          return launchMissingProcesses(cluster, settings, addedResources);
        } catch (LorvikException exception) {
          // Another process may have bound a port between its choice and the coordinator's bind.
          if (attempt == MAX_PORT_ATTEMPT_COUNT || !hasPortConflict(cluster)) {
            throw exception;
          }
        }
      }
    }
  }

  /** Starts workers with new ids, and returns the ids when the workers have registered. */
  public List<String> addWorkers(int count, WorkerResources requested)
      throws IOException, InterruptedException {
    try (var _ = directory.acquireLock()) {
      LorvikClient.forCluster(directory.root()).getClusterStatus();
      int firstIndex =
          directory.listProcessIds().stream()
              .filter(ClusterDirectory::isWorker)
              .mapToInt(id -> Integer.parseInt(id.substring(1)) + 1)
              .max()
              .orElse(0);
      List<String> ids =
          IntStream.range(firstIndex, firstIndex + count).mapToObj(index -> "w" + index).toList();
      ClusterSettings settings =
          resolveResources(ClusterSettings.forWorkers(0, requested).withFallback(readSettings()));
      try (var launch =
          new ClusterLaunch(directory, ClusterFile.readFile(directory.root()), settings)) {
        launch.startWorkers(ids, Map.of(), Map.of());
      }
      storeAddedWorkers(
          readAddedWorkers().addWorkers(ids, settings.resources()),
          directory.findLiveProcesses().keySet());
      return ids;
    }
  }

  /**
   * Kills this cluster's processes, and returns their count. Every process tolerates a crash, so
   * none needs a shutdown protocol. Coordinators go first, so that they record no worker as lost.
   */
  public int stopCluster() throws IOException, InterruptedException {
    try (var _ = directory.acquireLock()) {
      Map<String, ProcessIdentity> processes = directory.findLiveProcesses();
      ProcessIdentity.killProcesses(processes.values());
      if (Files.exists(directory.getAddedWorkersFile())) {
        storeAddedWorkers(readAddedWorkers(), processes.keySet());
      }
      return processes.size();
    }
  }

  private AddedWorkers readAddedWorkers() throws IOException {
    return AddedWorkers.readFile(directory.getAddedWorkersFile());
  }

  private AddedWorkers storeAddedWorkers(AddedWorkers candidates, Set<String> liveProcessIds)
      throws IOException {
    AddedWorkers added = candidates.retainSurplus(liveProcessIds, readSettings().workerCount());
    added.writeFile(directory.getAddedWorkersFile());
    return added;
  }

  /** Stores the explicit settings, and returns them with the defaults filled in. */
  private ClusterSettings updateSettings(ClusterSettings requested) throws IOException {
    ClusterSettings previous =
        Files.exists(directory.getSettingsFile())
            ? readSettings()
            : new ClusterSettings(
                getDefaultWorkerCount(), 1, null, WorkerResources.DEFAULTS, 0, false);
    ClusterSettings settings = requested.withFallback(previous);
    if (Files.exists(directory.getClusterFile())) {
      ClusterFile cluster = ClusterFile.readFile(directory.root());
      if (!cluster.coordinators().stream()
          .map(Coordinator::host)
          .allMatch(LoopbackPorts.HOST::equals)) {
        throw new LorvikException(
            directory.getClusterFile()
                + " belongs to a cluster on other hosts; choose another --directory");
      }
      Optional<Path> runningCopy = directory.findRunningCopy(cluster);
      if (runningCopy.isPresent()) {
        throw new LorvikException(
            "%s is a copy of the running cluster in %s, and would overwrite its files in %s; stop that cluster first, or choose a new --directory"
                .formatted(directory.root(), runningCopy.get(), cluster.storage()));
      }
      checkUnchanged("--coordinators", cluster.coordinators().size(), settings.coordinatorCount());
      // The cluster file names a moved storage, but in a copied directory also the original's.
      if (requested.storage() != null
          || (previous.storage() == null && !directory.wasLastStartedHere())) {
        checkUnchanged("--storage", cluster.storage(), getStorage(settings));
      }
      checkUnchanged("--tls", cluster.tls(), cluster.tls() || settings.usesTls());
    }
    ClusterFiles.writeDocument(directory.getSettingsFile(), settings);
    return resolveResources(settings);
  }

  private ClusterSettings readSettings() throws IOException {
    return ClusterFiles.readDocument(directory.getSettingsFile(), ClusterSettings.class);
  }

  private ClusterSettings resolveResources(ClusterSettings settings) throws IOException {
    Path[] dataDirectories =
        directory.listProcessIds().stream()
            .filter(ClusterDirectory::isWorker)
            .map(directory::getDataDirectory)
            .toArray(Path[]::new);
    WorkerResources share =
        WorkerResources.computeShare(settings.workerCount(), directory.root(), dataDirectories);
    return settings.withFallback(new ClusterSettings(0, 0, null, share, 0, false));
  }

  private String getStorage(ClusterSettings settings) throws IOException {
    return Objects.requireNonNullElse(
        settings.storage(),
        Locations.normalizeLocation(directory.root().toRealPath() + "/storage"));
  }

  private void checkUnchanged(String option, Object existing, Object requested) {
    if (!existing.equals(requested)) {
      throw new LorvikException(
          "the cluster in %s was created with %s %s, which cannot change to %s"
              .formatted(directory.root(), option, existing, requested));
    }
  }

  private ClusterFile assignPorts(ClusterSettings settings)
      throws IOException, InterruptedException {
    LoopbackPorts ports = new LoopbackPorts();
    ClusterFile cluster;
    if (Files.exists(directory.getClusterFile())) {
      ClusterFile old = ClusterFile.readFile(directory.root());
      if (!hasPortConflict(old)) {
        return old;
      }
      // Every process reads the addresses once, so all of them restart.
      ProcessIdentity.killProcesses(directory.findLiveProcesses().values());
      List<Coordinator> coordinators =
          old.coordinators().stream().map(ports::replaceTakenPorts).toList();
      cluster = old.withCoordinators(coordinators);
    } else {
      cluster =
          ClusterFiles.createCluster(
              getStorage(settings),
              IntStream.range(0, settings.coordinatorCount())
                  .mapToObj(index -> ports.createCoordinator("c" + index))
                  .toList(),
              settings.usesTls(),
              /* usesPlainFrames= */ false);
    }
    ClusterFiles.writeDocument(directory.getClusterFile(), cluster);
    return cluster;
  }

  private boolean hasPortConflict(ClusterFile cluster) throws IOException {
    Set<String> liveIds = directory.findLiveProcesses().keySet();
    return cluster.coordinators().stream()
        .anyMatch(
            coordinator ->
                !liveIds.contains(coordinator.id()) && !LoopbackPorts.hasFreePorts(coordinator));
  }

  private Map<String, Process> launchMissingProcesses(
      ClusterFile cluster, ClusterSettings settings, Map<String, WorkerResources> addedResources)
      throws IOException, InterruptedException {
    Map<String, ProcessIdentity> liveProcesses = directory.findLiveProcesses();
    Map<String, ProcessIdentity> liveWorkers = new TreeMap<>(liveProcesses);
    liveWorkers.keySet().removeIf(id -> !ClusterDirectory.isWorker(id));
    List<String> missingWorkerIds =
        Stream.concat(
                addedResources.keySet().stream(),
                Stream.iterate(0, index -> index + 1).map(index -> "w" + index))
            .distinct()
            .filter(id -> !liveWorkers.containsKey(id))
            .limit(Math.max(0, settings.workerCount() + addedResources.size() - liveWorkers.size()))
            .toList();
    try (var launch = new ClusterLaunch(directory, cluster, settings)) {
      for (Coordinator coordinator : cluster.coordinators()) {
        if (!liveProcesses.containsKey(coordinator.id())) {
          launch.startCoordinator(coordinator.id());
        }
      }
      launch.startWorkers(missingWorkerIds, addedResources, liveWorkers);
      return launch.getStartedProcesses();
    }
  }
}
