package org.lorvik.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.lorvik.testing.simulator.EventQueue.SECOND;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.engine.coordinator.Coordinator;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.GenerateSpec;
import org.lorvik.engine.proto.JobData;
import org.lorvik.engine.proto.JobOutcome;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.proto.JobStatus;
import org.lorvik.engine.proto.StagedDirectory;
import org.lorvik.engine.proto.StateChanged;
import org.lorvik.storage.FencedDirectories;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.InMemoryStorage;

@ExtendWith(SimulationLock.class)
class OutputOwnershipTest {
  private static final String OUTPUT = "mem:/parent/output";

  private final Cluster cluster =
      new Cluster(
          new EventQueue(0, false),
          Scenario.createWithoutFaults(
              /* workerCount= */ 2, /* maxWorkDuration= */ 100, Scenario.AMPLE_LOG_BYTES));
  private final InMemoryStorage files = cluster.storage.files;

  @ParameterizedTest
  @CsvSource({
    "output, is a file",
    "output/notes, is not empty: it contains notes",
    "output/_staging-job-1-0/part, is not empty",
    "output/_staging-other.claim/_owner, delete mem:/parent/output/_staging-other.claim",
    "_staging-other.claim/_owner, has the claim mem:/parent/_staging-other.claim",
    "graph.manifest, is inside the stored graph mem:/parent",
    "_SUCCESS, is inside the output mem:/parent"
  })
  void refusesUsedOutputWithoutChangingIt(String file, String expectedReason) throws IOException {
    files.writeFile("mem:/parent/" + file, new byte[0]);
    submitJob();
    assertThat(awaitEnd().getReason()).contains(expectedReason);
    assertThat(files.listAllFiles())
        .filteredOn(location -> location.startsWith("mem:/parent"))
        .containsExactly("mem:/parent/" + file);
  }

