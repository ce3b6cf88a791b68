package org.lorvik.testing.simulator;

import static org.lorvik.testing.simulator.Violation.checkThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.job.CheckpointIntervals;
import org.lorvik.engine.memory.NativeAllocator;

/** Runs one scenario until its jobs have ended, and checks the invariants after every event. */
final class Simulation {
  private static final long TERMINATION_TIMEOUT = 180 * EventQueue.SECOND;
  private static final long CLEANUP_TIMEOUT = 60 * EventQueue.SECOND;
  private static final Map<Workload, JobResult> REFERENCE_RESULTS = new HashMap<>();

  private final Cluster cluster;
  private final EventQueue queue;
  private @Nullable CoordinatorNode checkedLeader;
  private long checkedActionCount;

  private Simulation(EventQueue queue, Scenario scenario) {
    this.queue = queue;
    this.cluster = new Cluster(queue, scenario);
  }

  /** Runs a seed, and returns its final state. Only one simulation may run in a JVM at a time. */
  static Cluster runSeed(long seed, boolean printsTrace) {
    EventQueue queue = new EventQueue(seed, printsTrace);
    boolean needsSaves = seed >= SaveFaults.FIRST_SEED;
    if (seed >= LastingFaults.FIRST_SEED && !needsSaves) {
      return LastingFaults.runScenario(queue);
    }
    Scenario scenario = Scenario.drawScenario(queue);
    if (seed % 17 == 14) {
      scenario = scenario.withProgram(Workload.Program.VECTOR);
    }
    boolean needsDisk = seed % 16 == 15;
    boolean isShared = seed % 9 == 5;
    if (isShared) {
      scenario = scenario.addSharingJobs(queue);
    }
    if (seed % 8 == 7) {
      scenario = scenario.limitMemory(needsDisk ? 8 : 2);
    } else if (seed % 4 == 2) {
      scenario = scenario.multiplyFaults();
    }
    if (seed % 13 == 12) {
      scenario =
          scenario.withDomains(/* count= */ 2 + (int) (seed / 13 % 2), /* newWorkerCount= */ 9);
    }
    boolean hasWaves = seed % 19 == 18;
    if (hasWaves) {
      scenario = scenario.prepareForWaves();
    }
    if (seed % 5 == 4) {
      scenario = scenario.queueBehindPausingJob();
    }
    if (needsSaves) {
      scenario = SaveFaults.prepareScenario(scenario, queue);
    }
    int peerInterval = queue.drawElement(List.of(0, 1, 1, 2, 3, CheckpointIntervals.AUTOMATIC));
    return runScenario(
        queue,
        scenario,
        cluster -> {
          cluster.peerCheckpointInterval = peerInterval;
          cluster.setSpillCapacity(needsDisk ? Long.MAX_VALUE : 0);
          if (isShared) {
            cluster.drawSharingOptions();
          }
          if (seed % 16 == 11) {
            cluster.useSpillReserves();
          }
          if (seed % 10 == 3) {
            cluster.fillSpillDisks();
          }
          if (hasWaves) {
            cluster.peerCheckpointInterval = 2;
            cluster.slowUploads(queue.drawDuration(EventQueue.SECOND / 4, 4 * EventQueue.SECOND));
            cluster.faults.startWaves();
          }
          if (seed % 97 == 96) {
            cluster.slowSupersteps();
          }
          if (seed % 97 == 48) {
            cluster.slowStorage();
          }
          if (seed % 7 == 6 && cluster.maxSlowWorkDuration == 0) {
            // Workers then join during a redo, and notices end during a superstep.
            long callCount =
                cluster.scenario.jobs().stream()
                    .mapToLong(job -> getReferenceResult(job.workload()).values().size())
                    .sum();
            cluster.paceSupersteps(
                _ -> 60 * EventQueue.SECOND / callCount, 600 * EventQueue.SECOND);
          }
          if (seed % 23 < 4) {
            cluster.oddHostStealPercent = 60;
          }
          if (seed % 11 == 10) {
            cluster.splitImportTasks();
          }
          if (needsSaves) {
            new SaveFaults(cluster).startFaults();
          }
        });
  }

  /**
   * Runs a scenario with the further events that {@code script} schedules. One runs at a time,
   * because the leak check counts the whole process's native memory.
   */
  static synchronized Cluster runScenario(
      EventQueue queue, Scenario scenario, Consumer<Cluster> script) {
    queue.printTrace(scenario::toString);
    Simulation simulation = new Simulation(queue, scenario);
    script.accept(simulation.cluster);
    return simulation.runJobs(true);
  }

