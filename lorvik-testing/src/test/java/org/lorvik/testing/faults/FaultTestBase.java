package org.lorvik.testing.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.testing.cluster.FileTrees.listFiles;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.lorvik.client.JobEvent;
import org.lorvik.client.JobRequest;
import org.lorvik.client.JobState;
import org.lorvik.client.JobStatus;
import org.lorvik.client.LorvikClient;
import org.lorvik.storage.RoutingStorage;
import org.lorvik.testing.cluster.Polling;
import org.lorvik.testing.cluster.Signal;
import org.lorvik.testing.history.Expectation;
import org.lorvik.testing.history.History;
import org.lorvik.testing.history.JobRecorder;
import org.lorvik.testing.history.PromiseChecker;

/**
 * One cluster per test class, and one recorded job per test. PageRank stands for export vectors,
 * and BFS and SSSP for point-to-point messages.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class FaultTestBase {
  static final int CHECKPOINT_SUPERSTEP = 10;

  /** Between the first two checkpoints. */
  static final int REDO_SUPERSTEP = 14;

  static final int FAULT_SUPERSTEP = 18;

  final RoutingStorage storage = new RoutingStorage();
  FaultyCluster cluster;
  LorvikClient client;
  Workload workload;
  Gate gate;
  JobRecorder job;
  Path testDirectory;

  FaultyCluster startCluster(Path directory) throws Exception {
    return new FaultyCluster(directory, 1, 4);
  }

  @BeforeAll
  void prepareCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    cluster = startCluster(directory);
    client = cluster.getClient();
    workload = new Workload(client, storage, "file:" + directory + "/workload", 9000, 24);
  }

  @BeforeEach
  void prepareTest() throws Exception {
    cluster.repairCluster();
    testDirectory = Files.createTempDirectory(cluster.getProcesses().getDirectory(), "test-");
    gate = new Gate(testDirectory);
  }

  /** After a failure, frees the cluster for the next test. */
  @AfterEach
  void endJob() throws Exception {
    gate.releaseAll();
    if (job != null) {
      job.close();
      if (!job.getStatus().state().isTerminal()) {
        cluster.repairCluster();
        client.cancelJob(job.getStatus().id());
      }
    }
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
    storage.close();
  }

  JobRequest createRequest(String algorithm) {
    Map<String, String> parameters = new TreeMap<>(workload.getParameters(algorithm));
    parameters.put("algorithm", algorithm);
    parameters.put("gate", testDirectory.toString());
    return workload
        .createRequest(algorithm)
        .setField("run.program.class_name", GatedProgram.class.getName())
        .setField("run.checkpoint_interval", CHECKPOINT_SUPERSTEP)
        .setParameters(parameters);
  }

  /** Starts a job, and returns a worker that is blocked in {@code superstep}. */
  String runUntil(String algorithm, int superstep) throws Exception {
    return runUntil(algorithm, createRequest(algorithm), superstep);
  }

  String runUntil(String algorithm, JobRequest request, int superstep) throws Exception {
    gate.holdSuperstep(superstep);
    job = workload.startJob(client, algorithm, request);
    String worker = awaitBlockedWorkers(superstep, 1).getFirst();
    int checkpoint = (superstep - 1) / CHECKPOINT_SUPERSTEP * CHECKPOINT_SUPERSTEP;
    awaitStatus(
        status ->
            status.superstep() == superstep - 1
                && Objects.requireNonNullElse(status.checkpointSuperstep(), 0) >= checkpoint);
    return worker;
  }

  /**
   * Returns a worker that was stopped after it had reported {@code superstep}, and before any later
   * command reached it. The other workers go on.
   */
  String stopWorkerAfter(String algorithm, int superstep) throws Exception {
    String worker = runUntil(algorithm, superstep);
    awaitBlockedWorkers(superstep, 2);
    gate.releaseWorker(superstep, getPid(worker));
    awaitStatus(
        status ->
            status.partitions().stream()
                .anyMatch(each -> worker.equals(each.worker()) && each.computeCount() > superstep));
    cluster.sendSignal(job, worker, Signal.STOP);
    gate.releaseSuperstep(superstep);
    return worker;
  }

  /** Destroys a worker, and returns another that is blocked in the redo of its partitions. */
  String runUntilRedo(String algorithm) throws Exception {
    String worker = runUntil(algorithm, FAULT_SUPERSTEP);
    gate.holdSuperstep(REDO_SUPERSTEP);
    cluster.destroyProcess(job, worker);
    gate.releaseSuperstep(FAULT_SUPERSTEP);
    String recoveringWorker = awaitBlockedWorkers(REDO_SUPERSTEP, 1).getFirst();
    awaitState(JobState.RECOVERING);
    return recoveringWorker;
  }

  List<String> awaitBlockedWorkers(int superstep, int count) throws Exception {
    List<String> workers = new ArrayList<>();
    waitUntil(
        count + " workers are blocked in superstep " + superstep,
        () -> {
          workers.clear();
          for (var process : cluster.getProcesses().findLiveProcesses().entrySet()) {
            if (gate.hasArrived(superstep, process.getValue().pid())) {
              workers.add(process.getKey());
            }
          }
          return workers.size() >= count;
        });
    return workers;
  }

  String getLeader() throws InterruptedException {
    return cluster.findLeader(Duration.ofMinutes(1)).orElseThrow();
  }

  long getPid(String processId) throws IOException {
    return cluster.getProcesses().findLiveProcesses().get(processId).pid();
  }

  JobStatus awaitStatus(Predicate<JobStatus> condition) throws InterruptedException {
    return cluster.getProcesses().awaitStatus(job.getStatus().id(), condition);
  }

  JobStatus awaitState(JobState state) throws InterruptedException {
    return awaitStatus(status -> status.state() == state);
  }

  /** Fails at once if the job ends first. */
  void waitUntil(String description, Polling.Condition condition) throws InterruptedException {
    Polling.waitUntil(
        description,
        () -> {
          JobStatus status = job.getStatus();
          boolean isMet = condition.isMet();
          if (!isMet && status.state().isTerminal()) {
            throw new AssertionError("the job ended before " + description + ": " + status);
          }
          return isMet;
        });
  }

  /** Waits for the job's completion, and checks its history against every promise. */
  void checkCompletion() throws InterruptedException {
    assertThat(PromiseChecker.findViolations(job.finishRecording())).isEmpty();
  }

  /** Checks a job that must not complete and must leave no files, and returns its reason. */
  String checkAbort(JobState finalState) throws Exception {
    History history = job.getHistory();
    Expectation expectation =
        history.getValues(History.Kind.EXPECTATION, Expectation.class).getLast();
    history.addEntry(History.Kind.EXPECTATION, expectation.withFinalState(finalState));
    assertThat(PromiseChecker.findViolations(job.finishRecording())).isEmpty();
    assertThat(listFiles(getOutputDirectory(), "")).isEmpty();
    assertThat(listFiles(cluster.getStorageDirectory(), job.getStatus().id())).isEmpty();
    for (String worker : cluster.listProcessIds("w")) {
      Polling.waitUntil(
          worker + " has deleted its log",
          () -> listFiles(cluster.getDataDirectory(worker), "segment-").isEmpty());
    }
    return job.getStatus().reason();
  }

  List<JobEvent> getEvents(String type) {
    return job.getHistory().getEvents(type);
  }

  /** Returns each recovery's checkpoint, or -1 for the input. */
  List<Integer> listRestoredCheckpoints() {
    return getEvents("recovery_started").stream()
        .map(
            event ->
                event.hasField("checkpoint_superstep")
                    ? (int) event.getLong("checkpoint_superstep")
                    : -1)
        .toList();
  }

  /** Returns, for each lost worker, the job's state at that event. */
  List<JobState> listStatesAtWorkerLoss() {
    List<JobState> states = new ArrayList<>();
    JobState state = JobState.QUEUED;
    for (JobEvent event : job.getHistory().getEvents()) {
      if (event.getType().equals("state_changed")) {
        state = JobState.valueOf(event.getString("state"));
      } else if (event.getType().equals("worker_lost")) {
        states.add(state);
      }
    }
    return states;
  }

  Path getOutputDirectory() {
    return toPath(job.getStatus().output());
  }

  static Path toPath(String location) {
    return Path.of(location.substring("file:".length()));
  }
}
