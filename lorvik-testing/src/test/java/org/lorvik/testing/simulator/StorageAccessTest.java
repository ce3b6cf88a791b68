package org.lorvik.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchIOException;
import static org.lorvik.testing.simulator.EventQueue.MILLISECOND;
import static org.lorvik.testing.simulator.EventQueue.SECOND;

import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.engine.proto.JobData;
import org.lorvik.engine.proto.JobState;
import org.lorvik.storage.FencedDirectories;
import org.lorvik.storage.FileSystemFaultException;
import org.lorvik.storage.MissingClaimException;
import org.lorvik.storage.PermanentStorageException;
import org.lorvik.storage.StorageExceptions;

/**
 * Storage is absent, or refuses requests, for 45 s. The invariants check that no job fails, that no
 * healthy partition repeats a call, and that every output is exact.
 */
class StorageAccessTest {
  private static final long FAULT_DURATION = 45 * SECOND;
  private static final Scenario.JobPlan JOB =
      Scenario.JobPlan.createDefault(
          new Workload(Workload.Program.PAGERANK, Workload.MEDIUM_GRAPH), 3);

  static List<Predicate<JobData>> listPhases() {
    return List.of(
        _ -> true,
        JobData::hasClaim,
        JobData::hasGraph,
        JobData::hasCheckpoint,
        JobData::hasOutcome,
        JobData::hasPublication);
  }

  static List<IOException> listRefusals() {
    return List.of(
        new AccessDeniedException("/a"),
        new FileSystemException("/a", null, "Not a directory"),
        new PermanentStorageException("wrong region"));
  }

  @ParameterizedTest
  @MethodSource("listPhases")
  void unmountedStoragePausesJob(Predicate<JobData> phase) {
    List<JobData> jobs = runFault(phase, cluster -> cluster.storage.isUnmounted = (_, _) -> true);

    assertPaused(jobs, "nonce is missing");
  }

  @Test
  void recoveryWaitsForUnmountedCheckpoint() {
    List<JobData> jobs =
        runFault(
            JobData::hasCheckpoint,
            cluster -> {
              cluster.storage.isUnmounted = (_, _) -> true;
              cluster.workers.getFirst().killProcess();
            });

    assertPaused(jobs, "nonce is missing");
    assertThat(jobs.getFirst().hasCheckpoint()).isTrue();
  }

  @ParameterizedTest
  @MethodSource("listRefusals")
  void refusalOfClaimedOutputPausesJob(IOException error) {
    assertPaused(runFault(JobData::hasCheckpoint, injectError("/output-0", error)), "storage");
    assertPaused(runFault(JobData::hasPublication, injectError("/output-0", error)), "publish");
  }

  @ParameterizedTest
  @MethodSource("listRefusals")
  void jobCompletesWhileCheckpointsAreRefused(IOException error) {
    List<JobData> jobs = runFault(JobData::hasCheckpoint, injectError("/checkpoint-", error));

    assertThat(jobs.getFirst().getState().getState()).isEqualTo(JobState.COMPLETED);
  }

  @Test
  void failingCheckpointWithoutCopyPausesJob() {
    Consumer<Cluster> preventCopies =
        cluster -> {
          // This cancels the unlimited memory, so no worker has free capacity.
          cluster.setSpillCapacity(-Long.MAX_VALUE);
          cluster.queue.scheduleEvent(FAULT_DURATION, () -> cluster.setSpillCapacity(0));
        };
    List<JobData> jobs =
        runFault(
            JobData::hasCheckpoint,
            preventCopies.andThen(injectError("/checkpoint-", new IOException("injected"))));
    assertPaused(jobs, "injected");
  }

