package org.lorvik.testing.simulator;

import static org.lorvik.testing.simulator.Violation.checkThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.CoordinatorMessage;
import org.lorvik.engine.proto.DeliveryTiming;
import org.lorvik.engine.proto.JobData;
import org.lorvik.engine.proto.JobEvent;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.proto.JobStatus;
import org.lorvik.engine.proto.PartitionStatus;
import org.lorvik.engine.proto.ProgramSpec;
import org.lorvik.engine.proto.RunSpec;
import org.lorvik.storage.FileStatus;

/** One job's client, and the checks of what that client and the storage show. */
final class ObservedJob {
  private static final String MEMORY_REASON = "not enough memory";

  final Scenario.JobPlan plan;
  final ComputeHistory history;

  /** Whether a script ends workers on behalf of this job's program or tasks. */
  boolean killsWorkers;

  private final Cluster cluster;
  private final JobSpec spec;
  private final @Nullable JobResult expected;
  private String id = "";
  private List<Long> partitionMemoryBytes = List.of();
  private JobStatus status = JobStatus.newBuilder().setSuperstep(-1).build();
  private boolean isCancellationRequested;
  private boolean hasSuccessFile;
  // Whether the cluster had its largest size so far when the outcome was decided.
  private boolean hadAllWorkers;
  private long checkedStorageVersion;

  /** {@code expected} is null in the reference run itself. */
  ObservedJob(Cluster cluster, int index, @Nullable JobResult expected) {
    this.cluster = cluster;
    this.plan = cluster.scenario.jobs().get(index);
    this.expected = expected;
    this.history = new ComputeHistory(cluster, plan, expected);
    ProgramSpec.Builder program =
        ProgramSpec.newBuilder()
            .setClassName(ObservedProgram.class.getName())
            .putAllParameters(plan.workload().getParameters())
            .putParameters("job_index", Integer.toString(index));
    // Every graph and every strategy occurs with both timings.
    boolean isEarly = (plan.workload().graphIndex() + plan.strategy().getNumber()) % 2 == 0;
    JobSpec.Builder builder =
        JobSpec.newBuilder()
            .setSubmissionKey("key-" + index)
            .setOutputLocation("mem:/output-" + index)
            .setRun(
                RunSpec.newBuilder()
                    .setInput(
                        plan.workload()
                            .writeInput(cluster.storage.files, "mem:/input/" + index + ".txt"))
                    .setProgram(program)
                    .setCheckpointInterval(plan.checkpointInterval())
                    .setPeerCheckpointInterval(
                        plan.checkpointInterval() == 0 ? 0 : cluster.peerCheckpointInterval)
                    .setMinWorkers(plan.minWorkers())
                    .setMinSuperstepMs(plan.minSuperstepMillis())
                    .setRecoveryStrategy(plan.strategy())
                    .setRouting(plan.routing())
                    .setDelivery(
                        isEarly ? DeliveryTiming.DELIVERY_EARLY : DeliveryTiming.DELIVERY_LATE));
    cluster.specEditor.accept(builder, index);
    this.spec = builder.build();
    cluster.queue.scheduleEvent(
        cluster.submissionTimes.getOrDefault(
            index,
            cluster.submitsInOrder
                ? 2 * EventQueue.SECOND + index
                : cluster.queue.drawDuration(1000, EventQueue.SECOND)),
        this::submitJob);
  }

  static boolean isTerminal(JobState state) {
    return state == JobState.COMPLETED || state == JobState.FAILED || state == JobState.CANCELLED;
  }

  boolean hasEnded() {
    return isTerminal(status.getState());
  }

  String describeStatus() {
    return "%s '%s' at superstep %d"
        .formatted(status.getState(), status.getReason(), status.getSuperstep());
  }

  JobResult getResult() {
    return new JobResult(
        readOutput(), status.getSummaryMap(), history.getValues(), partitionMemoryBytes);
  }

