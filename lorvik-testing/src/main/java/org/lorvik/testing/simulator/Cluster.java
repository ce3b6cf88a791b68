package org.lorvik.testing.simulator;

import static org.lorvik.testing.simulator.Violation.checkThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.proto.JobStatus;
import org.lorvik.engine.proto.WorkerInfo;
import org.lorvik.engine.proto.WorkerMessage;
import org.lorvik.engine.protocol.Frame;

/** The processes, network, log and storage of one simulation, and its observed membership. */
final class Cluster {
  private static final int FIRST_WORKER_HOST = 5;
  private static final int MAX_RESERVE_USE_COUNT = 20;
  // A job fails only after three attempts, each with a shortage.
  private static final int MIN_FATAL_RESERVE_USE_COUNT = 3;
  private static final int MAX_FULL_DISK_COUNT = 4;
  private static final long MAX_FULL_DISK_DURATION = 44 * EventQueue.SECOND;
  private static final long SLOW_SUPERSTEP_DURATION = 144 * EventQueue.SECOND;
  private static final long SLOW_REQUEST_DURATION = 100 * EventQueue.MILLISECOND;
  private static final long SLOW_UPLOAD_DURATION = 90 * EventQueue.SECOND;

  final EventQueue queue;
  final Scenario scenario;
  final Links links;
  final FaultyStorage storage;
  final SimulatedLog log;
  final FaultInjector faults;
  final List<CoordinatorNode> coordinators = new ArrayList<>();
  final List<WorkerNode> workers = new ArrayList<>();
  final List<ObservedJob> jobs = new ArrayList<>();
  final Map<String, Integer> eventCounts = new TreeMap<>();

  /** The incarnations that the committed commands have added and not removed. */
  final Set<Long> members = new HashSet<>();

  final Map<Long, String> domainsByIncarnation = new HashMap<>();

  final List<String> evictionCauses = new ArrayList<>();

  /** The incarnations that a committed command has drained. */
  final Set<Long> drainedMembers = new HashSet<>();

  /** The incarnations whose work an injected refusal has ended, which may have lost their state. */
  final Set<Long> exhaustedMembers = new HashSet<>();

  /**
   * The incarnations whose work has waited for disk space, which loses no state. A reset removes
   * one, and so does a new superstep of its shards outside a recovery.
   */
  final Set<Long> fullDiskMembers = new HashSet<>();

  /** The incarnations that a leader has asked to save their shards. */
  final Set<Long> savingMembers = new HashSet<>();

  /** Whether the jobs are submitted in their order, instead of at random times. */
  boolean submitsInOrder;

  /** By job index, the submission times that replace the default ones. */
  final Map<Integer, Long> submissionTimes = new HashMap<>();

  /** Completes the specification of the job with an index. */
  ObjIntConsumer<JobSpec.Builder> specEditor = (_, _) -> {};

  /** The {@code peer_checkpoint_interval} of the jobs that have a log. */
  int peerCheckpointInterval;

  /** Runs after each event, so that a script can start a fault in a state that lasts no time. */
  Runnable eventListener = () -> {};

  int oddHostStealPercent;

  /** Runs before a worker sends a message to the leader. */
  BiConsumer<WorkerNode, WorkerMessage> messageListener = (_, _) -> {};

  /** Runs before a worker receives a frame, with the frame's payload. */
  BiConsumer<Frame, byte[]> frameListener = (_, _) -> {};

  /** Runs at the start of each task of a stage, with the stage's name. It may throw. */
  Consumer<String> taskListener = _ -> {};

  /** Runs after each call of {@code computeVertex}. */
  Consumer<JobResult.Call> computeListener = _ -> {};

  /** The memory for partitions of the workers that start from now on. */
  long workerMemoryBytes;

  /** The heap of the workers that start from now on. */
  long workerHeapBytes = WorkerNode.HEAP_BYTES;

