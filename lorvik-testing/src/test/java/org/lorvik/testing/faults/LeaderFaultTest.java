package org.lorvik.testing.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lorvik.client.JobRequest;
import org.lorvik.testing.cluster.Signal;

/** Faults of the leader of three coordinators. The checker requires that they roll nothing back. */
final class LeaderFaultTest extends FaultTestBase {
  @Override
  FaultyCluster startCluster(Path directory) throws Exception {
    return new FaultyCluster(directory, 3, 3);
  }

  @ParameterizedTest
  @CsvSource({"pagerank, KILL", "bfs, KILL", "pagerank, STOP", "bfs, STOP"})
  void survivesLeaderFaultAndRunsRetriedSubmissionOnce(String algorithm, Signal signal)
      throws Exception {
    JobRequest request = createRequest(algorithm);
    runUntil(algorithm, request, REDO_SUPERSTEP);
    gate.holdSuperstep(FAULT_SUPERSTEP);
    replaceLeader(signal, REDO_SUPERSTEP);
    assertThat(client.submitJob(request)).isEqualTo(job.getStatus().id());
    awaitBlockedWorkers(FAULT_SUPERSTEP, 1);
    // The old leader returns while the job runs.
    cluster.repairCluster();
    gate.releaseSuperstep(FAULT_SUPERSTEP);
    checkCompletion();
    assertThat(getEvents("recovery_started")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"pagerank, KILL", "sssp, KILL", "pagerank, STOP", "sssp, STOP"})
  void survivesLeaderFaultDuringRecovery(String algorithm, Signal signal) throws Exception {
    runUntilRedo(algorithm);
    replaceLeader(signal, REDO_SUPERSTEP);
    checkCompletion();
    assertThat(listRestoredCheckpoints()).containsExactly(CHECKPOINT_SUPERSTEP);
  }

  /** The workers finish the blocked superstep while there is no leader to report to. */
  private void replaceLeader(Signal signal, int blockedSuperstep) throws Exception {
    String leader = getLeader();
    cluster.sendSignal(job, leader, signal);
    gate.releaseSuperstep(blockedSuperstep);
    assertThat(getLeader()).isNotEqualTo(leader);
  }
}
