package org.lorvik.benchmarks;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.lorvik.cli.cluster.ClusterDirectory;
import org.lorvik.client.ClusterStatus;
import org.lorvik.client.JobEvent;
import org.lorvik.engine.process.ProcessIdentity;
import org.lorvik.testing.cluster.Signal;
import org.lorvik.testing.cluster.TestCluster;

/** Follows one job's events, and injects its faults. */
final class FaultInjector {
  enum Fault {
    /** SIGKILL. */
    CRASH(1),
    /** SIGSTOP, so the worker's connections stay open. */
    SILENT(1),
    /** SIGKILL, and then SIGKILL for an adopter when the recovery starts. */
    NESTED(2),
    /** SIGKILL for three workers at once. */
    TRIPLE(3);

    final int workerCount;

    Fault(int workerCount) {
      this.workerCount = workerCount;
    }
  }

  private final BenchmarkOptions options;
  private final TestCluster cluster;
  private final Fault fault;
  private final int jobIndex;

  /** The targets of all faults are selected early, to keep a request out of a signal's latency. */
  private final List<String> owners = new ArrayList<>();

  private Map<String, ProcessIdentity> processes = Map.of();
  private int injectedCount;
  private boolean awaitsRecovery;

  FaultInjector(BenchmarkOptions options, TestCluster cluster, Fault fault, int jobIndex) {
    this.options = options;
    this.cluster = cluster;
    this.fault = fault;
    this.jobIndex = jobIndex;
  }

  void handleEvent(JobEvent event) throws IOException, InterruptedException {
    switch (event.getType()) {
      case JobTrace.SUPERSTEP_COMPLETED -> handleSuperstep(event.getLong("superstep"));
      case "recovery_started" -> {
        if (awaitsRecovery) {
          awaitsRecovery = false;
          destroyWorkers(
              List.of(event.json().getAsJsonObject("assignments").keySet().iterator().next()));
        }
      }
      case "worker_lost" -> {
        if (fault == Fault.SILENT) {
          destroyWorkers(List.of(event.getString("worker")));
        }
      }
      default -> {}
    }
  }

  private void handleSuperstep(long superstep) throws IOException, InterruptedException {
    if (superstep == 0) {
      processes = cluster.findLiveProcesses();
      cluster.listLiveWorkers().stream()
          .filter(worker -> !worker.partitions().isEmpty())
          .sorted(Comparator.comparing(worker -> worker.partitions().getFirst()))
          .map(ClusterStatus.Worker::id)
          .forEach(owners::add);
    }
    if (injectedCount < options.faultsPerJob
        && superstep == options.getFaultSuperstep(injectedCount)
        && !owners.isEmpty()) {
      injectedCount++;
      injectFault();
    } else if (options.replacesWorkers
        && superstep == options.getFaultSuperstep(options.faultsPerJob + 1)) {
      cluster.addWorkers(options.faultsPerJob * fault.workerCount);
    }
  }

  private void injectFault() throws IOException, InterruptedException {
    // The stride spreads the targets of consecutive jobs and faults over the partition order.
    int stride = Math.max(1, owners.size() / 3);
    List<String> targets = new ArrayList<>();
    for (int index = 0; index < (fault == Fault.TRIPLE ? fault.workerCount : 1); index++) {
      targets.add(
          owners.get((1 + jobIndex + (jobIndex + injectedCount + index) * stride) % owners.size()));
    }
    awaitsRecovery = fault == Fault.NESTED;
    if (fault == Fault.SILENT) {
      cluster.sendSignal(targets.getFirst(), Signal.STOP);
    } else {
      destroyWorkers(targets);
    }
  }

  private void destroyWorkers(List<String> workerIds) throws IOException, InterruptedException {
    ProcessIdentity.killProcesses(
        workerIds.stream().map(processes::get).filter(Objects::nonNull).toList());
    owners.removeAll(workerIds);
    for (String workerId : workerIds) {
      BenchmarkCluster.deleteDirectory(
          new ClusterDirectory(cluster.getDirectory()).getDataDirectory(workerId));
    }
  }
}
