package org.lorvik.testing.simulator;

import static org.lorvik.engine.job.CheckpointIntervals.AUTOMATIC;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.lorvik.engine.proto.RecoveryStrategy;
import org.lorvik.engine.proto.Routing;

/**
 * The settings that a seed selects. Durations are in microseconds.
 *
 * @param faultWeights the relative frequency of each fault, in repeated entries
 * @param faultProbability the chance of a fault per protocol message or commit
 * @param frameAnomalyProbability the chance that a frame is duplicated, and that it is delayed
 * @param domainCount the number of failure domains that the workers declare
 */
record Scenario(
    int coordinatorCount,
    int workerCount,
    long workerMemoryBytes,
    long logBudgetBytes,
    long maxLatency,
    long maxWorkDuration,
    long maxCommitLatency,
    List<Fault> faultWeights,
    int maxFaultCount,
    double faultProbability,
    double frameAnomalyProbability,
    int domainCount,
    List<JobPlan> jobs) {

  static final long AMPLE_MEMORY_BYTES = 64 << 20;
  static final long AMPLE_LOG_BYTES = 1 << 30;

  /** How the program departs from its workload. */
  enum Defect {
    NONE,
    THROWS,
    NONDETERMINISTIC
  }

  /** One job to submit. */
  record JobPlan(
      Workload workload,
      Defect defect,
      int checkpointInterval,
      int minWorkers,
      int minSuperstepMillis,
      RecoveryStrategy strategy,
      Routing routing) {
    static JobPlan createDefault(Workload workload, int checkpointInterval) {
      return new JobPlan(
          workload,
          Defect.NONE,
          checkpointInterval,
          1,
          0,
          RecoveryStrategy.PLANNED,
          Routing.DIRECT);
    }

    JobPlan withStrategy(RecoveryStrategy newStrategy) {
      return new JobPlan(
          workload,
          defect,
          checkpointInterval,
          minWorkers,
          minSuperstepMillis,
          newStrategy,
          routing);
    }

    JobPlan withMinSuperstepMillis(int millis) {
      return new JobPlan(
          workload, defect, checkpointInterval, minWorkers, millis, strategy, routing);
    }

    JobPlan withMinWorkers(int count) {
      return new JobPlan(
          workload, defect, checkpointInterval, count, minSuperstepMillis, strategy, routing);
    }
  }

  /** Returns a run on one worker without faults. */
  static Scenario createReference(Workload workload) {
    return createWithoutFaults(1, 100, AMPLE_LOG_BYTES, JobPlan.createDefault(workload, 0));
  }

  static Scenario createWithoutFaults(
      int workerCount, long maxWorkDuration, long logBudgetBytes, JobPlan... jobs) {
    return createWithoutFaults(
        /* coordinatorCount= */ 1, workerCount, maxWorkDuration, logBudgetBytes, jobs);
  }

  static Scenario createWithoutFaults(
      int coordinatorCount,
      int workerCount,
      long maxWorkDuration,
      long logBudgetBytes,
      JobPlan... jobs) {
    return new Scenario(
        coordinatorCount,
        workerCount,
        AMPLE_MEMORY_BYTES,
        logBudgetBytes,
        100,
        maxWorkDuration,
        1000,
        List.of(),
        0,
        0,
        0,
        /* domainCount= */ 0,
        List.of(jobs));
  }

  Scenario withCoordinatorCount(int count) {
    return new Scenario(
        count,
        workerCount,
        workerMemoryBytes,
        logBudgetBytes,
        maxLatency,
        maxWorkDuration,
        maxCommitLatency,
        faultWeights,
        maxFaultCount,
        faultProbability,
        frameAnomalyProbability,
        domainCount,
        jobs);
  }

  /**
   * Returns this scenario with {@code newWorkerCount} workers in {@code count} failure domains,
   * whose crashes are those of a whole domain.
   */
  Scenario withDomains(int count, int newWorkerCount) {
    return new Scenario(
        coordinatorCount,
        newWorkerCount,
        workerMemoryBytes,
        logBudgetBytes,
        maxLatency,
        maxWorkDuration,
        maxCommitLatency,
        faultWeights.stream()
            .map(fault -> fault == Fault.KILL_WORKER ? Fault.POWER_OFF_WORKER : fault)
            .toList(),
        maxFaultCount,
        faultProbability,
        frameAnomalyProbability,
        count,
        jobs);
  }

  Scenario withCommitLatency(long latency) {
    return new Scenario(
        coordinatorCount,
        workerCount,
        workerMemoryBytes,
        logBudgetBytes,
        maxLatency,
        maxWorkDuration,
        latency,
        faultWeights,
        maxFaultCount,
        faultProbability,
        frameAnomalyProbability,
        domainCount,
        jobs);
  }

  static Scenario drawScenario(EventQueue queue) {
    int workerCount = 1 + queue.random.nextInt(6);
    List<Fault> faultWeights = new ArrayList<>(List.of(Fault.KILL_WORKER));
    double share = queue.drawElement(List.of(0.15, 0.4, 1.0));
    for (Fault fault : Fault.values()) {
      if (fault.maxWeight > 0 && queue.drawBoolean(share)) {
        faultWeights.addAll(Collections.nCopies(1 + queue.random.nextInt(fault.maxWeight), fault));
      }
    }
    return new Scenario(
        queue.drawElement(List.of(1, 3, 3, 5)),
        workerCount,
        AMPLE_MEMORY_BYTES,
        queue.drawElement(List.of(200L, 5000L, 30_000L, AMPLE_LOG_BYTES, AMPLE_LOG_BYTES)),
        queue.drawDuration(100, 30 * EventQueue.MILLISECOND),
        queue.drawDuration(100, 50 * EventQueue.MILLISECOND),
        queue.drawDuration(1000, 200 * EventQueue.MILLISECOND),
        faultWeights,
        1 + queue.random.nextInt(12),
        queue.drawElement(List.of(0.01, 0.02, 0.05, 0.15)) / workerCount,
        queue.drawElement(List.of(0.0, 0.002, 0.02)),
        /* domainCount= */ 0,
        Stream.generate(() -> drawJob(queue, workerCount))
            .limit(queue.drawBoolean(0.15) ? 2 : 1)
            .toList());
  }

  /**
   * Returns this scenario with so little memory that {@code holderCount} workers just hold the
   * largest job.
   */
  Scenario limitMemory(int holderCount) {
    long memoryBytes =
        jobs.stream()
            .map(job -> Simulation.getReferenceResult(job.workload()).partitionMemoryBytes())
            .mapToLong(
                sizes ->
                    Collections.max(sizes)
                        + sizes.stream().mapToLong(size -> size).sum() / holderCount)
            .max()
            .orElseThrow();
    return new Scenario(
        coordinatorCount,
        Math.max(2, workerCount),
        memoryBytes,
        logBudgetBytes,
        maxLatency,
        maxWorkDuration,
        maxCommitLatency,
        Stream.concat(
                faultWeights.stream(), Stream.of(Fault.FAIL_ALLOCATION, Fault.FAIL_ALLOCATION))
            .toList(),
        maxFaultCount,
        faultProbability,
        frameAnomalyProbability,
        domainCount,
        jobs);
  }

  /** Returns this scenario with faults so frequent that most of them interrupt a recovery. */
  Scenario multiplyFaults() {
    return new Scenario(
        coordinatorCount,
        workerCount,
        workerMemoryBytes,
        logBudgetBytes,
        maxLatency,
        maxWorkDuration,
        maxCommitLatency,
        faultWeights,
        10 * maxFaultCount,
        4 * faultProbability,
        frameAnomalyProbability,
        domainCount,
        jobs);
  }

  /**
   * Returns this scenario with a first job that any lost worker pauses, so that others overtake it.
   */
  Scenario queueBehindPausingJob() {
    JobPlan first = jobs.getFirst().withMinWorkers(workerCount);
    return copyScenario(workerMemoryBytes, Stream.concat(Stream.of(first), jobs.stream()).toList());
  }

  /**
   * Returns this scenario with enough workers for a parity, few checkpoints in storage, and
   * supersteps that outlast a replacement's start. Its own faults are spread over the whole job.
   */
  Scenario prepareForWaves() {
    return new Scenario(
        coordinatorCount,
        /* workerCount= */ 8,
        workerMemoryBytes,
        AMPLE_LOG_BYTES,
        maxLatency,
        maxWorkDuration,
        maxCommitLatency,
        faultWeights,
        maxFaultCount,
        faultProbability / 20,
        frameAnomalyProbability,
        domainCount,
        jobs.stream()
            .map(
                job ->
                    new JobPlan(
                        job.workload(),
                        job.defect(),
                        job.checkpointInterval() == AUTOMATIC ? AUTOMATIC : 100,
                        job.minWorkers(),
                        /* minSuperstepMillis= */ 300,
                        job.strategy(),
                        job.routing()))
            .toList());
  }

  /** Returns this scenario with three or four jobs, which clients suspend and hold. */
  Scenario addSharingJobs(EventQueue queue) {
    Stream<JobPlan> furtherJobs = Stream.generate(() -> drawJob(queue, workerCount));
    return new Scenario(
        coordinatorCount,
        workerCount,
        workerMemoryBytes,
        logBudgetBytes,
        maxLatency,
        maxWorkDuration,
        maxCommitLatency,
        Stream.of(
                faultWeights,
                Collections.nCopies(1 + faultWeights.size() / 3, Fault.SUSPEND_JOB),
                List.of(Fault.HOLD_JOBS, Fault.CHANGE_LEADER))
            .flatMap(List::stream)
            .toList(),
        maxFaultCount + 4,
        faultProbability,
        frameAnomalyProbability,
        domainCount,
        Stream.concat(jobs.stream(), furtherJobs).limit(3 + queue.random.nextInt(2)).toList());
  }

  /** Returns this scenario with {@code program} in every job. */
  Scenario withProgram(Workload.Program program) {
    return copyScenario(
        workerMemoryBytes,
        jobs.stream()
            .map(
                job ->
                    new JobPlan(
                        new Workload(
                            program,
                            Math.min(Workload.MEDIUM_GRAPH, job.workload().graphIndex()),
                            job.workload().isClustered()),
                        job.defect(),
                        job.checkpointInterval(),
                        job.minWorkers(),
                        job.minSuperstepMillis(),
                        job.strategy(),
                        job.routing()))
            .toList());
  }

  Scenario withWorkerMemory(long memoryBytes) {
    return copyScenario(memoryBytes, jobs);
  }

  private Scenario copyScenario(long newMemoryBytes, List<JobPlan> newJobs) {
    return new Scenario(
        coordinatorCount,
        workerCount,
        newMemoryBytes,
        logBudgetBytes,
        maxLatency,
        maxWorkDuration,
        maxCommitLatency,
        faultWeights,
        maxFaultCount,
        faultProbability,
        frameAnomalyProbability,
        domainCount,
        newJobs);
  }

  private static Workload drawWorkload(EventQueue queue) {
    // Louvain has so many supersteps that these fault rates would reach only its first phases.
    // The seed itself selects the programs after it.
    Workload.Program program =
        queue.drawElement(
            Stream.of(Workload.Program.values())
                .filter(each -> each.compareTo(Workload.Program.LOUVAIN) < 0)
                .toList());
    boolean isClustered = queue.random.nextBoolean();
    // ApiProgram would take seconds on the large graph.
    if (program.compareTo(Workload.Program.API) < 0 && queue.drawBoolean(0.005)) {
      return new Workload(program, Workload.LARGE_GRAPH, isClustered);
    }
    return new Workload(program, queue.random.nextInt(Workload.MEDIUM_GRAPH + 1), isClustered);
  }

  private static JobPlan drawJob(EventQueue queue, int workerCount) {
    return new JobPlan(
        drawWorkload(queue),
        queue.drawBoolean(0.9)
            ? Defect.NONE
            : queue.drawElement(List.of(Defect.THROWS, Defect.NONDETERMINISTIC)),
        queue.drawElement(List.of(0, 1, 2, 3, 3, 5, 5, 100, AUTOMATIC, AUTOMATIC, AUTOMATIC)),
        queue.drawBoolean(0.7) ? 1 : 1 + queue.random.nextInt(workerCount),
        queue.drawElement(List.of(0, 0, 0, 20, 300)),
        RecoveryStrategy.forNumber(queue.random.nextInt(5)),
        queue.drawElement(List.of(Routing.DIRECT, Routing.GRID)));
  }
}
