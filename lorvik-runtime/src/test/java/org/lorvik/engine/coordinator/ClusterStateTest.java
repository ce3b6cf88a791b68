package org.lorvik.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.lorvik.engine.proto.CheckpointManifest;
import org.lorvik.engine.proto.ClusterSnapshot;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.CommitCheckpoint;
import org.lorvik.engine.proto.EventTotals;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.engine.proto.PeerCheckpoint;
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

  @Test
  void rejectsPeerCheckpointOfOlderEpoch() {
    state.applyCommand(Command.newBuilder().setSubmitJob(JobSpec.getDefaultInstance()).build());
    PeerCheckpoint.Builder checkpoint = PeerCheckpoint.newBuilder().setEpoch(startEpoch());
    applyJobCommand(Command.newBuilder().setCommitPeerCheckpoint(checkpoint.setSuperstep(5)));
    startEpoch();

    applyJobCommand(Command.newBuilder().setCommitPeerCheckpoint(checkpoint.setSuperstep(10)));

    assertThat(getJob().getRestoreSuperstep()).isEqualTo(5);
  }

  @Test
  void rejectsIncrementalPeerCheckpointWithoutBase() {
    state.applyCommand(Command.newBuilder().setSubmitJob(JobSpec.getDefaultInstance()).build());
    PeerCheckpoint.Builder checkpoint =
        PeerCheckpoint.newBuilder().setEpoch(startEpoch()).setSuperstep(5).setIsIncremental(true);

    applyJobCommand(Command.newBuilder().setCommitPeerCheckpoint(checkpoint));

    assertThat(getJob().getRestoreSuperstep()).isEqualTo(-1);
  }

  @Test
  void convertsSnapshotOfFirstRelease() throws Exception {
    ClusterSnapshot snapshot =
        TextFormat.parse(
            """
            last_job_number: 1
            jobs { number: 1 id: "j" state { state: COMPLETED } records {} records { superstep: 1 }
                   events { worker_lost {} } events { checkpoint_committed { bytes: 7 } } }
            """,
            ClusterSnapshot.class);

    ClusterState restored = new ClusterState(new ClusterState(snapshot).takeSnapshot());

    ReplicatedJob job = Objects.requireNonNull(restored.findJob("j"));
    assertThat(job.getCommittedSuperstep()).isEqualTo(1);
    assertThat(job.getData().getRecordsList()).isEmpty();
    assertThat(job.getData().getEventTotals())
        .isEqualTo(EventTotals.newBuilder().setLostWorkerCount(1).setCheckpointBytes(7).build());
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