  void requestCancellation() {
    CoordinatorNode leader = cluster.log.findLeader();
    if (leader != null && !id.isEmpty()) {
      isCancellationRequested = true;
      var _ = leader.coordinator.cancelJob(id);
    }
  }

  void requestSuspension() {
    CoordinatorNode leader = cluster.log.findLeader();
    if (leader != null && !id.isEmpty()) {
      var _ = leader.coordinator.setSuspended(id, true);
    }
  }

  /** Repeats the request until a leader confirms it. */
  void requestResumption() {
    CoordinatorNode leader = cluster.log.findLeader();
    CompletableFuture<Void> request =
        leader == null ? new CompletableFuture<>() : leader.coordinator.setSuspended(id, false);
    cluster.queue.scheduleEvent(
        EventQueue.SECOND,
        () -> {
          if (request.state() != Future.State.SUCCESS) {
            requestResumption();
          }
        });
  }

  void observeSuperstepStart(CoordinatorMessage message, boolean isSenderDeposed) {
    if (id.startsWith("job-" + message.getJobNumber() + "-")) {
      history.observeSuperstepStart(message.getRunSuperstep().getSuperstep(), isSenderDeposed);
    }
  }

  void observeCommand(Command command) {
    if (command.getJobId().equals(id) || command.hasRemoveWorker()) {
      history.observeCommand(command);
      if (command.hasDecideOutcome()) {
        hadAllWorkers |= cluster.members.size() == cluster.peakMemberCount;
      }
      if (command.hasSetGraph()) {
        partitionMemoryBytes = command.getSetGraph().getPartitionMemoryBytesList();
      }
    }
  }

  /** Checks what has changed in the last event. */
  void checkInvariants(@Nullable CoordinatorNode changedLeader) {
    history.throwViolation();
    if (checkedStorageVersion != cluster.storage.getVersion()) {
      checkedStorageVersion = cluster.storage.getVersion();
      checkOutput();
    }
    if (changedLeader != null && !id.isEmpty()) {
      JobStatus previous = status;
      status = changedLeader.coordinator.getJobStatus(id).orElse(status);
      checkProgress(previous);
      if (status.getState() != previous.getState()) {
        checkThat(
            !isTerminal(previous.getState()),
            Invariant.COMPLETE_OUTPUT,
            () -> "a " + previous.getState() + " job became " + describeStatus());
        checkOutput();
        checkOutcome();
      }
    }
  }

