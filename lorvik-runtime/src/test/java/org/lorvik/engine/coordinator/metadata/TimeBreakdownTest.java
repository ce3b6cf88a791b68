package org.lorvik.engine.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.lorvik.engine.proto.JobData;
import org.lorvik.engine.proto.JobEvent;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.proto.LeaderChanged;
import org.lorvik.engine.proto.PartitionsMoved;
import org.lorvik.engine.proto.PreparedGraph;
import org.lorvik.engine.proto.SuperstepCompleted;
import org.lorvik.engine.proto.TimeCategory;

class TimeBreakdownTest {
  private final JobData.Builder job = JobData.newBuilder().setSubmitTimeMs(1000);
  private TimeBreakdown breakdown = new TimeBreakdown(job);

  @Test
  void attributesTheExcessOfDelayedSupersteps() {
    breakdown.enterState(JobState.QUEUED, 1000);
    breakdown.enterState(JobState.LOADING, 1010);
    job.setGraph(PreparedGraph.getDefaultInstance());
    breakdown.enterState(JobState.LOADING, 1800);
    breakdown.enterState(JobState.RUNNING, 2000);
    completeSuperstep(2100, TimeCategory.TIME_NONE);
    completeSuperstep(2230, TimeCategory.TIME_CHECKPOINTS);
    // The detection precedes the state, and a new leader continues from a snapshot.
    breakdown.enterState(JobState.RECOVERING, 6230);
    breakdown = new TimeBreakdown(job.build().toBuilder());
    assertThat(computeTotals(6300)).containsEntry("TIME_RECOVERY", 3970L);
    breakdown.enterState(JobState.PAUSED, 6330);
    breakdown.enterState(JobState.RUNNING, 7330);
    completeSuperstep(7400, TimeCategory.TIME_CHECKPOINTS);
    breakdown.addEvent(
        JobEvent.newBuilder().setPartitionsMoved(PartitionsMoved.getDefaultInstance()).build());
    completeSuperstep(7700, TimeCategory.TIME_CHECKPOINTS);
    breakdown.enterState(JobState.WRITING_OUTPUT, 7690);
    breakdown.enterState(JobState.COMPLETED, 8000);

    assertThat(computeTotals(9999))
        .isEqualTo(
            Map.of(
                "TIME_QUEUED",
                10L,
                "TIME_IMPORT",
                790L,
                "TIME_LOAD",
                200L,
                "TIME_SUPERSTEPS",
                400L,
                "TIME_CHECKPOINTS",
                30L,
                "TIME_RECOVERY",
                4070L,
                "TIME_PAUSED",
                1000L,
                "TIME_MOVES",
                200L,
                "TIME_OUTPUT",
                300L));
  }

  @Test
  void countsRecoveryWhileSuperstepsGetShorter() {
    breakdown.enterState(JobState.RUNNING, 1000);
    completeSuperstep(12_000, TimeCategory.TIME_NONE);
    breakdown.enterState(JobState.RECOVERING, 13_000);
    breakdown.enterState(JobState.RUNNING, 18_600);
    completeSuperstep(20_600, TimeCategory.TIME_NONE);

    assertThat(computeTotals(20_600))
        .containsEntry("TIME_RECOVERY", 5600L)
        .containsEntry("TIME_SUPERSTEPS", 14_000L);
  }

  @Test
  void separatesTimeWithoutLeaderFromDelayedSuperstep() {
    breakdown.enterState(JobState.RUNNING, 1000);
    completeSuperstep(1100, TimeCategory.TIME_NONE);
    changeLeader(31_000, 29_900);
    assertThat(computeTotals(31_100))
        .isEqualTo(Map.of("TIME_SUPERSTEPS", 200L, "TIME_NO_LEADER", 29_900L, "TIME_RECOVERY", 0L));

    // The new leader adopts a record that its predecessor did not commit.
    completeSuperstep(1200, TimeCategory.TIME_NONE);
    breakdown = new TimeBreakdown(job.build().toBuilder());
    completeSuperstep(31_300, TimeCategory.TIME_CHECKPOINTS);
    completeSuperstep(31_500, TimeCategory.TIME_NONE);
    assertThat(computeTotals(31_500))
        .isEqualTo(
            Map.of("TIME_SUPERSTEPS", 400L, "TIME_NO_LEADER", 29_900L, "TIME_RECOVERY", 200L));
  }

  @Test
  void countsTimeWithoutLeaderNeitherAsImportNorDuringPause() {
    breakdown.enterState(JobState.LOADING, 1000);
    changeLeader(9000, 5000);
    breakdown.enterState(JobState.PAUSED, 10_000);
    changeLeader(19_000, 5000);

    assertThat(computeTotals(20_000))
        .containsAllEntriesOf(
            Map.of("TIME_IMPORT", 4000L, "TIME_NO_LEADER", 5000L, "TIME_PAUSED", 10_000L));
  }

  @Test
  void countsSuspensionInQueueAsQueued() {
    breakdown.enterState(JobState.QUEUED, 1000);
    job.setIsSuspendedInQueue(true);
    breakdown.enterState(JobState.PAUSED, 2000);

    assertThat(computeTotals(5000))
        .containsEntry("TIME_QUEUED", 4000L)
        .doesNotContainKey("TIME_PAUSED");
  }

  private void changeLeader(long timeMs, long noLeaderMs) {
    breakdown.addEvent(
        JobEvent.newBuilder()
            .setTimeMs(timeMs)
            .setLeaderChanged(LeaderChanged.newBuilder().setNoLeaderMs(noLeaderMs))
            .build());
  }

  private void completeSuperstep(long timeMs, TimeCategory cause) {
    breakdown.addEvent(
        JobEvent.newBuilder()
            .setTimeMs(timeMs)
            .setSuperstepCompleted(SuperstepCompleted.newBuilder().setDelayCause(cause))
            .build());
  }

  private Map<String, Long> computeTotals(long nowMs) {
    Map<String, Long> totals = new HashMap<>();
    breakdown
        .computeTotals(nowMs)
        .forEach((number, millis) -> totals.put(TimeCategory.forNumber(number).name(), millis));
    return totals;
  }
}