  @Test
  void failsIfAnotherJobPublishedAfterItsClaimWasDeleted() throws IOException {
    submitJob();
    runEventsUntil(() -> getJob().hasPublication());
    files.deleteRecursively(OUTPUT);
    files.writeFile(OUTPUT + "/part-00000", new byte[1]);
    files.writeFile(OUTPUT + "/_SUCCESS", new byte[0]);
    assertThat(awaitEnd().getReason()).contains("claim", "was deleted");
    assertThat(files.readFile(OUTPUT + "/part-00000")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void truncatedStagedFileGetsNoSuccessFile(boolean isStoredGraph) throws IOException {
    submitJob(isStoredGraph);
    runEventsUntil(() -> getJob().hasOutcome());
    StagedDirectory staged = getJob().getOutcome().getOutput().getDirectories(0);
    files.replaceContent(staged.getLocation() + "/" + staged.getFileNames(0), new byte[1]);

    assertThat(awaitEnd().getReason()).contains("it has 1 bytes, but its writer reported");
    assertThat(files.listDirectory(OUTPUT))
        .extracting(FileStatus::getName)
        .doesNotContain("_SUCCESS", "graph.manifest");
  }

  @Test
  void movedFileThatDisappearsGetsNoSuccessFile() {
    submitJob();
    runEventsUntil(() -> !getJob().getPublication().getMovedFilesDigest().isEmpty());
    files.deleteRecursively(OUTPUT + "/part-00000");

    assertThat(awaitEnd().getReason()).contains("part-00000 is missing");
    assertThat(files.getStatus(OUTPUT + "/_SUCCESS")).isEmpty();
  }

  @Test
  void completesIfConsumerTookFilesBeforeLeaderChange() {
    submitJob();
    runEventsUntil(() -> files.getStatus(OUTPUT + "/_SUCCESS").isPresent());
    files.listDirectory(OUTPUT).stream()
        .filter(file -> !file.getName().startsWith("_"))
        .forEach(file -> files.deleteRecursively(file.location()));
    getLeader().coordinator.onLeadershipAcquired(getLeader().term);
    assertThat(awaitEnd().getState()).isEqualTo(JobState.COMPLETED);
  }

  @ParameterizedTest
  @CsvSource({"false, COMPLETED", "true, FAILED"})
  void recognizesOwnSuccessFileWithoutClaim(boolean isReplaced, JobState expectedState)
      throws IOException {
    submitJob();
    runEventsUntil(() -> files.getStatus(OUTPUT + "/_SUCCESS").isPresent());
    files.deleteRecursively(OUTPUT + "/" + getJob().getClaim().getDirectoryName());
    if (isReplaced) {
      String location = files.listDirectory(OUTPUT).getLast().location();
      files.deleteRecursively(location);
      files.writeFile(location, new byte[1]);
    }
    getLeader().coordinator.onLeadershipAcquired(getLeader().term);
    assertThat(awaitEnd().getState()).isEqualTo(expectedState);
  }

  @ParameterizedTest
  @CsvSource({"'mtime 1, ctime 2', COMPLETED", "'mtime 2, ctime 2', FAILED"})
  void recognizesOwnSuccessFileByModificationTime(String laterVersion, JobState expectedState)
      throws IOException {
    setFileVersions("mtime 1, ctime 1");
    submitJob();
    runEventsUntil(() -> files.getStatus(OUTPUT + "/_SUCCESS").isPresent());

    files.listDirectory(OUTPUT).stream()
        .filter(file -> !file.getName().equals("_SUCCESS"))
        .forEach(file -> files.deleteRecursively(file.location()));
    files.writeFile(OUTPUT + "/part-00000", new byte[1]);
    setFileVersions(laterVersion);
    getLeader().coordinator.onLeadershipAcquired(getLeader().term);

    assertThat(awaitEnd().getState()).isEqualTo(expectedState);
  }

  @Test
  void completesIfDelayedRequestMovesSuccessFileAfterFailedCheck() {
    submitJob();
    runEventsUntil(() -> !getJob().getPublication().getMovedFilesDigest().isEmpty());
    String claim = OUTPUT + "/" + getJob().getClaim().getDirectoryName();
    files.deleteRecursively(FencedDirectories.getMarkerLocation(claim));
    // The request runs just before the first one that would make it fail.
    cluster.storage.deletionListener =
        location -> {
          if (location.startsWith(claim) && files.getStatus(claim + "/_SUCCESS").isPresent()) {
            assertThatCode(() -> files.moveFiles(claim, OUTPUT, List.of("_SUCCESS")))
                .doesNotThrowAnyException();
          }
        };

    assertThat(awaitEnd().getState()).isEqualTo(JobState.COMPLETED);
    assertThat(files.getStatus(OUTPUT + "/_SUCCESS")).isPresent();
  }

  @ParameterizedTest
  @CsvSource({"10, COMPLETED", "1000, FAILED"})
  void leaderRepeatsWorkAfterUnknownException(int faultSeconds, JobState expectedState) {
    submitJob();
    runEventsUntil(() -> getJob().hasOutcome());
    long endTime = cluster.queue.getTime() + faultSeconds * SECOND;
    cluster.storage.errorInjector =
        location -> {
          if (location.startsWith(OUTPUT) && cluster.queue.getTime() < endTime) {
            throw new IllegalStateException("injected");
          }
          return Optional.empty();
        };

    assertThat(awaitEnd().getState()).isEqualTo(expectedState);
  }

  @ParameterizedTest
  @CsvSource({"1, COMPLETED", "2, FAILED"})
  void unknownExceptionFailsJobOnlyIfTwoWorkersHaveIt(int faultyCount, JobState expectedState) {
    Set<Integer> faultyHosts = new HashSet<>();
    cluster.expectedEvictionCause = "internal error";
    cluster.storage.creationErrorInjector =
        (host, _) -> {
          if (host > 0 && faultyHosts.size() < faultyCount) {
            faultyHosts.add(host);
          }
          if (faultyHosts.contains(host)) {
            throw new IllegalStateException("injected");
          }
          return Optional.empty();
        };
    submitJob();

    assertThat(awaitEnd().getState()).isEqualTo(expectedState);
    assertThat(getJob().getEventTotals().getLostWorkerCount()).isOne();
  }

  @Test
  void failsIfClaimIsDeletedBeforeWorkersWrite() {
    submitJob();
    runEventsUntil(() -> getJob().hasClaim());
    files.deleteRecursively(OUTPUT);
    // FileStorage reports a missing parent as a failed request, and not as a missing file.
    IOException error = new NoSuchFileException(OUTPUT);
    cluster.storage.errorInjector =
        location ->
            Optional.of(error).filter(_ -> FencedDirectories.findFence(location).isPresent());
    assertThat(awaitEnd().getReason()).contains("claim", "was deleted");
  }

  @Test
  void restoredCoordinatorReportsStoredOutcome() throws IOException {
    // Both simulations have the same seed, so this one starts as an older copy of the original.
    OutputOwnershipTest original = new OutputOwnershipTest();
    original.submitJob();
    assertThat(original.awaitEnd().getState()).isEqualTo(JobState.COMPLETED);
    submitJob();
    for (String location : original.files.listAllFiles()) {
      files.writeFile(location, original.files.readFile(location));
    }

    assertThat(awaitEnd().getState()).isEqualTo(JobState.COMPLETED);
    assertThat(getJob().getSummaryMap()).isEqualTo(original.getJob().getSummaryMap());
  }

  @ParameterizedTest
  @CsvSource({"false, COMPLETED", "true, CANCELLED"})
  void cancellationOfRestoredQueuedJobReadsStoredOutcome(boolean hasOutage, JobState expectedState)
      throws IOException {
    OutputOwnershipTest original = new OutputOwnershipTest();
    List<JobStatus> originalJobs = original.queueSecondJob();
    var _ = original.getLeader().coordinator.cancelJob(originalJobs.getFirst().getId());
    original.runEventsUntil(() -> original.getLastStatus().getState() == JobState.COMPLETED);
    String jobId = queueSecondJob().getLast().getId();
    for (String location : original.files.listAllFiles()) {
      files.writeFile(location, original.files.readFile(location));
    }
    if (hasOutage) {
      cluster.storage.startOutage(100 * SECOND, 1);
    }

    runEventsUntil(getLeader().coordinator.cancelJob(jobId)::isDone);

    assertThat(getLastStatus().getState()).isEqualTo(expectedState);
    assertThat(getLastStatus().getEdgeCount())
        .isEqualTo(hasOutage ? 0 : original.getLastStatus().getEdgeCount());
  }

  @ParameterizedTest
  @CsvSource({"false, false, FAILED", "false, true, CANCELLED", "true, true, CANCELLED"})
  void restoredJobKeepsClaimOfPartialOutput(
      boolean hasClaim, boolean isCancelled, JobState expectedState) throws IOException {
    // Both simulations have the same seed, so their claims have the same name.
    OutputOwnershipTest original = new OutputOwnershipTest();
    original.submitJob();
    original.runEventsUntil(() -> original.getJob().hasClaim());
    String claim = OUTPUT + "/" + original.getJob().getClaim().getDirectoryName();
    original.awaitEnd();
    submitJob();
    runEventsUntil(() -> getJob().hasClaim() == hasClaim);
    FencedDirectories.createDirectory(files, claim);
    files.writeFile(claim + "/part-00001", new byte[1]);
    files.writeFile(OUTPUT + "/part-00000", new byte[1]);
    if (isCancelled) {
      var _ = getLeader().coordinator.cancelJob(getJob().getId());
    }

    assertThat(awaitEnd().getState()).isEqualTo(expectedState);
    runEventsUntil(() -> cluster.queue.getTime() > 40 * SECOND);
    assertThat(files.listAllFiles())
        .filteredOn(location -> location.startsWith(OUTPUT))
        .containsExactlyInAnyOrder(
            OUTPUT + "/part-00000", FencedDirectories.getMarkerLocation(claim));
  }

  @ParameterizedTest
  @CsvSource({
    "part-00000, COMPLETED",
    "notes, COMPLETED",
    "part-00099, FAILED",
    "_vertices, FAILED",
    "_SUCCESS, FAILED"
  })
  void restoredJobDoesNotMixTwoPublications(String name, JobState expectedState)
      throws IOException {
    submitJob();
    runEventsUntil(() -> getJob().hasClaim());
    files.writeFile(OUTPUT + "/" + name, new byte[1]);

    assertThat(awaitEnd().getState()).isEqualTo(expectedState);
    boolean isReplaced = name.equals("part-00000");
    assertThat(files.readFile(OUTPUT + "/" + name).length > 1).isEqualTo(isReplaced);
    assertThat(files.getStatus(OUTPUT + "/part-00000").isPresent())
        .isEqualTo(expectedState == JobState.COMPLETED);
  }

  @Test
  void createsNoClaimBesideExistingFiles() throws IOException {
    files.writeFile(OUTPUT + "/part-00000", new byte[1]);
    Set<String> locations = new HashSet<>();
    cluster.storage.errorInjector =
        _ -> {
          locations.addAll(files.listAllFiles());
          return Optional.empty();
        };
    submitJob();

    assertThat(awaitEnd().getReason()).contains("is not empty");
    assertThat(locations)
        .filteredOn(location -> location.startsWith(OUTPUT))
        .containsExactly(OUTPUT + "/part-00000");
  }

  @Test
  void cancellationReleasesClaim() {
    submitJob();
    runEventsUntil(() -> !files.listDirectory(OUTPUT).isEmpty());
    var _ = getLeader().coordinator.cancelJob(getJob().getId());
    assertThat(awaitEnd().getState()).isEqualTo(JobState.CANCELLED);
    assertThat(files.listDirectory(OUTPUT)).isEmpty();
  }

  @Test
  void releasesClaimAfterOutageInWhichManyJobsEnded() {
    submitJob();
    runEventsUntil(() -> getJob().hasClaim());
    cluster.storage.startOutage(30 * SECOND, 1);
    Coordinator coordinator = getLeader().coordinator;
    var _ = coordinator.cancelJob(getJob().getId());
    awaitEnd();
    for (int index = 0; index < 10; index++) {
      var cancellation =
          coordinator
              .submitJob(JobSpec.newBuilder().setOutputLocation("mem:/other").build())
              .thenCompose(coordinator::cancelJob);
      runEventsUntil(cancellation::isDone);
    }
    assertThat(files.listDirectory(OUTPUT)).isNotEmpty();
    runEventsUntil(() -> files.listDirectory(OUTPUT).isEmpty());
  }

  @Test
  void resubmittedJobDeletesClaimOfEndedJob() throws IOException {
    submitJob();
    runEventsUntil(() -> getJob().hasClaim());
    String claim = OUTPUT + "/" + getJob().getClaim().getDirectoryName();
    var _ = getLeader().coordinator.cancelJob(getJob().getId());
    awaitEnd();
    // This claim stays if the cleanup fails. No sweep is due before the next job's attempts.
    runEventsUntil(() -> cluster.queue.getTime() > 32 * SECOND);
    FencedDirectories.createDirectory(files, claim);

    JobSpec spec = getJob().getSpec().toBuilder().clearSubmissionKey().build();
    runEventsUntil(getLeader().coordinator.submitJob(spec)::isDone);
    runEventsUntil(() -> ObservedJob.isTerminal(getLastStatus().getState()));

    assertThat(getLastStatus().getId()).isNotEqualTo(getJob().getId());
    assertThat(getLastStatus().getState()).isEqualTo(JobState.COMPLETED);
  }

  @Test
  void cancelsJobWhoseOutputHangs() {
    cluster.storage.errorInjector =
        location -> {
          if (location.startsWith(OUTPUT)) {
            getLeader().process.delayResult(600 * SECOND);
          }
          return Optional.empty();
        };
    submitJob();
    runEventsUntil(() -> getJob().getState().getReason().contains("has not answered"));
    runEventsUntil(getLeader().coordinator.cancelJob(getJob().getId())::isDone);
    assertThat(getJob().getState().getState()).isEqualTo(JobState.CANCELLED);
  }

  @Test
  void completesJobWhoseOutputIsSlow() {
    cluster.storage.errorInjector =
        location -> {
          if (location.startsWith(OUTPUT)
              && (!getJob().hasClaim() || getJob().hasPublicationResult())) {
            getLeader().process.delayResult(25 * SECOND);
          }
          return Optional.empty();
        };
    submitJob();
    assertThat(awaitEnd().getState()).isEqualTo(JobState.COMPLETED);
    assertThat(files.listDirectory(OUTPUT))
        .extracting(FileStatus::getName)
        .contains("_SUCCESS")
        .noneMatch(name -> name.startsWith("_staging"));
  }

  @Test
  void cancelsJobOfClusterWhoseStorageNeverWorked() {
    cluster.storage.startOutage(600 * SECOND, 1);
    runEventsUntil(() -> cluster.queue.getTime() > SECOND);
    Coordinator coordinator = getLeader().coordinator;
    var cancellation =
        coordinator
            .submitJob(JobSpec.newBuilder().setOutputLocation(OUTPUT).build())
            .thenCompose(coordinator::cancelJob);
    runEventsUntil(cancellation::isDone);
    assertThat(getJob().getState().getState()).isEqualTo(JobState.CANCELLED);
  }

  @ParameterizedTest
  @CsvSource({"true, 0, 5", "false, 30, 40"})
  void failsIfInputHasNeverWorked(boolean isDenied, int minSeconds, int maxSeconds) {
    IOException error =
        isDenied
            ? new AccessDeniedException("/input")
            : new FileSystemException("/input", null, "Not a directory");
    cluster.storage.errorInjector =
        location -> Optional.of(error).filter(_ -> location.equals("mem:/input"));
    submitImport("mem:/input");
    assertThat(awaitEnd().getReason()).contains("/input");
    assertThat(cluster.queue.getTime()).isBetween(minSeconds * SECOND, maxSeconds * SECOND);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void completesPublicationThatStartedWithoutClaim(int movedCount) throws IOException {
    submitJob();
    // The outage keeps this leader from claiming the output, as in release 0.1.0.
    cluster.storage.startOutage(SECOND, 1);
    String staging = OUTPUT + "/_staging-" + getJob().getId();
    List<String> names = List.of("part-00000", "part-00001");
    for (int index = 0; index < names.size(); index++) {
      files.writeFile(
          (index < movedCount ? OUTPUT : staging) + "/" + names.get(index), new byte[1]);
    }
    JobOutcome.Builder outcome = JobOutcome.newBuilder();
    outcome.getFinalStateBuilder().setState(JobState.COMPLETED);
    outcome.getOutputBuilder().addDirectoriesBuilder().setLocation(staging).addAllFileNames(names);
    getLeader()
        .proposeCommand(
            Command.newBuilder().setJobId(getJob().getId()).setDecideOutcome(outcome).build(),
            () -> {});
    runEventsUntil(() -> getJob().hasOutcome());
    assertThat(getJob().hasClaim()).isFalse();
    assertThat(awaitEnd().getState()).isEqualTo(JobState.COMPLETED);
    assertThat(files.listDirectory(OUTPUT))
        .extracting(FileStatus::getName)
        .containsExactly("_SUCCESS", "part-00000", "part-00001");
  }

  @Test
  void failsWithoutEvictionIfOnlyLeaderHasInput() throws IOException {
    files.writeFile("mem:/input", new byte[] {'1', ' ', '2'});
    cluster.storage.isUnmounted = (host, location) -> host > 0 && location.equals("mem:/input");
    submitImport("mem:/input");

    assertThat(awaitEnd().getReason()).contains("mem:/input: the input does not exist");
    assertThat(cluster.storage.hostsWithoutMount).hasSize(2);
    assertThat(getJob().getEventTotals().getLostWorkerCount()).isZero();
  }

  @Test
  void failsWithoutEvictionIfGlobIsBelowFile() throws IOException {
    files.writeFile("mem:/input", new byte[] {'1', ' ', '2'});
    submitImport("mem:/input/*");

    assertThat(awaitEnd().getReason()).contains("mem:/input is a file, not a directory");
    assertThat(cluster.queue.getTime()).isLessThan(5 * SECOND);
    assertThat(getJob().getEventTotals().getLostWorkerCount()).isZero();
  }

  @Test
  void jobWithoutMountRecordsClaimsNothingBelowBareMountPoint() throws IOException {
    files.writeFile("mem:/parent/NOT_MOUNTED", new byte[0]);
    runEventsUntil(() -> cluster.members.size() == 2);
    JobSpec.Builder spec = JobSpec.newBuilder().setOutputLocation(OUTPUT);
    spec.getGenerateBuilder().setModel("rmat").setVertexCount(16).setEdgeCount(64);
    getLeader().proposeCommand(Command.newBuilder().setSubmitJob(spec).build(), () -> {});
    runEventsUntil(() -> cluster.queue.getTime() > 10 * SECOND);

    assertThat(getJob().getState().getReason()).contains("mem:/parent may be an unmounted share");
    assertThat(files.listDirectory(OUTPUT)).isEmpty();
    files.writeFile("mem:/parent/.lorvik-local", new byte[0]);
    assertThat(awaitEnd().getState()).isEqualTo(JobState.COMPLETED);
  }

  private void setFileVersions(String version) {
    cluster.storage.statusMapper =
        file -> new FileStatus(file.location(), file.size(), file.isDirectory(), version);
  }

  private void submitImport(String input) {
    runEventsUntil(() -> cluster.members.size() == 2);
    JobSpec.Builder spec = JobSpec.newBuilder().setOutputLocation(OUTPUT);
    spec.getImportGraphBuilder().setLocation(input);
    runEventsUntil(getLeader().coordinator.submitJob(spec.build())::isDone);
  }

  private void submitJob() {
    submitJob(/* isStoredGraph= */ false);
  }

  private void submitJob(boolean isStoredGraph) {
    runEventsUntil(() -> cluster.members.size() == 2);
    GenerateSpec.Builder graph =
        GenerateSpec.newBuilder().setModel("rmat").setVertexCount(16).setEdgeCount(64);
    graph.setStoredGraph(isStoredGraph);
    var _ =
        getLeader()
            .coordinator
            .submitJob(JobSpec.newBuilder().setOutputLocation(OUTPUT).setGenerate(graph).build());
    runEventsUntil(() -> !getLeader().coordinator.listJobs().isEmpty());
  }

  /** Returns the two jobs after a leader change. The first cannot reach its output. */
  private List<JobStatus> queueSecondJob() {
    runEventsUntil(() -> cluster.members.size() == 2);
    JobSpec.Builder spec = JobSpec.newBuilder().setOutputLocation(OUTPUT);
    spec.getGenerateBuilder().setModel("rmat").setVertexCount(16).setEdgeCount(64);
    cluster.storage.errorInjector =
        location ->
            Optional.of(new IOException("outage")).filter(_ -> location.startsWith("mem:/first"));
    runEventsUntil(
        getLeader().coordinator.submitJob(spec.clone().setOutputLocation("mem:/first").build())
            ::isDone);
    runEventsUntil(getLeader().coordinator.submitJob(spec.build())::isDone);
    cluster.log.electLeader();
    long endTime = cluster.queue.getTime() + 3 * SECOND;
    runEventsUntil(() -> cluster.queue.getTime() > endTime);
    assertThat(getLastStatus().getState()).isEqualTo(JobState.QUEUED);
    return getLeader().coordinator.listJobs();
  }

  private JobStatus getLastStatus() {
    return getLeader().coordinator.listJobs().getLast();
  }

  private StateChanged awaitEnd() {
    runEventsUntil(() -> ObservedJob.isTerminal(getJob().getState().getState()));
    return getJob().getState();
  }

  private JobData getJob() {
    return getLeader().coordinator.takeSnapshot().getJobs(0);
  }

  private CoordinatorNode getLeader() {
    return Objects.requireNonNull(cluster.log.findLeader());
  }

  private void runEventsUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      assertThat(cluster.queue.getTime()).isLessThan(60 * SECOND);
      cluster.queue.runNextEvent();
    }
  }
}