  @Test
  void nextJobRunsBesidePausedPublication() {
    var error = new FileSystemException("/a", null, "Read-only file system");
    List<JobData> jobs = runFault(JobData::hasPublication, injectError("/output-0", error));

    assertPaused(jobs, "Read-only");
    assertThat(jobs.getLast().getState().getState()).isEqualTo(JobState.COMPLETED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firstFailureOfTaskPausesJobOnlyAfterTimeout(boolean isTimeout) {
    var error = new IOException("injected", isTimeout ? new SocketTimeoutException() : null);
    Queue<IOException> errors = new ArrayDeque<>(List.of(error));
    List<JobState> states = new ArrayList<>();

    runFault(
        JobData::hasClaim,
        cluster -> {
          cluster.storage.errorInjector =
              location -> Optional.ofNullable(location.contains("/input/") ? errors.poll() : null);
          cluster.eventListener =
              () -> states.add(listJobs(cluster).getFirst().getState().getState());
        });

    assertThat(errors).isEmpty();
    assertThat(states.contains(JobState.PAUSED)).isEqualTo(isTimeout);
  }

  @Test
  void workerWithoutClusterStorageIsEvictedOnce() {
    List<JobData> jobs =
        runFault(
            JobData::hasGraph,
            cluster -> {
              cluster.storage.isUnmounted = (host, _) -> host == cluster.workers.getFirst().host;
            });

    assertThat(jobs).extracting(job -> job.getState().getState()).containsOnly(JobState.COMPLETED);
    assertThat(jobs.getFirst().getEventTotals().getLostWorkerCount()).isOne();
    assertThat(jobs.getLast().getEventTotals().getLostWorkerCount()).isZero();
  }

  @Test
  void nextJobRunsWhileClaimedOutputRefusesRequests() {
    var error = new PermanentStorageException("the bucket does not exist");

    List<JobData> jobs = runFault(JobData::hasCheckpoint, injectError("/output-0", error));

    assertPaused(jobs, "the bucket does not exist");
    assertThat(jobs.getLast().getState().getState()).isEqualTo(JobState.COMPLETED);
  }

  @ParameterizedTest
  @CsvSource({"1, /output-0/, COMPLETED, 1", "3, mem:, PAUSED, 0"})
  void readOnlyWorkerIsEvictedIfOthersCanWrite(
      int faultyCount, String name, JobState expectedState, int expectedLostCount) {
    List<JobData> jobs =
        runFault(
            JobData::hasGraph,
            cluster ->
                injectCreationError(
                    cluster,
                    faultyCount,
                    name,
                    location ->
                        catchIOException(
                            () ->
                                StorageExceptions.runBackend(
                                    "create",
                                    location,
                                    () -> {
                                      throw new FileSystemException(
                                          "/a", null, "Read-only file system");
                                    }))));

    assertThat(jobs.getFirst().getState().getState()).isEqualTo(expectedState);
    assertThat(jobs.getFirst().getEventTotals().getLostWorkerCount()).isEqualTo(expectedLostCount);
  }

  @ParameterizedTest
  @CsvSource({"'', COMPLETED, 1", "mem:/output-0, PAUSED, 0"})
  void workerWithoutClaimIsEvictedIfItLacksMount(
      String workerMount, JobState expectedState, int expectedLostCount) {
    List<JobData> jobs =
        runFault(
            JobData::hasGraph,
            cluster -> {
              cluster.storage.mountPoints = List.of("mem:/output-0");
              injectCreationError(
                  cluster,
                  1,
                  "/output-0/",
                  location ->
                      new MissingClaimException(
                          FencedDirectories.findFence(location).orElseThrow(),
                          List.of(workerMount),
                          new NoSuchFileException(location)));
            });

    assertThat(jobs.getFirst().getState().getState()).isEqualTo(expectedState);
    assertThat(jobs.getFirst().getEventTotals().getLostWorkerCount()).isEqualTo(expectedLostCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/input/", "/graph/", "/output-0/"})
  void jobCompletesWithoutWorkerWithStaleMount(String directory) {
    Set<Integer> faultyHosts = new HashSet<>();
    List<JobData> jobs =
        runFault(
            JobData::hasClaim,
            cluster -> {
              cluster.expectedEvictionCause = "Stale file handle";
              injectStaleMount(
                  cluster,
                  directory,
                  host -> {
                    if (host > 0 && faultyHosts.isEmpty()) {
                      faultyHosts.add(host);
                    }
                    return faultyHosts.contains(host);
                  });
            });

    assertThat(faultyHosts).hasSize(1);
    assertThat(jobs.getFirst().getState().getState()).isEqualTo(JobState.COMPLETED);
    assertThat(jobs.getFirst().getEventTotals().getLostWorkerCount()).isLessThanOrEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({
    "/input/, 0",
    "/graph/, 0",
    "/output-0/, 0",
    "/input/, 1",
    "/graph/, 1",
    "/output-0/, 1"
  })
  void staleMountOfAllWorkersEvictsNone(String directory, int firstFaultyHost) {
    List<JobData> jobs =
        runFault(
            directory.equals("/graph/") ? JobData::hasGraph : JobData::hasClaim,
            cluster -> injectStaleMount(cluster, directory, host -> host >= firstFaultyHost));

    assertPaused(jobs, "Stale file handle");
    assertThat(jobs.getFirst().getEventTotals().getLostWorkerCount()).isZero();
  }

  @Test
  void permissionThatOnlyLeaderHasEvictsNoWorker() {
    List<JobData> jobs =
        runFault(
            JobData::hasClaim,
            cluster ->
                cluster.storage.hostErrorInjector =
                    (host, location) ->
                        Optional.of(location)
                            .filter(_ -> host > 0 && location.contains("/output-0/"))
                            .map(StorageAccessTest::createDenial));

    assertPaused(jobs, "permission denied");
    assertThat(jobs.getFirst().getEventTotals().getLostWorkerCount()).isZero();
  }

  private static IOException createDenial(String location) {
    return catchIOException(
        () ->
            StorageExceptions.runBackend(
                "access",
                location,
                () -> {
                  throw new AccessDeniedException(location);
                }));
  }

  @Test
  void jobCompletesOnOnlyRepairedWorker() {
    List<JobData> jobs =
        runFault(
            JobData::hasGraph,
            cluster -> {
              cluster.storage.isUnmounted =
                  (host, location) -> host > 0 && location.contains("/graph/");
              cluster.queue.scheduleEvent(
                  15 * SECOND,
                  () -> {
                    long owner = listJobs(cluster).getFirst().getShards(0).getIncarnation();
                    int repairedHost =
                        cluster.workers.stream()
                            .filter(worker -> worker.incarnation == owner)
                            .findAny()
                            .orElseThrow()
                            .host;
                    cluster.storage.isUnmounted =
                        cluster.storage.isUnmounted.and((host, _) -> host != repairedHost);
                  });
            });

    assertThat(jobs.getFirst().getState().getState()).isEqualTo(JobState.COMPLETED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/checkpoint-", "/output-0/"})
  void workerWithUnknownExceptionIsEvicted(String directory) {
    List<JobData> jobs =
        runFault(
            JobData::hasGraph,
            cluster -> {
              injectCreationError(
                  cluster,
                  1,
                  directory,
                  _ -> {
                    throw new IllegalStateException("injected");
                  });
              cluster.expectedEvictionCause = "internal error";
            });
    assertThat(jobs.getFirst().getState().getState()).isEqualTo(JobState.COMPLETED);
    assertThat(jobs.getFirst().getEventTotals().getLostWorkerCount()).isOne();
  }

  @Test
  void fullOutputDiskPausesStartingJob() {
    var error = new FileSystemException("/a", null, "No space left on device");

    assertPaused(runFault(_ -> true, injectError("/output-1", error)).reversed(), "No space");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/input/", "/graph/"})
  void workerWithoutMountIsEvicted(String directory) {
    List<JobData> jobs =
        runFault(
            _ -> true,
            cluster -> {
              cluster.storage.isUnmounted =
                  (host, location) ->
                      host > 0
                          && host != cluster.workers.getLast().host
                          && location.contains(directory)
                          && cluster.storage.files.getStatus(location).isPresent();
            });

    assertThat(jobs.getFirst().getState().getState()).isEqualTo(JobState.COMPLETED);
    assertThat(jobs.getFirst().getEventTotals().getLostWorkerCount()).isPositive();
  }

  @Test
  void jobPausesIfOnlyLeaderHasGraph() {
    List<JobData> jobs =
        runFault(
            JobData::hasGraph,
            cluster -> {
              cluster.storage.isUnmounted =
                  (host, location) -> host > 0 && location.contains("/graph/");
            });

    assertPaused(jobs, "that the leader can read");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void claimBelowBareMountPointPausesOnlyItsJob(boolean isPublishing) {
    List<JobData> jobs =
        runFault(
            isPublishing ? JobData::hasPublication : JobData::hasCheckpoint,
            cluster -> {
              String output = listJobs(cluster).getFirst().getSpec().getOutputLocation();
              var files = cluster.storage.mountPointFiles;
              assertThatCode(() -> files.writeFile(output + "/NOT_MOUNTED", new byte[0]))
                  .doesNotThrowAnyException();
              cluster.queue.scheduleEvent(FAULT_DURATION, () -> files.deleteRecursively(output));
              cluster.storage.isUnmounted =
                  (host, location) -> host == 0 && location.startsWith(output);
              // FileStorage reports a worker's missing parent directory as a failed request.
              injectError(output, new NoSuchFileException(output)).accept(cluster);
            });

    assertPaused(jobs, "may be an unmounted share");
    assertThat(jobs.getLast().getState().getState()).isEqualTo(JobState.COMPLETED);
  }

  @Test
  void rejectionsOfInputWithSuccessInBetweenFailNoJob() {
    var rejection = new FileSystemException("/a", null, "Operation not permitted");
    List<Long> rejectionTimes = new ArrayList<>();

    runFault(
        JobData::hasClaim,
        cluster -> {
          List<String> rejectedLocations = new ArrayList<>();
          cluster.storage.errorInjector =
              location -> {
                long time = cluster.queue.getTime();
                boolean isInputFile =
                    location.contains("/input/")
                        && cluster
                            .storage
                            .files
                            .getStatus(location)
                            .filter(file -> !file.isDirectory())
                            .isPresent();
                if (!isInputFile) {
                  return Optional.empty();
                }
                if (rejectedLocations.isEmpty()
                    || (time > 35 * SECOND && rejectedLocations.contains(location))) {
                  rejectedLocations.add(location);
                  rejectionTimes.add(time);
                  return Optional.of(rejection);
                }
                // An outage prolongs the import after its planning task has succeeded.
                return Optional.of(new IOException("injected"))
                    .filter(_ -> listJobs(cluster).getFirst().hasStage());
              };
        });

    assertThat(rejectionTimes.getLast() - rejectionTimes.getFirst()).isGreaterThan(30 * SECOND);
  }

  private static void assertPaused(List<JobData> jobs, String expectedReason) {
    assertThat(jobs.getFirst().getState().getState()).isEqualTo(JobState.PAUSED);
    assertThat(jobs.getFirst().getState().getReason()).contains(expectedReason);
  }

  private static void injectStaleMount(
      Cluster cluster, String directory, IntPredicate isFaultyHost) {
    cluster.storage.hostErrorInjector =
        (host, location) ->
            location.contains(directory) && isFaultyHost.test(host)
                ? Optional.of(
                    new FileSystemFaultException(location, 0, 0, "Stale file handle", null))
                : Optional.empty();
  }

  private static void injectCreationError(
      Cluster cluster, int workerCount, String name, Function<String, IOException> createError) {
    // The first workers that write there are the faulty ones.
    Set<Integer> hosts = new HashSet<>();
    cluster.expectedEvictionCause = "that the leader can";
    cluster.storage.creationErrorInjector =
        (host, location) -> {
          if (host > 0 && location.contains(name) && hosts.size() < workerCount) {
            hosts.add(host);
          }
          return Optional.of(location)
              .filter(_ -> hosts.contains(host) && location.contains(name))
              .map(createError);
        };
  }

  private static Consumer<Cluster> injectError(String name, IOException error) {
    return cluster ->
        cluster.storage.errorInjector =
            location -> Optional.of(error).filter(_ -> location.contains(name));
  }

  /** Starts {@code fault} in a phase of the first of two jobs. Returns both as the fault ends. */
  private static List<JobData> runFault(Predicate<JobData> phase, Consumer<Cluster> fault) {
    List<JobData> jobs = new ArrayList<>();
    Consumer<Cluster> script =
        cluster -> {
          fault.accept(cluster);
          cluster.queue.scheduleEvent(
              FAULT_DURATION,
              () -> {
                jobs.addAll(listJobs(cluster));
                cluster.storage.isUnmounted = (_, _) -> false;
                cluster.storage.errorInjector = _ -> Optional.empty();
                cluster.storage.hostErrorInjector = (_, _) -> Optional.empty();
                cluster.storage.creationErrorInjector = (_, _) -> Optional.empty();
              });
        };
    Cluster result =
        Simulation.runScenario(
            new EventQueue(0, false),
            Scenario.createWithoutFaults(3, 10 * MILLISECOND, Scenario.AMPLE_LOG_BYTES, JOB, JOB),
            cluster -> {
              cluster.submitsInOrder = true;
              cluster.eventListener =
                  () -> {
                    if (listJobs(cluster).stream().limit(1).anyMatch(phase)) {
                      cluster.eventListener = () -> {};
                      script.accept(cluster);
                    }
                  };
            });
    assertThat(result.eventCounts).containsEntry("COMPLETED", 2);
    assertThat(result.storage.mountPointFiles.listAllFiles()).isEmpty();
    return jobs.isEmpty() ? listJobs(result) : jobs;
  }

  private static List<JobData> listJobs(Cluster cluster) {
    return cluster.coordinators.getFirst().coordinator.takeSnapshot().getJobsList();
  }
}