  /** Checks that an ended job's events have every superstep once, and its first and last state. */
  void checkEvents(CoordinatorNode leader) {
    List<JobEvent> events;
    try {
      events = leader.coordinator.getJobEvents(id, 0).readEvents(Integer.MAX_VALUE);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    List<Integer> supersteps =
        events.stream()
            .filter(JobEvent::hasSuperstepCompleted)
            .map(event -> event.getSuperstepCompleted().getSuperstep())
            .toList();
    checkThat(
        supersteps.equals(IntStream.rangeClosed(0, status.getSuperstep()).boxed().toList())
            && events.getFirst().hasStateChanged()
            && events.getFirst().getStateChanged().getState() == JobState.QUEUED
            && events.getLast().getStateChanged().getState() == status.getState(),
        Invariant.MONOTONIC_PROGRESS,
        () -> "the job is " + describeStatus() + ", but its events are " + events);
    checkThat(
        status.getState() != JobState.COMPLETED
            || events.reversed().stream()
                .takeWhile(event -> !event.hasRecoveryCompleted())
                .noneMatch(JobEvent::hasRecoveryStarted),
        Invariant.MONOTONIC_PROGRESS,
        () -> "the completed job's last recovery has no recovery_completed event");
  }

  /** Submits until the job is known, so a slow commit or a leader change repeats the submission. */
  private void submitJob() {
    CoordinatorNode leader = cluster.log.findLeader();
    if (id.isEmpty()) {
      cluster.queue.scheduleEvent(100 * EventQueue.MILLISECOND, this::submitJob);
      if (leader != null) {
        var _ = leader.coordinator.submitJob(spec);
      }
    }
  }

  /** Learns the id that the state machine gave to the job, and checks that it ran once. */
  void observeSubmission(List<JobData> jobs) {
    List<JobData> matches = jobs.stream().filter(each -> each.getSpec().equals(spec)).toList();
    checkThat(
        matches.size() <= 1, Invariant.EXPECTED_OUTCOME, () -> "a retried submission ran twice");
    matches.forEach(match -> id = match.getId());
  }

  private void checkProgress(JobStatus previous) {
    checkThat(
        status.getSuperstep() >= previous.getSuperstep(),
        Invariant.MONOTONIC_PROGRESS,
        () -> "superstep " + previous.getSuperstep() + " was followed by " + describeStatus());
    for (PartitionStatus before : previous.getPartitionsList()) {
      int superstep = status.getPartitions(before.getId()).getCompletedSuperstep();
      checkThat(
          superstep >= before.getCompletedSuperstep() || history.isRecovering(before.getId()),
          Invariant.MONOTONIC_PROGRESS,
          () ->
              "healthy partition %d went from superstep %d to %d"
                  .formatted(before.getId(), before.getCompletedSuperstep(), superstep));
    }
    history.removeRecoveredPartitions(status);
  }

  private void checkOutput() {
    boolean hadSuccessFile = hasSuccessFile;
    hasSuccessFile =
        cluster.storage.files.getStatus(spec.getOutputLocation() + "/_SUCCESS").isPresent();
    checkThat(
        hasEnded()
            ? hasSuccessFile == (status.getState() == JobState.COMPLETED)
            : hasSuccessFile || !hadSuccessFile,
        Invariant.COMPLETE_OUTPUT,
        () ->
            "the job is "
                + describeStatus()
                + ", and _SUCCESS "
                + (hasSuccessFile ? "exists" : "is missing"));
    if (hasSuccessFile && expected != null) {
      Map<String, String> output = readOutput();
      checkThat(
          output.keySet().equals(expected.output().keySet()),
          Invariant.COMPLETE_OUTPUT,
          () ->
              "the durable output files are "
                  + output.keySet()
                  + ", expected "
                  + expected.output().keySet());
      checkThat(
          output.equals(expected.output()),
          Invariant.EXACT_VALUES,
          () -> "the output differs from the reference");
    }
  }

  private void checkOutcome() {
    String reason = status.getReason();
    boolean isExpected =
        switch (status.getState()) {
          case COMPLETED ->
              !history.mustFail()
                  && (expected == null || status.getSummaryMap().equals(expected.summary()));
          case CANCELLED -> isCancellationRequested;
          case FAILED ->
              history.explainsFailure(reason)
                  || (cluster.expectedFailureReason != null
                      && reason.contains(cluster.expectedFailureReason))
                  || (reason.startsWith(MEMORY_REASON)
                      && !history.hasChangedPlacement()
                      && (cluster.getEventCount(Fault.FAIL_ALLOCATION.name()) > 0
                          || (status.getPartitionsCount() == 0 && hadAllWorkers))
                      && cluster.scenario.workerMemoryBytes() < Scenario.AMPLE_MEMORY_BYTES)
                  || (reason.contains("in a row exited") && killsWorkers);
          case PAUSED -> !reason.isEmpty();
          default -> true;
        };
    checkThat(isExpected, Invariant.EXPECTED_OUTCOME, () -> "the job is " + describeStatus());
    cluster.countEvent(
        status.getState()
            + (reason.contains("in a row exited")
                ? " after repeated exits"
                : reason.startsWith(MEMORY_REASON) ? " without memory" : ""));
  }

  private Map<String, String> readOutput() {
    Map<String, String> output = new TreeMap<>();
    try {
      for (FileStatus file : cluster.storage.files.listDirectory(spec.getOutputLocation())) {
        if (!file.getName().startsWith("_") && cluster.storage.isDurable(file.location())) {
          output.put(
              file.getName(),
              new String(cluster.storage.files.readFile(file.location()), StandardCharsets.UTF_8));
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return output;
  }
}
