package org.lorvik.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.testing.simulator.EventQueue.SECOND;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.lorvik.engine.coordinator.Coordinator;
import org.lorvik.engine.coordinator.SubmissionConflictException;
import org.lorvik.engine.proto.JobSpec;

@ExtendWith(SimulationLock.class)
class SubmissionKeyTest {
  private final Cluster cluster =
      new Cluster(
          new EventQueue(0, false),
          Scenario.createWithoutFaults(
              /* workerCount= */ 0, /* maxWorkDuration= */ 100, Scenario.AMPLE_LOG_BYTES));
  private final Coordinator coordinator = cluster.coordinators.getFirst().coordinator;

  @Test
  void acceptsOnlyEqualSpecsAmongConcurrentSubmissions() {
    runOneSecond();
    CompletableFuture<String> first = submitJob("file:/a", "x", "y");
    CompletableFuture<String> different = submitJob("file:/b", "y", "x");
    CompletableFuture<String> reordered = submitJob("file:/a", "y", "x");
    runOneSecond();

    assertThat(reordered).isCompletedWithValue(first.resultNow());
    assertThat(different.exceptionNow())
        .isInstanceOf(SubmissionConflictException.class)
        .hasMessageContaining(first.resultNow() + ", which differs in output_location;");
    assertThat(coordinator.listJobs()).hasSize(1);
  }

  @Test
  void leaderRestoredFromSnapshotComparesSpecs() {
    runOneSecond();
    CompletableFuture<String> first = submitJob("file:/a", "x");
    runOneSecond();
    coordinator.restoreSnapshot(coordinator.takeSnapshot());
    coordinator.onLeadershipAcquired(2);

    CompletableFuture<String> different = submitJob("file:/a", "y");
    CompletableFuture<String> repeated = submitJob("file:/a", "x");
    runOneSecond();

    assertThat(repeated).isCompletedWithValue(first.resultNow());
    assertThat(different.exceptionNow()).hasMessageContaining("differs in import_graph.options;");
  }

  @Test
  void signalsOnlyClientsOfJobThatHasNewEvent() {
    runOneSecond();
    CompletableFuture<String> first = submitJob("file:/a");
    CompletableFuture<String> second =
        coordinator.submitJob(JobSpec.newBuilder().setOutputLocation("file:/b").build());
    runOneSecond();
    assertThat(coordinator.findSubmission("key"))
        .isPresent()
        .isEqualTo(coordinator.findJobOverview(first.resultNow()));
    CompletableFuture<Void> firstSignal = coordinator.awaitNextEvent(first.resultNow());
    CompletableFuture<Void> secondSignal = coordinator.awaitNextEvent(second.resultNow());

    var _ = coordinator.cancelJob(second.resultNow());
    runOneSecond();

    assertThat(secondSignal).isCompleted();
    assertThat(firstSignal).isNotDone();
    coordinator.onLeadershipLost();
    assertThat(firstSignal).isCompletedExceptionally();
  }

  private CompletableFuture<String> submitJob(String outputLocation, String... optionNames) {
    JobSpec.Builder spec =
        JobSpec.newBuilder().setSubmissionKey("key").setOutputLocation(outputLocation);
    for (String name : optionNames) {
      spec.getImportGraphBuilder().setLocation("file:/input").putOptions(name, "value");
    }
    return coordinator.submitJob(spec.build());
  }

  private void runOneSecond() {
    long endTime = cluster.queue.getTime() + SECOND;
    while (cluster.queue.getTime() < endTime) {
      cluster.queue.runNextEvent();
    }
  }
}
