package org.lorvik.engine.coordinator.failover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lorvik.engine.coordinator.FakeLeader;
import org.lorvik.engine.coordinator.context.ActiveJob;
import org.lorvik.engine.coordinator.context.LeaderContext;
import org.lorvik.engine.coordinator.failover.Decision.Block;
import org.lorvik.engine.coordinator.failover.Decision.Diagnose;
import org.lorvik.engine.coordinator.failover.Decision.Evict;
import org.lorvik.engine.coordinator.failover.Decision.Fail;
import org.lorvik.engine.coordinator.failover.Decision.Pause;
import org.lorvik.engine.coordinator.failover.Decision.ProbeLinks;
import org.lorvik.engine.coordinator.failover.Decision.Retry;
import org.lorvik.engine.coordinator.failover.Decision.StepDown;
import org.lorvik.engine.coordinator.health.FailureReport.ConnectionRefused;
import org.lorvik.engine.coordinator.health.FailureReport.Disconnection;
import org.lorvik.engine.coordinator.health.FailureReport.FileVerified;
import org.lorvik.engine.coordinator.health.FailureReport.HostUnreachable;
import org.lorvik.engine.coordinator.health.FailureReport.JoinerUnreachable;
import org.lorvik.engine.coordinator.health.FailureReport.LeaderCallStalled;
import org.lorvik.engine.coordinator.health.FailureReport.LeaderLinkFailed;
import org.lorvik.engine.coordinator.health.FailureReport.LinksFailed;
import org.lorvik.engine.coordinator.health.FailureReport.MajoritySilent;
import org.lorvik.engine.coordinator.health.FailureReport.PrepareTimedOut;
import org.lorvik.engine.coordinator.health.FailureReport.SharedAccessFault;
import org.lorvik.engine.coordinator.health.FailureReport.WorkFailed;
import org.lorvik.engine.coordinator.health.FailureReport.WorkerCallStalled;
import org.lorvik.engine.coordinator.health.FailureReport.WorkerSilent;
import org.lorvik.engine.coordinator.health.Link;
import org.lorvik.engine.coordinator.membership.WorkerRegistry;
import org.lorvik.engine.coordinator.metadata.ClusterState;
import org.lorvik.engine.proto.AllocateWorkers;
import org.lorvik.engine.proto.ClaimedOutput;
import org.lorvik.engine.proto.ClusterSnapshot;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.ErrorCode;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.engine.proto.WorkerInfo;

/** The decisions for single reports, with four idle workers and a heartbeat timeout of 1 s. */
final class FailurePolicyTest {
  private static final WorkerInfo WORKER = createWorker(1);

  private final FakeLeader leader = new FakeLeader();
  private final LeaderContext context = leader.createContext();
  private final ClusterState cluster = createCluster();
  private final WorkerRegistry workers =
      new WorkerRegistry(context, cluster, leader.createNetwork());
  private final StepDownHistory history = new StepDownHistory();
  private final LivenessPolicy liveness =
      new LivenessPolicy(cluster, workers, /* coordinatorId= */ "c0", /* coordinatorCount= */ 3);
  private final LinkFaultPolicy links = new LinkFaultPolicy(cluster, workers);
  private long nowMillis;
  private final ResourceFaultPolicy resources =
      new ResourceFaultPolicy(
          cluster, history, () -> nowMillis, /* heartbeatTimeoutMillis= */ 1000);
  private final ActiveJob job =
      new ActiveJob(context, Objects.requireNonNull(cluster.getAllocations().findExclusiveJob()));
  private final InputPolicy inputs = new InputPolicy(job, context);
  private final AttributionPolicy attribution =
      new AttributionPolicy(job, context, cluster, workers, inputs);
  private final OwnerFailurePolicy owners =
      new OwnerFailurePolicy(job, context, cluster, workers, attribution);
  private final TaskFailurePolicy tasks =
      new TaskFailurePolicy(workers.getHeartbeats(), inputs, attribution);

