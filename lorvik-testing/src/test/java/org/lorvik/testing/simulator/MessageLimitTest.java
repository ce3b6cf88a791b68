package org.lorvik.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Collections;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lorvik.engine.protocol.MessageLimit;

class MessageLimitTest {
  /** A result that just fits in the worker's message exceeds that of the planning task. */
  @ParameterizedTest
  @CsvSource({"0, TASK_RESULT message of a worker", "100, RUN_TASK message of the leader"})
  void oversizedMessageFailsJob(int spareBytes, String expectedReason) {
    ByteString block = ByteString.copyFrom(new byte[1 << 20]);
    ByteString taskResult =
        ByteString.copyFrom(Collections.nCopies(MessageLimit.MAX_BYTES / block.size(), block))
            .substring(spareBytes);
    var job =
        Scenario.JobPlan.createDefault(
            new Workload(Workload.Program.PAGERANK, Workload.MEDIUM_GRAPH), 3);

    Cluster result =
        Simulation.runScenario(
            new EventQueue(0, false),
            Scenario.createWithoutFaults(1, 100, Scenario.AMPLE_LOG_BYTES, job),
            cluster -> {
              cluster.expectedFailureReason = expectedReason;
              cluster.injectedTaskResult = taskResult;
            });

    assertThat(result.eventCounts).containsEntry("FAILED", 1);
  }
}
