package org.lorvik.testing.simulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.testing.simulator.EventQueue.MILLISECOND;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.storage.InMemoryStorage;

/** Louvain reads its edges during a superstep. */
class DamagedEdgesTest {
  private static final String FILE_NAME = "graph-edges-";
  private static final Scenario.JobPlan JOB =
      Scenario.JobPlan.createDefault(
          new Workload(Workload.Program.LOUVAIN, Workload.MEDIUM_GRAPH), 3);

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void storedDamageFailsJobWithoutEviction(int workerCount) {
    assertThat(runJob(workerCount, /* isStored= */ true))
        .containsEntry("FAILED", 1)
        .doesNotContainKey("expected eviction");
  }

  @Test
  void workerThatMisreadsIntactFileIsEvicted() {
    assertThat(runJob(1, /* isStored= */ false))
        .containsEntry("COMPLETED", 1)
        .containsEntry("expected eviction", 1);
  }

  private static Map<String, Integer> runJob(int workerCount, boolean isStored) {
    return Simulation.runScenario(
            new EventQueue(0, false),
            Scenario.createWithoutFaults(workerCount, MILLISECOND, Scenario.AMPLE_LOG_BYTES, JOB),
            cluster -> {
              cluster.expectedEvictionCause = FILE_NAME;
              cluster.expectedFailureReason = isStored ? FILE_NAME : null;
              cluster.eventListener =
                  () -> {
                    if (cluster.workers.stream().anyMatch(worker -> worker.process.epoch > 0)) {
                      cluster.eventListener = () -> {};
                      startDamage(cluster, isStored);
                    }
                  };
            })
        .eventCounts;
  }

  private static void startDamage(Cluster cluster, boolean isStored) {
    // An intact copy on a worker's disk would replace the read from storage.
    cluster.workers.forEach(worker -> flipBits(worker.shuffleDisk.files));
    Runnable flip = () -> flipBits(cluster.storage.files);
    if (isStored) {
      flip.run();
    } else {
      cluster.storage.workerRequestListener = flip;
      FaultScripts.runAfterEvent(
          cluster, "expected eviction", () -> cluster.storage.workerRequestListener = () -> {});
    }
  }

  /** Changes each file's largest section, which has targets. A load reads only the others. */
  private static void flipBits(InMemoryStorage files) {
    try {
      for (String location : files.listAllFiles()) {
        if (location.contains(FILE_NAME)) {
          byte[] content = files.readFile(location);
          String text = new String(content, ISO_8859_1);
          String section =
              Pattern.compile(text.substring(0, Long.BYTES), Pattern.LITERAL)
                  .splitAsStream(text)
                  .max(Comparator.comparingInt(String::length))
                  .orElseThrow();
          content[text.indexOf(section) + section.length() / 2] ^= 1;
          files.replaceContent(location, content);
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