  static synchronized JobResult getReferenceResult(Workload workload) {
    return REFERENCE_RESULTS.computeIfAbsent(
        workload,
        _ ->
            new Simulation(new EventQueue(0, false), Scenario.createReference(workload))
                .runJobs(false)
                .jobs
                .getFirst()
                .getResult());
  }

  private Cluster runJobs(boolean hasReference) {
    for (Scenario.JobPlan plan : cluster.scenario.jobs()) {
      cluster.jobs.add(
          new ObservedJob(
              cluster,
              cluster.jobs.size(),
              hasReference ? getReferenceResult(plan.workload()) : null));
    }
    ScopedValue.where(ObservedProgram.CLUSTER, cluster).run(this::runEvents);
    return cluster;
  }

  private void runEvents() {
    long initialBytes = NativeAllocator.getAllocatedBytes();
    while (!cluster.jobs.stream().allMatch(ObservedJob::hasEnded)) {
      runEvent();
      checkThat(
          !cluster.hasTimedOut(cluster.faults.getEndTime(), TERMINATION_TIMEOUT),
          Invariant.TERMINATION,
          () -> "the jobs are " + cluster.jobs.stream().map(ObservedJob::describeStatus).toList());
    }
    cluster.faults.stopFaults();
    long endTime = queue.getTime();
    // Stale processes must have woken up before the absence of leaks means anything.
    String leak;
    do {
      long checkTime =
          Math.max(queue.getTime(), cluster.faults.getEndTime()) + 4 * EventQueue.SECOND;
      while (queue.getTime() < checkTime) {
        runEvent();
      }
      leak = findLeak(initialBytes);
    } while (!leak.isEmpty()
        && !cluster.hasTimedOut(Math.max(endTime, cluster.faults.getEndTime()), CLEANUP_TIMEOUT));
    if (!leak.isEmpty()) {
      throw new Violation(Invariant.NO_LEAK, leak);
    }
    cluster.storage.delayedRequests.checkRequests(listFilesWithoutKeptClaims());
    CoordinatorNode leader;
    while ((leader = cluster.log.findLeader()) == null
        || queue.getTime() < Math.max(cluster.faults.getEndTime(), cluster.minEndTime)) {
      runEvent();
    }
    for (ObservedJob job : cluster.jobs) {
      job.checkEvents(leader);
    }
  }

  private void runEvent() {
    queue.runNextEvent();
    cluster.eventListener.run();
    CoordinatorNode leader = cluster.log.findLeader();
    boolean hasChanged =
        leader != null
            && (!leader.equals(checkedLeader)
                || leader.process.getActionCount() != checkedActionCount);
    if (leader != null) {
      checkedLeader = leader;
      checkedActionCount = leader.process.getActionCount();
    }
    for (ObservedJob job : cluster.jobs) {
      job.checkInvariants(hasChanged ? leader : null);
    }
  }

  private String findLeak(long initialBytes) {
    for (WorkerNode worker : cluster.workers) {
      if (!worker.shuffleDisk.files.listAllFiles().isEmpty()) {
        return worker.getId() + " has shuffle files";
      }
      int fileCount = worker.disk.getFileCount() + worker.replicaDisk.getFileCount();
      if (fileCount > 0) {
        return worker.getId() + " has " + fileCount + " log files";
      }
      worker.bufferManager.freeUnusedBuffers();
    }
    long leakedBytes = NativeAllocator.getAllocatedBytes() - initialBytes;
    if (leakedBytes != 0) {
      return leakedBytes + " bytes of native memory are not freed";
    }
    return listFilesWithoutKeptClaims().stream()
        .filter(
            location ->
                !location.matches(
                    "mem:/(input/.*|cluster/consensus/_instance/id|cluster/[^/]+/(nonce|events/.*)|output-\\d/(part-\\d+|_SUCCESS))"))
        .map(location -> "file " + location + " is not deleted")
        .findFirst()
        .orElse("");
  }

  /** Requires each partial output to have a claim, which a user deletes before its reuse. */
  private List<String> listFilesWithoutKeptClaims() {
    List<String> locations = new ArrayList<>(cluster.storage.files.listAllFiles());
    List<String> partialOutputs =
        locations.stream()
            .filter(location -> location.matches("mem:/output-\\d/part-\\d+"))
            .map(location -> location.substring(0, location.lastIndexOf('/')))
            .distinct()
            .filter(output -> !locations.contains(output + "/_SUCCESS"))
            .toList();
    for (String output : partialOutputs) {
      if (!locations.removeIf(
          location -> location.matches(output + "/_staging-[^/]*\\.claim/_owner"))) {
        throw new Violation(Invariant.COMPLETE_OUTPUT, output + " is partial and has no claim");
      }
    }
    return locations;
  }
}
