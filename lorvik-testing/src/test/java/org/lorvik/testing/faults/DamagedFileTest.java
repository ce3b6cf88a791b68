package org.lorvik.testing.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.testing.cluster.FileTrees.copyFiles;
import static org.lorvik.testing.cluster.FileTrees.listFiles;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lorvik.client.JobRequest;
import org.lorvik.client.JobState;
import org.lorvik.testing.history.History;

/** A damaged file leads to a correct recovery, or to an error that names it. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class DamagedFileTest extends FaultTestBase {
  enum Damage {
    CORRUPT,
    TRUNCATE,
    DELETE
  }

  @ParameterizedTest
  @CsvSource({"pagerank, CORRUPT", "bfs, TRUNCATE", "sssp, CORRUPT", "cdlp, DELETE"})
  void recoversFromReplicasOfCheckpointAndLog(String algorithm, Damage damage) throws Exception {
    runUntil(algorithm, FAULT_SUPERSTEP);
    List<String> owners = awaitBlockedWorkers(FAULT_SUPERSTEP, 2);
    List<Path> files = new ArrayList<>(listFiles(cluster.getStorageDirectory(), "/checkpoint-"));
    files.addAll(listFiles(cluster.getDataDirectory(owners.getFirst()), "segment-"));
    files.removeIf(file -> file.toString().contains("-replica/"));
    damageFiles(files, damage);
    cluster.destroyProcess(job, owners.getLast());
    gate.releaseSuperstep(FAULT_SUPERSTEP);
    checkCompletion();
    assertThat(getEvents("worker_lost")).hasSize(1);
    assertThat(listRestoredCheckpoints()).containsExactly(listCommittedCheckpoints().getLast());
  }

  /** A deleted log is absent here, because its worker keeps reading the open file. */
  @ParameterizedTest
  @CsvSource({"pagerank, CORRUPT", "pagerank, TRUNCATE", "bfs, CORRUPT", "bfs, TRUNCATE"})
  // Last, because it leaves worker ids on the blocklist, which later tests would restart.
  @Order(Integer.MAX_VALUE)
  void treatsDamagedLogAndReplicaAsSecondFailure(String algorithm, Damage damage) throws Exception {
    runUntil(algorithm, FAULT_SUPERSTEP);
    List<String> owners = awaitBlockedWorkers(FAULT_SUPERSTEP, 2);
    String survivor = owners.getFirst();
    Path logDirectory = cluster.getDataDirectory(survivor);
    job.recordFault("DAMAGE_LOG_AND_REPLICA", survivor);
    damageFiles(listFiles(logDirectory, "segment-"), damage);
    cluster.destroyProcess(job, owners.getLast());
    gate.releaseSuperstep(FAULT_SUPERSTEP);
    checkCompletion();
    assertThat(getEvents("worker_lost")).hasSize(2);
    assertThat(getEvents("worker_lost").getLast().getString("cause"))
        .contains(logDirectory.toString(), "segment-");
    // The survivor's id gets no partitions for a while, so the next test needs new ids.
    cluster.getProcesses().destroyProcess(survivor);
    cluster.getProcesses().addWorkers(2);
  }

  @ParameterizedTest
  @CsvSource({"pagerank, CORRUPT", "bfs, TRUNCATE", "sssp, CORRUPT", "cdlp, DELETE"})
  void recomputesEverythingAfterDamagedCheckpointAndReplica(String algorithm, Damage damage)
      throws Exception {
    String worker = runUntil(algorithm, FAULT_SUPERSTEP);
    job.recordFault(
        History.Fault.DAMAGE_CHECKPOINT_AND_REPLICA, cluster.getStorageDirectory().toString());
    damageFiles(listFiles(cluster.getStorageDirectory(), "/checkpoint-"), damage);
    cluster.destroyProcess(job, worker);
    gate.releaseSuperstep(FAULT_SUPERSTEP);
    checkCompletion();
    // A move from a slow worker takes a further checkpoint, and the job keeps its last two.
    List<Integer> expected =
        new ArrayList<>(listCommittedCheckpoints().reversed().stream().limit(2).toList());
    expected.add(-1);
    assertThat(listRestoredCheckpoints()).isEqualTo(expected);
    assertThat(getEvents("state_changed"))
        .anyMatch(
            event ->
                event.getString("state").equals("RECOVERING")
                    && event.hasField("reason")
                    && event.getString("reason").contains("/checkpoint-"));
  }

  @ParameterizedTest
  @CsvSource({"pagerank, CORRUPT", "bfs, TRUNCATE", "sssp, CORRUPT", "cdlp, DELETE"})
  void namesDamagedTopologyFile(String algorithm, Damage damage) throws Exception {
    Path graph = copyGraph(algorithm);
    String worker = runUntil(algorithm, createRequest(algorithm, graph), FAULT_SUPERSTEP);
    List<Path> files = new ArrayList<>(listFiles(graph, "-rows-"));
    files.addAll(listFiles(graph, "graph-edges-"));
    damageFiles(files, damage);
    cluster.destroyProcess(job, worker);
    gate.releaseSuperstep(FAULT_SUPERSTEP);
    assertThat(checkAbort(JobState.FAILED))
        .containsAnyOf(files.stream().map(Path::toString).toArray(String[]::new));
  }

  @ParameterizedTest
  @CsvSource({"pagerank, CORRUPT", "bfs, TRUNCATE", "pagerank, DELETE"})
  void namesDamagedManifest(String algorithm, Damage damage) throws Exception {
    Path graph = copyGraph(algorithm);
    Path manifest = graph.resolve("graph.manifest");
    damageFiles(List.of(manifest), damage);
    job = workload.startJob(client, algorithm, createRequest(algorithm, graph));
    assertThat(checkAbort(JobState.FAILED)).contains(manifest.toString());
  }

  /** Returns the supersteps of the storage checkpoints before the first recovery. */
  private List<Integer> listCommittedCheckpoints() {
    List<Integer> supersteps =
        job.getHistory().getEvents().stream()
            .takeWhile(event -> !event.getType().equals("recovery_started"))
            .filter(event -> event.getType().equals("checkpoint_committed"))
            .map(event -> (int) event.getLong("superstep"))
            .toList();
    assertThat(supersteps).contains(CHECKPOINT_SUPERSTEP);
    return supersteps;
  }

  private JobRequest createRequest(String algorithm, Path graph) {
    return createRequest(algorithm).setField("run.input.location", "file:" + graph);
  }

  private Path copyGraph(String algorithm) throws Exception {
    // The failure-free run stores the layout that the algorithm needs.
    workload.getExpectation(client, algorithm);
    Path graph = testDirectory.resolve("graph");
    copyFiles(toPath(workload.getGraphLocation(algorithm)), graph);
    return graph;
  }

  /** Corruption flips one bit in every 64 bytes, and so hits whichever range is read. */
  private static void damageFiles(List<Path> files, Damage damage) throws IOException {
    assertThat(files).isNotEmpty();
    for (Path file : files) {
      byte[] content = Files.readAllBytes(file);
      switch (damage) {
        case CORRUPT -> {
          for (int index = 63; index < content.length; index += 64) {
            content[index] ^= 1;
          }
          Files.write(file, content, StandardOpenOption.WRITE);
        }
        case TRUNCATE -> Files.write(file, Arrays.copyOf(content, Math.min(40, content.length)));
        case DELETE -> Files.delete(file);
      }
    }
  }
}
