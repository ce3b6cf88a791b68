package org.lorvik.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.lorvik.testing.simulator.EventQueue.MILLISECOND;
import static org.lorvik.testing.simulator.EventQueue.SECOND;
import static org.lorvik.testing.simulator.PausedJobTest.getLeader;
import static org.lorvik.testing.simulator.PausedJobTest.getStatus;

import java.io.IOException;
import java.net.ConnectException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.engine.proto.InputSpec;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.engine.proto.JobState;
import org.lorvik.testing.simulator.PausedJobTest.Step;

/**
 * The server of the first job's stored graph or jar is down, and the cluster's storage is
 * available.
 */
@ExtendWith(SimulationLock.class)
class InputOutageTest {
  private static final String GRAPH = "s3://bucket/graph";
  private static final Workload WORKLOAD =
      new Workload(Workload.Program.PAGERANK, Workload.MEDIUM_GRAPH);
  private static final Scenario.JobPlan JOB =
      Scenario.JobPlan.createDefault(WORKLOAD, 100).withMinSuperstepMillis(200);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void jobThatCannotLoadItsStoredGraphLetsNextJobRun(boolean isRecovery) throws IOException {
    Map<String, byte[]> graphFiles = importGraph();
    Cluster cluster =
        PausedJobTest.runJobs(
            /* seed= */ 0,
            Scenario.createWithoutFaults(3, 10 * MILLISECOND, Scenario.AMPLE_LOG_BYTES, JOB, JOB),
            each -> {
              graphFiles.forEach(
                  (location, bytes) ->
                      assertThatCode(() -> each.storage.files.writeFile(location, bytes))
                          .doesNotThrowAnyException());
              each.specEditor =
                  (spec, index) -> {
                    if (index == 0) {
                      spec.getRunBuilder().setInput(InputSpec.newBuilder().setLocation(GRAPH));
                    }
                  };
            },
            new Step(
                each ->
                    isRecovery
                        ? getStatus(each, 0).getSuperstep() >= 3
                        : each.log.takeSnapshot().getJobs(0).hasGraph(),
                each -> {
                  injectOutage(each, GRAPH);
                  if (isRecovery) {
                    // A worker that has opened the graph keeps its manifest.
                    each.workers.forEach(WorkerNode::killProcess);
                    each.addWorker();
                  }
                }),
            new Step(
                each -> each.queue.getTime() > 40 * SECOND,
                each -> {
                  assertOnlyNextJobCompleted(each);
                  assertThat(getStatus(each, 0).getReason()).contains("injected");
                  each.storage.errorInjector = _ -> Optional.empty();
                }),
            new Step(
                each -> each.jobs.getFirst().hasEnded(),
                each -> each.storage.files.deleteRecursively(GRAPH)));

    assertThat(cluster.eventCounts).containsEntry("COMPLETED", 2);
  }

  @Test
  void jobThatCannotReadItsJarLetsNextJobRun() {
    String jar = "s3://bucket/program.jar";
    PausedJobTest.runJobs(
        /* seed= */ 0,
        Scenario.createWithoutFaults(3, 10 * MILLISECOND, Scenario.AMPLE_LOG_BYTES, JOB, JOB),
        each -> {
          injectOutage(each, jar);
          each.specEditor =
              (spec, index) ->
                  spec.getRunBuilder().getProgramBuilder().setJarLocation(index == 0 ? jar : "");
        },
        new Step(
            each -> each.queue.getTime() > 40 * SECOND,
            each -> {
              assertOnlyNextJobCompleted(each);
              each.jobs.getFirst().requestCancellation();
            }));
  }

  private static void injectOutage(Cluster cluster, String prefix) {
    cluster.storage.errorInjector =
        location ->
            location.startsWith(prefix)
                ? Optional.of(new ConnectException("injected"))
                : Optional.empty();
  }

  private static void assertOnlyNextJobCompleted(Cluster cluster) {
    assertThat(getStatus(cluster, 0).getState()).isEqualTo(JobState.PAUSED);
    assertThat(getStatus(cluster, 1).getState()).isEqualTo(JobState.COMPLETED);
  }

  /** Returns the contents of the stored graph's files by location. */
  private static Map<String, byte[]> importGraph() throws IOException {
    Cluster cluster =
        new Cluster(
            new EventQueue(0, false),
            Scenario.createWithoutFaults(1, /* maxWorkDuration= */ 100, Scenario.AMPLE_LOG_BYTES));
    JobSpec spec =
        JobSpec.newBuilder()
            .setOutputLocation(GRAPH)
            .setImportGraph(WORKLOAD.writeInput(cluster.storage.files, "mem:/input/0.txt"))
            .build();
    runEventsUntil(cluster, () -> !cluster.members.isEmpty());
    runEventsUntil(cluster, getLeader(cluster).submitJob(spec)::isDone);
    runEventsUntil(cluster, () -> getStatus(cluster, 0).getState() == JobState.COMPLETED);
    Map<String, byte[]> contentsByLocation = new HashMap<>();
    for (String location : cluster.storage.files.listAllFiles()) {
      if (location.startsWith(GRAPH)) {
        contentsByLocation.put(location, cluster.storage.files.readFile(location));
      }
    }
    return contentsByLocation;
  }

  private static void runEventsUntil(Cluster cluster, BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      assertThat(cluster.queue.getTime()).isLessThan(60 * SECOND);
      cluster.queue.runNextEvent();
    }
  }
}
