package org.lorvik.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The workers that {@code add-workers} has started beyond the cluster's {@code --workers}, in that
 * order. They were running when a command last saw the cluster run, and start again with it.
 */
record AddedWorkers(List<Worker> workers) {
  record Worker(String id, WorkerResources resources) {}

  static final AddedWorkers NONE = new AddedWorkers(List.of());

  static AddedWorkers readFile(Path file) throws IOException {
    return Files.exists(file) ? ClusterFiles.readDocument(file, AddedWorkers.class) : NONE;
  }

  void writeFile(Path file) throws IOException {
    if (!equals(readFile(file))) {
      ClusterFiles.writeDocument(file, this);
    }
  }

  AddedWorkers addWorkers(List<String> ids, WorkerResources resources) {
    return new AddedWorkers(
        Stream.concat(workers.stream(), ids.stream().map(id -> new Worker(id, resources)))
            .toList());
  }

  AddedWorkers overrideResources(WorkerResources requested) {
    return new AddedWorkers(
        workers.stream()
            .map(worker -> new Worker(worker.id(), requested.withFallback(worker.resources())))
            .toList());
  }

  /** Omits those that have exited or only replace another, unless the whole cluster is stopped. */
  AddedWorkers retainSurplus(Set<String> liveProcessIds, int workerCount) {
    if (liveProcessIds.isEmpty()) {
      return this;
    }
    List<Worker> liveWorkers =
        workers.stream().filter(worker -> liveProcessIds.contains(worker.id())).toList();
    long surplusCount =
        liveProcessIds.stream().filter(ClusterDirectory::isWorker).count() - workerCount;
    int firstIndex = Math.clamp(liveWorkers.size() - surplusCount, 0, liveWorkers.size());
    return new AddedWorkers(liveWorkers.subList(firstIndex, liveWorkers.size()));
  }
}
