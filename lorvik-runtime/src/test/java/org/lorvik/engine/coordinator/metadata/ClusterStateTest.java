package org.lorvik.engine.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lorvik.engine.proto.CheckpointManifest;
import org.lorvik.engine.proto.ClusterSnapshot;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.CommitCheckpoint;
import org.lorvik.engine.proto.EventTotals;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.engine.proto.PeerCheckpoint;
import org.lorvik.engine.proto.StartEpoch;
import org.lorvik.engine.proto.WorkerInfo;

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

  @ParameterizedTest
  @CsvSource({
    "'', program",
    "stored_outcome { output { summary { key: \"id_type\" value: \"stored\" } } }, stored"
  })
  void keepsSummaryEntryOfProgram(String storedOutcome, String expected) throws Exception {
    state.applyCommand(Command.newBuilder().setSubmitJob(JobSpec.getDefaultInstance()).build());
    ReplicatedJob job = getJob();
    applyText("append_record { summary { key: 'id_type' value: 'program' } }");
    applyText("decide_outcome { output { summary { key: 'id_type' value: 'integer' } } }");

    applyText("finish_job { state: COMPLETED } " + storedOutcome);

    assertThat(job.getSummary()).containsEntry("id_type", expected);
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
    assertThat(job.getHistory().getRecentRecords()).isEmpty();
    assertThat(job.getEventTotals())
        .isEqualTo(EventTotals.newBuilder().setLostWorkerCount(1).setCheckpointBytes(7).build());
  }

  @Test
  void dropsPeerCheckpointWhenMoveUsesStorageCheckpointOfSameSuperstep() throws Exception {
    commitPeerCheckpointOfFirstOwner();
    commitCheckpoint(1, 5);
    assertThat(getJob().hasPeerCheckpoint()).isTrue();

    moveFirstPartition(/* incarnation= */ 3);

    assertThat(getJob().hasPeerCheckpoint()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"2, false", "3, true"})
  void keepsPeerCheckpointBesideStorageUnlessItsHolderGotThePartition(long receiver, boolean isKept)
      throws Exception {
    commitPeerCheckpointOfFirstOwner();
    moveFirstPartition(receiver);
    assertThat(getJob().hasPeerCheckpoint()).isTrue();

    commitCheckpoint(2, 5);

    assertThat(getJob().hasPeerCheckpoint()).isEqualTo(isKept);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "3, 0"})
  void countsDrainingWorkerAsLostOnlyWithShard(long incarnation, int lostCount) throws Exception {
    commitPeerCheckpointOfFirstOwner();

    applyText("add_worker { incarnation: " + incarnation + " }");
    applyText("remove_worker { is_draining: true incarnation: " + incarnation + " }");

    assertThat(state.getLostWorkers()).hasSize(lostCount);
  }

  @Test
  void remembersDrainOfRemovedProcess() throws Exception {
    state.applyCommand(Command.newBuilder().setSubmitJob(JobSpec.getDefaultInstance()).build());
    applyText("add_worker { id: 'w1' incarnation: 1 pid: 7 start_ticks: 9 }");
    WorkerInfo worker = Objects.requireNonNull(state.getWorkers().get(1L));
    applyText("drain_worker: 1");
    applyText("remove_worker { is_draining: true incarnation: 1 }");
    ClusterState restored = new ClusterState(state.takeSnapshot());
    assertThat(restored.wasProcessDrained(worker.toBuilder().setIncarnation(3).build())).isTrue();
    assertThat(restored.wasProcessDrained(worker.toBuilder().setStartTicks(10).build())).isFalse();
  }

  /** Worker 1 owns partition 0, and worker 2 owns partition 1 and holds the copy. */
  private void commitPeerCheckpointOfFirstOwner() throws Exception {
    state.applyCommand(Command.newBuilder().setSubmitJob(JobSpec.getDefaultInstance()).build());
    applyText(
        """
        start_epoch {
          shards { partition_count: 1 incarnation: 1 }
          shards { id: 1 first_partition: 1 partition_count: 1 incarnation: 2 } }
        """);
    applyText(
        "commit_peer_checkpoint { epoch: 1 superstep: 5 copies { slices { holder: 2 partitions: 0 }"
            + " } }");
  }

  private void moveFirstPartition(long incarnation) {
    StartEpoch.Builder start = StartEpoch.newBuilder().addAllShards(getJob().getShards());
    start.getShardsBuilder(0).setId(2).setIncarnation(incarnation);
    applyJobCommand(Command.newBuilder().setStartEpoch(start));
  }

  private void applyText(String command) throws Exception {
    applyJobCommand(TextFormat.parse(command, Command.class).toBuilder());
  }

  private long startEpoch() {
    applyJobCommand(Command.newBuilder().setStartEpoch(StartEpoch.getDefaultInstance()));
    return getJob().getEpoch();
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
    state.applyCommand(command.setJobId(getJob().getId()).build());
  }

  private ReplicatedJob getJob() {
    return Objects.requireNonNull(state.getAllocations().findExclusiveJob());
  }
}