  /** The spill budget of the workers that start from now on, or 0 for none. */
  long spillBudgetBytes;

  /** The disk space that they report. The default confines placements to memory. */
  long spillCapacityBytes;

  /** The heap that every program is measured to retain on a worker. */
  long programHeapBytes;

  /** The simulation lasts until this time even if its jobs end earlier. */
  long minEndTime;

  /** The limit for all slow computations after the last fault, which ends a livelock. */
  long maxSlowWorkDuration;

  /** When the latest slow computation ends. The simulation's timeouts restart then. */
  long slowWorkEndTime;

  int peakMemberCount;

  /** A part of the cause of the evictions that a script's fault explains. */
  @Nullable String expectedEvictionCause;

  /** A part of the reason of a failure that a script's fault explains. */
  @Nullable String expectedFailureReason;

  /** Replaces the result of every task. */
  @Nullable ByteString injectedTaskResult;

  long maxTaskMemoryBytes = Long.MAX_VALUE;
  private long connectionCount;
  private final SharingChecker sharingChecker = new SharingChecker(this);

  Cluster(EventQueue queue, Scenario scenario) {
    this.queue = queue;
    this.scenario = scenario;
    this.workerMemoryBytes = scenario.workerMemoryBytes();
    this.links = new Links(queue, scenario.maxLatency());
    this.storage = new FaultyStorage(queue);
    this.log = new SimulatedLog(this);
    this.faults = new FaultInjector(this);
    IntStream.range(0, scenario.coordinatorCount())
        .forEach(host -> coordinators.add(new CoordinatorNode(this, host)));
    IntStream.range(0, scenario.workerCount()).forEach(_ -> addWorker());
  }

  /** Returns the declared domain of the worker on {@code host}, or "". */
  String getFailureDomain(int host) {
    return scenario.domainCount() == 0 ? "" : "rack-" + host % scenario.domainCount();
  }

  /** Returns the workers that fail together with {@code worker}. */
  List<WorkerNode> listDomainMembers(WorkerNode worker) {
    String domain = getFailureDomain(worker.host);
    return domain.isEmpty()
        ? List.of(worker)
        : workers.stream().filter(other -> getFailureDomain(other.host).equals(domain)).toList();
  }

  /** Sets the disk space of the present and all later workers. */
  void setSpillCapacity(long bytes) {
    spillCapacityBytes = bytes;
    workers.forEach(worker -> worker.process.evictionDisk.setCapacityBytes(bytes));
  }

  /** Gives tasks so little memory that each stage has several, and ids are not small. */
  void splitImportTasks() {
    maxTaskMemoryBytes =
        512
            + scenario.jobs().stream()
                .mapToLong(job -> 2L * job.workload().createEdges().size())
                .max()
                .orElseThrow();
  }

  /** Makes random computations grow a spill file into its reserve, which must cost no redo. */
  void useSpillReserves() {
    computeListener =
        computeListener.andThen(
            _ -> {
              if (getEventCount(Fault.FAIL_ALLOCATION.name()) < MAX_RESERVE_USE_COUNT
                  && queue.drawBoolean(0.1)) {
                countEvent(Fault.FAIL_ALLOCATION.name());
                queue.scheduleEvent(0, getComputingWorker()::useSpillReserve);
                if (getEventCount(Fault.FAIL_ALLOCATION.name()) >= MIN_FATAL_RESERVE_USE_COUNT) {
                  expectedFailureReason = "not enough memory: reserve";
                }
              }
            });
  }

  /** Fills the spill disks of random workers, once each and briefly, which must cost no redo. */
  void fillSpillDisks() {
    messageListener =
        (worker, message) -> {
          if ((message.hasSynced() || message.hasSuperstepDone())
              && !worker.hasHadFullDisk
              && getEventCount("full spill disk") < MAX_FULL_DISK_COUNT
              && queue.drawBoolean(0.1)) {
            worker.fillSpillDisk(queue.random.nextLong(EventQueue.SECOND, MAX_FULL_DISK_DURATION));
          }
        };
  }

