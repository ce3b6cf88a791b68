package org.lorvik.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.testing.simulator.EventQueue.SECOND;
import static org.lorvik.testing.simulator.FaultScripts.runAfterEvent;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A worker that cannot wait for a barrier saves its shards, and no call of theirs is repeated. */
class SavedShardTest {
  private static final int SEED_COUNT = 100;
  private static final int FAULT_SUPERSTEP = 3;

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void keepsInvariantsWithNoticesBesideCrashesAndCutLinks() throws Exception {
    Simulator.Report report =
        Simulator.runProcesses(SaveFaults.FIRST_SEED, SEED_COUNT, /* processCount= */ 4);

    assertThat(report.failures()).isEmpty();
    assertThat(report.eventCounts())
        .containsEntry("passed seed", SEED_COUNT)
        .containsKeys("saved shard", "resumed shard", "requested keyframe");
  }

  /** The other shards are a superstep ahead of the saved one, so they sum its input's keyframe. */
  @ParameterizedTest
  @EnumSource(names = {"PAGERANK", "MODE", "VECTOR"})
  void savesOneSideOfCutLink(Workload.Program program) {
    Cluster result = runJob(program, SavedShardTest::cutLink);

    assertThat(result.eventCounts).containsKey("resumed shard").doesNotContainKey("recovery");
  }

  @Test
  void savesAllWorkersWithNoticesAfterCrash() {
    Cluster result =
        runJob(
            Workload.Program.PAGERANK,
            cluster -> {
              cluster.faults.restartWorker(cluster.workers.getFirst(), 30 * SECOND);
              for (WorkerNode worker : List.copyOf(cluster.workers.subList(1, 3))) {
                worker.leaveCluster(
                    25 * SECOND, () -> cluster.faults.restartWorker(worker, SECOND));
              }
            });

    assertThat(result.eventCounts).containsEntry("worker left", 2).containsKey("resumed shard");
  }

  @Test
  void pauseNamesNoCompletedSave() {
    List<String> reasons = new ArrayList<>();
    runJob(
        Workload.Program.PAGERANK,
        cluster -> {
          cluster.faults.restartWorker(cluster.workers.getFirst(), 30 * SECOND);
          for (WorkerNode worker : List.copyOf(cluster.workers.subList(1, 3))) {
            worker.leaveCluster(
                25 * SECOND, () -> cluster.faults.restartWorker(worker, 30 * SECOND));
          }
          cluster.queue.scheduleEvent(
              20 * SECOND, () -> reasons.add(cluster.jobs.getFirst().history.getStateReason()));
        });

    assertThat(reasons).containsExactly("0 workers are alive, but the job needs at least 1");
  }

  @Test
  void recoversShardWhoseSaveIsDamaged() {
    Cluster result =
        runJob(
            Workload.Program.PAGERANK,
            cluster -> {
              cutLink(cluster);
              cluster.messageListener =
                  (_, message) -> {
                    if (message.hasShardsSaved()) {
                      cluster.storage.files.listAllFiles().stream()
                          .filter(location -> location.contains("/log-"))
                          .forEach(cluster.storage::damageFile);
                    }
                  };
            });

    assertThat(result.eventCounts).containsKeys("discarded save", "recovery");
    assertThat(result.evictionCauses).hasSize(1);
  }

  @Test
  void evictsWorkerWhoseSaveStalls() {
    Cluster result =
        runJob(
            Workload.Program.PAGERANK,
            cluster -> {
              cutLink(cluster);
              cluster.slowUploads(100 * SECOND);
              // The evicted worker frees its log once the three files of the save are written.
              cluster.faults.extendEndTime(400 * SECOND);
              cluster.maxSlowWorkDuration = 100 * SECOND;
              runAfterEvent(cluster, "proposed eviction", () -> cluster.slowUploads(0));
            });

    assertThat(result.eventCounts).containsKeys("save request", "recovery");
    assertThat(result.eventCounts).doesNotContainKey("saved shard");
  }

  private static void cutLink(Cluster cluster) {
    cluster.faults.extendEndTime(100 * SECOND);
    cluster.links.blockLink(cluster.workers.get(0).host, cluster.workers.get(1).host, 100 * SECOND);
  }

  private static Cluster runJob(Workload.Program program, Consumer<Cluster> fault) {
    var job = Scenario.JobPlan.createDefault(new Workload(program, Workload.MEDIUM_GRAPH), 100);
    Cluster result =
        Simulation.runScenario(
            new EventQueue(0, false),
            Scenario.createWithoutFaults(3, SECOND / 10, Scenario.AMPLE_LOG_BYTES, job),
            cluster ->
                cluster.computeListener =
                    call -> {
                      if (call.superstep() == FAULT_SUPERSTEP) {
                        cluster.computeListener = _ -> {};
                        cluster.queue.scheduleEvent(0, () -> fault.accept(cluster));
                      }
                    });
    assertThat(result.eventCounts).containsKey("COMPLETED");
    return result;
  }
}
