package org.lorvik.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.lorvik.engine.proto.CheckpointManifest;
import org.lorvik.engine.proto.ClusterSnapshot;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.CommitCheckpoint;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.engine.proto.StartEpoch;

class ClusterStateTest {
  private final ClusterState state = new ClusterState(ClusterSnapshot.getDefaultInstance());

  @Test
  void rejectsManifestOfOlderEpoch() {
    state.applyCommand(Command.newBuilder().setSubmitJob(JobSpec.getDefaultInstance()).build());
    long oldEpoch = startEpoch();
    commitCheckpoint(oldEpoch, 5);
    long newEpoch = startEpoch();

    commitCheckpoint(oldEpoch, 10);
    assertThat(getJob().getCheckpointSuperstep()).isEqualTo(5);

    commitCheckpoint(newEpoch, 10);
    assertThat(getJob().getCheckpointSuperstep()).isEqualTo(10);
  }

  private long startEpoch() {
    applyJobCommand(Command.newBuilder().setStartEpoch(StartEpoch.getDefaultInstance()));
    return getJob().getData().getEpoch();
  }

  private void commitCheckpoint(long epoch, int superstep) {
    applyJobCommand(
        Command.newBuilder()
            .setCommitCheckpoint(
                CommitCheckpoint.newBuilder()
                    .setEpoch(epoch)
                    .setManifest(CheckpointManifest.newBuilder().setSuperstep(superstep))));
  }

  private void applyJobCommand(Command.Builder command) {
    state.applyCommand(command.setJobId(getJob().getData().getId()).build());
  }

  private ReplicatedJob getJob() {
    return Objects.requireNonNull(state.getActiveJob());
  }
}
