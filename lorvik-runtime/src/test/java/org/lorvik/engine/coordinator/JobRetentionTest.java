package org.lorvik.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.lorvik.engine.proto.ClusterSnapshot;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.engine.proto.JobState;

class JobRetentionTest {
  @Test
  void expiresJobsInOrderOfTheirEnds() {
    ClusterState state = new ClusterState(ClusterSnapshot.getDefaultInstance());
    for (int index = 0; index < 203; index++) {
      state.applyCommand(
          Command.newBuilder()
              .setSubmitJob(JobSpec.newBuilder().setSubmissionKey("key-" + index))
              .build());
    }
    // The first job is active. The queued ones end at once, the latest first.
    List<String> ids =
        state.getUnfinishedJobs().stream()
            .skip(1)
            .map(job -> job.getData().getId())
            .toList()
            .reversed();

    for (String id : ids) {
      Command.Builder command = Command.newBuilder().setJobId(id);
      command.getDecideOutcomeBuilder().getFinalStateBuilder().setState(JobState.CANCELLED);
      state.applyCommand(command.build());
    }

    assertThat(ids).filteredOn(id -> state.findJob(id) == null).isEqualTo(ids.subList(0, 2));
  }
}
