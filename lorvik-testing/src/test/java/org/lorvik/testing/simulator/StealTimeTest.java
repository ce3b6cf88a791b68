package org.lorvik.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.testing.simulator.EventQueue.MILLISECOND;
import static org.lorvik.testing.simulator.EventQueue.SECOND;
import static org.lorvik.testing.simulator.SecondFaultTest.runWhen;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.lorvik.engine.coordinator.Coordinator;

/** Steal time that only the heartbeats show, since every worker computes equally fast. */
class StealTimeTest {
  private static final Workload WORKLOAD =
      new Workload(Workload.Program.PAGERANK, Workload.MEDIUM_GRAPH);
  private static final int WORKER_COUNT = 5;
  private static final int SUPERSTEP_MILLIS = 2000;
  private static final long VERTEX_DURATION = 5 * MILLISECOND;
  private static final int NO_CHECKPOINT = 100;

  @Test
  void recentStealTimeReducesFirstShare() {
    assertThat(countFirstPartitions(100)).isBetween(1L, countFirstPartitions(0) / 2);
  }

  /** The steal time ends with superstep 1, which must not make the worker a joining one. */
  private static long countFirstPartitions(int stealPercent) {
    List<Long> partitionCounts = new ArrayList<>();
    Cluster result =
        runJob(
            cluster -> {
              cluster.submissionTimes.put(0, 120 * SECOND);
              cluster.queue.scheduleEvent(
                  2 * SECOND, () -> cluster.workers.getFirst().stealPercent = stealPercent);
              runWhen(
                  cluster,
                  status -> status.getSuperstep() == 1,
                  () -> {
                    partitionCounts.add(countPartitions(cluster, cluster.workers.getFirst()));
                    cluster.workers.getFirst().stealPercent = 0;
                  });
            });

    assertThat(result.eventCounts).doesNotContainKey("move");
    return partitionCounts.getFirst();
  }

  @Test
  void stealTimeWithoutSlowerSuperstepsMovesNothing() {
    Cluster result =
        runJob(
            cluster ->
                runWhen(
                    cluster,
                    status -> status.getSuperstep() == 1,
                    () -> cluster.workers.getFirst().stealPercent = 95));

    assertThat(result.eventCounts).doesNotContainKey("move");
  }

  private static long countPartitions(Cluster cluster, WorkerNode worker) {
    Coordinator leader = Objects.requireNonNull(cluster.log.findLeader()).coordinator;
    return leader
        .getJobStatus(leader.listJobs().getFirst().getId())
        .orElseThrow()
        .getPartitionsList()
        .stream()
        .filter(partition -> partition.getWorker().equals(worker.getId()))
        .count();
  }

  private static Cluster runJob(Consumer<Cluster> script) {
    var job =
        Scenario.JobPlan.createDefault(WORKLOAD, NO_CHECKPOINT)
            .withMinWorkers(WORKER_COUNT)
            .withMinSuperstepMillis(SUPERSTEP_MILLIS);
    Cluster result =
        Simulation.runScenario(
            new EventQueue(0, false),
            Scenario.createWithoutFaults(WORKER_COUNT, MILLISECOND, Scenario.AMPLE_LOG_BYTES, job),
            cluster -> {
              cluster.submitsInOrder = true;
              cluster.paceSupersteps(_ -> VERTEX_DURATION, 200 * SECOND);
              script.accept(cluster);
            });
    assertThat(result.eventCounts).containsKey("COMPLETED");
    return result;
  }
}