  @ParameterizedTest
  @CsvSource({
    "1001, false, false, 1",
    "8000, true, false, 0",
    "8001, true, false, 1",
    "3000, false, true, 0",
    "3001, false, true, 1"
  })
  void extendsTimeoutForBusyProcessOrSilentMajority(
      long millis, boolean isBusy, boolean wasMajoritySilent, int expectedEvictionCount) {
    assertThat(
            liveness.decideResponse(
                new WorkerSilent(
                    WORKER, millis, millis, isBusy, wasMajoritySilent, /* isHostSilent= */ false)))
        .hasSize(expectedEvictionCount)
        .hasOnlyElementsOfType(Evict.class);
  }

  @ParameterizedTest
  @CsvSource({"0, 0, 0", "1, 1, 1", "1, 2, 0", "2, 3, 1"})
  void evictsUnreachableHostOnlyWithQuorum(
      int failedCount, int proberCount, int expectedEvictionCount) {
    assertThat(liveness.decideResponse(new HostUnreachable(WORKER, 400, failedCount, proberCount)))
        .hasSize(expectedEvictionCount)
        .hasOnlyElementsOfType(Evict.class);
  }

  @ParameterizedTest
  @CsvSource({
    "ORDERLY_CLOSE, false, 0, 4, 1",
    "RESET, false, 2199, 1, 0",
    "RESET, false, 2200, 2, 1",
    "RESET, false, 2200, 3, 0",
    "RESET, true, 0, 4, 1",
    "LEADER_CHANGE, false, 60000, 1, 0",
    "LEADER_CHANGE, true, 0, 4, 1"
  })
  void distinguishesExitFromFirewall(
      Disconnection disconnection,
      boolean isExitConfirmed,
      long elapsedMillis,
      int silentCount,
      int expectedEvictionCount) {
    assertThat(
            liveness.decideResponse(
                new ConnectionRefused(
                    WORKER, disconnection, isExitConfirmed, elapsedMillis, silentCount)))
        .hasSize(expectedEvictionCount)
        .hasOnlyElementsOfType(Evict.class);
  }

  @Test
  void leavesSilentMajorityToAnotherCoordinator() {
    var majority = new MajoritySilent(9000);
    var worker = new WorkerSilent(WORKER, 9000, 9000, false, true, false);
    assertDecisions(liveness.decideResponse(majority), StepDown.class);
    assertDecisions(liveness.decideResponse(worker));
    recordStepDown("c0");

    var restarted = new ClusterState(cluster.takeSnapshot());
    assertDecisions(
        new LivenessPolicy(restarted, workers, "c0", 3).decideResponse(majority), StepDown.class);

    var successor = new LivenessPolicy(cluster, workers, "c1", 3);
    assertDecisions(successor.decideResponse(majority));
    assertDecisions(successor.decideResponse(worker), Evict.class);
  }

  @Test
  void forgetsStepDownOnceAnyLeaderReachesWorkers() {
    assertDecisions(liveness.decideResponse(new MajoritySilent(9000)), StepDown.class);
    recordStepDown("c0");
    cluster.applyCommand(Command.newBuilder().setSetLeaderYielded(false).build());
    recordStepDown("c1");

    assertDecisions(
        new LivenessPolicy(cluster, workers, "c0", 3).decideResponse(new MajoritySilent(9000)));
  }

  private void recordStepDown(String coordinatorId) {
    cluster.applyCommand(
        Command.newBuilder()
            .setSetLeaderYielded(true)
            .setYieldingCoordinatorId(coordinatorId)
            .build());
  }

  @ParameterizedTest
  @CsvSource({"true, 11, false", "true, 12, true", "false, 40, false"})
  void failsOnlyUserCodeAfterManyExitsWithoutReport(
      boolean runsUserCode, int exitCount, boolean expectsFailure) {
    List<ErrorCode> codes = new ArrayList<>();
    var exits =
        new RepeatedExitPolicy(
            job.getReplicated(), context, workers, runsUserCode, error -> codes.add(error.code()));
    for (int index = 0; index < exitCount; index++) {
      workers.addMember(WORKER);
      workers.evictWorker(WORKER.getIncarnation(), "the process has exited", /* hasExited= */ true);
      exits.countExits(_ -> List.of(new RepeatedExitPolicy.Work(0, 0, 0, /* hasReported= */ true)));
    }

    assertThat(exits.checkAttempt(_ -> "ran")).isFalse();
    assertThat(codes)
        .containsExactly(
            expectsFailure ? ErrorCode.REPEATED_WORKER_EXITS : ErrorCode.WORKER_EXIT_BACKOFF);
  }