  /** Gives the jobs random priorities, worker limits and submission times. */
  void drawSharingOptions() {
    specEditor =
        (spec, index) -> {
          // A job that fits into neither the memory nor the disks of its workers pauses for good.
          int minWorkers =
              Math.max(
                  spec.getRun().getMinWorkers(),
                  workerMemoryBytes < Scenario.AMPLE_MEMORY_BYTES ? 8 : 1);
          spec.setPriority(queue.drawElement(List.of(-1, 0, 0, 0, 1, 2)))
              .setMaxWorkers(queue.drawBoolean(0.4) ? 0 : minWorkers + queue.random.nextInt(3));
          submissionTimes.put(
              index, queue.drawDuration(EventQueue.SECOND / 2, 5 * EventQueue.SECOND));
        };
  }

  /** Makes each superstep take minutes, as in a job of six hours. */
  void slowSupersteps() {
    computeListener =
        computeListener.andThen(
            _ -> {
              getComputingWorker().process.delayResult(SLOW_SUPERSTEP_DURATION);
              slowWorkEndTime = queue.getTime() + SLOW_SUPERSTEP_DURATION;
            });
    maxSlowWorkDuration = 100 * SLOW_SUPERSTEP_DURATION;
  }

  /** Makes each call of the program take {@code getDuration} on its worker's threads. */
  void paceSupersteps(ToLongFunction<WorkerNode> getDuration, long maxDuration) {
    computeListener =
        computeListener.andThen(
            _ -> {
              WorkerNode worker = getComputingWorker();
              long delay =
                  worker.process.extendResultDelay(
                      getDuration.applyAsLong(worker) / worker.threadCount);
              slowWorkEndTime = Math.max(slowWorkEndTime, queue.getTime() + delay);
            });
    maxSlowWorkDuration = maxDuration;
  }

  /** Delays each checkpoint file by {@code fileDuration}, and no other request. */
  void slowUploads(long fileDuration) {
    storage.requestListener =
        (methodName, location) -> {
          if (methodName.equals("createFile") && location.contains("/checkpoint-")) {
            getComputingWorker().process.extendResultDelay(fileDuration);
          }
        };
  }

  /** Makes each request to storage slow, and the upload of each checkpoint file take minutes. */
  void slowStorage() {
    storage.requestListener =
        (methodName, location) -> {
          boolean isUpload = methodName.equals("createFile") && location.contains("/checkpoint-");
          Stream.concat(
                  workers.stream().map(worker -> worker.process),
                  coordinators.stream().map(member -> member.process))
              .filter(SimulatedProcess::isWorking)
              .forEach(
                  process -> {
                    long delay =
                        process.extendResultDelay(
                            isUpload ? SLOW_UPLOAD_DURATION : SLOW_REQUEST_DURATION);
                    if (isUpload) {
                      countEvent("slow upload");
                    }
                    // A coordinator's periodic requests are no progress.
                    if (workers.stream().anyMatch(worker -> worker.process.isWorking())) {
                      slowWorkEndTime = Math.max(slowWorkEndTime, queue.getTime() + delay);
                    }
                  });
        };
    maxSlowWorkDuration = 100 * SLOW_SUPERSTEP_DURATION;
  }

  /** Returns whether {@code timeout} has passed since {@code startTime} and the last slow work. */
  boolean hasTimedOut(long startTime, long timeout) {
    long progressTime = Math.clamp(slowWorkEndTime, startTime, startTime + maxSlowWorkDuration);
    return queue.getTime() >= progressTime + timeout;
  }

  void addWorker() {
    if (FIRST_WORKER_HOST + workers.size() < Links.HOST_COUNT) {
      workers.add(
          new WorkerNode(this, FIRST_WORKER_HOST + workers.size(), /* previousExit= */ null));
    }
  }

