package org.lorvik.testing.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.testing.cluster.FileTrees.copyFiles;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.testing.cluster.RunningCommand;
import org.lorvik.testing.cluster.Signal;

/** Coordinators that return with an old, empty or intact disk. */
final class CoordinatorRestartTest extends FaultTestBase {
  /** Long enough for two members to start and hold several elections. */
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(8);

  @Override
  FaultyCluster startCluster(Path directory) throws Exception {
    return new FaultyCluster(directory, 3, 3);
  }

  /** Only the leader and the member whose disk is replaced have stored the job. */
  @ParameterizedTest
  @CsvSource({"pagerank, true", "bfs, false"})
  void keepsJobWhenMemberReturnsWithOldOrEmptyDisk(String algorithm, boolean restoresOldDisk)
      throws Exception {
    workload.getExpectation(client, algorithm);
    String leader = getLeader();
    List<String> followers = new ArrayList<>(cluster.listProcessIds("c"));
    followers.remove(leader);
    String damagedMember = followers.getFirst();
    Path backup = testDirectory.resolve("backup");
    cluster.getProcesses().sendSignal(damagedMember, Signal.STOP);
    copyFiles(cluster.getDataDirectory(damagedMember), backup);
    cluster.getProcesses().sendSignal(damagedMember, Signal.CONT);
    cluster.getProcesses().sendSignal(followers.getLast(), Signal.KILL);

    runUntil(algorithm, FAULT_SUPERSTEP);
    cluster.sendSignal(job, leader, Signal.STOP);
    cluster.destroyProcess(job, damagedMember);
    if (restoresOldDisk) {
      copyFiles(backup, cluster.getDataDirectory(damagedMember));
    }
    try (var restart =
        RunningCommand.startCommand(
            "cluster", "start", "--directory", cluster.getProcesses().getDirectory())) {
      waitUntil("both followers run", () -> cluster.listProcessIds("c").size() == 3);
      assertThat(cluster.findLeader(OBSERVATION_TIME)).isEmpty();
      cluster.sendSignal(job, leader, Signal.CONT);
      restart.awaitExit().requireSuccess();
    }
    gate.releaseSuperstep(FAULT_SUPERSTEP);
    checkCompletion();
  }

  @ParameterizedTest
  @ValueSource(strings = {"pagerank", "sssp"})
  void resumesFromCheckpointAfterWholeClusterIsKilled(String algorithm) throws Exception {
    runUntil(algorithm, FAULT_SUPERSTEP);
    cluster.killAllProcesses(job);
    gate.releaseSuperstep(FAULT_SUPERSTEP);
    cluster.repairCluster();
    checkCompletion();
    assertThat(getEvents("worker_lost")).hasSize(3);
    assertThat(listRestoredCheckpoints()).containsOnly(CHECKPOINT_SUPERSTEP);
  }
}