  @Test
  void blocksOnlyCommonEndpointOfFailingLinks() {
    List<Link> failedLinks = List.of(new Link(1, 2), new Link(1, 3));
    assertThat(links.decideResponse(new LinksFailed(failedLinks, Set.copyOf(failedLinks))))
        .containsExactly(new Block("w1", LinkFaultPolicy.EVICTION_CAUSE + ": w1 cannot reach w2"));
    assertDecisions(links.decideResponse(new LinksFailed(failedLinks, Set.of())));
  }

  @Test
  void blocksJoinerOnlyIfItCannotReachHealthyOwner() {
    assertDecisions(links.decideResponse(new PrepareTimedOut(List.of("w1"))), ProbeLinks.class);
    assertDecisions(links.decideResponse(new JoinerUnreachable(WORKER, 1, 1)));
    assertDecisions(links.decideResponse(new JoinerUnreachable(WORKER, 2, 1)), Block.class);
  }

  @Test
  void stepsDownIfMostLeaderLinksFail() {
    assertDecisions(links.decideResponse(new LeaderLinkFailed(WORKER, "", 2)), Block.class);
    assertDecisions(
        links.decideResponse(new LeaderLinkFailed(WORKER, "", 3)), Block.class, StepDown.class);
  }

  @Test
  void evictsForStalledCallOnlyIfJobKeepsEnoughWorkers() {
    assertDecisions(resources.decideResponse(new WorkerCallStalled(WORKER, "", 14_999, 3)));
    assertDecisions(resources.decideResponse(new WorkerCallStalled(WORKER, "", 15_000, 0)));
    assertDecisions(
        resources.decideResponse(new WorkerCallStalled(WORKER, "", 15_000, 3)), Evict.class);
  }

  @Test
  void allowsStalledCallThreeLongHeartbeatTimeouts() {
    var policy =
        new ResourceFaultPolicy(
            cluster, history, () -> nowMillis, /* heartbeatTimeoutMillis= */ 28_000);
    assertDecisions(policy.decideResponse(new WorkerCallStalled(WORKER, "", 83_999, 3)));
    assertDecisions(
        policy.decideResponse(new WorkerCallStalled(WORKER, "", 84_000, 3)), Evict.class);
  }

  @Test
  void stepsDownOncePerJobForStalledCall() {
    var report = new LeaderCallStalled(job.getReplicated(), "", 15_000);
    assertDecisions(resources.decideResponse(report), StepDown.class);
    assertDecisions(resources.decideResponse(report));
  }

  @Test
  void stepsDownAgainOnceJobHasProgressed() {
    var report = new LeaderCallStalled(job.getReplicated(), "", 15_000);
    assertDecisions(resources.decideResponse(report), StepDown.class);
    cluster.applyCommand(
        Command.newBuilder()
            .setJobId(job.getId())
            .setClaimOutput(ClaimedOutput.newBuilder().setDirectoryName("claim"))
            .build());
    assertDecisions(resources.decideResponse(report), StepDown.class);
    assertDecisions(resources.decideResponse(report));
  }

  @Test
  void repeatsStepDownWithoutProgressAfterBackoff() {
    var report = new LeaderCallStalled(job.getReplicated(), "", 15_000);
    for (long delayMillis : List.of(600_000L, 1_200_000L, 2_400_000L)) {
      assertDecisions(resources.decideResponse(report), StepDown.class);
      nowMillis += delayMillis - 1;
      assertDecisions(resources.decideResponse(report));
      nowMillis++;
    }
  }

