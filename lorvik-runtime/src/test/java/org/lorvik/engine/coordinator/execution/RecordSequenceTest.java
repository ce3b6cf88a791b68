package org.lorvik.engine.coordinator.execution;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lorvik.engine.coordinator.FakeLeader;
import org.lorvik.engine.coordinator.context.ActiveJob;
import org.lorvik.engine.coordinator.context.LeaderContext;
import org.lorvik.engine.coordinator.metadata.ClusterState;
import org.lorvik.engine.coordinator.metadata.ReplicatedJob;
import org.lorvik.engine.coordinator.rebalance.MoveCosts;
import org.lorvik.engine.program.JobMaster;
import org.lorvik.engine.proto.ClusterSnapshot;
import org.lorvik.engine.proto.GraphRequirements;
import org.lorvik.engine.proto.JobData;
import org.lorvik.engine.proto.PreparedGraph;
import org.lorvik.engine.proto.ShardReport;
import org.lorvik.engine.proto.SuperstepRecord;
import org.lorvik.engine.proto.TimeCategory;

class RecordSequenceTest {
  private final ClusterState cluster =
      new ClusterState(ClusterSnapshot.newBuilder().addJobs(JobData.getDefaultInstance()).build());
  private final ReplicatedJob job = cluster.getUnfinishedJobs().getFirst();
  private final FakeLeader leader = new FakeLeader();

  private record Master(int aggregateCount) implements JobMaster {
    @Override
    public GraphRequirements loadProgram() {
      return GraphRequirements.getDefaultInstance();
    }

    @Override
    public SuperstepRecord buildRecord(
        PreparedGraph graph, @Nullable SuperstepRecord previous, List<ShardReport> reports) {
      return SuperstepRecord.newBuilder()
          .setSuperstep(previous == null ? 0 : previous.getSuperstep() + 1)
          .addAllAggregates(Collections.nCopies(aggregateCount, 1L))
          .build();
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 1024", "131072, 9"})
  void limitsUncommittedRecords(int aggregateCount, int expectedCount) {
    Master master = new Master(aggregateCount);
    LeaderContext context = leader.createContext();
    RecordSequence records =
        new RecordSequence(new ActiveJob(context, job), context, new MoveCosts(), master, _ -> {});

    appendRecords(records, 2 * expectedCount);
    assertThat(records.getCount()).isEqualTo(expectedCount);

    FakeLeader.Proposal proposal = leader.proposals.getFirst();
    cluster.applyCommand(proposal.command());
    proposal.onApplied().run();
    appendRecords(records, 2);
    assertThat(records.getCount()).isEqualTo(expectedCount + 1);
  }

  @Test
  void callsMasterAgainOnlyAfterCallForAdoptedRecordHasEnded() {
    LeaderContext context = leader.createContext();
    RecordSequence records =
        new RecordSequence(
            new ActiveJob(context, job), context, new MoveCosts(), new Master(0), _ -> {});
    records.tryAppendRecord(List.of(), TimeCategory.TIME_RECOVERY);
    records.adoptRecords(Map.of(0, SuperstepRecord.getDefaultInstance()));

    records.tryAppendRecord(List.of(), TimeCategory.TIME_RECOVERY);
    assertThat(leader.pendingWork).hasSize(1);

    appendRecords(records, 2);
    assertThat(records.getCount()).isEqualTo(2);
  }

  private void appendRecords(RecordSequence records, int count) {
    for (int index = 0; index < count; index++) {
      // The first call starts the master.
      records.tryAppendRecord(List.of(), TimeCategory.TIME_RECOVERY);
      while (!leader.pendingWork.isEmpty()) {
        leader.pendingWork.removeFirst().run();
      }
      records.tryAppendRecord(List.of(), TimeCategory.TIME_RECOVERY);
    }
  }
}