  /** Returns the latest process at the worker's address. */
  WorkerNode getWorker(WorkerInfo worker) {
    return workers.get(worker.getPort() - FIRST_WORKER_HOST);
  }

  /** Returns the worker whose background work is running. */
  WorkerNode getComputingWorker() {
    return workers.stream().filter(worker -> worker.process.isWorking()).findAny().orElseThrow();
  }

  /** Returns whether nothing but its links to other workers has ever hindered {@code worker}. */
  boolean canSaveShards(WorkerNode worker) {
    return worker.process.isAlive()
        && !worker.hasFailedSave
        && !worker.hasHadFullDisk
        && !worker.process.wasPausedAfter(0)
        && maxSlowWorkDuration == 0
        && getEventCount(Fault.SLOW_EXECUTOR.name()) == 0
        && getEventCount(Fault.KILL_WAVE.name()) == 0
        && coordinators.stream()
            .noneMatch(member -> links.wasFaultyAfter(worker.host, member.host, 0));
  }

  long createConnectionId() {
    return connectionCount++;
  }

  void countEvent(String name) {
    eventCounts.merge(name, 1, Integer::sum);
    faults.observeEvent(name);
  }

  int getEventCount(String name) {
    return eventCounts.getOrDefault(name, 0);
  }

  void observeCommand(Command command) {
    if (command.hasAddWorker()) {
      members.add(command.getAddWorker().getIncarnation());
      domainsByIncarnation.put(
          command.getAddWorker().getIncarnation(), command.getAddWorker().getFailureDomain());
      peakMemberCount = Math.max(peakMemberCount, members.size());
    } else if (command.hasDrainWorker()) {
      drainedMembers.add(command.getDrainWorker());
    } else if (command.hasRemoveWorker()) {
      members.remove(command.getRemoveWorker().getIncarnation());
      evictionCauses.add(command.getRemoveWorker().getCause());
    } else if (command.hasCommitCheckpoint()) {
      boolean hasBase = command.getCommitCheckpoint().getManifest().hasBase();
      countEvent(hasBase ? "differential checkpoint" : "full checkpoint");
    } else if (command.hasArchiveEvents()
        || command.hasArchiveRecords()
        || command.hasStartLinkQuarantine()
        || command.hasEndLinkQuarantine()
        || command.hasResetWorker()
        || command.hasAbandonShards()
        || command.hasActivateJob()
        || command.hasUnloadPartitions()) {
      countEvent(command.getTypeCase().name());
    } else if (command.getAllocateWorkers().getAllocationsCount() > 1) {
      countEvent("concurrent jobs");
    }
    sharingChecker.observeCommand(command);
    jobs.forEach(job -> job.observeCommand(command));
    faults.drawFault(command.hasDecideOutcome() || command.hasStartEpoch() ? 4 : 1);
  }

  /** Checks that the active job shows why it cannot proceed. */
  void checkPause(String expectedReason) {
    CoordinatorNode leader = Objects.requireNonNull(log.findLeader());
    List<JobStatus> statuses = leader.coordinator.listJobs();
    checkThat(
        statuses.stream().anyMatch(JobStatus::getIsActive)
            || statuses.stream().allMatch(status -> ObservedJob.isTerminal(status.getState())),
        Invariant.COMPLETE_OUTPUT,
        () -> "a job has not ended, but no job is active");
    for (JobStatus status : statuses) {
      if (status.getIsActive()) {
        countEvent("checked pause");
        checkThat(
            status.getState() == JobState.PAUSED
                && !status.getReason().isEmpty()
                && status.getReason().contains(expectedReason),
            Invariant.COMPLETE_OUTPUT,
            () ->
                "a job that cannot proceed is "
                    + status.getState()
                    + " '"
                    + status.getReason()
                    + "'");
        return;
      }
    }
  }
}