  @Test
  void minimumOfOneJobProtectsOnlyItsOwnStalledWorker() {
    JobSpec.Builder spec = JobSpec.newBuilder().setSubmissionKey("second");
    spec.getRunBuilder().setMinWorkers(4);
    cluster.applyCommand(Command.newBuilder().setSubmitJob(spec).build());
    AllocateWorkers.Builder allocation = AllocateWorkers.newBuilder();
    allocation.addAllocationsBuilder().setJobId(job.getId()).addIncarnations(1);
    allocation
        .addAllocationsBuilder()
        .setJobId(cluster.getUnfinishedJobs().getLast().getId())
        .addAllIncarnations(List.of(2L, 3L, 4L));
    cluster.applyCommand(Command.newBuilder().setAllocateWorkers(allocation).build());

    assertDecisions(
        resources.decideResponse(new WorkerCallStalled(WORKER, "", 15_000, 3)), Evict.class);
    assertDecisions(
        resources.decideResponse(new WorkerCallStalled(createWorker(2), "", 15_000, 3)));
  }

  @Test
  void failsJobOnlyIfSecondWorkerHasUnexpectedException() {
    Failure failure = createFailure(Failure.Kind.JOB_FAILED).setIsUnexpected(true).build();
    assertDecisions(
        owners.decideResponse(new WorkFailed(WORKER, failure), 0), Evict.class, Retry.class);
    assertDecisions(owners.decideResponse(new WorkFailed(createWorker(2), failure), 0), Fail.class);
  }

  @Test
  void attributesMissingFileByLeadersProbe() {
    Failure failure = createFailure(Failure.Kind.DAMAGED_FILE).addLocations("mem:/graph").build();
    Failure outage = createFailure(Failure.Kind.STORAGE_UNAVAILABLE).build();
    assertDecisions(owners.decideResponse(new WorkFailed(WORKER, failure), 0), Diagnose.class);
    assertDecisions(
        owners.decideResponse(new SharedAccessFault(WORKER, failure, failure), 0), Fail.class);
    assertDecisions(
        owners.decideResponse(new SharedAccessFault(WORKER, failure, outage), 0),
        Pause.class,
        Retry.class);
  }

  @Test
  void evictsOnlyFirstReaderThatFindsIntactEdgesDamaged() {
    Failure failure = createFailure(Failure.Kind.DAMAGED_EDGES).build();
    assertDecisions(owners.decideResponse(new FileVerified(WORKER, failure, true), 0), Fail.class);
    assertDecisions(
        owners.decideResponse(new FileVerified(WORKER, failure, false), 0), Evict.class);
    assertDecisions(owners.decideResponse(new FileVerified(WORKER, failure, false), 0), Fail.class);
  }

  @Test
  void pausesFromThirdStorageFailureOfTask() {
    var report = new WorkFailed(WORKER, createFailure(Failure.Kind.STORAGE_UNAVAILABLE).build());
    assertDecisions(tasks.decideResponse(report, 0, /* attemptCount= */ 2, true), Retry.class);
    assertDecisions(
        tasks.decideResponse(report, 0, /* attemptCount= */ 3, true), Pause.class, Retry.class);
  }

  @Test
  void restartsStagesTwiceForDamagedFile() {
    var report = new WorkFailed(WORKER, createFailure(Failure.Kind.DAMAGED_FILE).build());
    assertDecisions(tasks.decideResponse(report, 0, 3, /* isCurrent= */ false));
    assertDecisions(tasks.decideResponse(report, 0, 3, true), Retry.class);
    assertDecisions(tasks.decideResponse(report, 0, 3, true), Retry.class);
    assertDecisions(tasks.decideResponse(report, 0, 3, true), Fail.class);
  }

  private static void assertDecisions(
      List<? extends Decision> decisions, Class<?>... expectedTypes) {
    assertThat(decisions).hasExactlyElementsOfTypes(expectedTypes);
  }

  private static Failure.Builder createFailure(Failure.Kind kind) {
    return Failure.newBuilder().setKind(kind);
  }

  private static WorkerInfo createWorker(long incarnation) {
    return WorkerInfo.newBuilder()
        .setId("w" + incarnation)
        .setIncarnation(incarnation)
        .setThreadCount(1)
        .build();
  }

  private static ClusterState createCluster() {
    ClusterState cluster = new ClusterState(ClusterSnapshot.getDefaultInstance());
    for (long incarnation = 1; incarnation <= 4; incarnation++) {
      cluster.applyCommand(Command.newBuilder().setAddWorker(createWorker(incarnation)).build());
    }
    cluster.applyCommand(Command.newBuilder().setSubmitJob(JobSpec.getDefaultInstance()).build());
    return cluster;
  }
}
