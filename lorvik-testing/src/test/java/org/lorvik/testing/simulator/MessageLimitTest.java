package org.lorvik.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lorvik.engine.proto.Progress;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.ShardReport;
import org.lorvik.engine.proto.WorkerMessage;
import org.lorvik.engine.protocol.MessageLimit;

class MessageLimitTest {
  @ParameterizedTest
  @CsvSource({"0, 1, false", "0, 2, true", "2, 3, true"})
  void limitsFirstReportOnlyInInitialPlacement(int firstId, int secondId, boolean isAllowed) {
    List<ShardAssignment> shards =
        Stream.of(firstId, secondId)
            .map(id -> ShardAssignment.newBuilder().setId(id).build())
            .toList();
    ShardReport.Builder report = ShardReport.newBuilder();
    for (int index = 0; index <= MessageLimit.MAX_BYTES / Long.BYTES; index++) {
      report.addAggregates(index);
    }
    WorkerMessage message =
        WorkerMessage.newBuilder()
            .setSuperstepDone(Progress.newBuilder().addReports(report))
            .build();

    assertThat(MessageLimit.allowsMessage(message, MessageLimit.isInitialPlacement(shards)))
        .isEqualTo(isAllowed);
  }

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
